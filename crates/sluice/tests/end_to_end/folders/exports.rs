//! A cluster's store is exported to a cohort, and imported from one.

use super::{carriers, files_with, five_people, write_sam};
use crate::sandbox::{Sandbox, VARIANTS, until};
use serde_json::json;
use sluice::local_cluster::Signal;
use sluice_protocol::Purpose;

const CLUSTER: &str = "--threads 1 --schedulers 1";
const NIGHT: &str =
    "run variants --reference reference.fa --deliver changes -o changes --overwrite";

fn destroy_the_cluster(sandbox: &mut Sandbox) {
    sandbox.shell("sluice cluster down --dir cluster");
    let cache = sandbox.path("another-cache");
    sandbox.set("SLUICE_CACHE", cache.to_string_lossy());
    sandbox.up(CLUSTER);
}

#[test]
fn a_destroyed_cluster_is_rebuilt_without_a_read_file_and_a_repeat_sends_only_what_is_new() {
    let mut sandbox = Sandbox::with_cluster(CLUSTER);
    sandbox.cohort(2_000_000);
    sandbox.shell("for n in 1 2 3 4; do echo S00$n $([ $n = 2 ] && echo M || echo F); done > sexes; echo 'chr1 1 5000 M 1' > ploidy");
    let options = format!("{VARIANTS} --genotypes --sexes sexes --ploidy-file ploidy");
    sandbox.shell(&format!(
        "sluice data put cohort cohort/S00[1-4].bam; sluice run {options} -o first data:cohort"
    ));
    let first = sandbox.ok("data export cohort study");
    assert_eq!(first["new_files"], 4);
    sandbox.ok("fetch study -o exported");
    assert_eq!(sandbox.vcf("exported"), sandbox.vcf("first"));

    sandbox.shell(&format!(
        "echo S005 M >> sexes; sluice data add cohort cohort/S005.bam; sluice run {options} -o all data:cohort"
    ));
    let before = sandbox.moved(Purpose::Download);
    let second = sandbox.ok("data export cohort study");
    assert_eq!((&second["new_files"], &second["known_files"]), (&json!(1), &json!(4)));
    assert_eq!(second["bytes"], sandbox.moved(Purpose::Download) - before, "all of it took slots");
    assert!(2 * second["bytes"].as_u64().unwrap() < first["bytes"].as_u64().unwrap());
    assert_eq!(sandbox.ok("data export cohort study")["bytes"], 0);

    destroy_the_cluster(&mut sandbox);
    sandbox.shell("mv cohort archive");
    assert_eq!(sandbox.ok("data import cohort study")["new_files"], 5);
    sandbox.ok("fetch data:cohort -o rebuilt");
    assert_eq!(sandbox.vcf("rebuilt"), sandbox.vcf("all"));
    for command in ["import", "export"] {
        assert_eq!(sandbox.ok(&format!("data {command} cohort study"))["bytes"], 0);
    }
    sandbox.shell("mkdir cohort; mv archive/reference.fa cohort");
    sandbox.ok(&format!("run {options} -o again data:cohort"));
    assert_eq!(sandbox.vcf("again"), sandbox.vcf("all"));
    sandbox.fails(&format!("run {VARIANTS} --min-mapq 3 -o other data:cohort"), "was imported");
}

