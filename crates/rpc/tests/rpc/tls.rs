//! Authentication and encryption over loopback TCP.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use futures::future::join_all;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use shinglefs_environment::Environment;
use shinglefs_protocol::{Address, Error, Result, Role};
use shinglefs_rpc::{
    Authority, Credentials, Encryption, Link, Network, RpcClient, RpcServer, SetLinkFault,
    TlsNetwork,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::io::InspectReader;

use crate::fixture::*;

/// An authority and a node that serves the test service.
struct TlsFixture {
    authority: Authority,
    server_credentials: Credentials,
    server_network: TlsNetwork,
    server: RpcServer,
}

fn create_authority() -> Authority {
    Authority::create("test", &Environment::from_system()).unwrap()
}

fn issue_credentials(authority: &Authority, role: Role) -> Credentials {
    let environment = Environment::from_system();
    authority
        .issue_credentials("test", role, Credentials::DEFAULT_VALIDITY, &environment)
        .unwrap()
}

fn create_client(credentials: &Credentials, encryption: Encryption) -> RpcClient {
    RpcClient::new(Arc::new(TlsNetwork::new(credentials, encryption).unwrap()))
}

impl TlsFixture {
    async fn start(server_role: Role, encryption: Encryption) -> Self {
        let authority = create_authority();
        let server_credentials = issue_credentials(&authority, server_role);
        let server_network = TlsNetwork::new(&server_credentials, encryption).unwrap();
        let listener = server_network.listen("127.0.0.1:0").await.unwrap();
        let server = RpcServer::start(listener, create_router(RecordedValues::default()));
        Self {
            authority,
            server_credentials,
            server_network,
            server,
        }
    }

    async fn call_echo(&self, client: &RpcClient) -> Result<u64> {
        client
            .call(&self.server.local_address(), &Echo(1), TIMEOUT)
            .await
    }

    async fn connect_and_call_echo(&self, credentials: &Credentials) -> Result<u64> {
        self.call_echo(&create_client(credentials, Encryption::Enabled))
            .await
    }
}

#[track_caller]
fn assert_unreachable<T: std::fmt::Debug>(result: Result<T>, expected_reason: &str) {
    assert!(
        matches!(&result, Err(Error::Unreachable { reason, .. }) if reason.contains(expected_reason)),
        "{result:?}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_payloads_arrive_intact_in_both_modes() {
    for encryption in [Encryption::Enabled, Encryption::AuthenticateOnly] {
        let fixture = TlsFixture::start(Role::Node, encryption).await;
        let client = create_client(
            &issue_credentials(&fixture.authority, Role::Client),
            encryption,
        );
        let address = fixture.server.local_address();
        let data: Bytes = (0..9 << 20).map(|index| (index % 251) as u8).collect();
        join_all((0..24).map(async |exponent| {
            let expected = data.slice(exponent..2 * exponent + (1 << exponent));
            // More pieces than one vectored write accepts.
            let pieces = expected
                .chunks(4096)
                .map(|piece| expected.slice_ref(piece))
                .collect();
            let result = client
                .call_with_payload(&address, &Echo(0), pieces, TIMEOUT)
                .await;
            assert!(result.unwrap().1 == expected, "exponent={exponent}");
        }))
        .await;
    }
}

#[tokio::test]
async fn role_comes_from_certificate() {
    let fixture = TlsFixture::start(Role::Node, Encryption::Enabled).await;
    for role in [Role::Client, Role::Admin] {
        let client = create_client(
            &issue_credentials(&fixture.authority, role),
            Encryption::Enabled,
        );
        let result = client
            .call(&fixture.server.local_address(), &Vote, TIMEOUT)
            .await;
        assert_eq!(
            result,
            Err(Error::Unauthorized {
                method: 7,
                required: Role::Node,
                actual: role
            })
        );
    }
}

#[tokio::test]
async fn client_refuses_server_of_other_authority() {
    let fixture = TlsFixture::start(Role::Node, Encryption::Enabled).await;
    let credentials = issue_credentials(&create_authority(), Role::Node);
    assert_unreachable(
        fixture.connect_and_call_echo(&credentials).await,
        "invalid peer certificate",
    );
}

#[tokio::test]
async fn client_refuses_server_without_node_role() {
    let fixture = TlsFixture::start(Role::Admin, Encryption::Enabled).await;
    let credentials = issue_credentials(&fixture.authority, Role::Client);
    assert_unreachable(
        fixture.connect_and_call_echo(&credentials).await,
        "invalid peer certificate",
    );
}

#[tokio::test]
async fn server_refuses_client_of_other_authority_in_both_modes() {
    for encryption in [Encryption::Enabled, Encryption::AuthenticateOnly] {
        let fixture = TlsFixture::start(Role::Node, encryption).await;
        // The client trusts the server's authority, so only the server can end the handshake.
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("credentials.pem");
        let read_sections = |credentials: &Credentials| -> Vec<String> {
            credentials.save(&path).unwrap();
            let text = std::fs::read_to_string(&path).unwrap();
            text.split_inclusive("-----END CERTIFICATE-----\n")
                .map(str::to_owned)
                .collect()
        };
        let mut sections = read_sections(&issue_credentials(&create_authority(), Role::Node));
        sections[1] = read_sections(&fixture.server_credentials).remove(1);
        std::fs::write(&path, sections.concat()).unwrap();
        let client = create_client(&Credentials::load(&path).unwrap(), encryption);
        assert_unreachable(fixture.call_echo(&client).await, "received fatal alert");
    }
}

#[tokio::test]
async fn server_sends_nothing_to_client_without_certificate() {
    let fixture = TlsFixture::start(Role::Node, Encryption::Enabled).await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("authority.pem");
    fixture.authority.save(&path).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots
        .add(CertificateDer::from_pem_file(&path).unwrap())
        .unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let socket = TcpStream::connect(&*fixture.server.local_address())
        .await
        .unwrap();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let server_name = "node.shinglefs.invalid".try_into().unwrap();
    let mut stream = connector.connect(server_name, socket).await.unwrap();
    let error = stream.read_u8().await.unwrap_err();
    assert!(error.to_string().contains("CertificateRequired"), "{error}");
}

#[tokio::test]
async fn incomplete_handshake_does_not_block_other_connections() {
    let fixture = TlsFixture::start(Role::Node, Encryption::Enabled).await;
    let mut socket = TcpStream::connect(&*fixture.server.local_address())
        .await
        .unwrap();
    socket.write_u8(22).await.unwrap();
    assert_eq!(
        fixture
            .connect_and_call_echo(&fixture.server_credentials)
            .await,
        Ok(1)
    );
}

#[tokio::test]
async fn expired_credentials_are_refused_until_renewed() {
    let fixture = TlsFixture::start(Role::Node, Encryption::Enabled).await;
    let hour = Duration::from_secs(3600);
    let past = Environment::new(1, move || SystemTime::now() - 2 * hour);
    let expired = fixture
        .authority
        .issue_credentials("mount", Role::Client, hour, &past)
        .unwrap();
    let network = TlsNetwork::new(&expired, Encryption::Enabled).unwrap();
    let client = RpcClient::new(Arc::new(network.clone()));
    assert_unreachable(fixture.call_echo(&client).await, "CertificateExpired");

    let renewed = fixture
        .authority
        .renew_credentials(&expired, hour, &Environment::from_system());
    network.replace_credentials(&renewed.unwrap()).unwrap();
    let revoked = issue_credentials(&fixture.authority, Role::Client);
    network.set_revoked_serials([revoked.get_info().peer.serial].into());
    for (credentials, expected_reason) in [(&expired, "expired"), (&revoked, "revoked")] {
        let error = network.replace_credentials(credentials).unwrap_err();
        assert!(error.to_string().contains(expected_reason), "{error}");
    }
    assert_eq!(fixture.call_echo(&client).await, Ok(1));
}

#[tokio::test]
async fn revocation_ends_established_connection_and_refuses_new_ones() {
    let fixture = TlsFixture::start(Role::Node, Encryption::Enabled).await;
    let address = fixture.server.local_address();
    let credentials = issue_credentials(&fixture.authority, Role::Client);
    let client = create_client(&credentials, Encryption::Enabled);
    let (long_poll, ()) = tokio::join!(biased; client.call(&address, &LongPoll, TIMEOUT), async {
        client.call(&address, &Record { value: 0, delay_ms: 0 }, TIMEOUT).await.unwrap();
        fixture.server_network.set_revoked_serials([credentials.get_info().peer.serial].into());
    });
    assert_unreachable(long_poll, "");
    assert_unreachable(fixture.call_echo(&client).await, "");
    assert_eq!(
        fixture
            .connect_and_call_echo(&fixture.server_credentials)
            .await,
        Ok(1)
    );

    fixture.server_network.set_revoked_serials(BTreeSet::new());
    assert_eq!(fixture.call_echo(&client).await, Ok(1));
}

#[tokio::test]
async fn client_refuses_revoked_server() {
    let fixture = TlsFixture::start(Role::Node, Encryption::Enabled).await;
    let credentials = issue_credentials(&fixture.authority, Role::Client);
    let network = TlsNetwork::new(&credentials, Encryption::Enabled).unwrap();
    network.set_revoked_serials([fixture.server_credentials.get_info().peer.serial].into());
    assert_unreachable(
        fixture.call_echo(&RpcClient::new(Arc::new(network))).await,
        "is revoked",
    );
}

#[tokio::test]
async fn traffic_is_cleartext_only_if_both_ends_disable_encryption() {
    use Encryption::{AuthenticateOnly, Enabled};
    const MARKER: &[u8] = b"contents of a checkpoint file";
    for (client_encryption, server_encryption, expected_cleartext) in [
        (Enabled, Enabled, false),
        (Enabled, AuthenticateOnly, false),
        (AuthenticateOnly, Enabled, false),
        (AuthenticateOnly, AuthenticateOnly, true),
    ] {
        let fixture = TlsFixture::start(Role::Node, server_encryption).await;
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy_address: Address = proxy.local_addr().unwrap().to_string().into();
        let mut traffic = Vec::new();
        let forward = async {
            let (reader, writer) = proxy.accept().await.unwrap().0.into_split();
            let reader = InspectReader::new(reader, |bytes| traffic.extend_from_slice(bytes));
            let mut upstream = TcpStream::connect(&*fixture.server.local_address())
                .await
                .unwrap();
            tokio::io::copy_bidirectional(&mut tokio::io::join(reader, writer), &mut upstream).await
        };
        let client = create_client(&fixture.server_credentials, client_encryption);
        let call = client.call_with_payload(&proxy_address, &Echo(0), vec![MARKER.into()], TIMEOUT);
        tokio::select! {
            result = call => assert_eq!(result.unwrap().1, MARKER),
            result = forward => panic!("the proxy ended: {result:?}"),
        }
        assert_eq!(
            traffic.windows(MARKER.len()).any(|bytes| bytes == MARKER),
            expected_cleartext
        );
    }
}

#[tokio::test]
async fn listen_names_busy_address_and_succeeds_after_stop() {
    let TlsFixture {
        server_network,
        server,
        ..
    } = TlsFixture::start(Role::Node, Encryption::Enabled).await;
    let address = server.local_address();
    let error = server_network.listen(&address).await.err().unwrap();
    assert!(
        error
            .to_string()
            .starts_with(&format!("cannot listen on {address}: ")),
        "{error}"
    );
    server.stop().await;
    assert_eq!(
        server_network
            .listen(&address)
            .await
            .unwrap()
            .local_address(),
        address
    );
}

/// Starts a server on an emulated link, and returns that link.
async fn start_emulated_server(authority: &Authority) -> (RpcServer, Link) {
    let link = Link::new(1e12);
    let credentials = issue_credentials(authority, Role::Node);
    let network = TlsNetwork::new(&credentials, Encryption::Enabled).unwrap();
    let listener = (network.with_link(link.clone()).listen("127.0.0.1:0")).await;
    let router = create_router(RecordedValues::default());
    (RpcServer::start(listener.unwrap(), router), link)
}

#[tokio::test]
async fn link_faults_delay_or_block_only_their_peers_and_keep_the_bytes() {
    let authority = create_authority();
    let (server, link) = start_emulated_server(&authority).await;
    let [mount, node, admin] = [Role::Client, Role::Node, Role::Admin]
        .map(|role| create_client(&issue_credentials(&authority, role), Encryption::Enabled));
    let payload = Bytes::from_iter((0..300_000u32).map(|index| (index % 251) as u8));
    let measure_echo = async |client: &RpcClient| {
        let (start_time, address) = (Instant::now(), server.local_address());
        let call = client.call_with_payload(&address, &Echo(1), vec![payload.clone()], TIMEOUT);
        assert!(call.await.unwrap() == (1, payload.clone()));
        start_time.elapsed()
    };
    measure_echo(&mount).await;
    let delay = Duration::from_millis(200);
    let fault = SetLinkFault {
        delay,
        loss_percent: 10,
        ..SetLinkFault::default()
    };
    link.set_fault(fault).unwrap();
    assert!(measure_echo(&mount).await >= delay);

    let fault = SetLinkFault {
        blocked_roles: vec![Role::Client, Role::Admin],
        ..SetLinkFault::default()
    };
    link.set_fault(fault).unwrap();
    let end_partition = async {
        measure_echo(&node).await;
        measure_echo(&admin).await;
        tokio::time::sleep(delay).await;
        link.set_fault(SetLinkFault::default()).unwrap();
    };
    assert!(tokio::join!(measure_echo(&mount), end_partition).0 >= delay);
    assert!(Link::default().set_fault(SetLinkFault::default()).is_err());
}
