//! One table names the reads, on a cluster and in a folder, and keeps a withdrawn person out under all of her names.

mod raw_sheets;

use crate::folders::carriers;
use crate::sandbox::{Sandbox, until};
use serde_json::json;
use sluice_mapreduce::{Failure, ReadAt, Registry};
use sluice_protocol::Sought;

const CLUSTER: &str = "--threads 1 --schedulers 1";
const NIGHT: &str = "run variants --reference reference.fa --deliver changes --since none";

/// Writes a file. Each lane has an ID, a sample, and reads at one position. One without an ID has no read group.
fn write_lanes(sandbox: &Sandbox, name: &str, lanes: &[(&str, &str, usize)]) {
    sandbox.write("reference.fa", format!(">c\n{}\n", "A".repeat(10_000)));
    let mut header = String::from("@SQ\tSN:c\tLN:10000\n");
    let mut reads = String::new();
    for (id, sample, at) in lanes {
        let mut tag = String::new();
        if !id.is_empty() {
            header += &format!("@RG\tID:{id}\tSM:{sample}\n");
            tag = format!("\tRG:Z:{id}");
        }
        reads += &format!("r{at}\t0\tc\t{at}\t60\t1M\t*\t0\t0\tC\tI{tag}\n").repeat(5);
    }
    sandbox.write(name, header + &reads);
}

/// Writes the file `sheet`. Spaces divide its lines.
fn write_sheet(sandbox: &Sandbox, lines: &str) {
    sandbox.write("sheet", format!("sample,file,read_group\n{}\n", lines.replace(' ', "\n")));
}

/// An empty cohort `study`, and Ann's and Bob's files under the names of a laboratory.
fn two_files(sandbox: Sandbox) -> Sandbox {
    write_lanes(&sandbox, "run1/a.sam", &[("1", "LAB7", 100)]);
    write_lanes(&sandbox, "run2/b.sam", &[("1", "LAB8", 200)]);
    sandbox.ok("cohort init study --reference reference.fa --genotypes");
    sandbox
}

fn night(sandbox: &Sandbox, lines: &str) -> String {
    write_sheet(sandbox, lines);
    sandbox.ok(&format!("{NIGHT} --sample-sheet sheet data:cohort"));
    carriers(sandbox, "data:cohort")
}

fn refused_night(sandbox: &Sandbox, lines: &str, why: &str) {
    write_sheet(sandbox, lines);
    sandbox.fails(&format!("{NIGHT} --sample-sheet sheet data:cohort"), why);
}

fn updated(sandbox: &Sandbox) -> String {
    sandbox.ok("cohort update study");
    carriers(sandbox, "study")
}

fn added(sandbox: &Sandbox, files: &str, lines: &str) -> String {
    write_sheet(sandbox, lines);
    sandbox.ok(&format!("cohort add study {files} --sample-sheet sheet"));
    updated(sandbox)
}

fn refused_add(sandbox: &Sandbox, files: &str, lines: &str, why: &str) {
    write_sheet(sandbox, lines);
    sandbox.fails(&format!("cohort add study {files} --sample-sheet sheet"), why);
}

#[test]
fn a_withdrawal_by_a_former_name_is_refused_whatever_is_kept_of_that_name() {
    let sandbox = two_files(Sandbox::new());
    sandbox.write("sexes", "Ann F\nBob M\nP7 F\n");
    added(&sandbox, "run1 run2 --sexes sexes", "Ann,a.sam, Bob,b.sam,");
    write_sheet(&sandbox, "P7,a.sam, P8,b.sam,");
    sandbox.ok("cohort relabel study --sample-sheet sheet");
    sandbox.fails("cohort withdraw study Ann", "has no sample Ann");
    assert_eq!(updated(&sandbox), "P7@100 P8@200");
    sandbox.fails("cohort withdraw study Ann", "has no sample Ann");
    let confirmed = sandbox.ok("cohort withdraw study Ann --confirm");
    assert_eq!(confirmed["withdrawn"], json!([]));
    assert_eq!(confirmed["names_without_reads"], json!(["Ann"]));
}

