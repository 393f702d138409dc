//! An export takes out of a cohort only what the data set has given up since the two last agreed on it.

use super::refused_exports::{NIGHT, exported, exported_from};
use super::{carriers, write_sam};

#[test]
fn a_file_that_returns_to_the_folder_stays_until_the_data_set_gives_it_up_again() {
    let sandbox = exported();
    let export = format!("sluice {NIGHT} data:cohort; sluice data export cohort study");
    sandbox.shell(&format!(
        "sluice data withdraw cohort Ann; sluice data drop cohort bea.sam; {export}
         sluice data readmit cohort Ann; sluice cohort readmit study Ann
         sluice cohort add study ann.sam bea.sam; {export}
         sluice cohort add study ann.sam bea.sam; {export}"
    ));
    assert_eq!(carriers(&sandbox, "study"), "Ann@100 Bea@200 Cleo@300");

    sandbox.shell(&format!(
        "sluice data add cohort ann.sam; {export}; sluice data drop cohort ann.sam; {export}"
    ));
    assert_eq!(carriers(&sandbox, "study"), "Bea@200 Cleo@300");
    sandbox.shell(&format!(
        "sluice data import cohort study; sluice data drop cohort bea.sam; {export}"
    ));
    assert_eq!(carriers(&sandbox, "study"), "Cleo@300");
}

#[test]
fn an_export_does_not_replace_a_file_to_which_the_folder_has_gone_back() {
    let sandbox = exported();
    sandbox.shell("mkdir earlier; mv ann.sam earlier");
    write_sam(&sandbox, "ann.sam", &[("Ann", 600)]);
    sandbox.shell(&format!(
        "sluice data add cohort ann.sam --replace; sluice {NIGHT} data:cohort
         sluice data export cohort study; mv earlier/ann.sam .
         sluice cohort add study ann.sam --replace; sluice cohort update study"
    ));
    sandbox.fails("data export cohort study", "has another file called ann.sam");
    assert_eq!(carriers(&sandbox, "study"), "Ann@100 Bea@200 Cleo@300");
}

#[test]
fn an_export_takes_nothing_from_a_study_to_which_some_files_were_moved() {
    let sandbox = exported();
    sandbox.shell(&format!(
        "sluice cohort add other ann.sam bea.sam; sluice cohort update other
         sluice data drop cohort ann.sam bea.sam; sluice {NIGHT} data:cohort"
    ));
    sandbox.fails("data export cohort other", "would take ann.sam out");
    write_sam(&sandbox, "ann.sam", &[("Ann", 600)]);
    sandbox.shell(&format!("sluice data add cohort ann.sam bea.sam; sluice {NIGHT} data:cohort"));
    sandbox.fails("data export cohort other", "has another file called ann.sam");
    assert_eq!(carriers(&sandbox, "other"), "Ann@100 Bea@200");

    sandbox.shell("sluice cohort drop other ann.sam; sluice data export cohort other");
    assert_eq!(carriers(&sandbox, "other"), "Bea@200 Cleo@300 Ann@600");
}

#[test]
fn a_renamed_file_stays_in_the_export_until_its_new_name_has_counts() {
    let sandbox = exported();
    sandbox.shell(
        "mv ann.sam renamed.sam; sluice data drop cohort ann.sam; sluice data add cohort renamed.sam
         sluice data export cohort study",
    );
    assert_eq!(carriers(&sandbox, "study"), "Ann@100 Bea@200 Cleo@300");
    sandbox.ok(&format!("{NIGHT} data:cohort"));
    let dropped = sandbox.ok("data export cohort study")["dropped_files"].clone();
    assert_eq!(dropped, serde_json::json!(["ann.sam"]));
    assert_eq!(carriers(&sandbox, "study"), "Ann@100 Bea@200 Cleo@300");
}

#[test]
fn an_export_undoes_no_relabel_of_files_that_the_data_set_has_renamed() {
    let sandbox = exported();
    sandbox.write("swap.csv", "sample,file\nBea,ann.sam\nAnn,bea.sam\nCleo,cleo.sam\n");
    sandbox.shell(&format!(
        "sluice cohort relabel study --sample-sheet swap.csv; sluice cohort update study
         mv ann.sam one.sam; mv bea.sam two.sam; sluice data drop cohort ann.sam bea.sam
         sluice data add cohort one.sam two.sam; sluice {NIGHT} data:cohort"
    ));
    sandbox.fails("data export cohort study", "would undo what");
    assert_eq!(carriers(&sandbox, "study"), "Bea@100 Ann@200 Cleo@300");
}

#[test]
fn a_restore_does_not_make_a_file_leave_the_export_that_has_since_returned() {
    let sandbox = exported_from("--threads 1");
    let export = format!("sluice {NIGHT} data:cohort; sluice data export cohort study");
    sandbox.shell(&format!(
        "sluice data drop cohort bea.sam; {export}; sluice admin backup backup
         sluice data add cohort bea.sam; {export}"
    ));
    crate::backup::wipe_and_restore(&sandbox, "backup");
    sandbox.shell(&export);
    assert_eq!(carriers(&sandbox, "study"), "Ann@100 Bea@200 Cleo@300");
    sandbox.shell(&format!(
        "sluice data import cohort study; sluice data drop cohort bea.sam; {export}"
    ));
    assert_eq!(carriers(&sandbox, "study"), "Ann@100 Cleo@300");
}

#[test]
fn an_export_names_the_versions_that_may_hold_a_withdrawn_sample_until_they_are_swept() {
    let sandbox = exported();
    let export = format!("sluice {NIGHT} data:cohort; sluice data export cohort study");
    sandbox.shell(&format!(
        "sed -i s/SM:Ann/SM:Anna/ ann.sam; sluice data add cohort ann.sam --replace; {export}
         sluice data withdraw cohort Anna --outputs; sluice {NIGHT} data:cohort"
    ));
    for _ in 0..2 {
        let said = sandbox.shell("sluice data export cohort study 2>&1");
        assert!(said.contains("version 1 of") && said.contains("as Ann,"), "{said}");
        assert!(!said.contains("are erased"), "{said}");
    }
    sandbox.ok("cohort sweep study --keep 1");
    let said = sandbox.shell("sluice data export cohort study 2>&1");
    assert!(!said.contains("may hold"), "{said}");
}
