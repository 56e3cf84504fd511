//! The sequential model of a group of names: a map from paths to inodes.

use std::collections::BTreeMap;

use crate::history::{NameAction, Operation, Outcome, RenameMode};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Inode {
    Numbered(u64),
    /// Created by the operation with this index, which did not return its number.
    Unnumbered(usize),
}

pub type Names = BTreeMap<String, Inode>;

#[derive(Clone, Debug)]
pub struct Step<'a> {
    pub operation: &'a Operation,
    pub index: usize,
    pub action: NameAction,
    /// `None` if the outcome is unknown.
    pub outcome: Option<Outcome>,
    /// The directory of a rename's target, if that is itself one of the group's paths.
    pub target_directory: Option<String>,
    /// The returned inode number is not one that an acknowledged create returned.
    pub is_number_unclaimed: bool,
}

impl Step<'_> {
    fn get_rename_errors(&self, names: &Names, target: &str, mode: RenameMode) -> Vec<Outcome> {
        let has_target = names.contains_key(target);
        let is_directory_moved =
            (self.target_directory.as_ref()).is_some_and(|path| !names.contains_key(path));
        let conditions = [
            (!names.contains_key(&self.operation.path), Outcome::NotFound),
            (
                mode == RenameMode::Exchange && !has_target,
                Outcome::NotFound,
            ),
            (mode == RenameMode::NoReplace && has_target, Outcome::Exists),
            (is_directory_moved, Outcome::NotFound),
            (is_directory_moved, Outcome::Loop),
        ];
        (conditions.into_iter())
            .filter_map(|(applies, error)| applies.then_some(error))
            .collect()
    }

    /// Returns every error whose condition holds; POSIX defines no precedence among them.
    fn list_errors(&self, names: &Names) -> Vec<Outcome> {
        let exists = names.contains_key(&self.operation.path);
        let mut errors = Vec::new();
        match &self.action {
            NameAction::Create | NameAction::MakeDirectory => {
                errors.extend(exists.then_some(Outcome::Exists));
            }
            NameAction::Open | NameAction::Unlink | NameAction::RemoveDirectory => {
                errors.extend((!exists).then_some(Outcome::NotFound));
            }
            NameAction::Link(number) => {
                let is_linked = (names.values()).any(|inode| *inode == Inode::Numbered(*number));
                errors.extend(exists.then_some(Outcome::Exists));
                errors.extend((!is_linked).then_some(Outcome::NotFound));
            }
            NameAction::Rename { target, mode } => {
                errors = self.get_rename_errors(names, target, *mode);
            }
        }
        errors
    }

    /// Applies a step that has no error. Returns `None` if it returned the wrong inode.
    fn apply_effect(&self, mut names: Names) -> Option<Names> {
        let path = self.operation.path.clone();
        match (&self.action, &self.outcome) {
            (NameAction::Create, Some(Outcome::Number(number))) | (NameAction::Link(number), _) => {
                names.insert(path, Inode::Numbered(*number));
            }
            (NameAction::Create | NameAction::MakeDirectory, _) => {
                names.insert(path, Inode::Unnumbered(self.index));
            }
            (NameAction::Open, Some(Outcome::Number(number))) => match names[&path] {
                inode @ Inode::Unnumbered(_) if self.is_number_unclaimed => (names.values_mut())
                    .filter(|other| **other == inode)
                    .for_each(|other| *other = Inode::Numbered(*number)),
                inode if inode == Inode::Numbered(*number) => {}
                _ => return None,
            },
            (NameAction::Open, _) => {}
            (NameAction::Unlink | NameAction::RemoveDirectory, _) => drop(names.remove(&path)),
            // Renaming one link of an inode over another does nothing.
            (NameAction::Rename { target, .. }, _) if names.get(target) == names.get(&path) => {}
            (NameAction::Rename { target, mode }, _) => {
                let source = names.remove(&path)?;
                let replaced = names.insert(target.clone(), source);
                if *mode == RenameMode::Exchange {
                    names.insert(path, replaced?);
                }
            }
        }
        Some(names)
    }

    /// Whether the step leaves every state unchanged in which its outcome is possible.
    pub fn is_read_only(&self) -> bool {
        match &self.outcome {
            Some(Outcome::NotFound | Outcome::Exists | Outcome::Loop) => true,
            _ => self.action == NameAction::Open && !self.is_number_unclaimed,
        }
    }

    pub fn find_successor(&self, names: &Names) -> Option<Names> {
        let errors = self.list_errors(names);
        match &self.outcome {
            Some(error @ (Outcome::NotFound | Outcome::Exists | Outcome::Loop)) => {
                errors.contains(error).then(|| names.clone())
            }
            _ if errors.is_empty() => self.apply_effect(names.clone()),
            _ => None,
        }
    }
}
