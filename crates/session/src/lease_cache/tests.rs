use shinglefs_protocol::file::Timestamp;
use tokio::time::advance;

use super::*;

const NAME: Bytes = Bytes::from_static(b"name");
const ROOT: InodeId = InodeId::ROOT;
const SHARD: ShardId = ShardId::ROOT;
const CHILD: EntryTarget = EntryTarget {
    inode: InodeId(2),
    kind: FileKind::Directory,
};

fn create_cache() -> LeaseCache {
    LeaseCache::new(Environment::from_seed(1))
}

fn create_attributes(mode: u16, change_seconds: i64) -> Attributes {
    let time = Timestamp {
        seconds: change_seconds,
        nanoseconds: 0,
    };
    Attributes {
        inode: CHILD.inode,
        kind: CHILD.kind,
        mode,
        access_time: time,
        modification_time: time,
        change_time: time,
        uid: 0,
        gid: 0,
        link_count: 2,
        device_number: 0,
        size_bytes: 0,
        allocated_bytes: 0,
        data_version: 0,
        acl_digest: None,
    }
}

/// Returns `count` recalls of the entry, which follow `start_count` others in `term`.
fn create_recalls(term: u64, start_count: u64, count: usize) -> Recalls {
    Recalls {
        start: RecallCursor {
            epoch: (term, 1),
            recall_count: start_count,
        },
        keys: vec![CacheKey::for_entry(ROOT, &NAME); count],
    }
}

/// Applies the reply to a lookup of the entry, and returns whether the entry is then usable.
fn apply_reply(cache: &mut LeaseCache, request: LeaseRequest, recalls: Recalls) -> bool {
    let reply = Leased {
        value: (),
        seal_epoch: None,
        duration: Some(Duration::from_secs(60)),
        recalls,
    };
    if let Some(lease) = cache.apply_renewal(request, &reply) {
        let found = LookUpResponse {
            target: Some(CHILD),
            attributes: Some(create_attributes(0o755, 0)),
            page: None,
        };
        cache.insert_entry(lease, (ROOT, NAME), &found, &[]);
    }
    cache.find_entry(ROOT, &NAME).is_some()
}

fn lease_entry(cache: &mut LeaseCache) {
    assert!(apply_reply(
        cache,
        cache.begin_request(SHARD),
        create_recalls(1, 0, 0)
    ));
}

#[tokio::test(start_paused = true)]
async fn suspend_ends_leases() {
    let (suspend_duration, receiver) = tokio::sync::watch::channel(Duration::ZERO);
    let environment = Environment::from_seed(1).with_suspend_clock(move || *receiver.borrow());
    let mut cache = LeaseCache::new(environment);
    lease_entry(&mut cache);
    suspend_duration.send_replace(Duration::from_secs(1));
    assert_eq!(cache.find_entry(ROOT, &NAME), None);
    assert!(cache.find_attributes(CHILD.inode).is_none());
}

#[tokio::test(start_paused = true)]
async fn renewal_is_counted_from_request_start() {
    let mut cache = create_cache();
    let request = cache.begin_request(SHARD);
    advance(DIRECTORY_RENEWAL_DURATION / 2).await;
    assert!(apply_reply(&mut cache, request, create_recalls(1, 0, 0)));
    advance(DIRECTORY_RENEWAL_DURATION / 2).await;
    assert_eq!(cache.find_entry(ROOT, &NAME), None);
}

#[tokio::test(start_paused = true)]
async fn renewal_excludes_delay_in_shard_unless_host_was_suspended() {
    let second = Duration::from_secs(1);
    for (delay, suspend_duration, expected) in [
        (second, Duration::ZERO, true),
        (second / 2, Duration::ZERO, false),
        (second, second, false),
    ] {
        let (sender, receiver) = tokio::sync::watch::channel(Duration::ZERO);
        let environment = Environment::from_seed(1).with_suspend_clock(move || *receiver.borrow());
        let mut cache = LeaseCache::new(environment);
        let request = cache.begin_request(SHARD);
        advance(second / 4).await;
        sender.send_replace(suspend_duration);
        cache.environment.get_resume_time();
        advance(3 * second / 4).await;
        let request = cache.postpone_request(request, delay);
        assert_eq!(
            apply_reply(&mut cache, request, create_recalls(1, 0, 0)),
            expected
        );
    }
}

