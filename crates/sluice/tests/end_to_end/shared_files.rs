//! After a withdrawal from a shared file, a job counts exactly the others' reads, or says that it cannot tell them.
//! Ann's reads lie at position 100, Bea's at 200 and Cleo's at 300.

use crate::kept::write_reads;
use crate::sandbox::{Sandbox, VARIANTS, until};
use crate::store_homes::files_with;
use sluice::local_cluster::Signal;

const CANNOT_TELL: &str = "cannot tell which reads are withdrawn";
const OLD_RUN: &str = "run variants --reference reference.fa";

/// The columns and then the positions of a job's output.
fn counted(sandbox: &Sandbox, job: impl std::fmt::Display) -> String {
    let cut = "awk '/^#CHROM/ { for (n = 10; n <= NF; n++) print $n } !/^#/ { print $2 }'";
    sandbox.shell(&format!("sluice fetch {job} | {cut} | xargs")).trim().into()
}

#[track_caller]
fn count(sandbox: &Sandbox, run: &str) -> String {
    counted(sandbox, &sandbox.ok(run)["job"])
}

/// `golden/released/6-shared.sh` says what version 6 has done here.
fn upgraded() -> Sandbox {
    let mut sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    sandbox.set("SLUICE_USER", "uid-0");
    ["scheduler", "worker"].iter().for_each(|kind| sandbox.signal(kind, Signal::KILL));
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/released/6-shared.tar.gz");
    sandbox.shell(&format!(
        "rm -r cluster/scheduler-1 cluster/worker-? cluster/credentials && \
         tar --extract --no-same-owner -f {archive}"
    ));
    sandbox.restart();
    until("all copies are found", || {
        let listed = sandbox.ok("data ls");
        let mut datasets = listed["datasets"].as_array().unwrap().iter();
        sandbox.workers_up() == 3 && datasets.all(|dataset| dataset["copies"].as_u64() > Some(1))
    });
    sandbox
}

#[test]
fn right_headers_need_no_sheet_once_the_owner_has_said_so_after_a_withdrawal_by_version_6() {
    let sandbox = upgraded();
    for (name, word) in [
        ("right-large", "relabel right-large --headers"),
        ("right-sheet", "relabel right-sheet --sample-sheet sheet"),
        ("right-pruned", "withdraw right-pruned Ann --confirm"),
    ] {
        sandbox.fails(&readers_job(&sandbox, name), "`sluice data relabel --headers` will do");
        sandbox.ok(&format!("data {word}"));
        assert_eq!(count(&sandbox, &readers_job(&sandbox, name)), "pooled 200");
        assert_eq!(count(&sandbox, &format!("{OLD_RUN} data:{name}")), "Bea 200");
    }
    let pruned = format!("{OLD_RUN} --sample-sheet pruned data:right-pruned");
    assert_eq!(count(&sandbox, &pruned), "Bea 200");
}

#[test]
fn swapped_headers_need_the_sheet_after_a_withdrawal_by_version_6() {
    let sandbox = upgraded();
    for name in ["swapped-large", "swapped-pruned", "swapped-replaced"] {
        let run = format!("{OLD_RUN} data:{name}");
        for _ in ["before a repeat", "after it"] {
            sandbox.fails(&run, CANNOT_TELL);
            sandbox.fails(&format!("{run} --pooled"), CANNOT_TELL);
            sandbox.fails(&format!("{run} --deliver changes --since none"), CANNOT_TELL);
            sandbox.fails(&format!("{run} --sample-sheet pruned"), CANNOT_TELL);
            sandbox.ok(&format!("data withdraw {name} Ann"));
        }
        assert_eq!(count(&sandbox, &format!("{run} --sample-sheet sheet")), "Bea 200");
        assert_eq!(count(&sandbox, &format!("{run} --sample-sheet pruned")), "Bea 200");
        assert_eq!(count(&sandbox, &readers_job(&sandbox, name)), "pooled 200");
        sandbox.fails(&run, "withdrawn");
    }
}

/// The command by which a reader pools a data set. No output is shared with him.
fn readers_job(sandbox: &Sandbox, name: &str) -> String {
    sandbox.ok(&format!("share data:{name} bob"));
    format!("--credential cluster/credentials/client-bob.pem {OLD_RUN} --pooled data:{name}")
}

#[test]
fn a_night_with_the_sheet_shows_that_an_old_store_has_kept_its_samples_apart() {
    let sandbox = upgraded();
    sandbox.ok("data drop swapped-present other.sam");
    let night = format!("{OLD_RUN} --deliver changes --since none data:swapped-present");
    let new_files = |sheet: &str| {
        let job = sandbox.ok(&format!("{night} --sample-sheet {sheet}"));
        (job["report"]["store"]["used"]["new_files"].clone(), counted(&sandbox, &job["job"]))
    };
    assert_eq!(new_files("sheet"), (0.into(), "Ann Bea 100 200".into()));
    sandbox.ok("data withdraw swapped-present Ann");
    assert_eq!(new_files("pruned").1, "Bea 200");
}

