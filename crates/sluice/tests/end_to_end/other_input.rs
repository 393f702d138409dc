//! Withdrawals that reach beyond what the data set's owner has.

use crate::samples::three_files;
use crate::sandbox::VARIANTS;

#[test]
fn a_pooled_output_of_a_copy_of_her_file_is_named_and_one_of_other_files_is_not() {
    let sandbox = three_files();
    sandbox.ok("data put cohort cohort/one.sam cohort/two.sam");
    sandbox.shell("cp cohort/one.sam copy.sam");
    sandbox.ok("data put copies copy.sam");
    sandbox.ok("data put others cohort/mixed.sam");
    let jobs = ["cohort/one.sam", "data:copies", "data:others"]
        .map(|input| sandbox.ok(&format!("run {VARIANTS} --pooled {input}"))["job"].take());
    sandbox.ok(&format!("run {VARIANTS} cohort/mixed.sam"));
    let outputs = sandbox.ok("data withdraw cohort S1 --outputs")["outputs"].take();
    let named = outputs.as_array().unwrap().iter().map(|output| output["job"].clone());
    assert_eq!(Vec::from_iter(named), jobs[..2]);
}

#[test]
fn an_operator_withdraws_from_a_folder_that_the_owner_has_lost() {
    let sandbox = three_files();
    let folder = sandbox.path("cohort").display().to_string();
    sandbox.ok("credentials issue cluster/credentials --user ada");
    sandbox.ok(&format!("share {folder} ada"));
    let ada = "--credential cluster/credentials/client-ada.pem";
    sandbox.ok(&format!("{ada} data adopt cohort {folder}"));
    sandbox.ok(&format!("unshare {folder} ada"));
    sandbox.fails(&format!("{ada} data withdraw cohort S1"), "not shared");
    assert_eq!(sandbox.ok("data withdraw cohort S1")["dropped_files"][0], "one.sam");
}
