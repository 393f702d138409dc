//! An export or an import that is refused has changed nothing, but for the proven withdrawals of a pair.

use super::{carriers, files_with, five_people, write_sam};
use crate::sandbox::{Sandbox, until};
use crate::store_homes::until_at_rest;
use serde_json::json;
use sluice::local_cluster::Signal;
use std::collections::BTreeSet;

const CLUSTER: &str = "--threads 1 --schedulers 1";
pub(super) const NIGHT: &str =
    "run variants --reference reference.fa --deliver changes -o changes --overwrite --since none";

/// The data set `cohort` has Ann, Bea and Cleo, and is exported to `study`.
pub(super) fn exported() -> Sandbox {
    exported_from(CLUSTER)
}

/// The same on a cluster with these options.
pub(super) fn exported_from(cluster: &str) -> Sandbox {
    let sandbox = Sandbox::with_cluster(cluster);
    five_people(&sandbox, "other", "");
    sandbox.shell(&format!(
        "sluice data put cohort ann.sam bea.sam cleo.sam; sluice {NIGHT} data:cohort
         sluice data export cohort study"
    ));
    sandbox
}

/// The carriers of the data set after a night, and those of a folder after an update.
fn both_sides(sandbox: &Sandbox, url: &str) -> [String; 2] {
    sandbox.shell(&format!("sluice {NIGHT} data:cohort; sluice cohort update {url}"));
    [carriers(sandbox, "data:cohort"), carriers(sandbox, url)]
}

#[test]
fn a_wrong_url_erases_no_namesake_and_pools_none_though_the_studies_share_a_control() {
    let sandbox = exported();
    write_sam(&sandbox, "other-ann.sam", &[("Ann", 600)]);
    write_sam(&sandbox, "other-bea.sam", &[("Bea", 700)]);
    sandbox.ok("cohort add other other-ann.sam other-bea.sam cleo.sam");
    sandbox.fails("data import cohort other", "may be two persons");
    sandbox.shell("sluice data withdraw cohort Ann; sluice cohort withdraw other Bea");
    sandbox.shell("sluice data drop cohort cleo.sam; sluice data add cohort dora.sam");
    sandbox.fails("data export cohort other", "seems to be another cohort");
    sandbox.fails("data import cohort other", "has withdrawn other reads under that name");
    assert_eq!(both_sides(&sandbox, "other"), ["Bea@200 Dora@400", "Cleo@300 Ann@600"]);
    assert_eq!(sandbox.ok("data ls cohort")["exports"].as_array().unwrap().len(), 1);
}

#[test]
fn a_refused_export_to_its_moved_folder_passes_the_withdrawals_and_nothing_else() {
    let sandbox = exported();
    write_sam(&sandbox, "late.sam", &[("Wilhelmina", 600)]);
    sandbox.shell(&format!(
        "sluice data add cohort late.sam; sluice {NIGHT} data:cohort; sluice data export cohort study"
    ));
    write_sam(&sandbox, "second-lane.sam", &[("Wilhelmina", 700)]);
    sandbox.shell(
        "sluice cohort add study dora.sam second-lane.sam; sluice cohort withdraw study Bea
         mv edna.sam dora.sam; sluice data add cohort dora.sam
         sluice data withdraw cohort Wilhelmina; sluice data drop cohort cleo.sam; mv study moved",
    );
    sandbox.fails("data export cohort moved", "has another file called dora.sam");
    assert_eq!(both_sides(&sandbox, "moved"), ["Ann@100 Edna@500", "Ann@100 Cleo@300 Dora@400"]);
    sandbox.shell("mv moved study");
    assert_eq!(files_with(&sandbox, "Wilhelmina"), [""; 0]);
}

