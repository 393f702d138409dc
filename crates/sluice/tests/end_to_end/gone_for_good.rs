//! What has been deleted is neither waited for nor brought back.

use crate::faults::until_it_waits_for;
use crate::sandbox::{Sandbox, until};
use sluice::local_cluster::Signal;

fn cluster() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --workers 2 --threads 1");
    sandbox.shell("mkdir in; echo one >in/a.txt; echo two >in/b.txt");
    sandbox
}

#[test]
fn a_job_fails_once_every_holder_has_said_that_its_file_is_gone() {
    let sandbox = cluster();
    sandbox.ok(&format!("data adopt texts {}", sandbox.path("in").display()));
    sandbox.shell("rm in/b.txt");
    sandbox.ok("submit wordcount data:texts");
    until("the job ends", || sandbox.status(1).state.is_final());
    sandbox.fails("wait 1", "b.txt is gone from every worker");
}

#[test]
fn a_job_waits_for_a_holder_that_is_down_though_the_others_lack_the_file() {
    let sandbox = cluster();
    sandbox.ok(&format!("data adopt texts {}", sandbox.path("in").display()));
    sandbox.shell("mv in/b.txt .");
    sandbox.signal("worker-1", Signal::KILL);
    until("it has left", || sandbox.workers_up() == 1);
    sandbox.ok("submit wordcount data:texts");
    until_it_waits_for(&sandbox, "b.txt");
    sandbox.shell("mv b.txt in");
    sandbox.restart();
    sandbox.ok("wait 1");
}

#[test]
fn a_token_does_not_bring_back_the_data_set_that_it_made() {
    let sandbox = cluster();
    let adopt = format!("data adopt texts {}", sandbox.path("in").display());
    for (nth, make) in ["data put texts in/a.txt", &adopt].into_iter().enumerate() {
        sandbox.ok(&format!("{make} --token first{nth}"));
        sandbox.ok("data rm texts");
        sandbox.fails(&format!("{make} --token first{nth}"), "was then removed");
        sandbox.fails("data ls texts", "texts");
        for _ in 0..2 {
            sandbox.ok(&format!("{make} --token second{nth}"));
        }
        sandbox.ok("data rm texts");
    }
}
