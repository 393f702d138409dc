//! Runs tasks: each on a thread of its own, with an [executor](crate::executor) for the job's code.
//!
//! The [run queues](crate::pool::run_queues) say which may start. A thread keeps its executor from task
//! to task, and both end when they have been idle for a while, except that one is always ready. A task that is stopped loses its
//! executor and its place at once, even if its thread is waiting for a disk.
//!
//! A small job's map may *preempt* a long one, whose executor is then paused and loses no work.
//! Running the two side by side would halve the speed of both, and make the worker look slow to the
//! planner. At most one map is paused at a time, and each preemption pauses it for a bounded time.

pub(crate) mod progress;
pub(crate) mod run_queues;

use crate::budget::Budget;
use crate::executor::{Executor, kill_tree};
use crate::lock;
use crate::pool::progress::{ProgressMeter, Usage};
use crate::pool::run_queues::{Queue, RunQueues, Running, Ticket};
use crate::state::TaskKey;
use rustix::process::{Pid, Signal, kill_process};
use sluice_protocol::{BlobId, Failure, JobId, PROGRESS_INTERVAL};
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;

const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Tasks have a lower priority than the socket thread, because a late heartbeat costs a session,
/// and a late hand-off leaves a slot idle.
pub const NICENESS: i32 = 5;
/// A preempting map that takes longer than this may never end, so the paused one resumes beside it.
const MAX_PAUSE: Duration = Duration::from_secs(2);
/// The pause goes on for as long as the leader needs to send the small job's next split.
const LINGER: Duration = Duration::from_millis(25);

type Work = Box<dyn FnOnce(&mut TaskThread) + Send>;

pub struct Pool {
    budget: Budget,
    executor_arguments: Vec<String>,
    runtime: Handle,
    state: Mutex<State>,
}

struct State {
    queues: RunQueues<TaskKey, Work, Task>,
    /// The most recently used last.
    idle: Vec<IdleThread>,
    last_thread: u64,
    pause_until: Option<Instant>,
    /// When the tasks' progress was last measured.
    measured_at: Option<Instant>,
    /// The blobs that tasks were reading when they were stopped.
    interrupted: BTreeSet<BlobId>,
}

/// A task that has started, and has neither ended nor been stopped.
struct Task {
    key: TaskKey,
    thread: u64,
    executor: Option<Pid>,
    paused_since: Option<Instant>,
    paused_for: Duration,
    meter: ProgressMeter,
    reads: Vec<BlobId>,
}

struct IdleThread {
    number: u64,
    last_job: Option<JobId>,
    work: mpsc::Sender<Work>,
}

impl Pool {
    /// Must be called on the runtime that will serve the worker.
    pub fn new(budget: Budget, executor_arguments: Vec<String>) -> Arc<Pool> {
        let queues = RunQueues::new(budget.threads);
        let state = State {
            queues,
            idle: Vec::new(),
            last_thread: 0,
            pause_until: None,
            measured_at: None,
            interrupted: BTreeSet::new(),
        };
        let pool = Arc::new(Pool {
            budget,
            executor_arguments,
            runtime: Handle::current(),
            state: Mutex::new(state),
        });
        pool.update(|state| pool.new_thread(state).map(|thread| state.idle.push(thread)));
        pool
    }

    /// Queues work, which must not panic.
    pub fn submit(
        self: &Arc<Self>,
        key: TaskKey,
        ticket: Ticket,
        work: impl FnOnce(&mut TaskThread) + Send + 'static,
    ) {
        self.update(|state| state.queues.push(ticket, key, Box::new(work)));
    }

    /// Stops a task. If it has not started, it never will.
    pub fn stop(self: &Arc<Self>, key: TaskKey) {
        self.update(|state| {
            for stopped in state.queues.running.extract_if(.., |it| it.task.key == key) {
                stopped.task.executor.into_iter().for_each(kill_tree);
                state.interrupted.extend(stopped.task.reads);
            }
            let unstarted = state.queues.withdraw(key);
            if !unstarted.is_empty() {
                // That may delete files.
                self.runtime.spawn_blocking(move || drop(unstarted));
            }
        });
    }

    /// Takes one of the blobs that tasks were reading when they were stopped.
    pub fn take_interrupted(&self) -> Option<BlobId> {
        lock(&self.state).interrupted.pop_first()
    }

    /// Starts the tasks that may start only because time has passed.
    pub fn tick(self: &Arc<Self>) {
        self.update(|_| ());
    }

