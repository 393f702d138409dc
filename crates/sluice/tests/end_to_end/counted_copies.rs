//! What was confirmed with so many copies keeps them.

use crate::sandbox::{Sandbox, VARIANTS};
use crate::store_homes::{found, until_at_rest};

#[test]
fn the_stores_copies_are_not_lowered_under_an_output_that_asked_for_three() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    found(&sandbox, &["Ada", "Bea"]);
    sandbox.ok("admin store-copies 3");
    sandbox.ok(&format!("run {VARIANTS} --copies 3 --deliver changes -o first data:cohort"));
    sandbox.ok(&format!("run {VARIANTS} --deliver changes -o second data:cohort"));
    for copies in ["2", "default"] {
        sandbox.fails(&format!("admin store-copies {copies}"), "job-1");
    }
    sandbox.ok("admin store-copies 3");
    sandbox.ok("data rm job-1");
    sandbox.ok("admin store-copies 2");
    until_at_rest(&sandbox, 2);
}
