//! A team whose tree gets a quota, and is removed and restored. It runs in the administrator's process,
//! which has no faults, so its model is exact.

use std::sync::Arc;
use std::time::Duration;

use shinglefs_client::Client;
use shinglefs_maintenance::{RestoreRequest, change_quota, restore_path};
use shinglefs_protocol::file::{FileKind, RenameEntry, RenameMode};
use shinglefs_protocol::quota::{Amount, ChangeQuota, QuotaChange, QuotaSubject};
use shinglefs_protocol::{Error, FileError, InodeId, Result};
use shinglefs_routing::ClusterClient;
use tokio::time::sleep;

use super::{Application, Model, create_directory, remove_tree};
use crate::files::{
    Path, clone_file, create_path, describe_inode, generate_content, read_file, remove_path,
    write_file,
};
use crate::kinds::WorkloadKind;

/// Returns the usage of the tree.
pub async fn set_tree_quota(
    cluster: &ClusterClient,
    directory: InodeId,
    limit: Amount,
) -> Result<Amount> {
    let request = ChangeQuota {
        subject: QuotaSubject::Directory(directory),
        change: QuotaChange::Set {
            bytes: Some(limit.bytes),
            inode_count: Some(limit.inode_count),
        },
    };
    let report = change_quota(cluster, request).await?;
    let (key, _) = report
        .quotas
        .iter()
        .rfind(|(_, quota)| quota.directory == directory)
        .expect("the quota exists");
    Ok(report.usage[key])
}

impl Model {
    pub async fn run_tenant(self: Arc<Self>, cluster: ClusterClient, host_index: usize) {
        let client = Client::new(cluster.clone(), self.profile.cluster.client);
        let mut application = Application::new(client.clone(), host_index, self.clone());
        while !self.conditions.lock().is_stopping {
            let start_ms = application.get_time_ms();
            let mut result = application.run_tenant_tree().await;
            if result.is_ok() && cluster.environment().generate_u64().is_multiple_of(4) {
                result = set_tree_quota(&cluster, InodeId::ROOT, Amount::UNLIMITED)
                    .await
                    .map(drop);
            }
            match result {
                Ok(()) => {}
                // Only administrative commands give up on a shard.
                Err(Error::Unavailable { reason })
                    if reason.contains("did not reply to method") => {}
                Err(error) => {
                    application
                        .check_error("the tenant", start_ms, &error)
                        .await
                }
            }
            sleep(Duration::from_secs(2) + application.generate_delay(4000)).await;
        }
        application.close_client(0).await;
    }
}

impl Application {
    /// Moves the `files` in turn to the next of the `directories`, until `is_done` is set.
    async fn move_files(
        &self,
        files: &mut [(Path, Vec<u8>)],
        directories: &[InodeId],
        is_done: impl Fn() -> bool,
    ) -> Result<()> {
        for index in (0..32).take_while(|_| !is_done()) {
            let (parent, name) = &mut files[index % files.len()].0;
            let target_parent = directories[index % directories.len()];
            let request = RenameEntry {
                source_parent: *parent,
                source_name: name.clone(),
                target_parent,
                target_name: name.clone(),
                mode: RenameMode::Replace,
            };
            self.client.rename_entry(request).await?;
            *parent = target_parent;
        }
        Ok(())
    }

    async fn run_tenant_tree(&mut self) -> Result<()> {
        let (client, top) = (
            self.client.clone(),
            create_path(InodeId::ROOT, format!("tenant-{}", self.generate_id())),
        );
        let mut directories = vec![create_directory(&client, &top).await?];
        for index in 0..2 {
            directories.push(
                create_directory(&client, &create_path(directories[index], "directory")).await?,
            );
        }
        let (mut files, mut usage) = (
            Vec::new(),
            Amount {
                bytes: 0,
                inode_count: 3,
            },
        );
        for index in 0..4 {
            let path = create_path(directories[index % 3], index);
            let content = if index == 3
                && (self.model.profile.workloads).contains(&WorkloadKind::Versions)
            {
                let (source, content): &(Path, Vec<u8>) = &files[0];
                clone_file(&client, source, &path).await?;
                content.clone()
            } else {
                let content = generate_content(self.generate_id(), self.generate_length(32 << 10));
                write_file(&client, &path, &content).await?;
                content
            };
            usage = usage + Amount::for_inode(content.len() as u64);
            files.push((path, content));
        }

        let (cluster, directory) = (client.cluster().clone(), directories[0]);
        let task = tokio::spawn(async move { set_tree_quota(&cluster, directory, usage).await });
        self.move_files(&mut files, &directories, || task.is_finished())
            .await?;
        assert_eq!(task.await.unwrap()?, usage, "the usage of a new quota tree");
        let excess = describe_inode(&create_path(*self.choose_item(&directories), "excess"));
        assert_eq!(
            client.create_node(excess, FileKind::Regular, 0).await,
            Err(FileError::QuotaExceeded.into())
        );
        self.model.observer.count_event("quota enforced");

        let removal_time_ms = self.get_time_ms();
        remove_tree(&client, directory).await?;
        remove_path(&client, &top, true).await?;
        sleep(self.generate_delay(6000)).await;
        let request = RestoreRequest {
            directory: top.0,
            names: vec![top.1.clone()],
            new_name: None,
            max_age: Some(Duration::MAX),
            includes_ambiguous_removals: true,
        };
        let result = restore_path(client.cluster(), request).await;
        let summary = match result {
            Err(Error::File(FileError::NotFound)) => None,
            result => Some(result?),
        };
        assert!(
            summary
                .as_ref()
                .is_some_and(|summary| summary.failures.is_empty())
                || removal_time_ms < self.model.conditions.lock().scarcity_end_ms,
            "the trash of {removal_time_ms} ms is gone at {} ms, although no zone was needed: {summary:?}",
            self.get_time_ms()
        );
        let Some(summary) = summary else {
            return Ok(());
        };
        let is_complete = summary.restored_count == usage.inode_count;
        assert_eq!(is_complete, summary.failures.is_empty(), "{summary:?}");
        tracing::info!(?summary, "restored a tree");
        for (path, content) in &files {
            match read_file(&client, path).await {
                Err(Error::File(FileError::NotFound | FileError::StaleInode)) if !is_complete => {}
                result => assert!(result? == *content, "the restored {path:?} differs"),
            }
        }
        self.model.observer.count_event(if is_complete {
            "tree restored"
        } else {
            "tree partly restored"
        });
        if is_complete {
            assert_eq!(
                set_tree_quota(client.cluster(), directory, usage).await?,
                usage
            );
            remove_tree(&client, directory).await?;
            remove_path(&client, &top, true).await?;
        }
        Ok(())
    }
}
