//! The catalog records whose the reads are, and only `sluice data relabel` gives them to somebody else.

use crate::backup::wipe_and_restore;
use crate::samples::{columns, write_file};
use crate::sandbox::{Sandbox, VARIANTS, until};
use serde_json::{Value, json};
use sluice::local_cluster::Signal;

const FIRST: &str = "sample,file\nAnn,a.sam\nBea,b.sam\n";
const SWAPPED: &str = "sample,file\nBea,a.sam\nAnn,b.sam\n";
const ADA: &str = "--credential cluster/credentials/client-ada.pem";

/// The headers of `a.sam`, `b.sam` and `c.sam` say T1, T2 and T3. The first two are in the data set.
fn tubes(cluster: &str) -> Sandbox {
    let sandbox = Sandbox::with_cluster(cluster);
    for (stem, tube) in [("a", "T1"), ("b", "T2"), ("c", "T3")] {
        write_file(&sandbox, stem, &[tube]);
    }
    sandbox.ok("data put cohort cohort/a.sam cohort/b.sam");
    sandbox
}

fn on_one_scheduler() -> Sandbox {
    tubes("--threads 1 --schedulers 1")
}

/// Writes the sheet, and returns the command that counts the data set with it.
fn night(sandbox: &Sandbox, sheet: &str) -> String {
    sandbox.write("sheet", sheet);
    format!(
        "run {VARIANTS} --sample-sheet sheet --deliver changes --overwrite -o night data:cohort"
    )
}

fn dropped(sandbox: &Sandbox, words: &str) -> Value {
    sandbox.ok(&format!("data withdraw cohort {words}"))["dropped_files"].take()
}

fn listed(sandbox: &Sandbox) -> String {
    sandbox.shell("sluice data ls cohort --samples | awk 'NR > 1 && $2 != \"-\" { print $1, $2 }' | xargs").trim().into()
}

#[test]
fn a_growing_sheet_is_recorded_and_one_that_swaps_two_people_is_refused_until_a_relabel() {
    let sandbox = on_one_scheduler();
    assert_eq!(listed(&sandbox), "T1 a.sam T2 b.sam");
    sandbox.ok(&night(&sandbox, FIRST));
    sandbox.ok("data add cohort cohort/c.sam");
    let first = sandbox.ok(&night(&sandbox, &format!("{FIRST}Cleo,c.sam\n")));
    assert_eq!(listed(&sandbox), "Ann a.sam Bea b.sam Cleo c.sam");
    let of_ann =
        sandbox.ok(&format!("run {VARIANTS} --sample-sheet sheet --samples Ann data:cohort"));

    let swapped = night(&sandbox, &format!("{SWAPPED}Cleo,c.sam\n"));
    sandbox.fails(&swapped, "gives Bea reads of a.sam that are recorded as Ann's");
    sandbox.fails(&swapped, "sluice data relabel");
    let relabel = "data relabel cohort --sample-sheet sheet --token once";
    let moved = |file, from, to| json!({"file": file, "read_group": "0", "from": from, "to": to});
    assert_eq!(
        sandbox.ok(relabel)["moves"],
        json!([moved("a.sam", "Ann", "Bea"), moved("b.sam", "Bea", "Ann")])
    );
    assert!(sandbox.ok("audit").to_string().contains("relabel by a sample sheet"));
    sandbox.ok(&swapped);
    assert_eq!(
        sandbox.shell("tail -n +3 night/changes.tsv | xargs").trim(),
        "Ann changed Bea changed"
    );
    sandbox.fails(&night(&sandbox, &format!("{FIRST}Cleo,c.sam\n")), "sluice data relabel");
    sandbox.fails(relabel, "this token has already edited cohort");

    // An old output holds the reads that it has counted, whatever it called them.
    let answer = sandbox.ok("data withdraw cohort Ann --outputs");
    assert_eq!(answer["dropped_files"], json!(["b.sam"]));
    let removed =
        Vec::from_iter(answer["outputs"].as_array().unwrap().iter().map(|output| &output["job"]));
    assert!(removed.contains(&&first["job"]) && !removed.contains(&&of_ann["job"]), "{answer}");
    let answer = sandbox.ok("data withdraw cohort Bea");
    assert_eq!(answer["outputs"][0]["job"], of_ann["job"]);
}

