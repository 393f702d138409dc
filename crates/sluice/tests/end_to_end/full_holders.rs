//! What still works while no worker's disk has a byte to spare.

use crate::kept::write_reads;
use crate::sandbox::{Sandbox, VARIANTS, until};
use sluice::local_cluster::Signal;

#[test]
fn a_version_is_fetched_and_a_person_withdrawn_while_all_disks_are_full() {
    if !crate::full_schedulers::may_mount() {
        return;
    }
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1");
    sandbox.signal("worker", Signal::KILL);
    sandbox.shell("for it in cluster/worker-?; do mount -t tmpfs -o size=32m tmpfs $it; done");
    sandbox.restart();
    for (name, place) in [("Ann", 1000), ("Bea", 1200)] {
        let header = format!("@RG\tID:g\tSM:{name}\n");
        write_reads(&sandbox, &format!("{name}.sam"), &header, &[(place, "C", "\tRG:Z:g")]);
    }
    sandbox.ok("data put reads Ann.sam Bea.sam");
    sandbox.ok(&format!("run {VARIANTS} --deliver changes -o night data:reads"));
    sandbox.ok(&format!("run {VARIANTS} --cluster= -o here Ann.sam Bea.sam"));
    until("the disks are full", || {
        sandbox.shell("for it in cluster/worker-?; do cat /dev/zero >>$it/filler || true; done");
        sandbox.nodes().workers.iter().all(|worker| worker.free_bytes < 100_000)
    });
    sandbox.ok("fetch 1 --deliver all --download -o whole");
    assert!(sandbox.vcf("whole") == sandbox.vcf("here"));
    sandbox.ok("data withdraw reads Ann");
    sandbox.shell("umount --lazy cluster/worker-?");
}
