//! The cluster of `golden/released/7-withheld.sh`, whose stores name a withdrawn sample. It has no read files.

use crate::folders::{carriers, files_with};
use crate::sandbox::{Sandbox, until};
use sluice::local_cluster::Signal;
use std::fs;

const NAME: &str = "Wilhelmina";
const DATA_SETS: [(&str, &str); 3] =
    [("plain", ""), ("named", "--sample-sheet sheet.csv"), ("pool", "--pooled")];

fn upgraded() -> Sandbox {
    let sandbox = stopped_with_disks_of("7-withheld");
    assert!(!workers_files_with_the_name(&sandbox).is_empty());
    sandbox.restart();
    sandbox
}

pub(super) fn stopped_with_disks_of(archive: &str) -> Sandbox {
    let mut sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    sandbox.set("SLUICE_USER", "uid-0");
    ["scheduler", "worker"].iter().for_each(|kind| sandbox.signal(kind, Signal::KILL));
    let archive = format!("{}/../../golden/released/{archive}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    sandbox.shell(&format!(
        "rm -r cluster/scheduler-1 cluster/worker-? cluster/credentials; tar --extract --no-same-owner -f {archive}
         sed -i '1i force-join = true' cluster/scheduler-1.toml"
    ));
    sandbox
}

fn workers_files_with_the_name(sandbox: &Sandbox) -> Vec<String> {
    workers_files_with(sandbox, NAME)
}

fn workers_files_with(sandbox: &Sandbox, name: &str) -> Vec<String> {
    let files = sandbox.shell("find cluster/worker-?/ -type f ! -name reserve || true");
    let has_it = |file: &&str| {
        let bytes = fs::read(sandbox.path(file)).unwrap_or_default();
        sluice_testing::has_word(&bytes, name.as_bytes())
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

#[test]
fn no_repeated_withdrawal_or_relabel_changes_those_in_a_file_that_came_after_it() {
    let sandbox = upgraded();
    sandbox.shell(
        "sluice data withdraw plain Wilhelmina; sluice data withdraw pool Wilhelmina --confirm",
    );
    assert_eq!(has_everybody_else(&sandbox), "");
    sandbox.shell(
        "sluice data relabel named --sample-sheet sheet.csv; sluice data withdraw named Wilhelmina",
    );
    assert_eq!(has_everybody_else(&sandbox), "");
}

#[test]
#[should_panic(expected = "an unchanged sample is listed")]
fn nor_does_one_before_the_first_night_with_a_sheet_of_version_7() {
    let sandbox = upgraded();
    sandbox.ok("data relabel named --sample-sheet sheet.csv");
    sandbox.ok("data withdraw named Wilhelmina --confirm");
    assert!(has_everybody_else(&sandbox).is_empty(), "an unchanged sample is listed");
}

/// Runs a night over `sexed` with the sheet of version 7, and one whose options do not name Xanthippe. It keeps only the latter.
fn nights_without_her_lines(sandbox: &Sandbox) {
    let night = "run variants --reference reference.fa --genotypes --ploidy-file ploidy --sexes sexes \
                 --allow-unused-lines --deliver changes data:sexed --sample-sheet";
    let first = sandbox.ok(&format!("{night} sexed.csv"))["job"].take();
    sandbox.write("sexes", "Bea F\n");
    let last = sandbox.ok(&format!("{night} later.csv"))["job"].take();
    assert_eq!(carriers(sandbox, &last.to_string()), "Bea@200");
    sandbox.shell(&format!(
        "old=$(jq .job sexed.json); for job in $((old - 1)) $old {first}; do sluice data rm job-$job; done
         sluice data withdraw sexed Xanthippe"
    ));
}

#[test]
fn the_sexes_in_the_sums_of_version_7_go_with_its_outputs() {
    let sandbox = upgraded();
    assert!(!workers_files_with(&sandbox, "Xanthippe").is_empty());
    nights_without_her_lines(&sandbox);
    until("no worker has the name", || workers_files_with(&sandbox, "Xanthippe").is_empty());
}

#[test]
fn an_upload_of_version_7_is_dropped_though_a_sheet_has_named_only_its_read_group() {
    let sandbox = upgraded();
    let night = "run variants --reference reference.fa --deliver changes data:uploaded --sample-sheet uploaded.csv";
    sandbox.ok(night);
    let done = sandbox.ok("data withdraw uploaded Zenobia --outputs");
    assert_eq!(done["dropped_files"], serde_json::json!(["own.sam"]));
    sandbox.shell("sed -i /Zenobia/d uploaded.csv");
    assert_eq!(carriers(&sandbox, &sandbox.ok(night)["job"].to_string()), "Cleo@300");
    until("no worker has her file", || workers_files_with(&sandbox, "Ursula").is_empty());
}

#[test]
fn an_export_lacks_the_name_that_a_header_of_version_7_has_for_withdrawn_reads() {
    let sandbox = upgraded();
    nights_without_her_lines(&sandbox);
    sandbox.ok("data export sexed study");
    assert_eq!(files_with(&sandbox, "Xanthippe"), [""; 0]);
    assert!(files_with(&sandbox, "Yolanda").is_empty(), "the header's name stays");
    assert_eq!(sandbox.ok("data export sexed study")["has_erased"], false);
    sandbox.ok("data import again study");
    assert_eq!([carriers(&sandbox, "study"), carriers(&sandbox, "data:again")], ["Bea@200"; 2]);
}
