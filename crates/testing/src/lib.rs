//! What the test suites share. Every function here panics if it fails.

mod allocator;
mod names;
mod terminal;

pub use allocator::ReportingAllocator;
pub use names::{has_word, pack_has_name};
pub use terminal::{Running, Terminal};

use std::io::Write;
use std::process::Command;
use std::time::{Duration, Instant};

/// No test depends on speed. This only turns a hang into a failure.
const HANG: Duration = Duration::from_secs(180);

/// Waits for something that must happen.
#[track_caller]
pub fn until(what: &str, holds: impl FnMut() -> bool) {
    until_within(HANG, what, holds);
}

/// The same, with another limit.
#[track_caller]
pub fn until_within(limit: Duration, what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < limit, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Runs a command that must succeed, and returns what it printed.
#[track_caller]
pub fn printed_by(command: &mut Command) -> String {
    let done = command.output().unwrap();
    let [printed, said] = [&done.stdout, &done.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(done.status.success(), "{command:?}: {}\n{printed:.20000}\n{said}", done.status);
    printed.into()
}

/// Says that a test did not run, past the harness's capture. In CI that is a failure.
#[track_caller]
pub fn skip(why: &str) {
    // CI=true keeps a skipped test from passing for a run one; there is no measured gain. It is off
    // so that a machine that lacks a tool or a right can run the rest. `.ci/run` sets it, and the
    // test scripts heed it too. See journal/checking-the-promises.md.
    assert!(std::env::var("CI").as_deref() != Ok("true"), "this test cannot run: {why}");
    let test = std::thread::current();
    _ = writeln!(std::io::stderr(), "SKIPPED {}: {why}", test.name().unwrap_or("a test"));
}

/// Whether a command that a test needs works here. If not, the test is [skipped](skip).
#[track_caller]
pub fn has_tool(command: &str) -> bool {
    let works =
        Command::new("sh").args(["-c", command]).output().is_ok_and(|it| it.status.success());
    if !works {
        skip(&format!("`{command}` fails; run `make setup`"));
    }
    works
}
