//! Protects TLS 1.3 records (RFC 8446, section 5) with the keys of one direction. It does no I/O.
//!
//! Invariant: each record takes the next sequence number, so no nonce is used twice with one key.

use std::io;

use bytes::{Buf, BufMut};
use rustls::crypto::cipher::{self, Iv};
use rustls::{ConnectionTrafficSecrets, ContentType, Error, InvalidMessage, PeerMisbehaved};

use super::aead::{AeadKey, TAG_BYTES, create_key};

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
    key: Box<dyn AeadKey>,
    iv: Iv,
    sequence_number: u64,
}

impl RecordCipher {
    pub fn new((sequence_number, secrets): (u64, ConnectionTrafficSecrets)) -> Self {
        let (ConnectionTrafficSecrets::Aes128Gcm { key, iv }
        | ConnectionTrafficSecrets::Aes256Gcm { key, iv }) = secrets
        else {
            unreachable!("only AES-GCM cipher suites are configured");
        };
        Self {
            key: create_key(key.as_ref()),
            iv,
            sequence_number,
        }
    }

    pub fn sequence_number(&self) -> u64 {
        self.sequence_number
    }

    fn take_nonce(&mut self) -> [u8; 12] {
        let nonce = cipher::Nonce::new(&self.iv, self.sequence_number);
        self.sequence_number += 1;
        nonce.0
    }

    /// Appends a record of `plaintext`, at most [`MAX_PLAINTEXT_BYTES`], to `output`.
    pub fn seal_record(&mut self, kind: ContentType, plaintext: impl Buf, output: &mut Vec<u8>) {
        let header = cipher::make_tls13_aad(plaintext.remaining() + 1 + TAG_BYTES);
        output.extend(header);
        let start = output.len();
        output.put(plaintext);
        output.push(kind.into());
        let nonce = self.take_nonce();
        self.key.seal(nonce, &header, output, start);
    }

    /// Decrypts the record that extends from `offset` to the end of `buffer`, and moves its content
    /// to the start of `buffer`.
    pub fn open_record<'a>(
        &mut self,
        buffer: &'a mut [u8],
        offset: usize,
    ) -> Result<(ContentType, &'a [u8]), Error> {
        let header: [u8; HEADER_BYTES] = *buffer[offset..].first_chunk().expect("a whole record");
        let nonce = self.take_nonce();
        let padded = self.key.open(nonce, &header, buffer, offset + HEADER_BYTES);
        let padded = padded.ok_or(Error::DecryptError)?;
        if padded.len() > MAX_PLAINTEXT_BYTES + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        let length_bytes = (padded.iter().rposition(|&byte| byte != 0))
            .ok_or(PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        Ok((padded[length_bytes].into(), &padded[..length_bytes]))
    }
}
