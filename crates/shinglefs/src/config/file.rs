//! Loads and saves TOML files. Every error names the file, the line and the key.

use std::fmt;
use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use toml::de::{DeTable, DeValue};

const MAX_FILE_BYTES: u64 = 16 << 20;

/// A value that parses, but is out of range or contradicts another.
#[derive(Debug)]
pub struct KeyError {
    /// Table keys and array indexes, separated by dots.
    pub key: String,
    pub reason: String,
}

impl fmt::Display for KeyError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "`{}`: {}", self.key, self.reason)
    }
}

impl std::error::Error for KeyError {}

/// Returns a [`KeyError`] from the enclosing function unless the condition holds.
macro_rules! ensure_key {
    ($condition:expr, $key:expr, $($reason:tt)+) => {
        if !$condition {
            let (key, reason) = ($key.to_string(), format!($($reason)+));
            return Err($crate::config::KeyError { key, reason }.into());
        }
    };
}
pub(crate) use ensure_key;

pub trait ConfigFile: DeserializeOwned {
    /// Names the kind of file in errors, because a command may have been given another kind.
    const KIND: &str;

    /// Lists the paths that are relative to the file's directory.
    fn list_paths(&mut self) -> Vec<&mut PathBuf>;

    fn validate(&self) -> Result<(), KeyError>;

    fn load(path: &Path) -> Result<Self> {
        let text = read_text(path).with_context(|| format!("cannot read {}", path.display()))?;
        let text = text.trim_start_matches('\u{feff}');
        let create_error = |offset: usize, message: String| {
            let line = text
                .bytes()
                .take(offset)
                .filter(|&byte| byte == b'\n')
                .count()
                + 1;
            let (kind, path) = (Self::KIND, path.display());
            anyhow!("invalid {kind}: {path}, line {line}: {message}")
        };
        let mut config: Self = toml::from_str(text).map_err(|error| {
            let offset = error.span().map_or(0, |span| span.start);
            let entry = list_keys(text)
                .into_iter()
                .rfind(|(_, span)| span.contains(&offset));
            let key = entry.map_or(String::new(), |(key, _)| format!("`{key}`: "));
            create_error(offset, format!("{key}{}", error.message()))
        })?;
        let directory = std::path::absolute(path)?.with_file_name("");
        for path in config.list_paths() {
            *path = directory.join(&path);
        }
        config.validate().map_err(|error| {
            let entry = list_keys(text)
                .into_iter()
                .find(|(key, _)| *key == error.key);
            create_error(entry.map_or(0, |(_, span)| span.start), error.to_string())
        })?;
        Ok(config)
    }
}

fn read_text(path: &Path) -> Result<String> {
    let mut bytes = Vec::new();
    File::open(path)?
        .take(MAX_FILE_BYTES + 1)
        .read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() as u64 <= MAX_FILE_BYTES,
        "the file exceeds {MAX_FILE_BYTES} bytes"
    );
    String::from_utf8(bytes).map_err(|_| anyhow!("the file is not UTF-8 text"))
}

type KeySpan = (String, std::ops::Range<usize>);

/// Lists every key that parses with the byte range of its assignment, parents before children.
fn list_keys(text: &str) -> Vec<KeySpan> {
    fn visit_value(prefix: &str, value: &DeValue<'_>, keys: &mut Vec<KeySpan>) {
        let mut visit_child =
            |name: &dyn fmt::Display, start, child: &toml::Spanned<DeValue<'_>>| {
                let key = format!("{prefix}{name}");
                keys.push((key.clone(), start..child.span().end));
                visit_value(&format!("{key}."), child.get_ref(), keys);
            };
        match value {
            DeValue::Table(table) => {
                for (name, child) in table {
                    visit_child(
                        name.get_ref(),
                        name.span().start.min(child.span().start),
                        child,
                    );
                }
            }
            DeValue::Array(array) => {
                for (index, child) in array.iter().enumerate() {
                    visit_child(&index, child.span().start, child);
                }
            }
            _ => {}
        }
    }
    let mut keys = Vec::new();
    let (table, _) = DeTable::parse_recoverable(text);
    visit_value("", &DeValue::Table(table.into_inner()), &mut keys);
    keys
}

/// Creates or atomically replaces `path`.
pub fn save_config(path: &Path, config: &impl Serialize) -> Result<()> {
    let save = || {
        let directory = std::path::absolute(path)?.with_file_name("");
        let permissions = std::os::unix::fs::PermissionsExt::from_mode(0o644);
        let mut file = tempfile::Builder::new()
            .permissions(permissions)
            .tempfile_in(directory)?;
        file.write_all(toml::to_string_pretty(config)?.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        anyhow::Ok(())
    };
    save().with_context(|| format!("cannot write {}", path.display()))
}

pub fn create_directory(path: &Path) -> Result<()> {
    std::fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))
}
