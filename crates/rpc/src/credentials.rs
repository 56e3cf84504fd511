//! The cluster's certificate authority and the credentials that it issues.
//!
//! A certificate carries the role as its organizational unit. Only node certificates are valid for
//! servers, all under one name, so a node's address can change without new credentials.
//!
//! Each identity is one PEM file that includes a private key. The file has mode 0600 from its
//! creation and is replaced atomically.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, SanType,
};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use shinglefs_environment::Environment;
use shinglefs_protocol::Role;
use x509_parser::prelude::{AttributeTypeAndValue, X509Certificate, parse_x509_certificate};

use crate::{CertificateSerial, Peer};

/// The name in every node certificate. It is never resolved.
pub(crate) const SERVER_NAME: &str = "node.shinglefs.invalid";

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const AUTHORITY_VALIDITY: Duration = DAY.saturating_mul(30 * 365);
/// A certificate is valid from this long before its creation, because clocks differ.
const CLOCK_SKEW: Duration = DAY;
const ROLE_NAMES: [(Role, &str); 3] = [
    (Role::Client, "client"),
    (Role::Admin, "admin"),
    (Role::Node, "node"),
];

#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    #[error("cannot {operation} {}: {reason}", path.display())]
    File {
        operation: &'static str,
        path: PathBuf,
        reason: io::Error,
    },
    #[error("invalid credentials: {0}")]
    Invalid(String),
    #[error("invalid PEM: {0}")]
    Pem(#[from] pem::Error),
    #[error("cannot process the certificate or key: {0}")]
    Certificate(#[from] rcgen::Error),
    #[error("TLS rejects the credentials: {0}")]
    Tls(#[from] rustls::Error),
}

type Result<T> = std::result::Result<T, CredentialsError>;

/// The cluster's certificate authority. Whoever holds it can issue any role.
pub struct Authority {
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    pub fn create(cluster_name: &str, environment: &Environment) -> Result<Self> {
        let mut params = create_params(cluster_name, AUTHORITY_VALIDITY, environment);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let certificate_pem = params.self_signed(&key)?.pem();
        Ok(Self {
            certificate_pem,
            issuer: Issuer::new(params, key),
        })
    }

    pub fn load(path: &Path) -> Result<Self> {
        load_private_file(path, |text| {
            let key_start = text
                .find("-----BEGIN PRIVATE KEY")
                .ok_or(pem::Error::NoItemsFound)?;
            let (certificate_pem, key_pem) = text.split_at(key_start);
            let certificate = CertificateDer::from_pem_slice(certificate_pem.as_bytes())?;
            if !parse_certificate(&certificate)?.is_ca() {
                return Err(CredentialsError::Invalid(
                    "expected a certificate authority".into(),
                ));
            }
            let issuer = Issuer::from_ca_cert_der(&certificate, KeyPair::from_pem(key_pem)?)?;
            Ok(Self {
                certificate_pem: certificate_pem.to_owned(),
                issuer,
            })
        })
    }

    /// Fails if `path` exists, because an overwritten authority cannot be recovered.
    pub fn save(&self, path: &Path) -> Result<()> {
        let text = format!(
            "{}{}",
            self.certificate_pem,
            self.issuer.key().serialize_pem()
        );
        save_private_file(path, &text, |file| file.persist_noclobber(path))
    }

    /// Issues credentials with a new key and serial. `name` only identifies them to an operator.
    pub fn issue_credentials(
        &self,
        name: &str,
        role: Role,
        validity: Duration,
        environment: &Environment,
    ) -> Result<Credentials> {
        if validity > AUTHORITY_VALIDITY {
            return Err(CredentialsError::Invalid(format!(
                "validity {validity:?} exceeds the limit of {AUTHORITY_VALIDITY:?}"
            )));
        }
        let mut params = create_params(name, validity, environment);
        let (_, role_name) = ROLE_NAMES
            .iter()
            .find(|row| row.0 == role)
            .expect("all are listed");
        params
            .distinguished_name
            .push(DnType::OrganizationalUnitName, *role_name);
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if role == Role::Node {
            params
                .extended_key_usages
                .push(ExtendedKeyUsagePurpose::ServerAuth);
            params.subject_alt_names = vec![SanType::DnsName(SERVER_NAME.try_into()?)];
        }
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let certificate_pem = params.signed_by(&key, &self.issuer)?.pem();
        Credentials::parse_pem(format!(
            "{certificate_pem}{}{}",
            self.certificate_pem,
            key.serialize_pem()
        ))
    }

    /// Issues the successor of `credentials`, which stay valid until they expire or are revoked.
    pub fn renew_credentials(
        &self,
        credentials: &Credentials,
        validity: Duration,
        environment: &Environment,
    ) -> Result<Credentials> {
        let CertificateInfo { name, peer, .. } = &credentials.info;
        if credentials.authority != CertificateDer::from_pem_slice(self.certificate_pem.as_bytes())?
        {
            return Err(CredentialsError::Invalid(format!(
                "{name:?} (serial {}) belongs to another cluster's authority",
                peer.serial
            )));
        }
        self.issue_credentials(name, peer.role, validity, environment)
    }
}

fn create_params(name: &str, validity: Duration, environment: &Environment) -> CertificateParams {
    let now = environment.get_wall_time();
    let mut params = CertificateParams::default();
    params.not_before = (now - CLOCK_SKEW).into();
    params.not_after = (now + validity).into();
    let serial = CertificateSerial::from_random_value(environment.generate_u64());
    params.serial_number = Some(serial.0.into());
    params.distinguished_name.push(DnType::CommonName, name);
    params
}

/// What a certificate states about its holder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertificateInfo {
    pub name: String,
    pub peer: Peer,
    pub expiry_time: SystemTime,
}

impl CertificateInfo {
    /// Reads the fields of `certificate` without verifying it.
    pub(crate) fn parse(certificate: &CertificateDer<'_>) -> Result<Self> {
        let certificate = parse_certificate(certificate)?;
        let subject = certificate.subject();
        let role_name = get_text(subject.iter_organizational_unit().next());
        let (role, _) = ROLE_NAMES
            .into_iter()
            .find(|row| row.1 == role_name)
            .ok_or_else(|| {
                CredentialsError::Invalid(format!(
                    "role is {role_name:?}, expected client, admin or node"
                ))
            })?;
        let serial = u64::try_from(&certificate.serial).map_err(|_| {
            CredentialsError::Invalid(format!("serial {} exceeds 64 bits", certificate.serial))
        })?;
        let name = get_text(subject.iter_common_name().next());
        Ok(Self {
            name: name.to_owned(),
            peer: Peer::new(role, CertificateSerial(serial), name),
            expiry_time: certificate.validity().not_after.to_datetime().into(),
        })
    }
}

fn parse_certificate<'a>(certificate: &'a CertificateDer<'_>) -> Result<X509Certificate<'a>> {
    let parsed = parse_x509_certificate(certificate);
    Ok(parsed
        .map_err(|error| CredentialsError::Invalid(error.to_string()))?
        .1)
}

fn get_text<'a>(attribute: Option<&'a AttributeTypeAndValue<'_>>) -> &'a str {
    attribute
        .and_then(|attribute| attribute.as_str().ok())
        .unwrap_or_default()
}

/// A certificate, its private key and the certificate of the authority that peers must chain to.
pub struct Credentials {
    pem: String,
    info: CertificateInfo,
    pub(crate) certificate: CertificateDer<'static>,
    pub(crate) authority: CertificateDer<'static>,
    pub(crate) key: PrivateKeyDer<'static>,
}

impl Credentials {
    pub const DEFAULT_VALIDITY: Duration = DAY.saturating_mul(5 * 365);

    pub fn load(path: &Path) -> Result<Self> {
        load_private_file(path, Self::parse_pem)
    }

    /// Creates or atomically replaces `path`, unless it holds an authority.
    pub fn save(&self, path: &Path) -> Result<()> {
        let existing = CertificateDer::from_pem_file(path);
        if existing.is_ok_and(|first| parse_certificate(&first).is_ok_and(|parsed| parsed.is_ca()))
        {
            let reason = io::Error::other("the file holds a certificate authority");
            return Err(CredentialsError::File {
                operation: "replace",
                path: path.into(),
                reason,
            });
        }
        save_private_file(path, &self.pem, |file| file.persist(path))
    }

    pub fn get_info(&self) -> &CertificateInfo {
        &self.info
    }

    fn parse_pem(pem: String) -> Result<Self> {
        let certificates: std::result::Result<Vec<_>, _> =
            CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
        let [certificate, authority] = certificates?.try_into().map_err(|found: Vec<_>| {
            CredentialsError::Invalid(format!(
                "found {} certificates, expected 2 (the holder's and the authority's)",
                found.len()
            ))
        })?;
        Ok(Self {
            info: CertificateInfo::parse(&certificate)?,
            key: PrivateKeyDer::from_pem_slice(pem.as_bytes())?,
            certificate,
            authority,
            pem,
        })
    }
}

fn load_private_file<T>(path: &Path, parse: impl FnOnce(String) -> Result<T>) -> Result<T> {
    const MAX_FILE_BYTES: u64 = 64 << 10;
    let load = || {
        let file = File::open(path)?;
        let mode = file.metadata()?.permissions().mode() & 0o777;
        if mode & 0o007 != 0 {
            return Err(io::Error::other(format!(
                "mode {mode:04o} gives other users access to a private key; run chmod 600"
            )));
        }
        let mut text = String::new();
        file.take(MAX_FILE_BYTES).read_to_string(&mut text)?;
        parse(text).map_err(io::Error::other)
    };
    load().map_err(|reason| CredentialsError::File {
        operation: "load",
        path: path.into(),
        reason,
    })
}

fn save_private_file(
    path: &Path,
    text: &str,
    persist: impl FnOnce(tempfile::NamedTempFile) -> std::result::Result<File, tempfile::PersistError>,
) -> Result<()> {
    let save = || {
        let mut directory = std::path::absolute(path)?;
        directory.pop();
        // `NamedTempFile` creates the file with mode 0600.
        let mut file = tempfile::NamedTempFile::new_in(&directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        persist(file)?;
        File::open(directory)?.sync_all()
    };
    save().map_err(|reason| CredentialsError::File {
        operation: "save",
        path: path.into(),
        reason,
    })
}