#[test]
fn a_sheet_of_version_6_holds_for_a_file_that_was_replaced_before_her_withdrawal() {
    for replacement in ["realigned", "right"] {
        let sandbox = upgraded();
        let run = format!("{OLD_RUN} data:swapped-present");
        sandbox.ok(&format!("data add swapped-present --replace {replacement}/pair.sam"));
        sandbox.ok(&run);
        sandbox.fails("data withdraw swapped-present Ann", "not known whose reads");
        sandbox.shell("echo Cleo,other.sam, >> sheet");
        sandbox.ok("data relabel swapped-present --sample-sheet sheet");
        sandbox.ok("data withdraw swapped-present Ann");
        match replacement {
            "right" => assert_eq!(count(&sandbox, &run), "Bea Cleo 200"),
            _ => _ = sandbox.fails(&run, "withdrawn"),
        }
        assert_eq!(count(&sandbox, &format!("{run} --pooled")), "pooled 200");
    }
}

#[track_caller]
fn assert_that_she_is_not_counted(sandbox: &Sandbox, name: &str) {
    let said = sandbox.shell(&format!("sluice {OLD_RUN} data:{name} -o out 2>&1 || true"));
    let has_her = || String::from_utf8_lossy(&sandbox.vcf("out")).contains("\nc\t100\t");
    assert!(said.contains(CANNOT_TELL) || !has_her(), "her reads are counted");
}

#[test]
fn a_file_that_version_6_has_marked_is_not_counted_by_its_header_once_it_is_replaced() {
    let sandbox = upgraded();
    sandbox.ok("data add swapped-large --replace realigned/pair.sam");
    assert_that_she_is_not_counted(&sandbox, "swapped-large");
    sandbox.shell("cp realigned/pair.sam new.sam");
    sandbox.ok("data add swapped-pruned new.sam --remove pair.sam");
    assert_that_she_is_not_counted(&sandbox, "swapped-pruned");

    // A night with her lines shows that the headers of the next one are right.
    sandbox.shell("cp right/pair.sam new.sam && sed -i s/pair/new/ sheet");
    sandbox.ok("data add swapped-pruned --replace new.sam");
    let run = format!("{OLD_RUN} data:swapped-pruned");
    assert_eq!(count(&sandbox, &format!("{run} --sample-sheet sheet")), "Bea 200");
    assert_eq!(count(&sandbox, &format!("{run} --pooled")), "pooled 200");
    sandbox.ok("data withdraw swapped-pruned Ann");
    assert_eq!(count(&sandbox, &readers_job(&sandbox, "swapped-pruned")), "pooled 200");
}

#[test]
fn a_large_sheet_of_version_6_counts_though_only_a_store_has_it() {
    assert_that_she_is_not_counted(&upgraded(), "swapped-stored");
}

#[test]
fn large_options_of_version_6_that_only_a_store_has_may_be_a_sheet() {
    let sandbox = upgraded();
    let run = format!("{OLD_RUN} data:right-stored");
    sandbox.fails(&run, CANNOT_TELL);
    sandbox.ok("data relabel right-stored --headers");
    assert_eq!(count(&sandbox, &run), "Bea Cleo 200");
}

#[test]
fn a_sheet_of_version_6_counts_though_nothing_has_it_any_more() {
    assert_that_she_is_not_counted(&upgraded(), "swapped-forgotten");
}

/// Writes these of the three people's groups, which a header calls by these names.
fn write_family(sandbox: &Sandbox, file: &str, remark: &str, names: &[(usize, &str)]) {
    let reads = [(100, "G", "\tRG:Z:0"), (200, "G", "\tRG:Z:1"), (300, "G", "\tRG:Z:2")];
    let groups = names.iter().map(|(id, name)| format!("@RG\tID:{id}\tSM:{name}\n"));
    let header = format!("@CO\t{remark}\n{}", String::from_iter(groups));
    write_reads(sandbox, file, &header, &Vec::from_iter(names.iter().map(|(id, _)| reads[*id])));
}

const RIGHT: &[(usize, &str)] = &[(0, "Annabella"), (1, "Beatrice"), (2, "Cleo")];
const SWAPPED: &[(usize, &str)] = &[(0, "Beatrice"), (1, "Annabella"), (2, "Cleo")];

/// The data set is an adopted file, of which a store has the pileups. Also returns the command for a job without a sheet.
fn family(names: &[(usize, &str)]) -> (Sandbox, String) {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    write_family(&sandbox, "cohort/family.sam", "first", names);
    let lines = "Annabella,family.sam,0\nBeatrice,family.sam,1\nCleo,family.sam,2";
    sandbox.write("sheet", format!("sample,file,read_group\n{lines}\n"));
    sandbox.shell("sluice data adopt cohort $PWD/cohort");
    let run = format!("run {VARIANTS} data:cohort");
    sandbox.ok(&format!("{run} --sample-sheet sheet --deliver changes"));
    (sandbox, run)
}

