//! The simulation's clock, its trace hash, and the counts of the production code's log events.

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::hash::Hash;
use std::hash::Hasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tracing::field::{Field, Visit};
use tracing::{Event, Level, Metadata, Subscriber, span};

use super::executor::ProcessState;

/// Halts the node that next emits `event`, `delay_ms` later.
#[derive(Debug)]
pub struct CrashTrigger {
    pub event: &'static str,
    pub delay_ms: u64,
}

#[derive(Default)]
pub struct Observer {
    /// Events up to this level are printed to standard error.
    log_level: Option<Level>,
    time_ms: AtomicU64,
    last_id: AtomicU64,
    trace_hasher: Mutex<std::hash::DefaultHasher>,
    current_process: Mutex<Option<Arc<ProcessState>>>,
    event_counts: Mutex<BTreeMap<String, u64>>,
    crash_trigger: Mutex<Option<CrashTrigger>>,
    /// An event, and the host that has emitted it first since it is watched.
    watched_event: Mutex<Option<(&'static str, Option<String>)>>,
}

impl Observer {
    pub fn new(log_level: Option<Level>) -> Self {
        Self {
            log_level,
            ..Self::default()
        }
    }

    pub fn get_time_ms(&self) -> u64 {
        self.time_ms.load(Ordering::Relaxed)
    }

    pub(crate) fn advance_time(&self) {
        self.time_ms.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns a number above all earlier ones, which orders events within one millisecond.
    pub fn generate_id(&self) -> u64 {
        self.last_id.fetch_add(1, Ordering::Relaxed) + 1
    }

    pub(super) fn set_current_process(&self, process: Option<Arc<ProcessState>>) {
        *self.current_process.lock() = process;
    }

    /// Adds the time, `label` and `bytes` to the trace hash.
    pub(super) fn record_transfer(&self, label: impl Hash, bytes: &[u8]) {
        let content_hash = twox_hash::XxHash3_64::oneshot(bytes);
        (self.get_time_ms(), label, content_hash).hash(&mut *self.trace_hasher.lock());
    }

    /// Covers every byte that was received from the network or written to a drive, and its time.
    pub fn get_trace_hash(&self) -> u64 {
        self.trace_hasher.lock().finish()
    }

    pub fn count_event(&self, name: &str) {
        let mut counts = self.event_counts.lock();
        match counts.get_mut(name) {
            Some(count) => *count += 1,
            None => drop(counts.insert(name.to_owned(), 1)),
        }
    }

    /// The keys are log messages, and the type names of the requests that servers received.
    pub fn get_event_counts(&self) -> BTreeMap<String, u64> {
        self.event_counts.lock().clone()
    }

    pub fn get_event_count(&self, name: &str) -> u64 {
        self.event_counts.lock().get(name).copied().unwrap_or(0)
    }

    pub fn watch_event(&self, name: &'static str) {
        *self.watched_event.lock() = Some((name, None));
    }

    /// Returns the name of the host that has emitted the watched event first.
    pub fn find_event_source(&self) -> Option<String> {
        self.watched_event.lock().as_ref()?.1.clone()
    }

    pub fn set_crash_trigger(&self, trigger: Option<CrashTrigger>) {
        *self.crash_trigger.lock() = trigger;
    }
}

/// The name of an event, and its other fields if they are printed.
struct EventFields {
    name: String,
    details: Option<String>,
}

impl Visit for EventFields {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        if field.name() == "message" {
            self.name = format!("{value:?}");
        } else if let Some(details) = &mut self.details {
            let _ = write!(details, " {field}={value:?}");
        }
    }

    fn record_str(&mut self, field: &Field, value: &str) {
        if field.name() == "request_type" {
            let name = value.rsplit("::").next().unwrap_or(value);
            self.name = name.split(['<', '>']).next().unwrap_or(name).to_owned();
        } else {
            self.record_debug(field, &value);
        }
    }
}

impl Subscriber for Observer {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && metadata.target().starts_with("shinglefs")
    }

    fn event(&self, event: &Event<'_>) {
        let level = event.metadata().level();
        let is_printed = self.log_level.is_some_and(|limit| *level <= limit) || event.metadata().target() == "shinglefs_x" && std::env::var_os("TRACE").is_some();
        let mut fields = EventFields {
            name: String::new(),
            details: is_printed.then(String::new),
        };
        event.record(&mut fields);
        let EventFields { name, details } = fields;
        self.count_event(&name);
        let process = self.current_process.lock().clone();
        if let Some(details) = details {
            let source = process
                .as_ref()
                .map_or("simulator", |process| &process.name);
            let seconds = self.get_time_ms() as f64 / 1e3;
            eprintln!("{seconds:8.3} {source:9} {level:5} {name}{details}");
        }
        if let Some((watched_name, source @ None)) = &mut *self.watched_event.lock()
            && *watched_name == name
        {
            *source = process.as_ref().map(|process| process.name.clone());
        }
        let trigger = self
            .crash_trigger
            .lock()
            .take_if(|trigger| trigger.event == name);
        if let (Some(trigger), Some(process)) = (trigger, process) {
            self.count_event(&format!("crash during {name}"));
            process.halt_after(trigger.delay_ms);
        }
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}

    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}

    fn enter(&self, _: &span::Id) {}

    fn exit(&self, _: &span::Id) {}
}