#[test]
fn a_namesake_in_a_data_sets_own_export_is_not_erased() {
    let sandbox = exported();
    write_sam(&sandbox, "other-dora.sam", &[("Dora", 600)]);
    sandbox.shell(
        "sluice cohort add study other-dora.sam; sluice data add cohort dora.sam
         sluice data withdraw cohort Dora Bea",
    );
    sandbox.fails("data export cohort study", "has Dora in other-dora.sam");
    assert_eq!(carriers(&sandbox, "study"), "Ann@100 Cleo@300 Dora@600");
    sandbox.shell("sluice cohort withdraw study Dora; sluice data export cohort study");
    assert_eq!(carriers(&sandbox, "study"), "Ann@100 Cleo@300");
}

#[test]
fn no_copy_of_an_export_withdraws_a_readmitted_sample_again() {
    let sandbox = exported();
    sandbox.shell(&format!(
        "sluice data withdraw cohort Ann; sluice data export cohort study; cp -r study stale
         sluice data readmit cohort Ann; sluice data add cohort ann.sam; sluice {NIGHT} data:cohort
         mv study moved"
    ));
    sandbox.fails("data export cohort moved", "Ann was withdrawn from both");
    sandbox.shell("sluice cohort readmit moved Ann; sluice data export cohort moved");
    for command in ["export", "import"] {
        sandbox.fails(&format!("data {command} cohort stale"), "Ann was withdrawn from both");
    }
    assert_eq!(both_sides(&sandbox, "moved"), ["Ann@100 Bea@200 Cleo@300"; 2]);
    sandbox.ok("cohort withdraw moved Ann");
    assert_eq!(sandbox.ok("data import cohort moved")["withdrawn_from_data_set"], json!(["Ann"]));
}

#[test]
fn an_export_follows_the_data_sets_relabel_and_never_undoes_the_folders() {
    let sandbox = exported();
    sandbox.write("swap.csv", "sample,file\nBea,ann.sam\nAnn,bea.sam\nCleo,cleo.sam\n");
    sandbox.ok("cohort relabel study --sample-sheet swap.csv");
    sandbox.fails("data export cohort study", "an export would undo");
    assert_eq!(both_sides(&sandbox, "study")[1], "Bea@100 Ann@200 Cleo@300");
    sandbox.shell(&format!(
        "sluice data relabel cohort --sample-sheet swap.csv; sluice data export cohort study
         sluice data relabel cohort --headers; sluice {NIGHT} data:cohort; sluice data export cohort study"
    ));
    assert_eq!(carriers(&sandbox, "study"), "Ann@100 Bea@200 Cleo@300");
}

#[test]
fn an_export_that_is_refused_for_its_read_filters_has_dropped_nothing() {
    let sandbox = exported();
    sandbox.shell(
        "sluice cohort init strict --reference reference.fa --min-mapq 30
         sluice cohort add strict ann.sam bea.sam cleo.sam; sluice data drop cohort cleo.sam",
    );
    sandbox.fails("data export cohort strict", "has no cohort store with the reference");
    assert_eq!(both_sides(&sandbox, "strict")[1], "Ann@100 Bea@200 Cleo@300");
}

#[test]
fn an_export_never_answers_by_an_earlier_nights_ploidy_or_sexes() {
    let sandbox = exported();
    let calls = |url: &str| {
        sandbox.shell(&format!("sluice fetch {url} | bcftools query -f '[%GT ]' | xargs"))
    };
    sandbox.write("ploidy", "c 1 10000 M 1\n");
    let night = format!(
        "{NIGHT} --genotypes --ploidy-file ploidy --sexes sexes --allow-unknown-sexes data:cohort"
    );
    sandbox.write("sexes", "Ann M\nBea M\n");
    sandbox.ok(&night);
    sandbox.fails("data export cohort study", "has other options");
    sandbox.ok("data export cohort sexed");
    let before = calls("sexed");
    sandbox.write("sexes", "Ann M\n");
    sandbox.ok(&night);
    sandbox.ok("data export cohort sexed");
    assert_ne!(calls("sexed"), before);
    assert_eq!(calls("sexed"), calls("data:cohort"));
}

