//! AES-GCM from the library that is faster on this CPU (`journal/rpc.md`).
//!
//! AWS-LC uses VAES only together with AVX-512, and ring only with 256-bit vectors.

pub(super) const TAG_BYTES: usize = 16;

pub(super) trait AeadKey: Send {
    /// Encrypts `output[offset..]` in place and appends the tag.
    fn seal(&self, nonce: [u8; 12], aad: &[u8], output: &mut Vec<u8>, offset: usize);

    /// Decrypts `buffer[offset..]` to the start of `buffer`. Returns `None` if the tag is wrong.
    fn open<'a>(
        &self,
        nonce: [u8; 12],
        aad: &[u8],
        buffer: &'a mut [u8],
        offset: usize,
    ) -> Option<&'a mut [u8]>;
}

/// Both libraries have the same interface.
macro_rules! implement_aead_key {
    ($module:ident, $library:ident) => {
        mod $module {
            use $library::aead::{AES_128_GCM, AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

            pub fn create_key(key: &[u8]) -> Box<dyn super::AeadKey> {
                let algorithm = match key.len() {
                    16 => &AES_128_GCM,
                    _ => &AES_256_GCM,
                };
                let key = UnboundKey::new(algorithm, key).expect("a key has 16 or 32 bytes");
                Box::new(LessSafeKey::new(key))
            }

            impl super::AeadKey for LessSafeKey {
                fn seal(&self, nonce: [u8; 12], aad: &[u8], output: &mut Vec<u8>, offset: usize) {
                    let nonce = Nonce::assume_unique_for_key(nonce);
                    let tag = self
                        .seal_in_place_separate_tag(nonce, Aad::from(aad), &mut output[offset..])
                        .expect("a record is within the limits of AES-GCM");
                    output.extend_from_slice(tag.as_ref());
                }

                fn open<'a>(
                    &self,
                    nonce: [u8; 12],
                    aad: &[u8],
                    buffer: &'a mut [u8],
                    offset: usize,
                ) -> Option<&'a mut [u8]> {
                    let nonce = Nonce::assume_unique_for_key(nonce);
                    (self.open_within(nonce, Aad::from(aad), buffer, offset..)).ok()
                }
            }
        }
    };
}

implement_aead_key!(with_aws_lc, aws_lc_rs);
#[cfg(target_arch = "x86_64")]
implement_aead_key!(with_ring, ring);

pub(super) fn create_key(key: &[u8]) -> Box<dyn AeadKey> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512vl") {
        return with_ring::create_key(key);
    }
    with_aws_lc::create_key(key)
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;

    #[test]
    fn each_library_opens_only_intact_records_of_the_other() {
        for (key_bytes, length_bytes) in [(16, 0), (16, 16385), (32, 1), (32, 5000)] {
            let key = vec![9; key_bytes];
            let keys = [with_aws_lc::create_key(&key), with_ring::create_key(&key)];
            let plaintext = Vec::from_iter((0..length_bytes).map(|index| index as u8));
            for (sender, receiver) in [(&keys[0], &keys[1]), (&keys[1], &keys[0])] {
                let mut record = [b"aad", &plaintext[..]].concat();
                sender.seal([1; 12], b"aad", &mut record, 3);
                assert_eq!(record.len(), 3 + length_bytes + TAG_BYTES);
                assert!(
                    receiver
                        .open([2; 12], b"aad", &mut record.clone(), 3)
                        .is_none()
                );
                assert!(
                    receiver
                        .open([1; 12], b"bad", &mut record.clone(), 3)
                        .is_none()
                );
                assert!(
                    receiver
                        .open([1; 12], b"aad", &mut record[..3 + 15].to_vec(), 3)
                        .is_none()
                );
                assert!(*receiver.open([1; 12], b"aad", &mut record, 3).unwrap() == plaintext[..]);
            }
        }
    }
}
