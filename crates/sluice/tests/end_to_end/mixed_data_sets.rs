//! Data sets that have both uploads and adopted files.

use crate::sandbox::Sandbox;

#[test]
fn an_upload_beside_an_adopted_file_is_read_back_by_its_name() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.shell("mkdir disk; seq 9 >disk/adopted.txt; seq 99999 >sent.txt; touch empty.txt");
    sandbox.ok("data put mixed sent.txt empty.txt --block-size 64KiB");
    sandbox.ok(&format!("data add mixed --adopt {} adopted.txt", sandbox.path("disk").display()));
    sandbox.fails("data get mixed -o all", "sluice data get mixed FILE");
    sandbox.ok("data get mixed sent.txt empty.txt -o got");
    sandbox.shell("cmp sent.txt got/sent.txt && cmp empty.txt got/empty.txt");
}