#[test]
fn an_analyst_cannot_export_a_folder_that_is_closed_to_her() {
    let sandbox = Sandbox::with_cluster(CLUSTER);
    five_people(&sandbox, "other", "");
    let folder = sandbox.path("patients").display().to_string();
    let ada = "--credential cluster/credentials/client-ada.pem";
    sandbox.shell(&format!(
        "mkdir patients; mv ann.sam bea.sam patients
         sluice credentials issue cluster/credentials --user ada; sluice share {folder} ada
         sluice {ada} data adopt cohort {folder}; sluice {NIGHT} data:cohort"
    ));
    sandbox.ok(&format!("{ada} data export cohort earlier"));
    sandbox.fails(&format!("unshare {folder} ada,bob"), "no user can be called");
    sandbox.fails(&format!("share {folder} ada,bob"), "no user can be called");
    assert_eq!(sandbox.ok(&format!("unshare {folder} ada eda"))["had_no_share"], json!(["eda"]));
    sandbox.fails(&format!("{ada} data export cohort mine"), "not shared with its owner");
    assert!(!sandbox.path("mine").exists());

    // She can still see to a withdrawal in the export that she has.
    sandbox.ok("data withdraw cohort Ann");
    sandbox.fails(&format!("{ada} data export cohort earlier"), "not shared with its owner");
    assert_eq!(carriers(&sandbox, "earlier"), "Bea@200");
}

#[test]
fn an_import_brings_back_what_only_dead_workers_on_the_roster_had() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 6");
    five_people(&sandbox, "study", "");
    sandbox.shell("sluice cohort add study *.sam; rm *.sam; sluice data import cohort study");
    until_at_rest(&sandbox, 3);
    // These have all three copies of the first one's ranges.
    let blobs_of =
        |worker: &String| BTreeSet::from_iter(sandbox.names(&format!("cluster/{worker}/blobs")));
    let mut homes = Vec::from_iter((1..=6).map(|number| format!("worker-{number}")));
    let first = homes.iter().map(blobs_of).max_by_key(BTreeSet::len).unwrap();
    homes.sort_by_cached_key(|worker| first.difference(&blobs_of(worker)).count());
    homes.truncate(3);
    homes.iter().for_each(|home| sandbox.signal(home, Signal::STOP));
    homes.iter().for_each(|home| sandbox.signal(home, Signal::KILL));
    until("the homes have left", || sandbox.workers_up() == 3);
    assert_eq!(sandbox.ok("data import cohort study")["new_files"], 5);
    sandbox.ok(&format!("{NIGHT} data:cohort"));
    assert_eq!(carriers(&sandbox, "data:cohort"), "Ann@100 Bea@200 Cleo@300 Dora@400 Edna@500");
}

#[test]
fn a_repeated_export_fails_for_a_pack_that_has_rotted_or_is_gone() {
    let sandbox = exported();
    let texts = sandbox.shell("grep -h '^{' study/log/*.json");
    let manifests =
        texts.lines().map(|text| serde_json::from_str::<serde_json::Value>(text).unwrap());
    let latest = manifests.max_by_key(|manifest| manifest["number"].as_u64()).unwrap();
    let pack = &latest["batches"][0]["layers"][0];
    let nonce = pack["nonce"].as_u64().unwrap();
    let batch = sandbox.path(&format!("study/data/{}-{nonce:016x}.pack", pack["ticket"]));
    let mut bytes = std::fs::read(&batch).unwrap();
    bytes[10] ^= 1;
    std::fs::write(&batch, bytes).unwrap();
    sandbox.fails("data export cohort study", "export to a new folder");
    std::fs::remove_file(&batch).unwrap();
    sandbox.fails("data export cohort study", "export to a new folder");
}

#[test]
fn an_export_that_is_interrupted_while_it_waits_for_the_cluster_does_not_panic() {
    let sandbox = exported();
    sandbox.signal("worker", Signal::STOP);
    for round in 0..5 {
        let said = sandbox.shell(&format!(
            "batches() {{ sluice audit --last 1000 | grep -c 'export of a batch'; }}
             before=$(batches); sluice data export cohort copy-{round} 2>said &
             while [ $(batches) = $before ] && kill -0 $!; do sleep 0.01; done
             kill -TERM $! || true; wait $! || true; cat said"
        ));
        assert!(!said.contains("panicked"), "{said}");
    }
    sandbox.signal("worker", Signal::CONT);
}