#[test]
fn a_folder_refuses_a_line_that_matches_two_files_or_a_dropped_one() {
    let sandbox = two_files(Sandbox::new());
    write_lanes(&sandbox, "all/run1/S1.sam", &[("x", "LAB1", 300)]);
    added(&sandbox, "all --recursive", "Ann,S1.sam,");
    write_lanes(&sandbox, "all/run2/S1.sam", &[("y", "LAB2", 400)]);
    for part in ["", "--part 1/2", "--part 2/2"] {
        refused_add(&sandbox, &format!("all --recursive {part}"), "Ann,S1.sam,", "which is both");
    }
    sandbox.shell("rm -r all/run1");
    refused_add(&sandbox, "all --recursive", "Ann,S1.sam,", "both run1/S1.sam and run2/S1.sam");
    sandbox.ok("cohort drop study run1/S1.sam");
    refused_add(&sandbox, "all --recursive", "Ann,S1.sam,", "a dropped file");
    assert_eq!(added(&sandbox, "all --recursive", "Ann,S1.sam, Bob,run2/S1.sam,"), "Bob@400");
}

#[test]
fn a_folder_refuses_a_line_for_a_read_group_that_two_samples_have() {
    let sandbox = two_files(Sandbox::new());
    refused_add(&sandbox, "run1 run2", "Ann,,1", "names read group 1");
    assert_eq!(added(&sandbox, "run1", "Ann,,1"), "Ann@100");
    refused_add(&sandbox, "run2", "Ann,,1", "names read group 1");
    refused_add(&sandbox, "run2", "Bob,b.sam,2", "lacks read group 2");
    assert_eq!(added(&sandbox, "run2", "Ann,,1 Bob,b.sam,1"), "Ann@100 Bob@200");
}

#[test]
fn a_relabel_applies_all_of_a_sheet_or_none() {
    let sandbox = two_files(Sandbox::with_cluster(CLUSTER));
    added(&sandbox, "run1 run2", "Ann,a.sam, Bob,run2/b.sam,");
    sandbox.ok("data put cohort run1/a.sam run2/b.sam");
    for relabel in ["cohort relabel study", "data relabel cohort"] {
        let relabel = format!("{relabel} --sample-sheet sheet");
        write_sheet(&sandbox, "Bob,a.sam, Ann,run2/b.sam,");
        sandbox.fails(&relabel, "may or may not be this file");
        write_sheet(&sandbox, "Bob,,1");
        sandbox.fails(&relabel, "names read group 1");
    }
    assert_eq!(updated(&sandbox), "Ann@100 Bob@200");
}

#[test]
fn a_file_that_returns_to_a_folder_without_its_sheet_keeps_its_sample() {
    let sandbox = two_files(Sandbox::new());
    added(&sandbox, "run1 run2", "LAB8,a.sam, LAB7,b.sam,");
    sandbox.ok("cohort drop study a.sam");
    sandbox.ok("cohort add study run1");
    assert_eq!(updated(&sandbox), "LAB8@100 LAB7@200");
}

#[test]
fn an_export_names_a_returned_file_as_it_is_recorded_or_refuses_it() {
    let sandbox = two_files(Sandbox::with_cluster(CLUSTER));
    write_lanes(&sandbox, "c.sam", &[("1", "Bob", 300)]);
    sandbox.ok("data put cohort c.sam run2/b.sam");
    let both = "Cat,c.sam, Bob,b.sam,";
    night(&sandbox, both);
    sandbox.ok("data export cohort early");
    sandbox.ok("data drop cohort c.sam");
    sandbox.ok("data export cohort without");
    sandbox.ok("data add cohort c.sam");
    sandbox.ok("data export cohort without");
    assert_eq!(carriers(&sandbox, "without"), "Bob@200 Cat@300");

    sandbox.ok("data drop cohort c.sam");
    night(&sandbox, "Bob,b.sam,");
    sandbox.ok("data export cohort early");
    sandbox.ok("data add cohort c.sam");
    sandbox.ok("data export cohort early");
    assert_eq!(carriers(&sandbox, "early"), "Bob@200 Cat@300");
    sandbox.fails("data export cohort late", "first run a night with that sheet");
    night(&sandbox, both);
    sandbox.ok("data export cohort late");
    assert_eq!(carriers(&sandbox, "late"), "Bob@200 Cat@300");
}

#[test]
fn files_whose_names_end_alike_are_exported_and_imported() {
    let sandbox = two_files(Sandbox::with_cluster(CLUSTER));
    write_lanes(&sandbox, "all/x.sam", &[("1", "LAB1", 300)]);
    write_lanes(&sandbox, "all/rerun/x.sam", &[("2", "LAB2", 400)]);
    sandbox.shell("sluice data adopt cohort $PWD/all --shared");
    let expected = night(&sandbox, "Ann,x.sam, Bob,rerun/x.sam,");
    sandbox.ok("data export cohort copy");
    assert_eq!(carriers(&sandbox, "copy"), expected);
    sandbox.ok("data import again copy");
    assert_eq!(carriers(&sandbox, "data:again"), expected);
    sandbox.ok("cohort withdraw copy Ann");
    sandbox.ok("cohort update copy");
    assert_eq!(carriers(&sandbox, "copy"), "Bob@400");
}

