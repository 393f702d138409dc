//! Tells a task that is long from one that hangs, by what the kernel knows of its executor.
//!
//! This asks nothing of a job's code, and costs a task nothing until it has run for a while.

use crate::executor::process_tree;
use rustix::process::Pid;
use sluice_mapreduce::WATCH_THREAD;
use std::fs;
use std::time::{Duration, Instant};

/// A task that has less of a core than this is waiting for something that hardly moves.
const MIN_CPU_SHARE: f64 = 0.01;
/// A task that computes for this long without reading or writing a byte may be in an endless loop.
const MAX_TIME_WITHOUT_IO: Duration = Duration::from_secs(3600);
/// The unit of processor time in `/proc`, on every Linux.
const TICKS_PER_S: f64 = 100.0;

/// What an executor and the programs that it started have done so far.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    cpu_s: f64,
    io_bytes: u64,
}

impl Usage {
    /// See proc_pid_stat(5) and proc_pid_io(5). Both include the children that have ended.
    pub fn of(executor: Pid) -> Usage {
        let sum = |text: &str, first, count| -> u64 {
            text.split_whitespace().skip(first).take(count).flat_map(str::parse::<u64>).sum()
        };
        let ticks = |stat: &str, count| stat.rsplit_once(')').map_or(0, |it| sum(it.1, 11, count));
        let time_of_watch = |stat: &str| match stat.contains(&format!(" ({WATCH_THREAD}) ")) {
            true => ticks(stat, 2) as f64 / TICKS_PER_S,
            false => 0.0,
        };
        let mut usage = Usage::default();
        for pid in process_tree(executor) {
            let read = |name| fs::read_to_string(format!("/proc/{pid}/{name}")).unwrap_or_default();
            let stat = read("stat");
            usage.cpu_s += ticks(&stat, 4) as f64 / TICKS_PER_S;
            usage.io_bytes += sum(&read("io"), 0, 4);
            if pid != executor {
                usage.cpu_s -= time_of_watch(&stat);
            }
        }
        for thread in fs::read_dir(format!("/proc/{executor}/task")).into_iter().flatten().flatten()
        {
            usage.cpu_s -=
                time_of_watch(&fs::read_to_string(thread.path().join("stat")).unwrap_or_default());
        }
        usage
    }
}

/// Follows one task.
#[derive(Default)]
pub struct ProgressMeter(Option<Reading>);

struct Reading {
    usage: Usage,
    at: Instant,
    last_io: Instant,
}

impl ProgressMeter {
    /// Whether the task has made progress since the last call. In the first, it is taken to have.
    pub fn has_advanced(&mut self, usage: Usage, now: Instant) -> bool {
        let Some(last) = self.0.replace(Reading { usage, at: now, last_io: now }) else {
            return true;
        };
        let last_io = if usage.io_bytes == last.usage.io_bytes { last.last_io } else { now };
        self.0 = Some(Reading { usage, at: now, last_io });
        usage.cpu_s - last.usage.cpu_s >= MIN_CPU_SHARE * (now - last.at).as_secs_f64()
            && now - last_io < MAX_TIME_WITHOUT_IO
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Read;
    use std::process::{Command, Stdio};

    /// For how many minutes, up to a day, a task that does so much in each is said to advance.
    fn minutes_of_progress(cpu_s: f64, io_bytes: u64) -> usize {
        let (mut meter, began) = (ProgressMeter::default(), Instant::now());
        let advances = |&minute: &u64| {
            let usage = Usage { cpu_s: cpu_s * minute as f64, io_bytes: io_bytes * minute };
            meter.has_advanced(usage, began + Duration::from_mins(minute))
        };
        (0..1440).take_while(advances).count()
    }

    #[test]
    fn the_time_of_a_thread_or_a_child_that_only_watches_is_not_counted() {
        let script = r#"printf %s "$0" >/proc/$$/comm
            until read -ra stat </proc/$$/stat; ((stat[13] + stat[14] >= 20)); do :; done; echo; read"#;
        let (itself, child) = (r#"exec bash -c "$0" "$1""#, r#"bash -c "$0" "$1"; exit"#);
        for (how, name, counts) in [
            (itself, "task", true),
            (itself, WATCH_THREAD, false),
            (child, "task", true),
            (child, WATCH_THREAD, false),
        ] {
            let mut command = Command::new("bash");
            command.args(["-c", how, script, name]).stdin(Stdio::piped()).stdout(Stdio::piped());
            let mut child = command.spawn().unwrap();
            child.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
            let cpu_s = Usage::of(Pid::from_child(&child)).cpu_s;
            child.wait().unwrap();
            assert_eq!(cpu_s > 0.1, counts, "{name}: {cpu_s} s");
        }
    }

    #[test]
    fn a_task_advances_while_it_computes_and_now_and_then_moves_a_byte() {
        assert_eq!(minutes_of_progress(2.0, 1), 1440);
        assert_eq!(minutes_of_progress(60.0, 0), 60);
        assert_eq!(minutes_of_progress(0.1, 100_000), 1);
    }
}
