//! Progress on standard error: a bar on a terminal, and otherwise a plain line now and then.

use crate::outcome::say;
use crate::show;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use sluice_client::{Client, Notice};
use sluice_protocol::JobStatus;
use sluice_protocol::units::show_bytes;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

const STEPS: u64 = 1000;

/// Lines come further apart as a job goes on, so that a night's log stays short.
const FIRST_LINE: Duration = Duration::from_secs(1);
const LONGEST_SILENCE: Duration = Duration::from_secs(30);

/// Runs `work`, and says what it is preparing if that takes a while.
pub fn preparing<T>(what: &str, work: impl FnOnce() -> T) -> T {
    std::thread::scope(|threads| {
        let (_working, done) = channel::<()>();
        threads.spawn(move || {
            if done.recv_timeout(FIRST_LINE) == Err(RecvTimeoutError::Timeout) && !what.is_empty() {
                say(format_args!("preparing {what}"));
            }
        });
        work()
    })
}

#[derive(Clone)]
pub struct Progress {
    /// Hidden unless standard error is a terminal, and not drawn before there is something to show.
    bar: ProgressBar,
    next_line: Arc<Mutex<Duration>>,
}

impl Progress {
    pub fn new() -> Progress {
        let style = ProgressStyle::with_template("{bar:10.cyan/blue} {wide_msg}");
        let bar = ProgressBar::new(STEPS).with_style(style.expect("the template is well formed"));
        Progress {
            bar: bar.with_finish(ProgressFinish::AndClear),
            next_line: Arc::new(Mutex::new(FIRST_LINE)),
        }
    }

    /// Shows the client's transfers, and its waits for a leader.
    pub fn follow(&self, client: &mut Client) {
        let progress = self.clone();
        client.observe(move |notice| match notice {
            Notice::Waiting(why) | Notice::Detour(why) => progress.bar.suspend(|| say(why)),
            Notice::Hashed(hashed) => progress.bytes("hashed", hashed.bytes, hashed.total_bytes),
            Notice::Moved { bytes, total_bytes } => progress.bytes("moved", bytes, total_bytes),
        });
    }

    pub fn bytes(&self, verb: &str, bytes: u64, total_bytes: u64) {
        let fraction = bytes as f64 / total_bytes.max(1) as f64;
        self.show(fraction, format!("{verb} {} of {}", show_bytes(bytes), show_bytes(total_bytes)));
    }

    pub fn job(&self, status: &JobStatus) {
        let report = &status.report;
        let fraction = match report.remaining_s {
            Some(remaining_s) => report.elapsed_s / (report.elapsed_s + remaining_s),
            None => report.mapped_bytes as f64 / report.input_bytes.max(1) as f64,
        };
        self.show(fraction, show::progress(status));
    }

    pub fn clear(&self) {
        self.bar.finish_and_clear();
    }

    fn show(&self, fraction: f64, message: String) {
        if self.bar.is_finished() {
            return;
        }
        if !self.bar.is_hidden() {
            self.bar.set_message(crate::outcome::on_one_line(&message));
            return self.bar.set_position((fraction * STEPS as f64) as u64);
        }
        let elapsed = self.bar.elapsed();
        let mut next_line = self.next_line.lock().unwrap_or_else(PoisonError::into_inner);
        if elapsed >= *next_line {
            *next_line = elapsed + (elapsed / 4).clamp(FIRST_LINE, LONGEST_SILENCE);
            say(format_args!("[{}] {message}", show::seconds(elapsed.as_secs_f64())));
        }
    }
}
