//! `credentials`: issues, renews, shows and revokes certificates.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use shinglefs_environment::Environment;
use shinglefs_protocol::Role;
use shinglefs_protocol::cluster::{AdminAction, NodeLiveness};
use shinglefs_rpc::{Authority, CertificateSerial, Credentials, Network};
use tokio::time::timeout;

use super::change_cluster;
use super::node_record::publish_node_record;
use crate::admin::{AdminArguments, CALL_TIMEOUT};
use crate::config::{Period, parse_hex_id};
use crate::process::print_line;
use crate::status::format_variant;

#[derive(clap::Subcommand)]
pub enum CredentialsCommand {
    /// Write new credentials to a new file
    Issue {
        #[command(flatten)]
        issuer: IssuerArguments,
        /// What the holder may do
        #[arg(long)]
        role: RoleName,
        /// The file to create. Its name without the extension identifies the holder
        #[arg(value_name = "FILE")]
        path: PathBuf,
    },
    /// Replace the credentials in files by new ones with the same name and role
    Renew {
        #[command(flatten)]
        issuer: IssuerArguments,
        #[arg(value_name = "FILE", required = true)]
        paths: Vec<PathBuf>,
    },
    /// Print the name, role, serial and expiry time of credentials
    Show {
        #[arg(value_name = "FILE", required = true)]
        paths: Vec<PathBuf>,
    },
    /// Make the cluster refuse a certificate from now on. This cannot be undone
    Revoke {
        #[command(flatten)]
        admin: AdminArguments,
        /// Revoke it even if this command or a running node uses it, or a node does not answer
        #[arg(long = "force")]
        is_forced: bool,
        /// Accept a serial without a valid checksum, as early releases issued them
        #[arg(long = "no-checksum")]
        is_checksum_ignored: bool,
        /// As `credentials show` prints it
        #[arg(value_parser = |text: &str| parse_hex_id(text).map(CertificateSerial))]
        serial: CertificateSerial,
    },
}

#[derive(clap::Args)]
pub struct IssuerArguments {
    /// The authority.pem that `init` wrote
    #[arg(long = "authority", value_name = "FILE")]
    authority_path: PathBuf,
    /// How long the credentials are valid
    #[arg(
        long,
        value_name = "DURATION",
        value_parser = Period::parse_with_unit,
        default_value_t = Period(Credentials::DEFAULT_VALIDITY)
    )]
    validity: Period,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum RoleName {
    /// Mount the filesystem
    Client,
    /// Also administer the cluster
    Admin,
    /// Also store data and vote
    Node,
}

impl From<RoleName> for Role {
    fn from(name: RoleName) -> Self {
        match name {
            RoleName::Client => Self::Client,
            RoleName::Admin => Self::Admin,
            RoleName::Node => Self::Node,
        }
    }
}

fn format_credentials(path: &Path, credentials: &Credentials) -> String {
    let info = credentials.get_info();
    format!(
        "{}: {:?}, role {}, serial {}, expires {}",
        path.display(),
        info.name,
        format_variant(info.peer.role),
        info.peer.serial,
        humantime::format_rfc3339_seconds(info.expiry_time)
    )
}

pub async fn run_credentials(command: CredentialsCommand) -> Result<()> {
    let environment = Environment::from_system();
    match command {
        CredentialsCommand::Issue { issuer, role, path } => {
            ensure!(
                !path.try_exists()?,
                "{} exists; `credentials renew` replaces credentials",
                path.display()
            );
            let name = path.file_stem().unwrap_or_default().to_string_lossy();
            let authority = Authority::load(&issuer.authority_path)?;
            let credentials =
                authority.issue_credentials(&name, role.into(), issuer.validity.0, &environment)?;
            credentials.save(&path)?;
            print_line(format_credentials(&path, &credentials))
        }
        CredentialsCommand::Renew { issuer, paths } => {
            let authority = Authority::load(&issuer.authority_path)?;
            paths.iter().try_for_each(|path| {
                let previous = Credentials::load(path)?;
                let credentials =
                    authority.renew_credentials(&previous, issuer.validity.0, &environment)?;
                credentials.save(path)?;
                let (summary, serial) = (
                    format_credentials(path, &credentials),
                    previous.get_info().peer.serial,
                );
                print_line(format!("{summary}; replaces serial {serial}"))
            })
        }
        CredentialsCommand::Show { paths } => (paths.iter())
            .try_for_each(|path| print_line(format_credentials(path, &Credentials::load(path)?))),
        CredentialsCommand::Revoke {
            admin,
            is_forced,
            is_checksum_ignored,
            serial,
        } => {
            ensure!(
                is_checksum_ignored || serial.has_valid_checksum(),
                "refused: serial {serial} has a wrong checksum; compare it with the output of \
                 `credentials show`, and use --no-checksum if they are equal"
            );
            revoke_certificate(&admin, serial, is_forced).await
        }
    }
}

async fn revoke_certificate(
    admin: &AdminArguments,
    serial: CertificateSerial,
    is_forced: bool,
) -> Result<()> {
    let connector = admin.create_connector()?;
    let cluster = connector.connect_to_leader(CALL_TIMEOUT).await?;
    if !is_forced {
        let advice = "renew those credentials first, or use --force";
        let own_serial = Credentials::load(&connector.access.credentials)?
            .get_info()
            .peer
            .serial;
        ensure!(
            own_serial != serial,
            "refused: this command uses certificate {serial}; {advice}"
        );
        let map = cluster.get_map();
        let handshakes = (map.nodes.values())
            .map(|info| timeout(CALL_TIMEOUT, connector.network.connect(&info.address)));
        for (node, result) in map.nodes.keys().zip(join_all(handshakes).await) {
            ensure!(
                matches!(result, Ok(Ok(_))) || map.nodes[node].liveness == NodeLiveness::Lost,
                "refused: {node} does not answer, and may use certificate {serial}; \
                 compare it with `credentials show` on that node, and use --force if they differ"
            );
            let is_in_use =
                matches!(result, Ok(Ok(connection)) if connection.peer.serial == serial);
            ensure!(
                !is_in_use,
                "refused: {node} uses certificate {serial}; {advice}"
            );
        }
    }
    change_cluster(&cluster, AdminAction::RevokeCertificate(serial.0), false).await?;
    let mut map = cluster.get_map();
    Arc::make_mut(&mut map).revoked_serials.insert(serial.0);
    (publish_node_record(&cluster, map).await)
        .with_context(|| format!("the other nodes may still accept certificate {serial}"))?;
    print_line(format!("Revoked certificate {serial}."))
}
