//! Unlinked files, locks and session expiry.

use std::time::Duration;

use shinglefs_metadata::transaction::{FinishTransaction, PrepareTransaction, Step, TransactionId};
use shinglefs_protocol::file::{
    EntryTarget, FileKind, FileLock, FindLockConflict, LockMode, LockWait, SetAttributes, SetLock,
    Timestamp,
};
use shinglefs_protocol::session::SESSION_TIMEOUT;
use shinglefs_protocol::{FileError, InodeId, ShardId};
use shinglefs_session::Sessions;
use tokio::time::sleep;

use crate::fixture::{Mount, TestCluster, build_create, wait_until};

const ROOT: InodeId = InodeId::ROOT;

#[tokio::test(start_paused = true)]
async fn unlinked_files_live_across_a_failover_until_their_handles_close() {
    let cluster = TestCluster::start(1).await;
    let (mount, holder) = (
        cluster.create_mount("mount").await,
        cluster.create_mount("holder").await,
    );
    let (created_handle, created) = holder
        .sessions
        .create_file(build_create(ROOT, "created", None), &[], None, &[])
        .await
        .unwrap();
    let opened = mount.create_file(ROOT, "opened").await;
    for name in ["created", "opened"] {
        mount.remove_entry(ROOT, name, false).await.unwrap();
    }
    sleep(Duration::from_millis(400)).await;
    let (opened_handle, _) = holder.sessions.open_file(opened).await.unwrap();
    cluster.network.isolate_host("holder");
    cluster.replace_leader(ShardId::ROOT).await;
    sleep(Duration::from_secs(5)).await;
    cluster.network.heal_host("holder");
    sleep(Duration::from_secs(10)).await;
    for (handle, inode) in [
        (created_handle, created.entry.attributes.inode),
        (opened_handle, opened),
    ] {
        assert_eq!(mount.get_attributes(inode).await.unwrap().link_count, 0);
        drop(handle);
        wait_until(async || mount.get_attributes(inode).await == Err(FileError::StaleInode.into()))
            .await;
    }
}

/// Prepares `step` in a transaction that no coordinator decides, and returns its commit.
async fn prepare_step(mount: &Mount, step: Step) -> FinishTransaction {
    let shard = step.shard();
    let transaction = TransactionId {
        term: u64::MAX,
        ..TransactionId::default()
    };
    let request = PrepareTransaction {
        shard,
        transaction,
        mount_id: 0,
        steps: vec![step],
    };
    let vote = mount.cluster.call_shard(&request).await.unwrap().unwrap();
    FinishTransaction {
        shard,
        transaction,
        committed_sequence: Some(vote.intent_sequence),
    }
}

#[tokio::test(start_paused = true)]
async fn file_that_is_opened_between_a_late_link_and_an_unlink_survives() {
    let cluster = TestCluster::start(1).await;
    let mount = cluster.create_mount("mount").await;
    let creation = mount
        .sessions
        .create_file(build_create(ROOT, "", None), &[], None, &[]);
    let (handle, created) = creation.await.unwrap();
    let (inode, parent) = (created.entry.attributes.inode, ROOT);
    let link = prepare_step(&mount, Step::AddLink(inode)).await;
    drop(handle);
    sleep(Duration::from_secs(10)).await;
    mount.cluster.call_shard(&link).await.unwrap();
    let _handle = mount.sessions.open_file(inode).await.unwrap();
    let unlink = prepare_step(&mount, Step::DropLink { inode, parent }).await;
    mount.cluster.call_shard(&unlink).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(mount.get_attributes(inode).await.unwrap().link_count, 0);
}

