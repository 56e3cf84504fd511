//! A plain in-memory tree that defines the expected result of each namespace operation.

use shinglefs_protocol::file::{EntryTarget, RenameEntry, RenameMode};

use super::*;

#[derive(Default)]
pub struct NamespaceModel {
    pub entries: BTreeMap<(InodeId, Bytes), EntryTarget>,
}

fn is_directory(target: EntryTarget) -> bool {
    target.kind == FileKind::Directory
}

impl NamespaceModel {
    pub fn find_entry(&self, parent: InodeId, name: &Bytes) -> Option<EntryTarget> {
        self.entries.get(&(parent, name.clone())).copied()
    }

    /// Returns the parent and the kind of each entry that names `inode`.
    pub fn list_links(&self, inode: InodeId) -> Vec<(InodeId, FileKind)> {
        let links = self
            .entries
            .iter()
            .filter(|(_, target)| target.inode == inode);
        links
            .map(|((parent, _), target)| (*parent, target.kind))
            .collect()
    }

    fn is_inside(&self, inode: InodeId, ancestor: InodeId) -> bool {
        inode == ancestor
            || self
                .list_links(inode)
                .first()
                .is_some_and(|link| self.is_inside(link.0, ancestor))
    }

    fn list_parent_errors(&self, parent: InodeId) -> Vec<FileError> {
        let is_linked = parent == InodeId::ROOT || !self.list_links(parent).is_empty();
        if is_linked {
            Vec::new()
        } else {
            vec![FileError::NotFound, FileError::StaleInode]
        }
    }

    fn find_victim_error(
        &self,
        victim: EntryTarget,
        is_directory_expected: bool,
    ) -> Option<FileError> {
        match (is_directory(victim), is_directory_expected) {
            (true, false) => Some(FileError::IsDirectory),
            (false, true) => Some(FileError::NotDirectory),
            _ => self
                .entries
                .keys()
                .any(|key| key.0 == victim.inode)
                .then_some(FileError::NotEmpty),
        }
    }

    /// Returns every error that applies. The operation succeeds if there is none.
    pub fn list_errors(&self, operation: &Operation) -> Vec<FileError> {
        let list_new_name_errors = |parent, name| {
            let mut errors = self.list_parent_errors(parent);
            errors.extend(
                self.find_entry(parent, name)
                    .map(|_| FileError::AlreadyExists),
            );
            errors
        };
        match operation {
            Operation::Restore(_) | Operation::Clone(_) => unreachable!("the model generates none"),
            Operation::Create(request) => list_new_name_errors(request.parent, &request.name),
            Operation::Link(request) => {
                let mut errors = list_new_name_errors(request.parent, &request.name);
                match self.list_links(request.inode).first() {
                    None => errors.extend([FileError::NotFound, FileError::StaleInode]),
                    Some(link) => errors
                        .extend((link.1 == FileKind::Directory).then_some(FileError::NotPermitted)),
                }
                errors
            }
            Operation::Remove(request) => {
                let mut errors = self.list_parent_errors(request.parent);
                errors.extend(match self.find_entry(request.parent, &request.name) {
                    None => Some(FileError::NotFound),
                    Some(victim) => self.find_victim_error(victim, request.is_directory),
                });
                errors
            }
            Operation::Rename(request) => self.list_rename_errors(request),
        }
    }

    fn list_rename_errors(&self, request: &RenameEntry) -> Vec<FileError> {
        let mut errors = self.list_parent_errors(request.source_parent);
        errors.extend(self.list_parent_errors(request.target_parent));
        let Some(source) = self.find_entry(request.source_parent, &request.source_name) else {
            errors.push(FileError::NotFound);
            return errors;
        };
        let loop_error = |moved: EntryTarget, parent| {
            self.is_inside(parent, moved.inode)
                .then_some(FileError::InvalidArgument)
        };
        errors.extend(loop_error(source, request.target_parent));
        errors.extend(
            match (
                request.mode,
                self.find_entry(request.target_parent, &request.target_name),
            ) {
                (RenameMode::NoReplace, Some(_)) => Some(FileError::AlreadyExists),
                (RenameMode::Exchange, None) => Some(FileError::NotFound),
                (RenameMode::Exchange, Some(target)) => loop_error(target, request.source_parent),
                (RenameMode::Replace, Some(target)) if target != source => {
                    self.find_victim_error(target, is_directory(source))
                }
                _ => None,
            },
        );
        errors
    }

    /// Applies an operation that succeeded with `response`.
    pub fn apply_operation(&mut self, operation: &Operation, response: RequestResult) {
        let mut add_entry = |parent, name: &Bytes| {
            let Attributes { inode, kind, .. } = decode_result::<CreatedEntry>(response.clone())
                .unwrap()
                .attributes;
            self.entries
                .insert((parent, name.clone()), EntryTarget { inode, kind });
        };
        match operation {
            Operation::Restore(_) | Operation::Clone(_) => unreachable!("the model generates none"),
            Operation::Create(request) => add_entry(request.parent, &request.name),
            Operation::Link(request) => add_entry(request.parent, &request.name),
            Operation::Remove(request) => {
                _ = self.entries.remove(&(request.parent, request.name.clone()))
            }
            Operation::Rename(request) => {
                let source_key = (request.source_parent, request.source_name.clone());
                let source = self.entries[&source_key];
                match self
                    .entries
                    .insert((request.target_parent, request.target_name.clone()), source)
                {
                    Some(target) if target == source || request.mode == RenameMode::Exchange => {
                        self.entries.insert(source_key, target)
                    }
                    _ => self.entries.remove(&source_key),
                };
            }
        }
    }
}