#[test]
fn a_withdrawal_by_the_headers_does_not_reach_a_data_set_that_doubts_them() {
    let sandbox = exported();
    sandbox.write("swap.csv", "sample,file\nBea,ann.sam\nAnn,bea.sam\nCleo,cleo.sam\n");
    sandbox.ok(
        "run variants --reference reference.fa --sample-sheet swap.csv --samples Ann data:cohort",
    );
    sandbox.ok("cohort withdraw study Ann");
    for command in ["export", "import"] {
        sandbox.fails(&format!("data {command} cohort study"), "it is not known whose reads");
    }
    assert_eq!(sandbox.ok("data ls cohort")["files"].as_array().unwrap().len(), 3);
}

#[test]
fn an_export_after_a_readmission_asks_for_the_night_that_counts_her_again() {
    let sandbox = exported();
    write_sam(&sandbox, "pool.sam", &[("Wilhelmina", 600), ("Fay", 700)]);
    let night = format!("sluice {NIGHT} data:cohort");
    sandbox.shell(&format!(
        "sluice data add cohort pool.sam; {night}; sluice data export cohort study
         sluice data withdraw cohort Wilhelmina --outputs; {night}; sluice data export cohort study"
    ));
    until_at_rest(&sandbox, 3);
    sandbox.shell("sluice data readmit cohort Wilhelmina; sluice cohort readmit study Wilhelmina");
    sandbox.fails("data export cohort study", "run a night, and export again");
    sandbox.shell(&format!("{night}; sluice data export cohort study"));
    assert_eq!(carriers(&sandbox, "study"), "Ann@100 Bea@200 Cleo@300 Wilhelmina@600 Fay@700");
}

#[test]
fn an_export_that_cannot_name_a_returned_file_has_dropped_nothing() {
    let sandbox = exported();
    sandbox
        .write("sheet.csv", "sample,file\nAnn,ann.sam\nBea,bea.sam\nCleo,cleo.sam\nFay,dora.sam\n");
    sandbox.shell(&format!(
        "sluice data add cohort dora.sam; sluice {NIGHT} --sample-sheet sheet.csv data:cohort
         sluice data drop cohort dora.sam; sed -i /Fay/d sheet.csv
         sluice {NIGHT} --sample-sheet sheet.csv data:cohort
         sluice data add cohort dora.sam; sluice data drop cohort cleo.sam"
    ));
    sandbox.fails("data export cohort study", "whose name was not kept");
    sandbox.ok("cohort update study");
    assert_eq!(carriers(&sandbox, "study"), "Ann@100 Bea@200 Cleo@300");
}

#[test]
fn a_withdrawal_leaves_no_lane_counted_that_an_export_has_got_without_its_sheet() {
    let sandbox = Sandbox::with_cluster(CLUSTER);
    five_people(&sandbox, "other", "");
    sandbox.write("sheet", "sample,file\nP1,ann.sam\nP2,bea.sam\nP3,cleo.sam\n");
    write_sam(&sandbox, "late.sam", &[("Ann", 600)]);
    sandbox.shell(&format!(
        "sluice data put cohort ann.sam bea.sam cleo.sam; sluice {NIGHT} --sample-sheet sheet data:cohort
         sluice data export cohort study; sluice cohort add study late.sam dora.sam
         sluice data withdraw cohort P2 --outputs; sluice data export cohort study
         sluice data withdraw cohort P1"
    ));
    sandbox.fails("data export cohort study", "has Ann in late.sam");
    sandbox.write("late", "sample,file\nP1,late.sam\n");
    sandbox
        .shell("sluice cohort relabel study --sample-sheet late; sluice data export cohort study");
    assert_eq!(carriers(&sandbox, "study"), "P3@300 Dora@400");
}