#[test]
fn a_sheet_may_not_divide_a_person_or_add_one_person_to_another() {
    let sandbox = on_one_scheduler();
    sandbox.ok("data add cohort cohort/c.sam");
    sandbox.ok(&night(&sandbox, &format!("{FIRST}Bea,c.sam\n")));
    for wrong in [format!("{FIRST}Cleo,c.sam\n"), FIRST.replace("Ann", "Bea") + "Bea,c.sam\n"] {
        sandbox.fails(&night(&sandbox, &wrong), "sluice data relabel");
    }
    let renamed = sandbox.ok(&night(&sandbox, "sample,file\nP1,a.sam\nP2,b.sam\nP2,c.sam\n"));
    assert_eq!(columns(&sandbox, &renamed), "P1 P2");
    let ann = sandbox.ok("data ls cohort --samples")["samples"][0].take();
    assert_eq!((&ann["sample"], &ann["outputs"]), (&json!("Ann"), &json!([1, renamed["job"]])));
    sandbox.fails("data withdraw cohort P1", "has no sample P1");
    assert_eq!(dropped(&sandbox, "Ann --outputs"), json!(["a.sam"]));
    sandbox.ok(&night(&sandbox, "sample,file\nP2,b.sam\nP2,c.sam\n"));
    assert_eq!(sandbox.shell("tail -n +3 night/changes.tsv | xargs").trim(), "P1 withdrawn");
}

#[test]
fn a_name_that_a_first_sheet_has_replaced_or_pooled_must_be_confirmed() {
    let sandbox = on_one_scheduler();
    sandbox.ok("data add cohort cohort/c.sam");
    let pools = "sample,file\ncases,a.sam\ncases,b.sam\ncontrols,c.sam\n";
    sandbox.ok(&night(&sandbox, pools));
    sandbox.fails("data withdraw cohort cases", "has joined as cases");
    sandbox.fails("data withdraw cohort T1", "--confirm");
    assert_eq!(dropped(&sandbox, "T1 --confirm"), json!(["a.sam"]));
    assert_eq!(columns(&sandbox, &sandbox.ok(&night(&sandbox, pools))), "cases controls");
    assert_eq!(sandbox.ok("data relabel cohort --headers")["moved"], 2);
    assert_eq!(dropped(&sandbox, "T2"), json!(["b.sam"]));
}

#[test]
fn only_the_owners_sheet_is_recorded_and_only_the_owner_can_relabel() {
    let sandbox = on_one_scheduler();
    sandbox.ok("credentials issue cluster/credentials --user ada");
    sandbox.ok("share data:cohort ada");
    sandbox.write("sheet", FIRST);
    sandbox.ok(&format!("{ADA} run {VARIANTS} --sample-sheet sheet data:cohort"));
    sandbox.fails(&format!("{ADA} data relabel cohort --sample-sheet sheet"), "only ");
    assert_eq!(listed(&sandbox), "T1 a.sam T2 b.sam");
    assert_eq!(dropped(&sandbox, "T1"), json!(["a.sam"]));
}

#[test]
fn a_relabel_takes_no_reads_from_a_withdrawn_person_and_withdraws_those_that_it_gives() {
    let sandbox = on_one_scheduler();
    write_file(&sandbox, "pair", &["T4", "T5"]);
    sandbox.ok("data add cohort cohort/pair.sam");
    sandbox.ok("data withdraw cohort T4");
    sandbox.write("sheet", "sample,file,read_group\nT5,pair.sam,0\n");
    sandbox.fails("data relabel cohort --sample-sheet sheet", "first run `sluice data readmit`");
    sandbox.write("sheet", "sample,file\nT4,a.sam\n");
    assert_eq!(
        sandbox.ok("data relabel cohort --sample-sheet sheet")["withdrawn_files"],
        json!(["a.sam"])
    );
    assert_eq!(columns(&sandbox, &sandbox.ok(&format!("run {VARIANTS} data:cohort"))), "T2 T5");
    assert_eq!(dropped(&sandbox, "T4"), json!(["a.sam"]));
}

#[test]
fn no_withdrawal_goes_by_the_names_that_a_lost_relabel_has_corrected() {
    let sandbox = tubes("--threads 1 --workers 2");
    sandbox.ok(&night(&sandbox, FIRST));
    sandbox.ok("admin backup before");
    sandbox.write("sheet", SWAPPED);
    sandbox.ok("data relabel cohort --sample-sheet sheet");
    wipe_and_restore(&sandbox, "before");
    sandbox.fails("data withdraw cohort Ann", "not known whose reads");
    sandbox.ok(&format!("run {VARIANTS} --sample-sheet sheet data:cohort"));
    assert_eq!(dropped(&sandbox, "Ann"), json!(["b.sam"]));
}

