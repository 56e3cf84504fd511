//! Drives a rustls handshake, and hands its keys to the record layer.
//!
//! Invariant: records are read one at a time, so rustls never sees a byte after the handshake.

use std::io;
use std::ops::DerefMut;

use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::kernel::KernelConnection;
use rustls::pki_types::CertificateDer;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{
    ConnectionState, EncodeError, EncodeTlsData, UnbufferedConnectionCommon, UnbufferedStatus,
};
use rustls::{Error, ExtractedSecrets, InvalidMessage};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::record::{HEADER_BYTES, convert_error, parse_record_length};
use super::stream::RecordStream;
use crate::Stream;

/// Limits the records of an incomplete handshake message, which an unknown peer may send.
const MAX_INPUT_BYTES: usize = 64 << 10;

/// What rustls's client and server offer under the same names, but through no common trait.
pub(super) trait Endpoint:
    DerefMut<Target = UnbufferedConnectionCommon<Self::Data>>
{
    type Data;

    fn process_records<'c, 'i>(
        &'c mut self,
        input: &'i mut [u8],
    ) -> UnbufferedStatus<'c, 'i, Self::Data>;

    fn extract_keys(self) -> Result<(ExtractedSecrets, KernelConnection<Self::Data>), Error>;
}

macro_rules! implement_endpoint {
    ($connection:ty, $data:ty) => {
        impl Endpoint for $connection {
            type Data = $data;

            fn process_records<'c, 'i>(
                &'c mut self,
                input: &'i mut [u8],
            ) -> UnbufferedStatus<'c, 'i, $data> {
                self.process_tls_records(input)
            }

            fn extract_keys(self) -> Result<(ExtractedSecrets, KernelConnection<$data>), Error> {
                self.dangerous_into_kernel_connection()
            }
        }
    };
}

implement_endpoint!(UnbufferedClientConnection, ClientConnectionData);
implement_endpoint!(UnbufferedServerConnection, ServerConnectionData);

pub(super) struct Session<S, Data> {
    pub stream: RecordStream<S, Data>,
    pub peer_certificate: CertificateDer<'static>,
    pub alpn_protocol: Option<Vec<u8>>,
}

pub(super) async fn perform_handshake<S: Stream, E: Endpoint>(
    mut socket: S,
    mut endpoint: E,
) -> io::Result<Session<S, E::Data>> {
    let (mut input, mut output) = (Vec::new(), Vec::new());
    loop {
        let result = process_input(&mut endpoint, &mut input, &mut output);
        let write_result = socket.write_all(&std::mem::take(&mut output)).await;
        result.map_err(convert_error).and(write_result)?;
        if !endpoint.is_handshaking() {
            break;
        }
        read_record(&mut socket, &mut input).await?;
    }
    let peer_certificate = endpoint.peer_certificates().and_then(<[_]>::first).cloned();
    let peer_certificate = peer_certificate.ok_or(io::ErrorKind::PermissionDenied)?;
    let alpn_protocol = endpoint.alpn_protocol().map(<[u8]>::to_vec);
    let (secrets, key_schedule) = endpoint.extract_keys().map_err(convert_error)?;
    Ok(Session {
        stream: RecordStream::new(socket, secrets, key_schedule),
        peer_certificate,
        alpn_protocol,
    })
}

/// Consumes `input` and appends the records to send, which after an error end with its alert.
fn process_input(
    endpoint: &mut impl Endpoint,
    input: &mut Vec<u8>,
    output: &mut Vec<u8>,
) -> Result<(), Error> {
    let mut result = Ok(());
    // After an error, rustls may be called only for the records that it has queued.
    while result.is_ok() || endpoint.wants_write() {
        let UnbufferedStatus { discard, state } = endpoint.process_records(input);
        let mut is_blocked = false;
        match state {
            Ok(ConnectionState::EncodeTlsData(mut record)) => append_record(&mut record, output),
            Ok(ConnectionState::TransmitTlsData(transmission)) => transmission.done(),
            Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => {
                is_blocked = true;
            }
            Ok(_) => return Err(Error::HandshakeNotComplete),
            Err(error) => result = Err(error),
        }
        input.drain(..discard);
        if is_blocked {
            break;
        }
    }
    result
}

fn append_record<Data>(record: &mut EncodeTlsData<Data>, output: &mut Vec<u8>) {
    if let Err(EncodeError::InsufficientSize(size)) = record.encode(&mut []) {
        let start = output.len();
        output.resize(start + size.required_size, 0);
        (record.encode(&mut output[start..])).expect("the buffer has the required size");
    }
}

async fn read_record(socket: &mut impl Stream, input: &mut Vec<u8>) -> io::Result<()> {
    let mut header = [0; HEADER_BYTES];
    socket.read_exact(&mut header).await?;
    let start = input.len() + HEADER_BYTES;
    let end = input.len() + parse_record_length(&header).map_err(convert_error)?;
    if end > MAX_INPUT_BYTES {
        return Err(convert_error(InvalidMessage::HandshakePayloadTooLarge));
    }
    input.extend(header);
    input.resize(end, 0);
    socket.read_exact(&mut input[start..]).await.map(drop)
}
