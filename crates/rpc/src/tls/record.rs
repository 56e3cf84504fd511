//! Protects TLS 1.3 records (RFC 8446, section 5) with the keys of one direction. It does no I/O.
//!
//! Invariant: each record takes the next sequence number, so no nonce is used twice with one key.

use std::io;

use aws_lc_rs::aead::{
    AES_128_GCM, AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey,
};
use rustls::crypto::cipher::{self, Iv};
use rustls::{ConnectionTrafficSecrets, ContentType, Error, InvalidMessage, PeerMisbehaved};

pub(super) const HEADER_BYTES: usize = 5;
pub(super) const MAX_PLAINTEXT_BYTES: usize = 1 << 14;
const MAX_CIPHERTEXT_BYTES: usize = MAX_PLAINTEXT_BYTES + 256;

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
    pub fn seal_record(&mut self, kind: ContentType, plaintext: &[u8], output: &mut Vec<u8>) {
        let header = cipher::make_tls13_aad(plaintext.len() + 1 + MAX_TAG_LEN);
        output.extend(header);
        let (nonce, aad) = (self.take_nonce(), Aad::from(header));
        (self.key)
            .seal_out_of_place_append(nonce, aad, plaintext, &[kind.into()], output)
            .expect("a record is within the limits of AES-GCM");
    }

    /// Decrypts a whole `record` in place. Returns the type and the length of its content, which
    /// follows the header.
    pub fn open_record(&mut self, record: &mut [u8]) -> Result<(ContentType, usize), Error> {
        let (header, ciphertext) = record.split_at_mut(HEADER_BYTES);
        let nonce = self.take_nonce();
        let padded = (self.key.open_in_place(nonce, Aad::from(header), ciphertext))
            .map_err(|_| Error::DecryptError)?;
        if padded.len() > MAX_PLAINTEXT_BYTES + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        let length_bytes = (padded.iter().rposition(|&byte| byte != 0))
            .ok_or(PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        Ok((padded[length_bytes].into(), length_bytes))
    }
}
