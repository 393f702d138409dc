//! The cluster of `golden/released/7-withheld.sh`, whose stores name a withdrawn sample. It has no read files.

use crate::folders::{carriers, files_with};
use crate::sandbox::{Sandbox, until};
use sluice::local_cluster::Signal;
use std::fs;

const NAME: &str = "Wilhelmina";
const DATA_SETS: [(&str, &str); 3] =
    [("plain", ""), ("named", "--sample-sheet sheet.csv"), ("pool", "--pooled")];

fn upgraded() -> Sandbox {
    let mut sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    sandbox.set("SLUICE_USER", "uid-0");
    ["scheduler", "worker"].iter().for_each(|kind| sandbox.signal(kind, Signal::KILL));
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/released/7-withheld.tar.gz");
    sandbox.shell(&format!(
        "rm -r cluster/scheduler-1 cluster/worker-? cluster/credentials; tar --extract --no-same-owner -f {archive}
         sed -i '1i force-join = true' cluster/scheduler-1.toml"
    ));
    assert!(!workers_files_with_the_name(&sandbox).is_empty());
    sandbox.restart();
    sandbox
}

fn workers_files_with_the_name(sandbox: &Sandbox) -> Vec<String> {
    let files = sandbox.shell("find cluster/worker-?/ -type f ! -name reserve || true");
    let has_it = |file: &&str| {
        let bytes = fs::read(sandbox.path(file)).unwrap_or_default();
        sluice_testing::has_word(&bytes, NAME.as_bytes())
    };
    files.lines().filter(has_it).map(String::from).collect()
}

fn until_nothing_is_to_be_erased(sandbox: &Sandbox) {
    for (name, _) in DATA_SETS {
        until("it shows nothing to erase", || {
            sandbox.ok(&format!("data ls {name}"))["stores"][0]["files_to_erase"] == 0
        });
    }
}

/// The last nights of version 7 can be read, and so can new ones. Returns the changes between them.
fn has_everybody_else(sandbox: &Sandbox) -> String {
    let mut changes = String::new();
    for (name, options) in DATA_SETS {
        let wanted = match name {
            "pool" => "pooled@200 pooled@300 pooled@400",
            _ => "Bea@200 Cleo@300 Dora@400",
        };
        let old = sandbox.shell(&format!("jq .job {name}.json")).trim().to_owned();
        assert_eq!(carriers(sandbox, &old), wanted, "{name}");
        let night = sandbox.ok(&format!(
            "run variants --reference reference.fa {options} --since {old} --deliver changes -o out --overwrite data:{name}"
        ));
        assert_eq!(night["report"]["store"]["used"]["new_files"], 0, "{name}");
        changes += &sandbox.shell("tail -n +3 out/changes.tsv");
        assert_eq!(carriers(sandbox, &night["job"].to_string()), wanted, "{name}");
    }
    changes
}

#[test]
fn an_upgrade_erases_the_names_of_withheld_files_and_read_groups_and_keeps_every_output() {
    let sandbox = upgraded();
    until_nothing_is_to_be_erased(&sandbox);
    assert_eq!(has_everybody_else(&sandbox), "");
    // The changes of these nights have told of the withdrawal. A repeat takes what version 7 has put into the trash.
    sandbox
        .shell("sluice data rm job-2; sluice data rm job-6; sluice data withdraw plain Wilhelmina");
    until("no worker has the name", || workers_files_with_the_name(&sandbox).is_empty());
    sandbox.ok("data export plain study");
    assert_eq!(files_with(&sandbox, NAME), [""; 0]);

    // The old backup names the batches that are gone.
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.shell(&format!(
        "rm -r cluster/scheduler-1; sed -i '1c restore = {:?}' cluster/scheduler-1.toml",
        sandbox.path("backup")
    ));
    sandbox.restart();
    until_nothing_is_to_be_erased(&sandbox);
    has_everybody_else(&sandbox);
    assert_eq!(workers_files_with_the_name(&sandbox), [""; 0]);
}
