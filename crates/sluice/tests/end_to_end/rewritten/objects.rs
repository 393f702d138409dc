//! The same for objects, on a stand-in for S3 that refuses what it is told to.

use super::{night, shorten_the_input_timeout, write_sample};
use crate::sandbox::{Sandbox, VARIANTS, until};
use std::fs;
use std::process::{Child, Command};

/// Serves the folder `bucket`. The file `mode` says how it refuses.
const SERVER: &str = include_str!("bucket.py");

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A cluster that has adopted the objects `ann.sam` and `bob.sam`.
fn with_objects() -> (Sandbox, Server) {
    let mut sandbox = Sandbox::new();
    write_sample(&sandbox, "bucket/reads", "ann", 1000);
    write_sample(&sandbox, "bucket/reads", "bob", 3000);
    sandbox.write("mode", "sound");
    let server =
        Command::new("python3").args(["-c", SERVER]).current_dir(sandbox.path(".")).spawn();
    let server = Server(server.unwrap());
    until("it listens", || sandbox.path("port").exists());
    let port = fs::read_to_string(sandbox.path("port")).unwrap();
    sandbox.set("AWS_ENDPOINT_URL", format!("http://127.0.0.1:{port}"));
    sandbox.set("AWS_ACCESS_KEY_ID", "made-up");
    sandbox.set("AWS_SECRET_ACCESS_KEY", "made-up");
    sandbox.up("--threads 1 --workers 3");
    sandbox.ok("data adopt reads s3://lab/reads");
    (sandbox, server)
}

#[test]
fn a_job_without_a_store_does_not_reuse_the_counts_of_a_replaced_object() {
    let (sandbox, _server) = with_objects();
    let run = format!("run {VARIANTS} --regions c data:reads");
    sandbox.ok(&run);
    write_sample(&sandbox, "bucket/reads", "ann", 2000);
    sandbox.fails(&run, "ann.sam has changed");
    sandbox.fails(&format!("{run} --reuse none"), "ann.sam has changed");
}

#[test]
fn a_night_fails_while_s3_rejects_the_key_or_is_overloaded() {
    let (sandbox, _server) = with_objects();
    shorten_the_input_timeout(&sandbox);
    let run = format!("run {}", night());
    sandbox.ok(&run);
    for mode in ["overloaded", "expired"] {
        sandbox.write("mode", mode);
        sandbox.fails(&run, "could not tell within --input-timeout whether ann.sam has changed");
        // That excuses no key that S3 rejects.
        sandbox.ok("data confirm-archived reads");
    }
    sandbox.write("mode", "sound");
    sandbox.ok(&run);
}

#[test]
fn an_archived_object_stops_no_night_and_its_owner_is_asked_only_if_s3_will_not_tell() {
    let (sandbox, _server) = with_objects();
    shorten_the_input_timeout(&sandbox);
    let run = format!("run {}", night());
    sandbox.ok(&run);
    sandbox.shell("rm bucket/reads/ann.sam");
    for mode in ["sound", "lists-prefix", "names-the-right"] {
        sandbox.write("mode", mode);
        assert_eq!(sandbox.ok(&run)["report"]["unchecked_files"], serde_json::json!([]), "{mode}");
    }
    sandbox.write("mode", "hides");
    sandbox.fails(&run, "sluice data confirm-archived reads");
    sandbox.ok("data confirm-archived reads");
    write_sample(&sandbox, "bucket/reads", "cy", 5000);
    sandbox.ok("data add reads --adopt s3://lab/reads cy.sam");
    sandbox.ok(&run);
    write_sample(&sandbox, "bucket/reads", "bob", 4000);
    sandbox.fails(&run, "bob.sam has changed");
}

#[test]
fn a_policy_that_denies_all_hides_no_replaced_object_after_others_were_declared_archived() {
    let (sandbox, _server) = with_objects();
    let run = format!("run {}", night());
    sandbox.ok(&run);
    sandbox.write("mode", "hides");
    sandbox.shell("rm bucket/reads/ann.sam && sluice data confirm-archived reads");
    sandbox.ok(&run);
    write_sample(&sandbox, "bucket/reads", "bob", 4000);
    sandbox.write("mode", "denied");
    sandbox.fails(&run, "S3 shows the workers no object of reads");
}

/// A cluster whose owner has said that all objects are archived, and whose next night has believed it.
fn with_all_archived() -> (Sandbox, Server) {
    let (sandbox, server) = with_objects();
    sandbox.ok(&format!("run {}", night()));
    sandbox.write("mode", "hides");
    sandbox.shell("rm bucket/reads/*.sam && sluice data confirm-archived reads");
    sandbox.ok(&format!("run {}", night()));
    write_sample(&sandbox, "bucket/reads", "cy", 5000);
    sandbox.ok("data add reads --adopt s3://lab/reads cy.sam");
    sandbox.ok(&format!("run {}", night()));
    (sandbox, server)
}

#[test]
fn an_owner_who_archives_all_objects_says_so_once_and_that_excuses_no_named_denial() {
    let (sandbox, _server) = with_all_archived();
    shorten_the_input_timeout(&sandbox);
    let run = format!("run {}", night());
    sandbox.shell("rm bucket/reads/cy.sam");
    sandbox.ok(&run);
    sandbox.write("mode", "names-the-denial");
    sandbox.fails(&run, "could not tell within --input-timeout whether");
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic(expected = "the old content is counted")]
fn a_policy_that_denies_all_without_a_reason_hides_no_replaced_object_after_all_were_archived() {
    let (sandbox, _server) = with_all_archived();
    write_sample(&sandbox, "bucket/reads", "cy", 4000);
    sandbox.write("mode", "denied");
    let said = sandbox.shell(&format!("sluice run {} 2>&1 && echo committed || true", night()));
    assert!(!said.ends_with("committed\n"), "the old content is counted: {said}");
}
