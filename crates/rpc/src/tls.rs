//! TCP with mutual TLS 1.3.
//!
//! Invariants:
//! - A [`Connection`] exists only after the peer proved that it holds an unexpired, unrevoked
//!   certificate of this cluster's authority. Sessions are never resumed, so every connection
//!   verifies a certificate.
//! - Encryption ends after the handshake only if both ends ask for that.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;

use async_trait::async_trait;
use futures::{FutureExt, future};
use parking_lot::Mutex;
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedCipherSuite};
use shinglefs_protocol::{Address, Role};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::credentials::SERVER_NAME;
use crate::link_fault::FaultyStream;
use crate::read_buffer::BufferedStream;
use crate::socket::configure_socket;
use crate::{
    CertificateInfo, CertificateSerial, Connection, Credentials, CredentialsError, Handshake, Link,
    Listener, Network, Stream,
};

/// rustls reads at most one 16 KiB record per call, so a buffer beneath it saves system calls.
const SOCKET_READ_BUFFER_BYTES: usize = 128 << 10;
/// Ciphertext that rustls accumulates for one vectored write.
const SEND_BUFFER_BYTES: usize = 256 << 10;
/// Large enough for all mounts of a cluster to reconnect at once. The kernel may cap it.
const LISTEN_BACKLOG: u32 = 4096;

const ALPN_ENCRYPTED: &[u8] = b"shinglefs";
const ALPN_CLEARTEXT: &[u8] = b"shinglefs-cleartext";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Encryption {
    #[default]
    Enabled,
    /// Authenticates by TLS, then continues in cleartext if the peer has the same setting. This
    /// roughly halves the transport's CPU time per byte (journal/rpc.md). It is off by default
    /// because anyone on the path can then read data and take over an authenticated connection.
    /// Turn it on to measure the cost of TLS, or if a lower layer already encrypts the network.
    AuthenticateOnly,
}

/// The production [`Network`]. Clones share their credentials and revocations.
#[derive(Clone)]
pub struct TlsNetwork {
    encryption: Encryption,
    link: Link,
    configs: Arc<Mutex<TlsConfigs>>,
    revoked_serials: watch::Sender<BTreeSet<CertificateSerial>>,
}

struct TlsConfigs {
    info: CertificateInfo,
    authority: CertificateDer<'static>,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    verifier: Arc<dyn ClientCertVerifier>,
}

/// Returns AES-GCM from the library that is faster on this CPU: AWS-LC uses VAES only together with
/// AVX-512, and ring only with 256-bit vectors (`journal/rpc.md`).
fn list_cipher_suites() -> Vec<SupportedCipherSuite> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512vl") {
        use rustls::crypto::ring::cipher_suite::{
            TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384,
        };
        return vec![TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384];
    }
    vec![
        aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
        aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384,
    ]
}

impl TlsConfigs {
    fn new(credentials: &Credentials, encryption: Encryption) -> Result<Self, CredentialsError> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: list_cipher_suites(),
            ..aws_lc_rs::default_provider()
        });
        let mut roots = RootCertStore::empty();
        roots.add(credentials.authority.clone())?;
        let roots = Arc::new(roots);
        let chain = vec![credentials.certificate.clone()];
        let alpn_protocols = match encryption {
            Encryption::Enabled => vec![ALPN_ENCRYPTED.to_vec()],
            Encryption::AuthenticateOnly => vec![ALPN_CLEARTEXT.to_vec(), ALPN_ENCRYPTED.to_vec()],
        };

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), credentials.key.clone_key())?;
        client.resumption = Resumption::disabled();
        client.alpn_protocols = alpn_protocols.clone();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone())
            .build()
            .expect("there is one root and no revocation list");
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(chain, credentials.key.clone_key())?;
        server.send_tls13_tickets = 0;
        server.alpn_protocols = alpn_protocols;

        Ok(Self {
            info: credentials.get_info().clone(),
            authority: credentials.authority.clone(),
            client: Arc::new(client),
            server: Arc::new(server),
            verifier,
        })
    }
}

impl TlsNetwork {
    pub fn new(
        credentials: &Credentials,
        encryption: Encryption,
    ) -> Result<Self, CredentialsError> {
        Ok(Self {
            encryption,
            link: Link::default(),
            configs: Arc::new(Mutex::new(TlsConfigs::new(credentials, encryption)?)),
            revoked_serials: watch::Sender::default(),
        })
    }

    /// Sends and receives all payloads through `link`.
    pub fn with_link(self, link: Link) -> Self {
        Self { link, ..self }
    }

    pub fn get_info(&self) -> CertificateInfo {
        self.configs.lock().info.clone()
    }

    /// Uses `credentials` for later handshakes. Established connections continue. Fails for
    /// another authority, a lower role or a certificate that peers refuse, which would cut this process off.
    pub fn replace_credentials(&self, credentials: &Credentials) -> Result<(), CredentialsError> {
        let next = TlsConfigs::new(credentials, self.encryption)?;
        let mut current = self.configs.lock();
        let (role, required_role) = (next.info.peer.role, current.info.peer.role);
        if next.authority != current.authority {
            return Err(CredentialsError::Invalid(
                "they belong to another cluster's authority".into(),
            ));
        }
        if role < required_role {
            return Err(CredentialsError::Invalid(format!(
                "role is {role:?}, expected {required_role:?}"
            )));
        }
        (current.verifier)
            .verify_client_cert(&credentials.certificate, &[], UnixTime::now())
            .map_err(|error| {
                CredentialsError::Invalid(format!("peers would refuse them: {error}"))
            })?;
        let serial = next.info.peer.serial;
        if self.revoked_serials.borrow().contains(&serial) {
            return Err(CredentialsError::Invalid(format!(
                "certificate {serial} is revoked"
            )));
        }
        *current = next;
        Ok(())
    }

