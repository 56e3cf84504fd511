//! Describes every field and variant that a type's encoding can contain, and compares that with a
//! file in `docs/format`. Only tests use this crate.
//!
//! `serde-reflection` does the same, but refuses a generic type with two instantiations.

mod tracer;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use serde::Deserialize;

use tracer::Tracer;

const UPDATE_VARIABLE: &str = "SHINGLEFS_UPDATE_SCHEMA";

struct Definition {
    /// `struct` or `enum`.
    keyword: &'static str,
    /// A struct's fields, or an enum's variants. A variant is `None` until it has been visited.
    members: Vec<Option<String>>,
    visit_count: usize,
}

#[derive(Default)]
pub struct Schema {
    roots: Vec<String>,
    /// By the type's full name.
    definitions: BTreeMap<&'static str, Definition>,
}

/// Removes the module paths from a type's name.
fn shorten_name(name: &str) -> String {
    let parts = name.split_inclusive(|character| "<>()[],; ".contains(character));
    parts.filter_map(|part| part.rsplit("::").next()).collect()
}

impl Schema {
    /// Adds `T`, which is stored as `label`, and every type in it. `T` must not be recursive.
    pub fn add_root<'de, T: Deserialize<'de>>(mut self, label: &str) -> Self {
        // Each pass takes the next variant of every enum that it meets.
        loop {
            let mut description = String::new();
            T::deserialize(Tracer::new(&mut self, &mut description))
                .expect("the type is traceable");
            let mut members =
                (self.definitions.values()).flat_map(|definition| &definition.members);
            if members.all(Option::is_some) {
                self.roots.push(format!("{label}: {description}\n"));
                return self;
            }
        }
    }

    fn format_text(&self) -> String {
        let mut definitions = Vec::new();
        for (name, definition) in &self.definitions {
            let members = definition.members.iter().flatten();
            let lines: String = members.map(|member| format!("    {member}\n")).collect();
            let name = shorten_name(name);
            definitions.push((format!("\n{} {name}\n{lines}", definition.keyword), name));
        }
        definitions.sort_by(|left, right| (&left.1, &left.0).cmp(&(&right.1, &right.0)));
        let texts = definitions.into_iter().map(|(text, _)| text);
        self.roots.iter().cloned().chain(texts).collect()
    }

    /// Panics unless the schema equals `docs/format/NAME.txt`.
    pub fn assert_unchanged(&self, name: &str) {
        let path = format!("docs/format/{name}.txt");
        let full_path = Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("../..")
            .join(&path);
        let actual = self.format_text();
        if std::env::var_os(UPDATE_VARIABLE).is_some() {
            fs::write(&full_path, &actual).expect("the schema is writable");
        }
        let expected = fs::read_to_string(full_path).expect("the schema is readable");
        let mut lines = (1..).zip(actual.lines().zip(expected.lines()));
        let difference = lines.find(|(_, (actual, expected))| actual != expected);
        assert!(
            actual == expected,
            "a stored type differs from {path}, first at (line, (actual, expected)) = \
             {difference:?}. If docs/internals/format.md allows the change, run this test with \
             {UPDATE_VARIABLE}=1"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn schema_lists_nested_variants_and_each_instantiation() {
        type Root = (
            Vec<Result<Option<Result<u8, String>>, ()>>,
            std::time::Duration,
        );
        let expected = "\
root: ([Result<Option<Result<u8, String>>, ()>], Duration)

struct Duration
    secs: u64
    nanos: u32

enum Result<Option<Result<u8, String>>, ()>
    Ok: Option<Result<u8, String>>
    Err: nil

enum Result<u8, String>
    Ok: u8
    Err: string
";
        assert_eq!(
            Schema::default().add_root::<Root>("root").format_text(),
            expected
        );
    }
}