    /// The jobs whose watched tasks are taking long, and of which none is stuck. A task that waits
    /// counts as stuck unless another of its user's is advancing, since only those hold it up.
    pub fn advancing_jobs(&self) -> Vec<JobId> {
        let (State { queues, measured_at, .. }, now) = (&mut *lock(&self.state), Instant::now());
        // If this call comes late, a task may be old enough and yet never have been measured.
        let last = measured_at.replace(now);
        let running = queues.running.iter().map(|running| &running.ticket);
        if running
            .chain(queues.waiting().map(|(ticket, _)| ticket))
            .all(|ticket| ticket.watched_since.is_none())
        {
            return Vec::new();
        }
        let is_old = |since| now - since >= PROGRESS_INTERVAL && Some(since) <= last;
        let (mut advancing_tasks, mut advancing_users) = (BTreeSet::new(), BTreeSet::new());
        for Running { ticket, task, .. } in &mut queues.running {
            if task.meter.has_advanced(task.executor.map(Usage::of).unwrap_or_default(), now) {
                advancing_tasks.insert(task.key);
                advancing_users.insert(ticket.user.clone());
            }
        }
        // A task may only be waiting for its helpers, which have its key.
        let watched = queues.running.iter().filter(|it| it.ticket.watched_since.is_some());
        let stuck = watched.map(|it| it.task.key).filter(|key| !advancing_tasks.contains(key));
        let stuck_jobs = BTreeSet::from_iter(stuck.map(|key| key.job));
        let running = queues.running.iter().map(|it| (&it.ticket, it.task.key.job));
        let waiting = queues.waiting().map(|(ticket, key)| (ticket, key.job));
        let advancing = running.chain(waiting).filter(|(ticket, job)| {
            ticket.watched_since.is_some_and(is_old)
                && advancing_users.contains(&ticket.user)
                && !stuck_jobs.contains(job)
        });
        BTreeSet::from_iter(advancing.map(|(_, job)| job)).into_iter().collect()
    }

    /// An executor apart from the tasks', which ends with the calling thread.
    pub fn new_executor(&self) -> Result<Executor, Failure> {
        Executor::start(&self.executor_arguments, self.budget)
    }

    pub fn is_idle(&self) -> bool {
        lock(&self.state).queues.is_empty()
    }

    /// Changes the state, and then starts, pauses and resumes whatever is due.
    fn update<T>(self: &Arc<Self>, change: impl FnOnce(&mut State) -> T) -> T {
        let (mut state, now) = (lock(&self.state), Instant::now());
        let result = change(&mut state);
        while let Some(next @ (key, _)) = state.queues.next(now) {
            let Some(thread) = self.thread_for(key.job, &mut state) else {
                break;
            };
            let queue = state.queues.start(next, now, |work| {
                thread.work.send(work).expect("an idle thread is listed until it ends");
                let (executor, paused_since, paused_for, meter, reads) = Default::default();
                Task {
                    key,
                    thread: thread.number,
                    executor,
                    paused_since,
                    paused_for,
                    meter,
                    reads,
                }
            });
            if queue == Queue::Preempting {
                self.pause_for(MAX_PAUSE, &mut state);
            }
        }
        state.pause_or_resume(now);
        result
    }

    /// An idle thread, if possible one whose executor has the job open, or else a new one.
    fn thread_for(self: &Arc<Self>, job: JobId, state: &mut State) -> Option<IdleThread> {
        let warm = state.idle.iter().rposition(|thread| thread.last_job == Some(job));
        let idle = warm.map(|at| state.idle.remove(at)).or_else(|| state.idle.pop());
        idle.or_else(|| self.new_thread(state))
    }

    fn new_thread(self: &Arc<Self>, state: &mut State) -> Option<IdleThread> {
        state.last_thread += 1;
        let (number, (sender, receiver)) = (state.last_thread, mpsc::channel());
        let (thread, own) =
            (TaskThread { pool: self.clone(), number, executor: None }, sender.clone());
        let run = move || thread.run(own, receiver);
        match std::thread::Builder::new().name("task".into()).spawn(run) {
            Ok(_) => Some(IdleThread { number, last_job: None, work: sender }),
            Err(error) => {
                tracing::warn!(%error, "cannot start a thread; raise the limit on processes");
                None
            }
        }
    }

    fn pause_for(self: &Arc<Self>, span: Duration, state: &mut State) {
        let (pool, until) = (self.clone(), Instant::now() + span);
        state.pause_until = Some(until);
        self.runtime.spawn(async move {
            tokio::time::sleep_until(until.into()).await;
            pool.tick();
        });
    }
}

impl State {
    fn task_on(&mut self, thread: u64) -> Option<&mut Task> {
        self.queues.running.iter_mut().map(|it| &mut it.task).find(|task| task.thread == thread)
    }

    fn pause_or_resume(&mut self, now: Instant) {
        let running = &mut self.queues.running;
        if self.pause_until.is_none_or(|until| until <= now) {
            running.iter_mut().for_each(|it| it.task.resume(now));
        } else if running.iter().all(|it| it.task.paused_since.is_none()) {
            let can_pause =
                |it: &&mut Running<Task>| it.ticket.is_preemptible && it.task.executor.is_some();
            running.iter_mut().find(can_pause).into_iter().for_each(|it| it.task.pause(now));
        }
    }
}

