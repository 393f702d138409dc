//! The threads on which the steps of exports run, each with the executor that it has started.
//!
//! A delivery has thousands of steps, and most take less time than starting a process does. So a thread and its executor
//! wait a moment for another step of the same user. An executor ends with its thread, and has its niceness.
//!
//! A look-up's steps are shorter still, and each user has few. So theirs wait longer, and for anybody's. An executor keeps
//! nothing of a part from one call to the next: it only spares the start of a process, and the faults of its first pages.

use crate::executor::Executor;
use crate::lock;
use sluice_mapreduce::Result;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread::ThreadId;
use std::time::{Duration, Instant};

/// This outlasts the pauses within a delivery.
const MAX_IDLE: Duration = Duration::from_secs(1);
/// This outlasts those between the look-ups of a working day.
const MAX_IDLE_FOR_ANYBODY: Duration = Duration::from_secs(10);
/// An older executor takes no further call, so that the memory which it has freed goes back, and is wiped.
const MAX_AGE: Duration = Duration::from_secs(60);
/// A longer call has repaid the start of its executor, and may have left that with much memory.
const MAX_SHORT_CALL: Duration = Duration::from_millis(500);

/// Runs a step, and returns how to report on it.
type Work = Box<dyn FnOnce(&ThreadsExecutor) -> Box<dyn FnOnce()> + Send>;

/// What the steps that share a thread have in common.
#[derive(Clone, PartialEq)]
pub struct Purpose {
    /// A look-up's has none.
    pub user: Option<String>,
    pub niceness: i32,
    /// An executor starts its threads only once. A step that reads back needs none.
    pub threads: Option<usize>,
}

struct Idle {
    thread: ThreadId,
    purpose: Purpose,
    work: Sender<Work>,
}

pub struct StepThreads {
    idle: Mutex<Vec<Idle>>,
    most_idle: usize,
}

impl StepThreads {
    pub fn new(most_idle: usize) -> StepThreads {
        StepThreads { idle: Mutex::default(), most_idle }
    }

    /// Begins a step at once, unless no thread can be started.
    pub fn run(self: &Arc<Self>, purpose: Purpose, work: Work) -> std::io::Result<()> {
        let mut idle = lock(&self.idle);
        if let Some(place) = idle.iter().rposition(|thread| thread.purpose == purpose) {
            let sent = idle.remove(place).work.send(work);
            return sent.map_err(|_| std::io::Error::other("the thread has ended"));
        }
        // So there are never more executors than steps have run at once.
        let may_have_executor = |purpose: &Purpose| purpose.threads.is_some();
        let replaced = idle.iter().position(|thread| may_have_executor(&thread.purpose));
        if let Some(place) = replaced.filter(|_| may_have_executor(&purpose)) {
            idle.remove(place);
        }
        drop(idle);
        let threads = self.clone();
        let builder = std::thread::Builder::new().name("export".into());
        builder.spawn(move || threads.serve(&purpose, work)).map(drop)
    }

    fn serve(&self, purpose: &Purpose, first: Work) {
        // Rendering keeps a processor busy, and must not delay a heartbeat.
        _ = rustix::process::setpriority_process(None, purpose.niceness);
        let executor = ThreadsExecutor::default();
        let thread = std::thread::current().id();
        let most_idle = if purpose.user.is_some() { MAX_IDLE } else { MAX_IDLE_FOR_ANYBODY };
        let mut next = Some(first);
        while let Some(work) = next {
            let report = work(&executor);
            // The report brings the next step, which is to find this thread.
            let (sender, receiver) = channel();
            let mut idle = lock(&self.idle);
            idle.push(Idle { thread, purpose: purpose.clone(), work: sender });
            if idle.len() > self.most_idle {
                idle.remove(0);
            }
            drop(idle);
            report();
            next = receiver.recv_timeout(most_idle).ok().or_else(|| {
                lock(&self.idle).retain(|other| other.thread != thread);
                receiver.try_recv().ok()
            });
        }
    }
}

/// The executor of one thread, once a step has needed one, and when that was started.
#[derive(Default)]
pub struct ThreadsExecutor(Mutex<Option<(Executor, Instant)>>);

impl ThreadsExecutor {
    /// Makes a call with it, or with a new one. It is kept only if that was short and went well.
    pub fn call<T>(
        &self,
        start: impl FnOnce() -> Result<Executor>,
        call: impl FnOnce(&mut Executor) -> Result<T>,
    ) -> Result<T> {
        let kept = lock(&self.0).take();
        let (mut executor, started) = match kept.filter(|(executor, _)| executor.is_alive()) {
            Some(kept) => kept,
            None => (start()?, Instant::now()),
        };
        let began = Instant::now();
        let returned = call(&mut executor)?;
        *lock(&self.0) = (began.elapsed() <= MAX_SHORT_CALL && started.elapsed() <= MAX_AGE)
            .then_some((executor, started));
        Ok(returned)
    }
}
