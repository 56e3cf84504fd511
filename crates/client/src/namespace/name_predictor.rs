//! Predicts the names that this mount will create, or rename its new files to. It does no I/O.
//!
//! The kernel looks each of them up while it holds the directory's lock, so their leases are fetched earlier.
//! A wrong prediction costs a lease, and a recall if another mount uses that name.

use std::collections::VecDeque;

use bytes::Bytes;
use shinglefs_protocol::InodeId;

const MAX_DIRECTORY_COUNT: usize = 16;
const MAX_NAME_COUNT: usize = 256;
/// How many names of an earlier directory are predicted beyond those that have been repeated.
const REPETITION_WINDOW_COUNT: usize = 16;
const MAX_RULE_COUNT: usize = 4;
/// A rule ends after this many predictions without a rename that follows it.
const MAX_UNCONFIRMED_COUNT: u32 = 1024;

struct Directory {
    inode: InodeId,
    /// The latest ones that were created, in order.
    names: VecDeque<Bytes>,
    /// Those of the latest other directory that has had this one's first name.
    template: VecDeque<Bytes>,
    /// The names of `template` that have been created.
    repeated_count: usize,
    /// The leading names of `template` that have been predicted.
    predicted_count: usize,
}

impl Directory {
    fn predict_names(&mut self, name: &Bytes) -> Vec<Bytes> {
        if !self.template.contains(name) {
            return Vec::from_iter(self.predict_successor(name));
        }
        self.repeated_count += 1;
        let end = (self.repeated_count + REPETITION_WINDOW_COUNT).min(self.template.len());
        let start = std::mem::replace(&mut self.predicted_count, end);
        self.template.range(start..end).cloned().collect()
    }

    /// Increments the last number in `name` whose predecessor has been created.
    fn predict_successor(&self, name: &[u8]) -> Option<Bytes> {
        let mut end = name.len();
        let mut runs = name.chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
        std::iter::from_fn(|| runs.next_back()).find_map(|run| {
            end -= run.len();
            let number: u64 = str::from_utf8(run).ok()?.parse().ok()?;
            let create_name = |number: u64, width: usize| {
                let digits = format!("{number:0width$}");
                Bytes::from([&name[..end], digits.as_bytes(), &name[end + run.len()..]].concat())
            };
            let previous = number.checked_sub(1)?;
            let is_sequence = ([run.len(), 0].iter())
                .any(|&width| self.names.contains(&create_name(previous, width)));
            is_sequence.then_some(create_name(number.checked_add(1)?, run.len()))
        })
    }
}

/// Turns a temporary name into the final one.
struct RenameRule {
    removed_prefix: Bytes,
    removed_suffix: Bytes,
    added_suffix: Bytes,
    unconfirmed_count: u32,
}

/// A process id or a random number may differ between temporary names.
fn is_similar(first: &[u8], second: &[u8]) -> bool {
    (first.iter().zip(second))
        .all(|(a, b)| a == b || a.is_ascii_hexdigit() && b.is_ascii_hexdigit())
}

impl RenameRule {
    /// Returns `None` unless `source` has at least the first half of `target`.
    fn new(source: &Bytes, target: &Bytes) -> Option<Self> {
        let count_common_bytes = |start: usize| {
            let pairs = source[start..].iter().zip(target);
            pairs.take_while(|(a, b)| a == b).count()
        };
        let start = (0..source.len())
            .rev()
            .max_by_key(|&start| count_common_bytes(start))?;
        let kept_bytes = count_common_bytes(start);
        (2 * kept_bytes >= target.len() && kept_bytes < source.len()).then(|| Self {
            removed_prefix: source.slice(..start),
            removed_suffix: source.slice(start + kept_bytes..),
            added_suffix: target.slice(kept_bytes..),
            unconfirmed_count: 0,
        })
    }

    fn find_target(&self, source: &[u8]) -> Option<Bytes> {
        let (prefix, rest) = source.split_at_checked(self.removed_prefix.len())?;
        let (kept, suffix) = rest.split_at(rest.len().checked_sub(self.removed_suffix.len())?);
        let is_match =
            is_similar(prefix, &self.removed_prefix) && is_similar(suffix, &self.removed_suffix);
        (is_match && !kept.is_empty()).then(|| [kept, &self.added_suffix].concat().into())
    }
}

/// Both lists begin with the most recently used element.
#[derive(Default)]
pub(crate) struct NamePredictor {
    directories: VecDeque<Directory>,
    rules: VecDeque<RenameRule>,
}