#[test]
fn a_later_lane_with_a_withdrawn_persons_header_waits_for_a_line() {
    let sandbox = two_files(Sandbox::with_cluster(CLUSTER));
    write_lanes(&sandbox, "late.sam", &[("7", "LAB7", 300), ("8", "LAB8", 400)]);
    write_lanes(&sandbox, "other.sam", &[("9", "LAB7", 500)]);
    sandbox.ok("data put cohort run1/a.sam run2/b.sam");
    night(&sandbox, "Ann,a.sam, Bob,b.sam,");
    added(&sandbox, "run1 run2", "Ann,a.sam, Bob,b.sam,");
    sandbox.shell("sluice data withdraw cohort Ann; sluice cohort withdraw study Ann");
    sandbox.ok("data add cohort late.sam");
    let why = "late.sam has reads called LAB7";
    sandbox.fails("run variants --reference reference.fa --pooled data:cohort", why);
    sandbox.fails("cohort add study late.sam", why);
    for late in ["Bob,late.sam,8", "Bob,late.sam,", "Bob,late.sam,8 LAB7,late.sam,7"] {
        refused_night(&sandbox, &format!("Bob,b.sam, {late}"), why);
        refused_add(&sandbox, "late.sam", late, why);
    }
    sandbox.ok("data add cohort other.sam");
    let lines = "Bob,b.sam, Ann,late.sam,7 Bob,late.sam,8 Cat,other.sam,";
    assert_eq!(night(&sandbox, lines), "Bob@200 Bob@400 Cat@500");
    assert_eq!(added(&sandbox, "late.sam other.sam", lines), "Bob@200 Bob@400 Cat@500");
}

#[test]
fn the_names_of_a_withdrawn_persons_columns_are_reserved_until_a_relabel_gives_them_away() {
    let sandbox = two_files(Sandbox::with_cluster(CLUSTER));
    write_lanes(&sandbox, "late.sam", &[("1", "LAB9", 300)]);
    sandbox.ok("data put cohort run1/a.sam run2/b.sam");
    night(&sandbox, "First,a.sam, Bob,b.sam,");
    write_sheet(&sandbox, "Ann,a.sam, Bob,b.sam,");
    sandbox.ok("data relabel cohort --sample-sheet sheet");
    night(&sandbox, "Column,a.sam, Bob,b.sam,");
    sandbox.ok("data withdraw cohort Ann");
    sandbox.ok("data export cohort copy");
    sandbox.ok("data add cohort late.sam");
    for name in ["First", "Column"] {
        let why = format!("late.sam has reads called {name}");
        refused_night(&sandbox, &format!("Bob,b.sam, {name},late.sam,"), &why);
        sandbox.fails("cohort add copy late.sam --sample-sheet sheet", &why);
    }
    sandbox.ok("data relabel cohort --sample-sheet sheet");
    assert_eq!(night(&sandbox, "Bob,b.sam, Column,late.sam,"), "Bob@200 Column@300");
}

#[test]
fn reads_without_a_group_stay_their_persons_when_the_files_namesake_withdraws() {
    let sandbox = two_files(Sandbox::with_cluster(CLUSTER));
    write_lanes(&sandbox, "Dan.sam", &[("a", "Cat", 300), ("b", "Dan", 400), ("", "", 500)]);
    write_lanes(&sandbox, "Eve.sam", &[("a", "Cat", 600), ("b", "Eve", 700)]);
    for (name, pooled) in [("Dan", "pooled@300 pooled@500"), ("Eve", "pooled@600")] {
        sandbox.ok(&format!("data put {name} {name}.sam"));
        write_sheet(&sandbox, &format!("Cat,{name}.sam, {name},{name}.sam,b"));
        sandbox.ok(&format!("{NIGHT} --sample-sheet sheet data:{name}"));
        sandbox.ok(&format!("data withdraw {name} {name}"));
        let job =
            sandbox.ok(&format!("run variants --reference reference.fa --pooled data:{name}"));
        assert_eq!(carriers(&sandbox, &job["job"].to_string()), pooled);
    }
    sandbox.fails(&format!("{NIGHT} data:Dan"), "a withdrawn sample's name on another person's");
    sandbox.ok(&format!("{NIGHT} data:Eve"));
    assert_eq!(carriers(&sandbox, "data:Eve"), "Cat@600");
}

