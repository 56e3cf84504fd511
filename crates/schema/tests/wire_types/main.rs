//! Fails if a message changes without a new protocol version; see `docs/internals/format.md`.

mod listing;

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use shinglefs_protocol::version::VersionRange;

use listing::{Listing, ListingBuilder};

/// Their serialized types are configuration files, reports and local state, which no peer receives.
const EXCLUDED_CRATES: [&str; 7] = [
    "bench",
    "client",
    "faults",
    "fuse",
    "import",
    "shinglefs",
    "sim",
];
/// They define parts of the encoding.
const ENCODING_DEPENDENCIES: [&str; 2] = ["openraft", "rmp-serde"];
/// If it is set, the test stores the listing of the highest supported version.
const RELEASE_VARIABLE: &str = "SHINGLEFS_RELEASE_PROTOCOL";
const OMISSION_ATTRIBUTE: &str = " #[serde(default, skip_serializing_if=\"Option::is_none\")]";

fn get_repository_path(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(path)
}

/// Omits tests.
fn list_paths(directory: &Path) -> Vec<(String, PathBuf)> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    let mut paths = Vec::from_iter(
        entries.map(|entry| (entry.file_name().into_string().unwrap(), entry.path())),
    );
    paths.retain(|(name, _)| !name.trim_end_matches(".rs").ends_with("tests"));
    paths.sort();
    paths
}

fn add_directory(builder: &mut ListingBuilder, crate_name: &str, directory: &Path) {
    for (name, path) in list_paths(directory) {
        if path.is_dir() {
            add_directory(builder, crate_name, &path);
        } else if name.ends_with(".rs") {
            builder.add_source(crate_name, &fs::read_to_string(path).unwrap());
        }
    }
}

fn list_workspace() -> Listing {
    let mut builder = ListingBuilder::default();
    for (name, path) in list_paths(&get_repository_path("crates")) {
        if !EXCLUDED_CRATES.contains(&name.as_str()) {
            add_directory(&mut builder, &name, &path.join("src"));
        }
    }
    let lock_file = fs::read_to_string(get_repository_path("Cargo.lock")).unwrap();
    for name in ENCODING_DEPENDENCIES {
        let (_, entry) = (lock_file.split_once(&format!("name = \"{name}\"\n"))).unwrap();
        let version = entry.lines().take(1).map(String::from).collect();
        builder.add_declaration(format!("dependency {name}"), version);
    }
    builder.finish_listing()
}

/// Whether each value of `old` has the same encoding in `new`, and `new` adds only what can be omitted.
fn is_extension(heading: &str, old: &[String], new: &[String]) -> bool {
    if heading.starts_with("enum ") {
        return old.iter().all(|variant| new.contains(variant));
    }
    let Some(added_members) = new.strip_prefix(old) else {
        return false;
    };
    // A struct is an array, so only its last field can be omitted.
    let is_omittable = |field: &String| field.ends_with(OMISSION_ATTRIBUTE);
    match added_members {
        [] => true,
        [field] => {
            heading.starts_with("struct ")
                && is_omittable(field)
                && !old.last().is_none_or(is_omittable)
        }
        _ => false,
    }
}

/// Returns the headings of the declarations that `supported` does not permit. `find_release` returns
/// the listing of a version that was released.
fn list_violations(
    current: &Listing,
    supported: VersionRange,
    find_release: impl Fn(u16) -> Option<Listing>,
) -> Vec<String> {
    let mut violations = Vec::new();
    if let Some(released) = find_release(supported.max) {
        let headings = current.0.keys().chain(released.0.keys());
        let changed = headings.filter(|&heading| current.0.get(heading) != released.0.get(heading));
        violations.extend(changed.map(|heading| {
            format!(
                "{heading} differs from the released version {}",
                supported.max
            )
        }));
    }
    for version in supported.min..supported.max {
        let Some(released) = find_release(version) else {
            violations.push(format!("version {version} has no listing"));
            continue;
        };
        violations.extend(released.0.iter().filter_map(|(heading, old)| {
            let new = current.0.get(heading);
            (!new.is_some_and(|new| is_extension(heading, old, new)))
                .then(|| format!("{heading} is incompatible with version {version}"))
        }));
    }
    violations.sort();
    violations.dedup();
    violations
}

#[test]
fn wire_types_match_the_released_versions() {
    let current = list_workspace();
    assert!(Listing::parse_text(&current.format_text()) == current);
    let supported = VersionRange::get_supported();
    let get_path = |version| get_repository_path(&format!("docs/format/wire-{version}.txt"));
    if std::env::var_os(RELEASE_VARIABLE).is_some() {
        let mut file =
            fs::File::create_new(get_path(supported.max)).expect("a version is released once");
        file.write_all(current.format_text().as_bytes()).unwrap();
    }
    let violations = list_violations(&current, supported, |version| {
        Some(Listing::parse_text(
            &fs::read_to_string(get_path(version)).ok()?,
        ))
    });
    assert!(
        violations.is_empty(),
        "see docs/internals/format.md: {violations:#?}"
    );
}

#[test]
fn change_needs_a_new_version_and_must_keep_the_old_encoding() {
    const RELEASED: &str = "
        type Offset = u32;
        #[derive(Serialize)] struct Read { offset: Offset, length: u32 }
        #[derive(Serialize)] enum Reply { Data(Bytes), End }
        struct Unserialized { count: u8 }
        define_requests! { 1: Read => Reply, Client, Bulk; }";
    let list_source = |source: &str| {
        let mut builder = ListingBuilder::default();
        builder.add_source("test", source);
        builder.finish_listing()
    };
    let field = r#"#[serde(default, skip_serializing_if = "Option::is_none")] hint: Option<u8>"#;
    // Whether version 9 permits each replacement, and whether version 10 does.
    for (old, new, expected) in [
        ("count: u8", "count: u64", [true, true]),
        ("length: u32", "/// Bytes.\n pub length: u32,", [true, true]),
        (
            "length: u32",
            &format!("length: u32, {field}"),
            [false, true],
        ),
        ("End", "Retry, End", [false, true]),
        ("Bulk;", "Bulk; 2: Reply => (), Node, Bulk;", [false, true]),
        (
            "length: u32",
            &format!("length: u32, {field}, {field}"),
            [false, false],
        ),
        (
            "length: u32",
            "length: u32, #[serde(default)] hint: u8",
            [false, false],
        ),
        (
            "offset: Offset, length: u32",
            "length: u32, offset: Offset",
            [false, false],
        ),
        ("= u32", "= u64", [false, false]),
        ("Data(Bytes)", "Data(Bytes, u8)", [false, false]),
        (", End", "", [false, false]),
        ("=> Reply", "=> Option<Reply>", [false, false]),
        ("1: Read", "2: Read", [false, false]),
    ] {
        let current = list_source(&RELEASED.replace(old, new));
        let actual = [9, 10].map(|max| {
            let find_release = |version| (version == 9).then(|| list_source(RELEASED));
            list_violations(&current, VersionRange { min: 9, max }, find_release).is_empty()
        });
        assert_eq!(actual, expected, "{old:?} becomes {new:?}");
    }
}