#[test]
fn a_replacement_that_has_only_her_groups_needs_a_line_for_them() {
    let (sandbox, run) = family(SWAPPED);
    sandbox.ok("data withdraw cohort Annabella");
    write_family(&sandbox, "family.sam", "without her name", &SWAPPED[..1]);
    sandbox.ok("data add cohort --replace family.sam");
    sandbox.fails(&run, CANNOT_TELL);

    write_reads(&sandbox, "family.sam", "@RG\tID:0\tSM:Beatrice\n", &[(200, "G", "\tRG:Z:0")]);
    sandbox.ok("data add cohort --replace family.sam");
    sandbox.write("sheet", "sample,file,read_group\nBeatrice,family.sam,0\n");
    assert_eq!(count(&sandbox, &format!("{run} --sample-sheet sheet")), "Beatrice 200");
    sandbox.shell("mv family.sam new.sam && sluice data add cohort new.sam --remove family.sam");
    assert_eq!(count(&sandbox, &run), "Beatrice 200");
}

#[test]
fn a_replacement_under_a_new_name_is_known_after_a_third_persons_readmission() {
    for names in [SWAPPED, RIGHT] {
        let (sandbox, run) = family(names);
        sandbox.ok("data withdraw cohort Annabella Cleo");
        write_family(&sandbox, "new.sam", "realigned", names);
        sandbox.ok("data add cohort new.sam --remove family.sam");
        sandbox.ok("data readmit cohort Cleo");
        match names == RIGHT {
            true => assert_eq!(count(&sandbox, &run), "Beatrice Cleo 200 300"),
            false => _ = sandbox.fails(&run, CANNOT_TELL),
        }
    }
}

fn submit_night(sandbox: &Sandbox) -> serde_json::Value {
    let options = "--sample-sheet sheet --deliver changes --since none";
    sandbox.ok(&format!("submit {VARIANTS} {options} data:cohort"))["job"].take()
}

fn counted_without_the_file(sandbox: &Sandbox, job: &serde_json::Value) -> String {
    until("the night commits", || {
        let status = sandbox.ok(&format!("status {job}"));
        assert!(!status["message"].to_string().contains("family.sam"), "it asks for the file");
        status["state"] == "committed"
    });
    counted(sandbox, job)
}

#[test]
fn a_night_without_her_line_does_not_ask_for_the_archived_file() {
    let (sandbox, _) = family(RIGHT);
    sandbox.shell("rm cohort/family.sam");
    let night = || counted_without_the_file(&sandbox, &submit_night(&sandbox));
    sandbox.ok("data withdraw cohort Annabella");
    assert_eq!(night(), "Beatrice Cleo 200 300");
    sandbox.ok("data withdraw cohort Beatrice");
    for name in ["Beatrice", "Annabella"] {
        sandbox.shell(&format!("sed -i /{name}/d sheet"));
        assert_eq!(night(), "Cleo 300");
    }
}

#[test]
fn a_night_between_two_withdrawals_does_not_ask_for_the_archived_file() {
    for is_cancelled in [false, true] {
        let (sandbox, _) = family(RIGHT);
        sandbox.shell("rm cohort/family.sam");
        sandbox.shell("for n in 1 2 3; do sluice admin drain worker-$n; done");
        sandbox.ok("data withdraw cohort Annabella");
        let between = submit_night(&sandbox);
        sandbox.ok("data withdraw cohort Beatrice");
        if is_cancelled {
            sandbox.ok(&format!("cancel {between}"));
        }
        sandbox.shell("for n in 1 2 3; do sluice admin undrain worker-$n; done");
        if !is_cancelled {
            assert_eq!(counted_without_the_file(&sandbox, &between), "Beatrice Cleo 200 300");
        }
        assert_eq!(counted_without_the_file(&sandbox, &submit_night(&sandbox)), "Cleo 300");
        sandbox.ok("data withdraw cohort Annabella Beatrice --outputs");
        for name in ["Annabella", "Beatrice"] {
            until("she is erased", || files_with(&sandbox, "?", name).is_empty());
        }
    }
}

#[test]
fn a_night_without_her_line_for_the_whole_file_does_not_ask_for_it() {
    let (sandbox, _) = family(RIGHT);
    let night = || counted_without_the_file(&sandbox, &submit_night(&sandbox));
    sandbox.shell("sed -i 's/,0$/,/' sheet");
    sandbox.ok(&format!("wait {}", submit_night(&sandbox)));
    sandbox.shell("rm cohort/family.sam && sluice data withdraw cohort Annabella");
    sandbox.ok(&format!("wait {}", submit_night(&sandbox)));
    sandbox.shell("sed -i /Annabella/d sheet");
    assert_eq!(night(), "Beatrice Cleo 200 300");
}
