//! MessagePack encoding of messages and stored records.
//!
//! A struct is encoded as an array and an enum variant by its name. `docs/internals/format.md` has the rules
//! for changing a stored type.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result};

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(128);
    encode_into(&mut buffer, value);
    buffer
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(buffer: &mut Vec<u8>, value: &T) {
    rmp_serde::encode::write(buffer, value).expect("encoding into memory cannot fail");
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    rmp_serde::from_slice(bytes).map_err(|error| Error::InvalidRequest {
        reason: format!("cannot decode {}: {error}", std::any::type_name::<T>()),
    })
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[test]
    fn decode_accepts_record_without_appended_field() {
        #[derive(Serialize)]
        struct OldRecord {
            size: u64,
        }
        #[derive(Debug, PartialEq, Deserialize)]
        struct NewRecord {
            size: u64,
            #[serde(default)]
            flags: u32,
        }
        let decoded: NewRecord = decode(&encode(&OldRecord { size: 5 })).unwrap();
        assert_eq!(decoded, NewRecord { size: 5, flags: 0 });
    }
}
