//! Objects as the files of a data set.

use super::{Server, WEED, s3};
use crate::folders::{carriers, five_people};
use crate::sandbox::{Sandbox, VARIANTS, has_tool};
use sluice::local_cluster::Signal;

const NIGHT: &str =
    "run variants --reference reference.fa --deliver changes -o changes --overwrite data:cohort";

#[test]
fn adopted_objects_give_what_files_give_though_a_worker_that_hashed_them_is_gone() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    let expected = sandbox.cohort(4_000_000);
    s3(&sandbox, "cd cohort; for f in *; do s3 /reads/$f -T $f; done");
    sandbox.up("--workers 4 --schedulers 1 --threads 1");
    assert_eq!(sandbox.ok("data adopt cohort s3://lab/reads")["files"], 5);
    sandbox.signal("worker-1", Signal::KILL);
    sandbox.ok(&format!("run {VARIANTS} -o out data:cohort"));
    assert_eq!(sandbox.vcf("out"), expected);
    sandbox.fails("data adopt lazy s3://lab/reads --lazy", "without --lazy");

    let ada = "sluice --credential cluster/credentials/client-ada.pem";
    sandbox.ok("credentials issue cluster/credentials --user ada");
    let refused = sandbox.shell(&format!("! {ada} data adopt hers s3://lab/reads 2>&1"));
    assert!(refused.contains("shared"), "{refused}");
}

#[test]
fn a_night_reads_only_new_objects_and_notices_a_rewritten_one() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    five_people(&sandbox, "unused", "");
    s3(&sandbox, "for f in ann bea; do s3 /reads/$f.sam -T $f.sam; done");
    sandbox.up("--schedulers 1 --threads 1");
    sandbox.shell(&format!("sluice data adopt cohort s3://lab/reads; sluice {NIGHT}"));

    s3(&sandbox, "s3 /reads/cleo.sam -T cleo.sam; s3 /reads/ann.sam -X DELETE");
    sandbox.fails("data add cohort --adopt s3://lab/reads dora.sam", "dora.sam");
    sandbox.shell(&format!(
        "sluice data add cohort --adopt s3://lab/reads s3://lab/reads/cleo.sam; sluice {NIGHT}"
    ));
    assert_eq!(carriers(&sandbox, "data:cohort"), "Ann@100 Bea@200 Cleo@300");

    s3(&sandbox, "sed -i s/200/250/g bea.sam; s3 /reads/bea.sam -T bea.sam");
    sandbox.fails(NIGHT, "bea.sam");
    sandbox.shell(&format!(
        "sluice data add cohort --adopt s3://lab/reads --replace bea.sam; sluice {NIGHT}"
    ));
    assert_eq!(carriers(&sandbox, "data:cohort"), "Ann@100 Bea@250 Cleo@300");
    sandbox.shell(&format!("sluice data withdraw cohort Cleo; sluice {NIGHT}"));
    assert_eq!(carriers(&sandbox, "data:cohort"), "Ann@100 Bea@250");
}