impl NamePredictor {
    /// Returns the names that this mount will probably create in `parent` after `name`.
    pub fn record_creation(&mut self, parent: InodeId, name: &Bytes) -> Vec<Bytes> {
        let directories = &mut self.directories;
        let index = directories.iter().position(|other| other.inode == parent);
        let mut directory =
            (index.and_then(|index| directories.remove(index))).unwrap_or_else(|| {
                let mut lists = directories.iter().map(|other| &other.names);
                Directory {
                    inode: parent,
                    names: VecDeque::new(),
                    template: (lists.find(|names| names.contains(name)).cloned())
                        .unwrap_or_default(),
                    repeated_count: 0,
                    predicted_count: 0,
                }
            });
        let mut names = directory.predict_names(name);
        if directory.names.len() == MAX_NAME_COUNT {
            directory.names.pop_front();
        }
        directory.names.push_back(name.clone());
        names.retain(|name| !directory.names.contains(name));
        directories.push_front(directory);
        directories.truncate(MAX_DIRECTORY_COUNT);
        names
    }

    /// Returns the name to which a new file with `name` will probably be renamed.
    pub fn predict_target(&mut self, name: &[u8]) -> Option<Bytes> {
        (self.rules).retain(|rule| rule.unconfirmed_count < MAX_UNCONFIRMED_COUNT);
        (self.rules.iter_mut())
            .find_map(|rule| (rule.find_target(name)).inspect(|_| rule.unconfirmed_count += 1))
    }

    /// Records a rename within `parent`.
    pub fn record_rename(&mut self, parent: InodeId, source: &Bytes, target: &Bytes) {
        let is_new_file = (self.directories.iter())
            .any(|directory| directory.inode == parent && directory.names.contains(source));
        if is_new_file && let Some(rule) = RenameRule::new(source, target) {
            self.rules.retain(|old| old.find_target(source).is_none());
            self.rules.push_front(rule);
            self.rules.truncate(MAX_RULE_COUNT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_files(
        predictor: &mut NamePredictor,
        parent: u64,
        names: impl IntoIterator<Item = impl ToString>,
    ) -> Vec<Bytes> {
        let record_creation =
            |name: String| predictor.record_creation(InodeId(parent), &name.into());
        let names = names.into_iter().map(|name| name.to_string());
        names.flat_map(record_creation).collect()
    }

    #[test]
    fn only_number_with_created_predecessor_is_incremented() {
        for (names, expected) in [
            (["r7-08.pt", "r7-09.pt"], vec!["r7-10.pt"]),
            (["9-of-64", "10-of-64"], vec!["11-of-64"]),
            (["part-0", "part-2"], vec![]),
            (["18446744073709551614", "18446744073709551615"], vec![]),
        ] {
            let actual = create_files(&mut NamePredictor::default(), 1, names);
            assert_eq!(actual, expected, "{names:?}");
        }
    }

    #[test]
    fn names_of_earlier_directory_are_predicted_as_they_repeat() {
        let mut predictor = NamePredictor::default();
        let names = Vec::from_iter((0..40).map(|index| format!("layer-{}", 3 * index)));
        create_files(&mut predictor, 1, &names);
        create_files(&mut predictor, 2, ["other"]);
        assert_eq!(create_files(&mut predictor, 3, &names[..1]), names[1..17]);
        assert_eq!(create_files(&mut predictor, 3, &names[1..]), names[17..]);
        assert!(create_files(&mut predictor, 4, ["new"]).is_empty());
    }

    #[test]
    fn rename_of_new_file_predicts_targets_of_similar_names() {
        for (source, target, name, expected) in [
            ("a1.tmp", "a1", "bb2.tmp", Some("bb2")),
            ("a1.tmp", "a1", "bb2.jpg", None),
            ("a1.tmp", "a1", ".tmp", None),
            (".rank1.4f07", "rank1", ".rank22.c391", Some("rank22")),
            ("model1.part", "model1.bin", "optim.part", Some("optim.bin")),
            ("tmpx8yzq", "model", "tmpx8yzq", None),
        ] {
            let mut predictor = NamePredictor::default();
            predictor.record_rename(InodeId(1), &source.into(), &target.into());
            assert_eq!(predictor.predict_target(name.as_bytes()), None);
            create_files(&mut predictor, 1, [source]);
            predictor.record_rename(InodeId(1), &source.into(), &target.into());
            let actual = predictor.predict_target(name.as_bytes());
            assert_eq!(actual, expected.map(Bytes::from), "{source} {name}");
        }
    }

    #[test]
    fn rule_without_further_renames_ends() {
        let mut predictor = NamePredictor::default();
        create_files(&mut predictor, 1, ["file1"]);
        predictor.record_rename(InodeId(1), &"file1".into(), &"file2".into());
        let targets = std::iter::from_fn(|| predictor.predict_target(b"image5"));
        assert_eq!(targets.count(), MAX_UNCONFIRMED_COUNT as usize);
    }
}