#[test]
fn a_withdrawal_on_either_side_reaches_the_other() {
    let mut sandbox = Sandbox::with_cluster(CLUSTER);
    five_people(&sandbox, "unused", "");
    write_sam(&sandbox, "pool.sam", &[("Wilhelmina", 600), ("Fay", 700), ("Genevieve", 800)]);
    write_sam(&sandbox, "lane-7.sam", &[("Hildegard", 900)]);
    sandbox.shell(&format!(
        "sluice data put cohort ann.sam pool.sam lane-7.sam; sluice {NIGHT} data:cohort"
    ));
    sandbox.ok("data export cohort study");
    assert!(!files_with(&sandbox, "Wilhelmina").is_empty());

    let exports = json!([sandbox.path("study")]);
    assert_eq!(sandbox.ok("data withdraw cohort Wilhelmina")["exports"], exports);
    sandbox.ok("cohort withdraw study Hildegard");
    let exported = sandbox.ok("data export cohort study");
    assert_eq!(exported["withdrawn_from_data_set"], json!(["Hildegard"]));
    assert_eq!(carriers(&sandbox, "study"), "Ann@100 Fay@700 Genevieve@800");
    for name in ["Wilhelmina", "Hildegard"] {
        assert_eq!(files_with(&sandbox, name), [""; 0]);
        assert_eq!(sandbox.ok(&format!("data withdraw cohort {name}"))["exports"], json!([]));
    }
    sandbox.ok(&format!("{NIGHT} data:cohort"));
    assert_eq!(carriers(&sandbox, "data:cohort"), carriers(&sandbox, "study"));

    // The new cluster has never heard of them, and needs no file for a further withdrawal.
    destroy_the_cluster(&mut sandbox);
    sandbox.ok("data import cohort study");
    assert_eq!(carriers(&sandbox, "data:cohort"), "Ann@100 Fay@700 Genevieve@800");
    assert_eq!(sandbox.ok("data withdraw cohort Genevieve")["exports"], exports);
    sandbox.ok("cohort add study cleo.sam");
    sandbox.ok("data import cohort study");
    assert_eq!(files_with(&sandbox, "Genevieve"), [""; 0]);
    sandbox.shell(&format!("sluice data add cohort lane-7.sam pool.sam bea.sam; sluice {NIGHT} --since none data:cohort"));
    assert_eq!(carriers(&sandbox, "data:cohort"), "Ann@100 Bea@200 Cleo@300 Fay@700");

    // A readmission on one side is not silently undone.
    sandbox.shell(&format!("sluice data readmit cohort Hildegard; sluice data add cohort lane-7.sam; sluice {NIGHT} data:cohort"));
    sandbox.fails("data export cohort study", "Hildegard was withdrawn from both");
    sandbox.shell("sluice cohort readmit study Hildegard; sluice data export cohort study");
    assert_eq!(carriers(&sandbox, "study"), "Ann@100 Bea@200 Cleo@300 Fay@700 Hildegard@900");
    sandbox.ok("data export cohort study --forget");
    assert_eq!(sandbox.ok("data withdraw cohort Bea")["exports"], json!([]));
}

#[test]
fn an_export_follows_a_swap_before_it_withdraws_and_refuses_another_cohort() {
    let sandbox = Sandbox::with_cluster(CLUSTER);
    five_people(&sandbox, "other", "");
    sandbox.shell(&format!(
        "sluice data put cohort ann.sam bea.sam cleo.sam; sluice {NIGHT} data:cohort"
    ));
    sandbox.shell("sluice data export cohort study; sluice cohort add other dora.sam");
    sandbox.fails("data export cohort other", "seems to be another cohort");
    sandbox.write("swap.csv", "sample,file\nBea,ann.sam\nAnn,bea.sam\nCleo,cleo.sam\n");
    sandbox.ok("data relabel cohort --sample-sheet swap.csv");
    sandbox.shell("cp -r study stale; sluice cohort withdraw stale Ann");
    sandbox.fails("data import cohort stale", "give reads of ann.sam to different samples");

    sandbox.shell("sluice data withdraw cohort Bea; sluice data drop cohort cleo.sam");
    assert_eq!(sandbox.ok("data export cohort study")["dropped_files"], json!(["cleo.sam"]));
    assert_eq!(carriers(&sandbox, "study"), "Ann@200");
}

#[test]
fn an_import_brings_back_the_batches_that_a_cluster_has_lost() {
    let sandbox = Sandbox::with_cluster(CLUSTER);
    five_people(&sandbox, "study", "");
    sandbox.shell("sluice cohort add study *.sam; rm *.sam; sluice data import cohort study; sluice data rm job-1");
    sandbox.signal("worker", Signal::KILL);
    sandbox.shell("rm -r cluster/worker-?/blobs/*");
    sandbox.restart();
    until("the store misses its files", || crate::store_homes::store(&sandbox).lacking_files == 5);
    assert_eq!(sandbox.ok("data import cohort study")["new_files"], 5);
    assert_eq!(carriers(&sandbox, "data:cohort"), "Ann@100 Bea@200 Cleo@300 Dora@400 Edna@500");
}

#[test]
fn an_import_and_an_export_outlast_a_leader_and_a_worker_that_die_under_a_batch() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 4");
    five_people(&sandbox, "study", "");
    sandbox.shell("for file in *.sam; do sluice cohort add study $file; done; rm *.sam");
    let everybody = "Ann@100 Bea@200 Cleo@300 Dora@400 Edna@500";
    for (command, step) in
        [("import cohort study", "import of a batch"), ("export cohort copy", "export of a batch")]
    {
        // Each range is wanted on some worker that stands still, so the batch cannot end before the kills.
        ["worker-1", "worker-2", "worker-3"]
            .into_iter()
            .for_each(|worker| sandbox.signal(worker, Signal::STOP));
        let running = sandbox.start(&format!("data {command} --timeout 10m"));
        until("a batch is under way", || sandbox.ok("audit").to_string().contains(step));
        sandbox.signal(&sandbox.leader(), Signal::KILL);
        sandbox.signal("worker-1", Signal::KILL);
        ["worker-2", "worker-3"]
            .into_iter()
            .for_each(|worker| sandbox.signal(worker, Signal::CONT));
        sandbox.restart();
        running.ends_with(0);
    }
    assert_eq!([carriers(&sandbox, "data:cohort"), carriers(&sandbox, "copy")], [everybody; 2]);
}

