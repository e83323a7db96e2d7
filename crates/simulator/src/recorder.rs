//! Collects the `tracing` events of the simulation on the current thread.
//!
//! Each event at debug level or above marks a rare path, and is counted by its `kind` field or
//! else its message. Events at trace level appear only in a replay.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::sync::Once;

use tracing::field::Field;
use tracing::subscriber::Interest;
use tracing::{Event, Level, Metadata, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

use crate::environment::Time;

/// Shortens the lines that contain block data.
const MAX_LINE_LENGTH: usize = 700;

pub type PathCounts = BTreeMap<String, u64>;
/// Receives each line of a trace.
pub type TraceSink = Box<dyn FnMut(&str)>;

thread_local! {
    static TIME: Cell<Time> = const { Cell::new(Time::ZERO) };
    static PATH_COUNTS: RefCell<PathCounts> = const { RefCell::new(BTreeMap::new()) };
    static TRACE_SINK: RefCell<Option<TraceSink>> = const { RefCell::new(None) };
}

pub(crate) fn set_trace_time(now: Time) {
    TIME.set(now);
}

/// Returns the output of `run`, and the rare paths that it reached.
pub fn record_events<T>(sink: Option<TraceSink>, run: impl FnOnce() -> T) -> (T, PathCounts) {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let subscriber = Recorder.with_subscriber(tracing_subscriber::registry());
        tracing::subscriber::set_global_default(subscriber).expect("no other subscriber is set");
    });
    TRACE_SINK.set(sink);
    TIME.take();
    PATH_COUNTS.take();
    let output = run();
    TRACE_SINK.take();
    (output, PATH_COUNTS.take())
}

struct Recorder;

impl<S: Subscriber> Layer<S> for Recorder {
    fn register_callsite(&self, _: &'static Metadata<'static>) -> Interest {
        Interest::sometimes()
    }

    fn enabled(&self, metadata: &Metadata<'_>, _: Context<'_, S>) -> bool {
        *metadata.level() <= Level::DEBUG || TRACE_SINK.with_borrow(Option::is_some)
    }

    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let (mut message, mut kind, mut fields) = (String::new(), None, String::new());
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| match field.name() {
            "message" => message = format!("{value:?}"),
            "kind" => kind = Some(format!("event {value:?}")),
            name => write!(fields, " {name}={value:?}").expect("a String accepts every write"),
        });
        let level = *event.metadata().level();
        TRACE_SINK.with_borrow_mut(|sink| {
            if let Some(sink) = sink {
                let line = format!("{:.6} {level} {message}{fields}", TIME.get().as_secs_f64());
                sink(&line[..line.floor_char_boundary(MAX_LINE_LENGTH)]);
            }
        });
        if level <= Level::DEBUG {
            PATH_COUNTS
                .with_borrow_mut(|counts| *counts.entry(kind.unwrap_or(message)).or_default() += 1);
        }
    }
}