#[test]
fn a_restore_keeps_anothers_file_that_has_the_name_and_the_header_of_a_withdrawn_one() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 3");
    write_file(&sandbox, "a", &["Ann"]);
    write_file(&sandbox, "x", &["Bea"]);
    sandbox.shell("sed '1a @CO\tanother' cohort/x.sam > x.sam");
    sandbox.shell("sluice data adopt cohort $PWD/cohort --trust-copies");
    sandbox.write("sheet", "sample,file\nAnn,a.sam\nCarl,x.sam\n");
    let run = format!("run {VARIANTS} --sample-sheet sheet data:cohort");
    sandbox.ok("admin backup before");
    sandbox.ok(&run);
    sandbox.ok("data rm cohort");
    sandbox.ok("data put cohort cohort/a.sam x.sam");
    assert_eq!(dropped(&sandbox, "Bea"), json!(["x.sam"]));
    wipe_and_restore(&sandbox, "before");
    assert_eq!(columns(&sandbox, &sandbox.ok(&run)), "Ann Carl");
}

#[test]
fn a_new_person_can_be_withdrawn_after_a_recount_whose_output_is_removed() {
    let sandbox = on_one_scheduler();
    let run = format!("run {VARIANTS} data:cohort");
    sandbox.ok(&format!("{run} --deliver changes"));
    let check = sandbox.ok(&format!("{run} --reuse none"))["job"].take();
    sandbox.ok(&format!("data rm job-{check}"));
    sandbox.ok("data add cohort cohort/c.sam --remove b.sam");
    assert_eq!(dropped(&sandbox, "T3"), json!(["c.sam"]));
}

#[test]
fn a_withdrawal_that_an_edit_overtakes_is_worked_out_again() {
    let sandbox = on_one_scheduler();
    sandbox.shell("sluice data add cohort --adopt $PWD/cohort c.sam");
    // It waits for a worker to read the file.
    sandbox.signal("worker", Signal::STOP);
    let mut withdrawal = sandbox.start("data withdraw cohort T3");
    until("it has asked", || sandbox.ok("audit").to_string().contains("check of c.sam"));
    sandbox.ok("data drop cohort a.sam");
    sandbox.signal("worker", Signal::CONT);
    assert_eq!(withdrawal.ends()["dropped_files"], json!(["c.sam"]));
}

#[test]
fn a_subset_of_a_lazy_adoption_is_known_by_its_reads() {
    let sandbox = on_one_scheduler();
    let folder = sandbox.path("cohort");
    sandbox.signal("worker", Signal::STOP);
    sandbox.ok(&format!("data adopt lazy {} --lazy", folder.display()));
    let job = sandbox.ok(&format!("submit {VARIANTS} --samples T2 data:lazy"))["job"].take();
    sandbox.signal("worker", Signal::CONT);
    sandbox.ok(&format!("wait {job}"));
    sandbox.write("sheet", "sample,file\nT2,a.sam\nT1,b.sam\nT3,c.sam\n");
    sandbox.ok("data relabel lazy --sample-sheet sheet");
    assert_eq!(sandbox.ok("data withdraw lazy T2 --outputs")["outputs"], json!([]));
    assert_eq!(sandbox.ok("data withdraw lazy T1 --outputs")["outputs"][0]["removed"], true);
}

#[test]
fn a_repeated_withdrawal_changes_nobody_in_a_file_that_came_after_the_first() {
    let sandbox = on_one_scheduler();
    let changes = || {
        sandbox.ok(&format!("run {VARIANTS} --deliver changes --overwrite -o night data:cohort"));
        sandbox.shell("tail -n +3 night/changes.tsv | xargs").trim().to_string()
    };
    sandbox.ok("data withdraw cohort T1");
    write_file(&sandbox, "late", &["T1", "T4"]);
    sandbox.ok("data add cohort cohort/late.sam");
    assert_eq!(changes(), "T2 added T4 added");
    sandbox.ok("data withdraw cohort T1");
    assert_eq!(changes(), "");
}