#[tokio::test(start_paused = true)]
async fn renewal_restores_a_lease_unless_it_has_a_recall_a_gap_or_a_new_term() {
    for (recalls, expected) in [
        (create_recalls(1, 0, 0), true),
        (create_recalls(1, 0, 1), false),
        (create_recalls(1, 1, 0), false),
        (create_recalls(2, 0, 0), false),
    ] {
        let mut cache = create_cache();
        lease_entry(&mut cache);
        advance(Duration::from_secs(10)).await;
        cache.apply_renewal(
            cache.begin_request(SHARD),
            &Leased {
                value: (),
                seal_epoch: None,
                duration: None,
                recalls,
            },
        );
        assert_eq!(cache.find_entry(ROOT, &NAME).is_some(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn reply_is_not_cached_if_a_recall_or_a_new_term_overtook_it() {
    for recalls in [create_recalls(1, 0, 1), create_recalls(2, 0, 0)] {
        let mut cache = create_cache();
        let request = cache.begin_request(SHARD);
        cache.apply_recalls(SHARD, &recalls);
        assert!(!apply_reply(&mut cache, request, create_recalls(1, 0, 0)));
    }
}

#[tokio::test(start_paused = true)]
async fn reply_is_not_cached_if_request_overlapped_mutation() {
    let (mut cache, keys) = (create_cache(), CacheKey::list_for_change(ROOT, &NAME));
    let before = cache.begin_request(SHARD);
    cache.begin_mutation(&keys);
    let during = cache.begin_request(SHARD);
    assert!(!apply_reply(&mut cache, during, create_recalls(1, 0, 0)));
    cache.end_mutation(&keys);
    for request in [before, during] {
        assert!(!apply_reply(&mut cache, request, create_recalls(1, 0, 0)));
    }
    lease_entry(&mut cache);
}

#[tokio::test(start_paused = true)]
async fn parent_refresh_changes_times_but_not_mode_or_lease() {
    let mut cache = create_cache();
    cache.apply_recalls(SHARD, &create_recalls(1, 0, 0));
    cache.refresh_parent(create_attributes(0, 9));
    assert!(cache.find_attributes(CHILD.inode).is_none());
    lease_entry(&mut cache);
    assert_eq!(
        cache.find_attributes(CHILD.inode).unwrap(),
        create_attributes(0o755, 9)
    );
}

#[tokio::test(start_paused = true)]
async fn later_reply_replaces_times_from_faster_clock() {
    let mut cache = create_cache();
    lease_entry(&mut cache);
    cache.refresh_parent(create_attributes(0o755, 9));
    advance(Duration::from_millis(1)).await;
    lease_entry(&mut cache);
    let actual = cache.find_attributes(CHILD.inode).unwrap();
    assert_eq!(actual, create_attributes(0o755, 0));
}

/// Returns a cache that watches the entry and the attributes of `CHILD`, and the inodes that its watcher gets.
fn create_watching_cache() -> (LeaseCache, std::sync::mpsc::Receiver<InodeId>) {
    let (mut cache, (sender, receiver)) = (create_cache(), std::sync::mpsc::channel());
    cache.set_watcher(Box::new(move |inode| sender.send(inode).unwrap()));
    lease_entry(&mut cache);
    for _ in 0..watches::MIN_USE_COUNT {
        assert!(!cache.watch_attributes(&create_attributes(0o755, 0), Duration::ZERO));
    }
    assert_eq!(Vec::from_iter(receiver.try_iter()), [CHILD.inode]);
    assert!(cache.watch_entry((ROOT, &NAME), CHILD.inode, Duration::ZERO));
    (cache, receiver)
}

#[tokio::test(start_paused = true)]
async fn watcher_runs_for_each_end_or_change_of_a_watched_lease() {
    let both = vec![ROOT, CHILD.inode, CHILD.inode];
    let cases: [(fn(&mut LeaseCache), _); 6] = [
        (
            |cache| cache.apply_recalls(SHARD, &create_recalls(1, 0, 1)),
            both.clone(),
        ),
        (
            |cache| cache.apply_recalls(SHARD, &create_recalls(2, 0, 0)),
            both.clone(),
        ),
        (
            |cache| cache.begin_mutation(&[CacheKey::for_entry(ROOT, &NAME)]),
            both,
        ),
        (
            |cache| cache.refresh_parent(create_attributes(0o755, 1)),
            vec![CHILD.inode],
        ),
        (
            |cache| cache.refresh_parent(create_attributes(0o755, 0)),
            vec![],
        ),
        (lease_entry, vec![]),
    ];
    for (index, (change, expected)) in cases.into_iter().enumerate() {
        let (mut cache, receiver) = create_watching_cache();
        change(&mut cache);
        let mut actual = Vec::from_iter(receiver.try_iter());
        actual.sort();
        assert_eq!(actual, expected, "case {index}");
    }
}

#[tokio::test(start_paused = true)]
async fn watch_is_refused_for_other_attributes_and_beyond_the_renewal() {
    let (mut cache, _receiver) = create_watching_cache();
    let half = DIRECTORY_RENEWAL_DURATION / 2;
    assert!(cache.watch_attributes(&create_attributes(0o755, 0), half));
    assert!(!cache.watch_attributes(&create_attributes(0o700, 0), half));
    advance(half).await;
    assert!(!cache.watch_attributes(&create_attributes(0o755, 0), half));
    assert!(!cache.watch_entry((ROOT, &NAME), CHILD.inode, half));
}