#[test]
fn an_export_keeps_a_file_of_which_the_data_set_has_only_been_told() {
    let sandbox = Sandbox::with_cluster(CLUSTER);
    five_people(&sandbox, "study", "");
    write_sam(&sandbox, "pool.sam", &[("Wilhelmina", 600), ("Fay", 700)]);
    sandbox.shell(
        "sluice cohort add study ann.sam bea.sam; sluice cohort drop study bea.sam
         sluice data import cohort study
         sluice cohort add study bea.sam pool.sam; sluice cohort withdraw study Wilhelmina",
    );
    assert_eq!(sandbox.ok("data export cohort study")["dropped_files"], json!([]));
    assert_eq!(carriers(&sandbox, "study"), "Ann@100 Bea@200 Fay@700");
}

#[test]
fn an_import_is_refused_while_one_side_has_relabelled_a_file_of_both() {
    let sandbox = Sandbox::with_cluster(CLUSTER);
    five_people(&sandbox, "study", "");
    sandbox.write("swap.csv", "sample,file\nBea,ann.sam\nAnn,bea.sam\n");
    sandbox.shell(
        "sluice cohort add study ann.sam bea.sam; sluice data import cohort study
         cp -r study stale; sluice cohort add stale cleo.sam
         sluice cohort relabel study --sample-sheet swap.csv",
    );
    let refusal = "give reads of ann.sam to different samples";
    sandbox.fails("data import cohort study", refusal);
    sandbox.ok("data relabel cohort --sample-sheet swap.csv");
    sandbox.ok("data import cohort study");

    // The table of this import would go by the headers again.
    sandbox.fails("data import cohort stale", refusal);
    sandbox.shell("sluice data export cohort stale; sluice data import cohort stale");
    assert_eq!(carriers(&sandbox, "data:cohort"), "Bea@100 Ann@200 Cleo@300");
}

#[test]
fn an_import_without_new_files_tells_of_a_former_one() {
    let sandbox = Sandbox::with_cluster(CLUSTER);
    five_people(&sandbox, "study", "");
    write_sam(&sandbox, "mislabelled.sam", &[("Bea", 600)]);
    sandbox.write("sheet.csv", "sample,file\nAnn,ann.sam\nFay,mislabelled.sam\n");
    sandbox.write("later.csv", "sample,file\nBea,bea.sam\n");
    sandbox.shell(
        "sluice cohort add study --sample-sheet sheet.csv ann.sam mislabelled.sam
         sluice data import cohort study
         sluice cohort add study --sample-sheet later.csv bea.sam; sluice cohort drop study bea.sam
         sluice data import cohort study",
    );
    sandbox.ok("data withdraw cohort Bea --confirm");
    assert_eq!(sandbox.ok("data ls cohort")["files"].as_array().unwrap().len(), 2);
}

#[test]
fn a_column_that_a_later_sheet_has_renamed_keeps_its_sex_and_leaves_no_name_behind() {
    let sandbox = Sandbox::with_cluster(CLUSTER);
    five_people(&sandbox, "unused", "");
    sandbox.write("ploidy", "c 1 10000 M 1\n");
    sandbox.ok("data put cohort ann.sam bea.sam");
    for name in ["Ann", "Pseudonym"] {
        sandbox.write("sheet.csv", format!("sample,file\n{name},ann.sam\nBea,bea.sam\n"));
        sandbox.write("sexes", format!("{name} M\nBea F\n"));
        sandbox.ok(&format!(
            "{NIGHT} --genotypes --ploidy-file ploidy --sexes sexes --sample-sheet sheet.csv data:cohort"
        ));
    }
    sandbox.ok("data export cohort study");
    let calls = sandbox.shell("sluice fetch study | bcftools query -f '[%SAMPLE=%GT ]' | xargs");
    assert_eq!(calls, "Ann=1 Bea=./. Ann=. Bea=1/1\n");
    sandbox.shell("sluice data withdraw cohort Ann; sluice data export cohort study");
    assert_eq!(files_with(&sandbox, "Pseudonym"), [""; 0]);
}