    /// Replaces the set of refused peers, and closes the established connections of its members.
    pub fn set_revoked_serials(&self, serials: BTreeSet<CertificateSerial>) {
        self.revoked_serials.send_if_modified(|current| {
            let previous = std::mem::replace(current, serials);
            previous != *current
        });
    }

    async fn accept_stream(&self, socket: TcpStream) -> io::Result<Connection> {
        let acceptor = TlsAcceptor::from(self.configs.lock().server.clone());
        let mut stream = acceptor.accept(prepare_socket(socket)?).await?;
        stream.get_mut().1.set_buffer_limit(Some(SEND_BUFFER_BYTES));
        self.create_connection(stream.into()).await
    }

    async fn create_connection(&self, stream: TlsStream<Socket>) -> io::Result<Connection> {
        let (socket, session) = stream.get_ref();
        let is_cleartext = session.alpn_protocol() == Some(ALPN_CLEARTEXT);
        let certificate = session.peer_certificates().and_then(<[_]>::first);
        let peer = CertificateInfo::parse(certificate.ok_or(io::ErrorKind::PermissionDenied)?)
            .map_err(io::Error::other)?
            .peer;
        let create_revocation_error = move || {
            let reason = format!("the peer's certificate {} is revoked", peer.serial);
            io::Error::new(io::ErrorKind::PermissionDenied, reason)
        };
        let mut revoked_serials = self.revoked_serials.subscribe();
        if revoked_serials.borrow().contains(&peer.serial) {
            return Err(create_revocation_error());
        }
        let revocation = async move {
            if revoked_serials
                .wait_for(|serials| serials.contains(&peer.serial))
                .await
                .is_err()
            {
                future::pending::<()>().await;
            }
            create_revocation_error()
        };
        let is_accepted = matches!(stream, TlsStream::Server(_));
        let emulation = match &self.link.faults {
            Some(faults) if peer.role != Role::Admin => Some((
                faults.clone(),
                socket.get_ref().as_fd().try_clone_to_owned()?,
            )),
            _ => None,
        };
        let mut stream: Box<dyn Stream> = if is_cleartext {
            Box::new(end_encryption(stream).await?)
        } else {
            Box::new(stream)
        };
        if let Some((faults, socket)) = emulation {
            stream = Box::new(FaultyStream::new(
                stream,
                socket,
                faults,
                peer.role,
                is_accepted,
            ));
        }
        Ok(Connection {
            stream,
            peer,
            link: self.link.clone(),
            revocation: revocation.boxed(),
        })
    }
}

type Socket = BufferedStream<TcpStream>;

fn prepare_socket(socket: TcpStream) -> io::Result<Socket> {
    configure_socket(&socket)?;
    Ok(BufferedStream::new(socket, SOCKET_READ_BUFFER_BYTES))
}

/// Returns the socket beneath `stream`. The server sends the last encrypted byte and waits for the
/// client's first cleartext byte, so neither end's TLS buffers can hold cleartext.
async fn end_encryption(stream: TlsStream<Socket>) -> io::Result<TcpStream> {
    match stream {
        TlsStream::Server(mut stream) => {
            stream.write_u8(0).await?;
            stream.flush().await?;
            let mut socket = stream.into_inner().0.into_inner();
            socket.read_u8().await?;
            Ok(socket)
        }
        TlsStream::Client(mut stream) => {
            stream.read_u8().await?;
            let mut socket = stream.into_inner().0.into_inner();
            socket.write_u8(0).await?;
            Ok(socket)
        }
    }
}

#[async_trait]
impl Network for TlsNetwork {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        let socket = TcpStream::connect(address).await?;
        // The kernel must not deliver a request after its connection or its process has ended.
        socket.set_zero_linger()?;
        let socket = prepare_socket(socket)?;
        let connector = TlsConnector::from(self.configs.lock().client.clone());
        let server_name = ServerName::try_from(SERVER_NAME).expect("the name is a valid DNS name");
        let mut stream = connector.connect(server_name, socket).await?;
        stream.get_mut().1.set_buffer_limit(Some(SEND_BUFFER_BYTES));
        self.create_connection(stream.into()).await
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let listener = bind_listener(address).await.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
        })?;
        let address = listener.local_addr()?.to_string().into();
        Ok(Box::new(TlsListener {
            network: self.clone(),
            listener,
            address,
        }))
    }

    fn get_link(&self) -> Link {
        self.link.clone()
    }
}

async fn bind_listener(address: &str) -> io::Result<TcpListener> {
    let address = tokio::net::lookup_host(address).await?.next();
    let address = address.ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit keepalive, which closes idle connections of crashed hosts.
    socket.set_keepalive(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

struct TlsListener {
    network: TlsNetwork,
    listener: TcpListener,
    address: Address,
}

#[async_trait]
impl Listener for TlsListener {
    async fn accept(&mut self) -> io::Result<Handshake> {
        let (socket, peer_address) = self.listener.accept().await?;
        let network = self.network.clone();
        Ok(Box::pin(async move {
            network.accept_stream(socket).await.map_err(|error| {
                io::Error::new(
                    error.kind(),
                    format!("handshake with {peer_address}: {error}"),
                )
            })
        }))
    }

    fn local_address(&self) -> Address {
        self.address.clone()
    }
}