#[test]
fn a_withdrawal_needs_no_archived_file_to_be_dropped() {
    let sandbox = two_files(Sandbox::with_cluster(CLUSTER));
    write_lanes(&sandbox, "in/Ann.sam", &[("a", "Ann", 300)]);
    write_lanes(&sandbox, "in/Bob.sam", &[("b", "Bob", 400)]);
    sandbox.shell("sluice data adopt cohort $PWD/in --shared");
    night(&sandbox, "Bob,Ann.sam,a Ann,Bob.sam,b");
    until("the store is full", || sandbox.ok("data ls cohort")["stores"][0]["lacking_files"] == 0);
    sandbox.shell("mkdir archive; mv in/*.sam archive; touch in/README");
    let refusal = sandbox.fails("data withdraw cohort Ann", "give --confirm");
    assert!(!refusal.to_string().contains("data drop"), "{refusal}");
    assert_eq!(sandbox.ok("data withdraw cohort Ann --confirm")["dropped_files"], json!([]));
    assert_eq!(night(&sandbox, "Bob,Ann.sam,a"), "Bob@300");
}

#[test]
fn mending_one_swap_leaves_the_other_files_to_their_headers() {
    let sandbox = two_files(Sandbox::with_cluster(CLUSTER));
    write_lanes(&sandbox, "c.sam", &[("1", "Cat", 300)]);
    sandbox.ok("data put cohort run1/a.sam run2/b.sam c.sam");
    sandbox.ok("cohort add study run1 run2 c.sam");
    write_sheet(&sandbox, "LAB8,a.sam, LAB7,b.sam,");
    for (kind, name) in [("data", "cohort"), ("cohort", "study")] {
        sandbox.ok(&format!("{kind} relabel {name} --sample-sheet sheet"));
        let withdrawn = sandbox.ok(&format!("{kind} withdraw {name} Cat LAB7"));
        assert_eq!(withdrawn["dropped_files"], json!(["b.sam", "c.sam"]));
    }
}

#[test]
fn a_folder_refuses_a_sheet_that_also_corrects_a_file_which_it_is_not_given() {
    let sandbox = two_files(Sandbox::new());
    sandbox.ok("cohort add study run1");
    for path in ["a.sam", "run1/a.sam"] {
        refused_add(
            &sandbox,
            "run2",
            &format!("LAB8,{path}, LAB7,b.sam,"),
            "reads of a.sam to another",
        );
    }
    write_sheet(&sandbox, "LAB8,a.sam, LAB7,b.sam,");
    sandbox.ok("cohort relabel study --sample-sheet sheet");
    assert_eq!(added(&sandbox, "run2", "LAB8,run1/a.sam, LAB7,b.sam,"), "LAB8@100 LAB7@200");
}

/// The jobs that a withdrawal from `cohort` names.
fn listed_outputs(sandbox: &Sandbox, sample: &str) -> Vec<u64> {
    let withdrawn = sandbox.ok(&format!("data withdraw cohort {sample}"));
    let outputs = withdrawn["outputs"].as_array().unwrap().iter();
    outputs.map(|output| output["job"].as_u64().unwrap()).collect()
}

#[test]
fn a_withdrawal_under_a_new_name_tells_of_the_file_that_left_under_the_old_one() {
    for is_relabelled in [true, false] {
        let sandbox = two_files(Sandbox::with_cluster(CLUSTER));
        write_lanes(&sandbox, "again.sam", &[("2", "LAB9", 300)]);
        sandbox.ok("data put cohort run1/a.sam run2/b.sam");
        night(&sandbox, "Ann,a.sam, Bob,b.sam,");
        night(
            &sandbox,
            if is_relabelled { "Ann,a.sam, Bob,b.sam," } else { "P1,a.sam, Bob,b.sam," },
        );
        sandbox.ok("data add cohort again.sam --remove a.sam");
        if is_relabelled {
            night(&sandbox, "Ann,again.sam, Bob,b.sam,");
            write_sheet(&sandbox, "P1,again.sam, Bob,b.sam,");
            sandbox.ok("data relabel cohort --sample-sheet sheet");
        } else {
            night(&sandbox, "P1,again.sam, Bob,b.sam,");
        }
        assert_eq!(listed_outputs(&sandbox, "P1"), [1, 2, 3]);
        sandbox.ok("data add cohort run1/a.sam");
        sandbox.fails(&format!("{NIGHT} data:cohort"), "a.sam has reads called");
        refused_night(&sandbox, "Ann,a.sam, Bob,b.sam,", "a.sam has reads called Ann");
        sandbox.ok("data relabel cohort --sample-sheet sheet");
        assert_eq!(night(&sandbox, "Ann,a.sam, Bob,b.sam,"), "Ann@100 Bob@200");
    }
}

