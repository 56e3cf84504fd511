//! Issuing, saving and loading credentials.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use shinglefs_environment::Environment;
use shinglefs_protocol::Role;
use shinglefs_rpc::{Authority, Credentials, CredentialsError};

const VALIDITY: std::time::Duration = Credentials::DEFAULT_VALIDITY;

fn create_credentials(environment: &Environment) -> (Authority, Credentials) {
    let authority = Authority::create("test", environment).unwrap();
    let credentials = authority.issue_credentials("operator", Role::Admin, VALIDITY, environment);
    (authority, credentials.unwrap())
}

#[track_caller]
fn assert_error<T>(result: Result<T, CredentialsError>, expected: &str) {
    let message = result.err().expect("expected an error").to_string();
    assert!(message.contains(expected), "{message}");
}

#[test]
fn loaded_authority_renews_loaded_credentials() {
    let environment = Environment::from_seed(1);
    let (authority, original) = create_credentials(&environment);
    let directory = tempfile::tempdir().unwrap();
    let paths = ["authority.pem", "admin.pem"].map(|name| directory.path().join(name));
    authority.save(&paths[0]).unwrap();
    original.save(&paths[1]).unwrap();
    for path in &paths {
        assert_eq!(
            fs::metadata(path).unwrap().permissions().mode() & 0o777,
            0o600
        );
        fs::write(
            path,
            fs::read_to_string(path).unwrap().replace('\n', "\r\n"),
        )
        .unwrap();
    }

    let loaded = Credentials::load(&paths[1]).unwrap();
    assert_eq!(loaded.get_info(), original.get_info());
    let authority = Authority::load(&paths[0]).unwrap();
    let renewed = authority
        .renew_credentials(&loaded, 2 * VALIDITY, &environment)
        .unwrap();
    let renewed = renewed.get_info();
    assert_eq!(
        (renewed.name.as_str(), renewed.peer.role),
        ("operator", Role::Admin)
    );
    assert_ne!(renewed.peer.serial, original.get_info().peer.serial);
    assert!(renewed.expiry_time > original.get_info().expiry_time);
    let serial = renewed.peer.serial;
    assert_eq!(serial.to_string(), format!("{:016x}", serial.0));
}

#[test]
fn renewal_refuses_other_authority() {
    let environment = Environment::from_seed(1);
    let (authority, _) = create_credentials(&environment);
    let (_, foreign) = create_credentials(&environment);
    assert_error(
        authority.renew_credentials(&foreign, VALIDITY, &environment),
        "another cluster",
    );
}

#[test]
fn save_never_overwrites_authority() {
    let environment = Environment::from_seed(1);
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("authority.pem");
    create_credentials(&environment).0.save(&path).unwrap();
    let expected = fs::read(&path).unwrap();
    let (authority, credentials) = create_credentials(&environment);
    assert_error(authority.save(&path), "File exists");
    assert_error(credentials.save(&path), "holds a certificate authority");
    assert_eq!(fs::read(&path).unwrap(), expected);
}

#[test]
fn load_refuses_unsuitable_files() {
    let (authority, credentials) = create_credentials(&Environment::from_seed(1));
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("identity.pem");
    assert_error(Credentials::load(&path), "identity.pem: No such file");
    authority.save(&path).unwrap();
    assert_error(Credentials::load(&path), "found 1 certificates, expected 2");
    fs::write(&path, "").unwrap();
    assert_error(Credentials::load(&path), "found 0 certificates");
    credentials.save(&path).unwrap();
    assert_error(Authority::load(&path), "expected a certificate authority");
    fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
    assert_error(Credentials::load(&path), "mode 0644");
}