#[tokio::test(start_paused = true)]
async fn unnamed_file_on_another_shard_is_created_by_a_delayed_mount() {
    for delay in [Duration::from_secs(2), SESSION_TIMEOUT * 2] {
        let cluster = TestCluster::start(1).await;
        let mount = cluster.create_mount("mount").await;
        let mut request = build_create(ROOT, "", None);
        request.inode_shard = Some(ShardId(1));
        let mut creation = std::pin::pin!(mount.sessions.create_file(request, &[], None, &[]));
        while cluster.count_inodes().await == 1 {
            assert!(futures::poll!(&mut creation).is_pending());
            sleep(Duration::from_millis(50)).await;
        }
        sleep(delay).await;
        let is_kept = cluster.count_inodes().await == 2;
        assert_eq!(is_kept, delay < SESSION_TIMEOUT);
        let (_handle, created) = creation.await.unwrap();
        sleep(SESSION_TIMEOUT * 2).await;
        mount
            .get_attributes(created.entry.attributes.inode)
            .await
            .unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn dead_worker_does_not_delay_deletion_after_failover() {
    let cluster = TestCluster::start(1).await;
    let mount = cluster.create_mount("mount").await;
    let worker = Sessions::for_worker(mount.cluster.clone());
    worker.wait_for_session(ShardId::ROOT).await;
    drop(worker);
    let inode = mount.create_file(ROOT, "file").await;
    cluster.replace_leader(ShardId::ROOT).await;
    mount.remove_entry(ROOT, "file", false).await.unwrap();
    sleep(SESSION_TIMEOUT / 3).await;
    assert_eq!(
        mount.get_attributes(inode).await,
        Err(FileError::StaleInode.into())
    );
}

#[tokio::test(start_paused = true)]
async fn lock_survives_a_failover_and_ends_with_its_silent_session() {
    let cluster = TestCluster::start(2).await;
    let (mount, holder) = (
        cluster.create_mount("mount").await,
        cluster.create_mount("holder").await,
    );
    let inode = mount.create_file(ROOT, "file").await;
    let lock = FileLock::for_whole_file(true, 1, LockMode::Exclusive);
    holder
        .sessions
        .mutate(SetLock { inode, lock })
        .await
        .unwrap();
    let holder_session = holder.sessions.wait_for_session(ShardId::ROOT).await;
    cluster.replace_leader(ShardId::ROOT).await;
    assert_eq!(
        mount.sessions.mutate(SetLock { inode, lock }).await,
        Err(FileError::LockConflict.into())
    );

    cluster.network.isolate_host("holder");
    let session = mount.sessions.wait_for_session(ShardId::ROOT).await;
    let request = FindLockConflict {
        session,
        inode,
        lock,
        wait: LockWait::Queued,
    };
    wait_until(async || mount.cluster.call_shard(&request).await.unwrap().is_none()).await;
    assert!(!holder.sessions.is_current(ShardId::ROOT, holder_session));
    mount
        .sessions
        .mutate(SetLock { inode, lock })
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn session_is_not_current_from_a_suspend_until_its_renewal() {
    let mut cluster = TestCluster::start(3).await;
    let (suspend_duration, receiver) = tokio::sync::watch::channel(Duration::ZERO);
    cluster.environment = (cluster.environment).with_suspend_clock(move || *receiver.borrow());
    let sessions = cluster.create_mount("mount").await.sessions;
    let session = sessions.wait_for_session(ShardId::ROOT).await;
    assert!(sessions.is_current(ShardId::ROOT, session));
    suspend_duration.send_replace(SESSION_TIMEOUT);
    assert!(!sessions.is_current(ShardId::ROOT, session));
    wait_until(async || sessions.is_current(ShardId::ROOT, session)).await;
}

#[tokio::test(start_paused = true)]
async fn idle_session_closes_unless_it_has_a_handle_and_reopens_on_use() {
    let cluster = TestCluster::start(1).await;
    let mount = cluster.create_mount("mount").await;
    let holder = cluster.create_mount("holder").await;
    let inode = mount.create_file(ROOT, "held").await;
    let _handle = holder.sessions.open_file(inode).await.unwrap();
    mount.remove_entry(ROOT, "held", false).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    // Leaders count silence in ticks, so this expires no session.
    tokio::time::advance(Duration::from_secs(3600)).await;
    sleep(Duration::from_secs(10)).await;
    let (leader, _) = cluster.find_leader(ShardId::ROOT).await;
    assert_eq!(leader.get_report().session_count, 1);
    mount.create_file(ROOT, "later").await;
    assert_eq!(mount.get_attributes(inode).await.unwrap().link_count, 0);
}

const LOCK: FileLock = FileLock::for_whole_file(true, 1, LockMode::Exclusive);

/// Returns a mount on the host `holder`, and a file that it has locked.
async fn create_locked_file(cluster: &TestCluster) -> (Mount, InodeId) {
    let holder = cluster.create_mount("holder").await;
    let (inode, lock) = (holder.create_file(ROOT, "file").await, LOCK);
    holder
        .sessions
        .mutate(SetLock { inode, lock })
        .await
        .unwrap();
    (holder, inode)
}

#[tokio::test(start_paused = true)]
async fn idle_time_adds_up_across_leaders_until_a_renewal() {
    let cluster = TestCluster::start(2).await;
    let (_holder, inode) = create_locked_file(&cluster).await;
    let mount = cluster.create_mount("mount").await;
    let try_lock = async || mount.sessions.mutate(SetLock { inode, lock: LOCK }).await;
    for is_renewed in [true, false] {
        cluster.network.isolate_host("holder");
        cluster.replace_leader(ShardId::ROOT).await;
        sleep(Duration::from_secs(20)).await;
        assert_eq!(try_lock().await, Err(FileError::LockConflict.into()));
        if is_renewed {
            cluster.network.heal_host("holder");
            sleep(Duration::from_secs(10)).await;
        }
    }
    cluster.replace_leader(ShardId::ROOT).await;
    sleep(Duration::from_secs(15)).await;
    try_lock().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn lock_waiters_keep_their_order_across_a_failover_and_a_pause() {
    for is_leader_replaced in [true, false] {
        let cluster = TestCluster::start(2).await;
        let (mount, inode) = create_locked_file(&cluster).await;
        let session = mount.sessions.wait_for_session(ShardId::ROOT).await;
        let find_blocking_owner = async |owner| {
            let (lock, wait) = (FileLock { owner, ..LOCK }, LockWait::Queued);
            let request = FindLockConflict {
                session,
                inode,
                lock,
                wait,
            };
            let conflict = mount.cluster.call_shard(&request).await.unwrap();
            conflict.map(|lock| lock.owner)
        };
        for owner in [2, 3] {
            assert_eq!(find_blocking_owner(owner).await, Some(LOCK.owner));
        }
        match is_leader_replaced {
            true => cluster.replace_leader(ShardId::ROOT).await,
            false => sleep(Duration::from_secs(3)).await,
        }
        assert_eq!(find_blocking_owner(3).await, Some(LOCK.owner));
        let unlock = async {
            sleep(Duration::from_millis(200)).await;
            let lock = FileLock {
                mode: LockMode::Unlocked,
                ..LOCK
            };
            mount
                .sessions
                .mutate(SetLock { inode, lock })
                .await
                .unwrap();
        };
        let owners = tokio::join!(find_blocking_owner(3), find_blocking_owner(2), unlock);
        assert_eq!(owners, (Some(2), None, ()));
    }
}

#[tokio::test(start_paused = true)]
async fn modification_time_of_a_directory_follows_an_earlier_intent() {
    let cluster = TestCluster::start(1).await;
    let mount = cluster.create_mount("mount").await;
    let (inode, kind) = (InodeId::new(ShardId(1), 1), FileKind::Regular);
    let step = Step::SetEntry {
        parent: ROOT,
        name: "file".into(),
        expected: None,
        target: Some(EntryTarget { inode, kind }),
    };
    let rename = prepare_step(&mount, step).await;
    let finish_rename = async {
        sleep(Duration::from_millis(200)).await;
        mount.cluster.call_shard(&rename).await
    };
    let time = Timestamp::default();
    let request = SetAttributes {
        inode: ROOT,
        modification_time: Some(time),
        ..SetAttributes::default()
    };
    tokio::try_join!(mount.sessions.mutate(request), finish_rename).unwrap();
    assert_eq!(
        mount.get_attributes(ROOT).await.unwrap().modification_time,
        time
    );
}