#[test]
fn a_withdrawal_tells_of_her_reads_from_before_their_header_was_corrected() {
    let sandbox = two_files(Sandbox::with_cluster(CLUSTER));
    sandbox.ok("data put cohort run1/a.sam run2/b.sam");
    sandbox.ok(&format!("{NIGHT} data:cohort"));
    sandbox.shell("sluice cohort add study run1 run2; sluice cohort update study");
    write_lanes(&sandbox, "run1/a.sam", &[("1", "Ann", 100)]);
    sandbox.ok("data add cohort run1/a.sam --replace");
    sandbox.ok("cohort add study run1 --replace");
    assert_eq!(listed_outputs(&sandbox, "Ann"), [1]);
    sandbox.fails("cohort withdraw study Ann", "earlier versions have a file as LAB7");
    sandbox.ok("cohort withdraw study Ann LAB7");
    assert_eq!(sandbox.ok("cohort ls study")["versions"], json!([]));
}

#[test]
fn a_header_that_cannot_be_read_is_an_error() {
    struct Unreadable;
    impl ReadAt for Unreadable {
        fn read_at(&self, _: u64, _: &mut [u8]) -> sluice_mapreduce::Result<usize> {
            Err(Failure::Input("the disk has failed".into()))
        }
    }
    let registry = Registry::default().with::<sluice_variants::Variants>();
    let failure = registry.search("a.sam", &Unreadable, 100, Sought::Header).unwrap_err();
    assert!(failure.to_string().contains("the disk has failed"), "{failure}");
}

#[test]
fn a_folder_keeps_anothers_reads_without_a_group_in_a_withdrawn_persons_later_file() {
    let sandbox = two_files(Sandbox::new());
    write_lanes(&sandbox, "late.sam", &[("2", "LAB9", 300), ("", "", 400)]);
    added(&sandbox, "run1 run2", "Ann,a.sam, Bob,b.sam,");
    sandbox.ok("cohort withdraw study Ann");
    assert_eq!(added(&sandbox, "late.sam", "Ann,late.sam,2 Bob,late.sam,"), "Bob@200 Bob@400");
}

#[test]
fn a_recorded_line_stays_good_when_a_file_of_the_same_short_name_is_dropped() {
    let sandbox = two_files(Sandbox::with_cluster(CLUSTER));
    write_lanes(&sandbox, "all/run1/S1.sam", &[("1", "LAB1", 300)]);
    write_lanes(&sandbox, "all/run2/S1.sam", &[("1", "LAB2", 400)]);
    sandbox.shell("sluice data adopt cohort $PWD/all --shared");
    night(&sandbox, "Ann,run1/S1.sam, Bob,S1.sam,");
    sandbox.ok("data drop cohort run1/S1.sam");
    assert_eq!(night(&sandbox, "Bob,S1.sam,"), "Bob@400");
    sandbox.ok("run variants --reference reference.fa --sample-sheet sheet data:cohort");
    refused_night(&sandbox, "Other,S1.sam,", "both a dropped file and run2/S1.sam");
}

#[test]
fn the_tasks_of_an_array_apply_a_first_sheet_to_files_that_went_by_their_headers() {
    let sandbox = two_files(Sandbox::new());
    write_lanes(&sandbox, "run2/c.sam", &[("1", "LAB9", 300)]);
    write_lanes(&sandbox, "run2/d.sam", &[("1", "Dan", 400)]);
    sandbox.ok("cohort add study run1 run2");
    write_sheet(&sandbox, "LAB8,a.sam, LAB7,b.sam, Cat,c.sam, Eve,d.sam,");
    for part in 1..=3 {
        sandbox.ok(&format!("cohort add study run1 run2 --sample-sheet sheet --part {part}/3"));
    }
    assert_eq!(updated(&sandbox), "LAB8@100 LAB7@200 Cat@300 Eve@400");
}

