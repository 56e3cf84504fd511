//! Protects TLS 1.3 records (RFC 8446, section 5) with the keys of one direction. It does no I/O.
//!
//! The cipher is ring's, because AWS-LC uses VAES only on CPUs that have AVX-512.
//!
//! Invariant: each record takes the next sequence number, so no nonce is used twice with one key.

use std::io;

use bytes::{Buf, BufMut};
use ring::aead::{
    AES_128_GCM, AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey,
};
use rustls::crypto::cipher::{self, Iv};
use rustls::{ConnectionTrafficSecrets, ContentType, Error, InvalidMessage, PeerMisbehaved};

pub(super) const HEADER_BYTES: usize = 5;
pub(super) const MAX_PLAINTEXT_BYTES: usize = 1 << 14;
const MAX_CIPHERTEXT_BYTES: usize = MAX_PLAINTEXT_BYTES + 256;
pub(super) const MAX_RECORD_BYTES: usize = HEADER_BYTES + MAX_CIPHERTEXT_BYTES;

pub(super) fn convert_error(error: impl Into<Error>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error.into())
}

/// Returns the length of the record, its header included.
pub(super) fn parse_record_length(header: &[u8; HEADER_BYTES]) -> Result<usize, InvalidMessage> {
    let length_bytes = usize::from(u16::from_be_bytes([header[3], header[4]]));
    if let ContentType::Unknown(_) = header[0].into() {
        Err(InvalidMessage::InvalidContentType)
    } else if length_bytes > MAX_CIPHERTEXT_BYTES {
        Err(InvalidMessage::MessageTooLarge)
    } else {
        Ok(HEADER_BYTES + length_bytes)
    }
}

pub(super) struct RecordCipher {
    key: LessSafeKey,
    iv: Iv,
    sequence_number: u64,
}

impl RecordCipher {
    pub fn new((sequence_number, secrets): (u64, ConnectionTrafficSecrets)) -> Self {
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (&AES_256_GCM, key, iv),
            _ => unreachable!("only AES-GCM cipher suites are configured"),
        };
        let key = UnboundKey::new(algorithm, key.as_ref()).expect("the key fits its algorithm");
        Self {
            key: LessSafeKey::new(key),
            iv,
            sequence_number,
        }
    }

    pub fn sequence_number(&self) -> u64 {
        self.sequence_number
    }

    fn take_nonce(&mut self) -> Nonce {
        let nonce: [u8; NONCE_LEN] = cipher::Nonce::new(&self.iv, self.sequence_number).0;
        self.sequence_number += 1;
        Nonce::assume_unique_for_key(nonce)
    }

    /// Appends a record of `plaintext`, at most [`MAX_PLAINTEXT_BYTES`], to `output`.
    pub fn seal_record(&mut self, kind: ContentType, plaintext: impl Buf, output: &mut Vec<u8>) {
        let header = cipher::make_tls13_aad(plaintext.remaining() + 1 + MAX_TAG_LEN);
        output.extend(header);
        let start = output.len();
        output.put(plaintext);
        output.push(kind.into());
        let (nonce, aad) = (self.take_nonce(), Aad::from(header));
        let tag = self
            .key
            .seal_in_place_separate_tag(nonce, aad, &mut output[start..]);
        output.extend_from_slice(
            tag.expect("a record is within the limits of AES-GCM")
                .as_ref(),
        );
    }

    /// Decrypts the record that extends from `offset` to the end of `buffer`, and in the same pass
    /// moves its content to the start of `buffer`.
    pub fn open_record<'a>(
        &mut self,
        buffer: &'a mut [u8],
        offset: usize,
    ) -> Result<(ContentType, &'a [u8]), Error> {
        let header: [u8; HEADER_BYTES] = *buffer[offset..].first_chunk().expect("a whole record");
        let (nonce, aad) = (self.take_nonce(), Aad::from(header));
        let padded = (self
            .key
            .open_within(nonce, aad, buffer, offset + HEADER_BYTES..))
        .map_err(|_| Error::DecryptError)?;
        if padded.len() > MAX_PLAINTEXT_BYTES + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        let length_bytes = (padded.iter().rposition(|&byte| byte != 0))
            .ok_or(PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        Ok((padded[length_bytes].into(), &padded[..length_bytes]))
    }
}
