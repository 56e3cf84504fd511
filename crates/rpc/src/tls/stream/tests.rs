//! The record layer against rustls's own, over an in-memory pipe.

use std::pin::pin;

use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use shinglefs_environment::Environment;
use shinglefs_protocol::Role;
use tokio::io::{AsyncWriteExt, DuplexStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::*;
use crate::credentials::SERVER_NAME;
use crate::tls::record::HEADER_BYTES;
use crate::tls::{TlsConfigs, perform_handshake};
use crate::{Authority, Credentials, Encryption};

type Client = RecordStream<DuplexStream, ClientConnectionData>;

/// Returns this record layer and rustls's, with `pipe_bytes` of buffer in each direction.
async fn connect_to_rustls(pipe_bytes: usize) -> (Client, TlsStream<DuplexStream>) {
    let environment = Environment::from_system();
    let authority = Authority::create("test", &environment).unwrap();
    let validity = Credentials::DEFAULT_VALIDITY;
    let credentials = authority.issue_credentials("test", Role::Node, validity, &environment);
    let configs = TlsConfigs::new(&credentials.unwrap(), Encryption::Enabled).unwrap();
    let endpoint = UnbufferedClientConnection::new(configs.client, SERVER_NAME.try_into().unwrap());
    let (near, far) = tokio::io::duplex(pipe_bytes);
    let acceptor = TlsAcceptor::from(configs.server);
    let (session, peer) = tokio::try_join!(
        perform_handshake(near, endpoint.unwrap()),
        acceptor.accept(far)
    )
    .unwrap();
    (session.stream, peer)
}

async fn transfer_bytes(sender: &mut impl Stream, receiver: &mut impl Stream, length_bytes: usize) {
    let expected: Vec<u8> = (0..length_bytes).map(|index| (index % 251) as u8).collect();
    let mut actual = vec![0; length_bytes];
    let send = async { sender.write_all(&expected).await.and(sender.flush().await) };
    tokio::try_join!(send, receiver.read_exact(&mut actual)).unwrap();
    assert!(actual == expected, "length_bytes={length_bytes}");
}

#[tokio::test]
async fn data_crosses_record_and_buffer_boundaries_in_both_directions() {
    for pipe_bytes in [97, MAX_RECORD_BYTES, 1 << 20] {
        let (mut client, mut peer) = connect_to_rustls(pipe_bytes).await;
        for boundary in [
            2,
            SMALL_BATCH_BYTES,
            MAX_RECORD_BYTES,
            MAX_PLAINTEXT_BYTES,
            2 * BULK_BUFFER_BYTES,
        ] {
            for length_bytes in boundary - 1..=boundary + 1 {
                transfer_bytes(&mut client, &mut peer, length_bytes).await;
                transfer_bytes(&mut peer, &mut client, length_bytes).await;
            }
        }
        assert!(futures::poll!(pin!(client.read_u8())).is_pending());
        assert!(client.partial_record.capacity() + client.output.capacity() <= MAX_RECORD_BYTES);
    }
}

#[tokio::test]
async fn key_is_replaced_at_the_record_limit() {
    let (mut client, mut peer) = connect_to_rustls(1 << 20).await;
    assert_eq!(client.max_record_count, 1 << 24);
    client.max_record_count = 3;
    for record_count in 1..8 {
        transfer_bytes(&mut client, &mut peer, record_count * MAX_PLAINTEXT_BYTES).await;
        assert!(client.send_cipher.sequence_number() < 3);
    }
}

#[tokio::test]
async fn key_update_of_the_peer_replaces_both_keys() {
    let (mut client, mut peer) = connect_to_rustls(1 << 20).await;
    for _ in 0..3 {
        peer.get_mut().1.refresh_traffic_keys().unwrap();
        transfer_bytes(&mut peer, &mut client, 1).await;
        transfer_bytes(&mut client, &mut peer, 1).await;
        assert_eq!(client.receive_cipher.sequence_number(), 1);
        assert_eq!(client.send_cipher.sequence_number(), 1);
    }
}

/// Returns the record in which `peer` sends `data`, without sending it.
fn encrypt_record(peer: &mut TlsStream<DuplexStream>, data: &[u8]) -> Vec<u8> {
    let mut record = Vec::new();
    io::Write::write_all(&mut peer.get_mut().1.writer(), data).unwrap();
    peer.get_mut().1.write_tls(&mut record).unwrap();
    record
}

#[tokio::test]
async fn no_byte_is_returned_from_or_after_a_corrupt_record() {
    let indexes = 0..HEADER_BYTES + 4 + 17;
    for (index, capacity) in indexes.flat_map(|index| [(index, 0), (index, 1 << 16)]) {
        let (mut client, mut peer) = connect_to_rustls(1 << 20).await;
        let mut records = [b"good", b"flip", b"next"].map(|data| encrypt_record(&mut peer, data));
        records[1][index] ^= 1;
        peer.into_inner()
            .0
            .write_all(&records.concat())
            .await
            .unwrap();
        let mut received = Vec::with_capacity(capacity);
        client.read_to_end(&mut received).await.unwrap_err();
        client.read_to_end(&mut received).await.unwrap_err();
        assert_eq!(received, b"good", "index={index}");
    }
}

#[tokio::test]
async fn repeated_record_is_refused() {
    let (mut client, mut peer) = connect_to_rustls(1 << 20).await;
    let record = encrypt_record(&mut peer, &[7]);
    peer.get_mut().0.write_all(&record.repeat(2)).await.unwrap();
    assert_eq!(client.read_u8().await.unwrap(), 7);
    let error = client.read_u8().await.unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::InvalidData);
}

#[tokio::test]
async fn only_close_notify_ends_the_stream_without_an_error() {
    let (mut client, mut peer) = connect_to_rustls(1 << 20).await;
    tokio::try_join!(client.shutdown(), peer.shutdown()).unwrap();
    assert_eq!(peer.read(&mut [0]).await.unwrap(), 0);
    assert_eq!(client.read(&mut [0]).await.unwrap(), 0);

    let (mut client, _) = connect_to_rustls(1 << 20).await;
    let error = client.read(&mut [0]).await.unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
}

#[tokio::test]
async fn slices_of_any_length_are_concatenated() {
    let (mut client, mut peer) = connect_to_rustls(1 << 20).await;
    let lengths = [0, 0, 1, 0, 4080, 16, MAX_PLAINTEXT_BYTES, 0, 40_000, 0];
    let buffers = lengths.map(|length| vec![(length % 251) as u8; length]);
    let expected = buffers.concat();
    let slices = buffers.each_ref().map(|buffer| IoSlice::new(buffer));
    assert_eq!(
        client.write_vectored(&slices).await.unwrap(),
        expected.len()
    );
    client.shutdown().await.unwrap();
    let mut actual = Vec::new();
    peer.read_to_end(&mut actual).await.unwrap();
    assert!(actual == expected);
}
