//! Starts the scheduler afresh if the leader's thread is stuck in a step.
//!
//! Raft has threads of its own, so a leader that loops or is blocked would keep its term for ever. A thread cannot be
//! stopped alone. The process therefore executes its program again, which is the same as a crash, and needs no supervisor.
//!
//! Only the thread's own time counts, so a machine that is overloaded or paused does not make a sound leader seem stuck.
//! A step may also be merely long, and every leader would have to take it. So each restart doubles the limit.
//!
//! A scheduler that is stuck in one job's code for the second time fails that job before it restarts, or every leader would
//! be stuck in turn. Its term lasts, so it can still write the log.

use crate::leadership::unix_ms;
use crate::{Config, Handle};
use sluice_coordinator::{JobAtWork, end_of_hung_job};
use sluice_protocol::JobId;
use sluice_protocol::units::parse_duration;
use sluice_wire::ThreadClock;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::time::{Duration, Instant};

/// The longest sound steps take a few seconds, and the nodes give a leader up after fifteen.
const STEP_LIMIT: Duration = Duration::from_secs(60);
/// Replaces that limit. A restart passes the doubled one on in it.
const LIMIT_VARIABLE: &str = "SLUICE_STEP_LIMIT";
/// Tells a process that it follows a stuck one, and lists the jobs in which its forerunners were stuck.
const RESTARTED_VARIABLE: &str = "SLUICE_RESTARTED";
/// How long the end of such a job may take to be committed.
const COMMIT_PATIENCE: Duration = Duration::from_secs(30);
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// A look counts at least so much, or a loop that mostly sleeps would never reach the limit.
const MIN_CHARGE: Duration = Duration::from_millis(100);

/// What the watchdog sees of the leader's thread.
#[derive(Clone, Copy, Default)]
struct Look {
    /// How many of its turns have begun or ended. That is odd during one.
    turns: u64,
    processor_time: Duration,
    leads: bool,
    job: Option<JobId>,
}

/// Tells how long the thread has been in its present step. It reads no clock, since the whole process may have been paused.
#[derive(Default)]
struct StepTimer {
    last: Look,
    has_led: bool,
    spent: Duration,
    /// How much of that was spent before it came to the job in whose code it is.
    spent_elsewhere: Duration,
}

impl StepTimer {
    /// The job that has had most of the step. One that is long for the number of its jobs has none.
    fn culprit(&self) -> Option<JobId> {
        self.last.job.filter(|_| self.spent_elsewhere <= self.spent / 2)
    }

    fn add(&mut self, look: Look) -> Duration {
        let last = std::mem::replace(&mut self.last, look);
        self.has_led |= look.leads;
        // A leader has a turn at every tick, while a follower waits between its turns.
        let is_due = look.leads || self.has_led && look.turns % 2 == 1;
        self.spent = match look.processor_time.saturating_sub(last.processor_time) {
            _ if look.turns != last.turns || !is_due => Duration::ZERO,
            Duration::ZERO => self.spent + LOOK_INTERVAL,
            used => self.spent + used.max(MIN_CHARGE),
        };
        if look.job != last.job || self.spent.is_zero() {
            self.spent_elsewhere = self.spent;
        }
        self.spent
    }
}

pub struct Watchdog {
    limit: Duration,
    clock: ThreadClock,
    at_work: JobAtWork,
}

/// The thread is stuck, perhaps in a job's code.
pub struct Stuck(Option<JobId>);

impl Watchdog {
    pub fn for_this_thread() -> anyhow::Result<Watchdog> {
        let limit = match std::env::var(LIMIT_VARIABLE) {
            Ok(text) => parse_duration(&text)
                .map_err(|why| anyhow::anyhow!("cannot use {LIMIT_VARIABLE}: {why}"))?,
            Err(_) => STEP_LIMIT,
        };
        let (clock, at_work) = (ThreadClock::of_this_thread()?, JobAtWork::of_this_thread());
        Ok(Watchdog { limit: limit.max(LOOK_INTERVAL), clock, at_work })
    }

    /// Returns once the thread is stuck, or with nothing once the sender of `ended` is dropped.
    pub fn watch(
        &self,
        turns: &AtomicU64,
        scheduler: &Handle,
        ended: &Receiver<()>,
    ) -> Option<Stuck> {
        let mut timer = StepTimer::default();
        while ended.recv_timeout(LOOK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let look = Look {
                turns: turns.load(SeqCst),
                processor_time: self.clock.read(),
                leads: scheduler.leads(),
                job: self.at_work.get(),
            };
            if timer.add(look) >= self.limit {
                return Some(Stuck(timer.culprit()));
            }
        }
        None
    }