#[test]
fn a_known_file_that_is_given_again_is_matched_by_its_path() {
    let sandbox = two_files(Sandbox::new());
    write_lanes(&sandbox, "all/run1/x.sam", &[("1", "LAB1", 300)]);
    write_lanes(&sandbox, "all/run2/x.sam", &[("1", "LAB2", 400)]);
    let lines = "Ann,x.sam, Bob,all/run2/x.sam,";
    added(&sandbox, "all --recursive", lines);
    write_lanes(&sandbox, "all/run1/x.sam", &[("1", "LAB1", 50)]);
    assert_eq!(added(&sandbox, "all --recursive --replace", lines), "Ann@50 Bob@400");
}

#[test]
fn a_withdrawal_doubts_a_header_whose_name_a_relabel_has_corrected_in_another_file() {
    let sandbox = two_files(Sandbox::with_cluster(CLUSTER));
    write_lanes(&sandbox, "c.sam", &[("2", "LAB7", 300)]);
    sandbox.ok("data put cohort run1/a.sam run2/b.sam c.sam");
    sandbox.ok("cohort add study run1 run2 c.sam");
    for (kind, name) in [("data", "cohort"), ("cohort", "study")] {
        write_sheet(&sandbox, "Ann,a.sam,");
        sandbox.ok(&format!("{kind} relabel {name} --sample-sheet sheet"));
        for sample in ["Ann", "LAB7"] {
            sandbox.fails(&format!("{kind} withdraw {name} {sample}"), "whose reads are in c.sam");
        }
        write_sheet(&sandbox, "Ann,c.sam,");
        sandbox.ok(&format!("{kind} relabel {name} --sample-sheet sheet"));
        let withdrawn = sandbox.ok(&format!("{kind} withdraw {name} Ann"));
        assert_eq!(withdrawn["dropped_files"], json!(["a.sam", "c.sam"]));
    }
}

#[test]
fn a_relabel_that_renames_most_files_leaves_the_others_unknown() {
    let sandbox = two_files(Sandbox::new());
    write_lanes(&sandbox, "c.sam", &[("2", "LAB9", 300)]);
    sandbox.ok("cohort add study run1 run2 c.sam");
    write_sheet(&sandbox, "Ann,a.sam, Bob,b.sam,");
    sandbox.ok("cohort relabel study --sample-sheet sheet");
    sandbox.fails("cohort withdraw study Ann", "whose reads are in c.sam");
}

#[test]
fn a_folder_refuses_to_go_back_to_a_header_that_it_has_not_recorded() {
    let sandbox = two_files(Sandbox::new());
    let ids = Vec::from_iter((0..4097).map(|number| number.to_string()));
    let lanes = Vec::from_iter(ids.iter().map(|id| (id.as_str(), "LAB7", 100)));
    write_lanes(&sandbox, "run1/a.sam", &lanes);
    // Of so many groups only the samples are recorded, and nothing if one has none.
    sandbox.shell("sed -i '0,/.SM:LAB7/s///' run1/a.sam");
    added(&sandbox, "run1 run2", "LAB8,a.sam, LAB7,b.sam,");
    sandbox.fails("cohort relabel study --headers", "the header of a.sam is not on record");
    write_sheet(&sandbox, "LAB7,a.sam, LAB8,b.sam,");
    sandbox.ok("cohort relabel study --sample-sheet sheet");
    assert_eq!(updated(&sandbox), "LAB7@100x20485 LAB8@200");
}

#[test]
fn a_corrected_header_needs_no_line_though_a_withdrawn_persons_file_had_that_name() {
    let sandbox = two_files(Sandbox::with_cluster(CLUSTER));
    sandbox.ok("data put cohort run1/a.sam run2/b.sam");
    night(&sandbox, "LAB8,a.sam, LAB7,b.sam,");
    sandbox.ok("data withdraw cohort LAB8");
    write_lanes(&sandbox, "run2/b.sam", &[("2", "LAB7", 200)]);
    sandbox.ok("data add cohort run2/b.sam --replace");
    sandbox.ok(&format!("{NIGHT} data:cohort"));
    assert_eq!(carriers(&sandbox, "data:cohort"), "LAB7@200");
    // Her file, aligned anew, has that header too.
    write_lanes(&sandbox, "run1/a.sam", &[("3", "LAB7", 300)]);
    sandbox.ok("data add cohort run1/a.sam");
    sandbox.fails(&format!("{NIGHT} data:cohort"), "a.sam has reads called LAB7");
}