impl Task {
    fn pause(&mut self, now: Instant) {
        self.executor.inspect(|pid| _ = kill_process(*pid, Signal::STOP));
        self.paused_since = Some(now);
    }

    fn resume(&mut self, now: Instant) {
        if let Some(since) = self.paused_since.take() {
            self.executor.inspect(|pid| _ = kill_process(*pid, Signal::CONT));
            self.paused_for += now.saturating_duration_since(since);
        }
    }
}

/// The thread that a task runs on.
pub struct TaskThread {
    pool: Arc<Pool>,
    number: u64,
    executor: Option<Executor>,
}

impl TaskThread {
    /// An executor that is alive, unless the task has been stopped.
    pub fn executor(&mut self) -> Result<&mut Executor, Failure> {
        let Pool { executor_arguments, budget, .. } = &*self.pool;
        if !self.executor.as_ref().is_some_and(Executor::is_alive) {
            // The id of a dead one is forgotten first, since it may go to another process.
            self.register(None)?;
            self.executor = Some(Executor::start(executor_arguments, *budget)?);
        }
        self.register(self.executor.as_ref().map(Executor::pid))?;
        Ok(self.executor.as_mut().expect("it has just been started"))
    }

    /// Offers more work of the same task to the threads that are idle, or that end another task before this
    /// one ends. It is stopped with the task.
    pub fn ask_for_help<W>(&self, work: impl IntoIterator<Item = W>)
    where
        W: FnOnce(&mut TaskThread) + Send + 'static,
    {
        self.pool.update(|State { queues, .. }| {
            let own = queues.running.iter().find(|it| it.task.thread == self.number);
            let Some(Running { ticket, task: Task { key, .. }, .. }) = own else { return };
            let (ticket, key) = (Ticket { queue: Queue::Help, ..ticket.clone() }, *key);
            work.into_iter().for_each(|work| queues.push(ticket.clone(), key, Box::new(work)));
        });
    }

    /// Notes which blobs the task's executor is about to read by itself.
    pub fn will_read(&self, blobs: Vec<BlobId>) {
        if let Some(task) = lock(&self.pool.state).task_on(self.number) {
            task.reads = blobs;
        }
    }

    /// How long the task has been preempted so far.
    pub fn paused_for(&self) -> Duration {
        lock(&self.pool.state).task_on(self.number).map_or(Duration::ZERO, |task| task.paused_for)
    }

    fn register(&self, executor: Option<Pid>) -> Result<(), Failure> {
        self.pool.update(|state| {
            let task = state.task_on(self.number);
            let task = task.ok_or_else(|| Failure::Retryable("the task was stopped".into()))?;
            if task.executor != executor {
                task.resume(Instant::now());
                task.executor = executor;
            }
            Ok(())
        })
    }

    fn run(mut self, own: mpsc::Sender<Work>, queued: mpsc::Receiver<Work>) {
        // On Linux this affects only this thread and its children. A failure costs some latency.
        let _ = rustix::process::nice(NICENESS);
        loop {
            // A fresh executor holds no memory of past jobs, and spares the next task its start.
            // If it cannot be started, that task will say so.
            self.executor = Executor::start(&self.pool.executor_arguments, self.pool.budget).ok();
            let mut next = queued.recv().ok();
            while let Some(work) = next {
                work(&mut self);
                self.finish(&own);
                next = queued.recv_timeout(IDLE_TIMEOUT).ok();
            }
            if self.retire() {
                return;
            }
        }
    }

    /// Gives up the task's place, and becomes idle.
    fn finish(&mut self, own: &mpsc::Sender<Work>) {
        let (pool, number) = (self.pool.clone(), self.number);
        let become_idle = |state: &mut State, last_job| {
            state.idle.push(IdleThread { number, last_job, work: own.clone() })
        };
        let was_stopped = pool.update(|state| {
            let running = &mut state.queues.running;
            let at = running.iter().position(|it| it.task.thread == number);
            let Some(Running { ticket, mut task, .. }) = at.map(|at| running.remove(at)) else {
                return true;
            };
            task.resume(Instant::now());
            if ticket.queue == Queue::Preempting {
                pool.pause_for(LINGER, state);
            }
            if ticket.queue != Queue::Help {
                state.queues.withdraw(task.key);
            }
            become_idle(state, Some(task.key.job));
            false
        });
        if was_stopped {
            // Its executor has been killed, perhaps after its last answer.
            self.executor = None;
            pool.update(|state| become_idle(state, None));
        }
    }

    /// Leaves the pool, unless no other thread is idle, or a task has just been sent to this one.
    fn retire(&self) -> bool {
        let idle = &mut lock(&self.pool.state).idle;
        idle.len() > 1 && idle.extract_if(.., |thread| thread.number == self.number).count() > 0
    }
}