    /// Replaces this process by a new one with the same arguments, or else ends it.
    pub fn restart(&self, Stuck(job): Stuck, scheduler: &Handle) -> ! {
        let limit_s = self.limit.as_secs();
        let of_job = job.map(|job| format!(" of job {job}")).unwrap_or_default();
        log_error(format!(
            "the leader has been stuck in one step{of_job} for {limit_s} s, so this scheduler starts \
             afresh; please report this, with its log"
        ));
        let mut suspects = std::env::var(RESTARTED_VARIABLE).unwrap_or_default();
        match job {
            Some(job) if suspects.split(' ').any(|it| it.parse() == Ok(job.0)) => {
                fail(job, scheduler)
            }
            Some(job) => suspects += &format!(" {}", job.0),
            None => {}
        }
        let execute = |program| {
            let mut arguments = std::env::args_os();
            Command::new(program)
                .arg0(arguments.next().unwrap_or_default())
                .args(arguments)
                .env(LIMIT_VARIABLE, format!("{}s", 2 * limit_s))
                .env(RESTARTED_VARIABLE, &suspects)
                .exec()
        };
        // The process keeps its name only by the first path, which is gone if the program has been replaced.
        _ = std::env::current_exe().map(execute);
        let error: io::Error = execute("/proc/self/exe".into());
        log_error(format!("cannot start this scheduler afresh: {error}"));
        std::process::exit(1)
    }
}

/// If this comes to nothing, the job is failed when it is next met.
fn fail(job: JobId, scheduler: &Handle) {
    let Some(proposer) = scheduler.proposer().take() else { return };
    proposer.propose(end_of_hung_job(job, unix_ms()));
    let began = Instant::now();
    while !scheduler.member.read_local(|meta| meta.has_ended(job))
        && began.elapsed() < COMMIT_PATIENCE
    {
        std::thread::sleep(MIN_CHARGE);
    }
}

/// The log may be the very thing that blocks.
fn log_error(line: String) {
    let (written, is_written) = channel::<()>();
    _ = std::thread::Builder::new().spawn(move || {
        tracing::error!("{line}");
        drop(written);
    });
    _ = is_written.recv_timeout(LOOK_INTERVAL);
}

/// Some options are safe only for the start for which the operator has given them. They have done their work by the
/// time of a restart, since only a scheduler that has led is restarted.
pub fn without_spent_options(config: Config) -> Config {
    match std::env::var_os(RESTARTED_VARIABLE) {
        Some(_) => Config { presume_lost: Vec::new(), force_join: false, restore: None, ..config },
        None => config,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many looks a leader seems stuck, if between two it takes so many turns and uses so much of a processor.
    fn looks_until_stuck(turns: u64, used_ms: u64) -> Option<u64> {
        let mut timer = StepTimer::default();
        let look = |nth: u64| Look {
            turns: 1 + nth * turns,
            processor_time: Duration::from_millis(nth * used_ms),
            leads: true,
            job: None,
        };
        (0..100_000).find(|nth| timer.add(look(*nth)) >= STEP_LIMIT)
    }

    #[test]
    fn a_step_that_loops_or_is_blocked_reaches_the_limit() {
        assert_eq!(looks_until_stuck(0, 1000), Some(60));
        assert_eq!(looks_until_stuck(0, 0), Some(60));
        assert_eq!(looks_until_stuck(0, 1), Some(600));
    }

    #[test]
    fn a_step_has_longer_on_an_overloaded_machine() {
        assert_eq!(looks_until_stuck(0, 200), Some(300));
    }

    #[test]
    fn a_leader_that_ends_its_steps_is_never_stuck() {
        assert_eq!(looks_until_stuck(2, 1000), None);
    }

    #[test]
    fn a_step_is_put_down_only_to_a_job_that_has_had_most_of_it() {
        let culprit = |looks_for_each: u64| {
            let mut timer = StepTimer::default();
            for nth in 0..60 {
                let job = Some(JobId(nth / looks_for_each));
                timer.add(Look { turns: 1, leads: true, job, ..Look::default() });
            }
            timer.culprit()
        };
        assert_eq!([culprit(60), culprit(10)], [Some(JobId(0)), None]);
    }

    #[test]
    fn a_follower_is_stuck_only_within_a_turn_and_after_it_has_led() {
        let spent = |has_led, turns| {
            let mut timer = StepTimer { has_led, ..StepTimer::default() };
            (0..100).map(|_| timer.add(Look { turns, ..Look::default() })).max().unwrap()
        };
        assert_eq!([spent(true, 2), spent(false, 3)], [Duration::ZERO; 2]);
        assert!(spent(true, 3) > STEP_LIMIT);
    }
}
