//! Short histories that have broken a promise. Most were shrunk from random ones.

use crate::cluster::Cluster;
use sluice_model::Dataset::Cohort;
use sluice_model::Step::*;
use sluice_model::{Content, FileName, Kind, Order, Person, Step, Way};

const NIGHT: Step = run(Kind::Night);
const RESTORE: Step = GoBack(Way::Restore, 0);

const fn run(kind: Kind) -> Step {
    Run(Order::Over(Cohort, kind))
}

fn adopt(name: u8, content: Content) -> Step {
    Adopt(Cohort, FileName(name), content)
}

#[track_caller]
fn holds(history: &[Step]) {
    if let Err(broken) = sluice_model::play(history, Cluster::new()) {
        panic!("{:?} is broken {}", broken.promise, broken.how);
    }
}

// Losses.

#[test]
fn an_erasure_spares_a_forgotten_subset_of_another_withdrawn_sample() {
    holds(&[
        adopt(2, Content::Ann),
        adopt(3, Content::Bob),
        NIGHT,
        BackUp,
        run(Kind::NightOf(Person::Bob)),
        Withdraw(Cohort, Person::Bob),
        RESTORE,
        Remove(0),
        Settle,
        Withdraw(Cohort, Person::Ann),
    ]);
}

#[test]
fn an_erasure_spares_a_forgotten_subset_of_a_file_that_the_backup_had_dropped() {
    holds(&[
        adopt(2, Content::Ann),
        adopt(3, Content::Bob),
        NIGHT,
        Drop(Cohort, 1),
        BackUp,
        adopt(3, Content::Bob),
        run(Kind::NightOf(Person::Bob)),
        RESTORE,
        Remove(0),
        Settle,
        Withdraw(Cohort, Person::Ann),
    ]);
}

#[test]
fn a_removal_after_a_restore_spares_the_sums_under_a_forgotten_version() {
    holds(&[
        Upload(Cohort, FileName(1), Content::AnnAgain),
        NIGHT,
        BackUp,
        Settle,
        NIGHT,
        NIGHT,
        NIGHT,
        RESTORE,
        Upload(Cohort, FileName(4), Content::Cat),
        AbandonUpload(Cohort, Content::Ann),
        Settle,
        NIGHT,
        Remove(1),
    ]);
}

#[test]
fn the_erasure_of_an_expired_version_spares_the_sums_under_it() {
    holds(&[
        Upload(Cohort, FileName(2), Content::BobTwice),
        NIGHT,
        Drop(Cohort, 1),
        NIGHT,
        Upload(Cohort, FileName(1), Content::BobCatAndDan),
        Upload(Cohort, FileName(2), Content::AnnAgain),
        run(Kind::Count),
        Settle,
        run(Kind::CountOf(Person::Ann)),
        NIGHT,
        Expire(0),
        BackUp,
        NIGHT,
        Expire(3),
        Withdraw(Cohort, Person::Bob),
    ]);
}

#[test]
fn an_expired_subset_outlasts_the_erasure_of_a_file_that_it_never_had() {
    let subset = run(Kind::NightOf(Person::Bob));
    holds(&[
        adopt(0, Content::Ann),
        adopt(1, Content::Bob),
        subset,
        BackUp,
        Expire(0),
        Drop(Cohort, 0),
    ]);
}

#[test]
fn an_expired_version_of_a_dropped_file_outlasts_the_erasure_of_another_of_its_batch() {
    holds(&[
        adopt(0, Content::Ann),
        adopt(1, Content::Bob),
        NIGHT,
        Drop(Cohort, 1),
        NIGHT,
        BackUp,
        Drop(Cohort, 0),
        Expire(0),
        Expire(0),
        Settle,
        WithdrawWithOutputs(Cohort, Person::Bob),
    ]);
}

#[test]
fn a_removal_on_the_winning_side_of_a_clone_spares_the_other_sides_store() {
    holds(&[
        BackUp,
        adopt(0, Content::Ann),
        NIGHT,
        GoBack(Way::Clone, 0),
        adopt(2, Content::Ann),
        NIGHT,
        Drop(Cohort, 0),
        Remove(0),
    ]);
}

#[test]
fn a_readmitted_persons_version_can_be_restored_after_its_expiry() {
    holds(&[
        adopt(0, Content::Cat),
        NIGHT,
        Withdraw(Cohort, Person::Cat),
        Readmit(Cohort, 0),
        BackUp,
        Expire(0),
    ]);
}

#[test]
fn a_withdrawal_spares_the_version_of_another_whose_file_had_the_same_name() {
    holds(&[
        adopt(0, Content::Ann),
        NIGHT,
        adopt(0, Content::Cat),
        Withdraw(Cohort, Person::Cat),
        BackUp,
        Expire(0),
    ]);
}

#[test]
fn a_repeated_withdrawal_spares_an_expired_version_that_had_left_the_person_out() {
    holds(&[
        adopt(0, Content::BobTwice),
        Withdraw(Cohort, Person::Bob),
        adopt(1, Content::Bob),
        NIGHT,
        BackUp,
        Expire(0),
        Withdraw(Cohort, Person::Bob),
    ]);
}

#[test]
fn a_subset_keeps_a_shared_member_through_a_withdrawal_a_merge_and_a_restore() {
    holds(&[
        adopt(0, Content::BobCatAndDan),
        adopt(1, Content::Bob),
        run(Kind::NightOf(Person::Cat)),
        Withdraw(Cohort, Person::Bob),
        NIGHT,
        Tend,
        BackUp,
    ]);
}

#[test]
fn a_subset_keeps_its_dropped_file_through_a_rewrite_and_a_restore() {
    holds(&[
        adopt(0, Content::Ann),
        adopt(1, Content::Bob),
        run(Kind::NightOf(Person::Bob)),
        Withdraw(Cohort, Person::Ann),
        Tend,
        Drop(Cohort, 0),
        BackUp,
    ]);
}

#[test]
fn a_recalled_withdrawal_erases_no_lane_of_the_file_that_it_drops() {
    holds(&[
        adopt(1, Content::BobCatAndDan),
        adopt(4, Content::Ann),
        Withdraw(Cohort, Person::Bob),
        Withdraw(Cohort, Person::Ann),
        Relabel(Cohort, 1, Person::Ann),
        Submit(Order::Over(Cohort, Kind::Night)),
        NIGHT,
        BackUp,
        Withdraw(Cohort, Person::Dan),
        Finish(0),
        RESTORE,
        Remove(0),
    ]);
}

#[test]
fn a_night_that_left_a_late_file_out_is_not_removed_for_its_empty_lane() {
    holds(&[
        adopt(0, Content::Ann),
        Withdraw(Cohort, Person::Ann),
        adopt(1, Content::AnnAgain),
        NIGHT,
        BackUp,
        RunWithSheet(Cohort, Kind::Night, 0, Person::Ann),
        Withdraw(Cohort, Person::Ann),
    ]);
}

#[test]
fn a_withdrawal_spares_an_upload_of_the_losing_side_of_a_clone() {
    holds(&[
        adopt(0, Content::Bob),
        BackUp,
        Upload(Cohort, FileName(1), Content::Ann),
        Withdraw(Cohort, Person::Bob),
        GoBack(Way::Clone, 0),
        NIGHT,
        Restart,
    ]);
}

#[test]
fn a_rolled_back_store_gives_no_member_the_number_of_a_lost_one() {
    holds(&[
        AdoptLazily(Cohort, Content::BobCatAndDan, Content::Bob),
        NIGHT,
        BackUp,
        Withdraw(Cohort, Person::Dan),
        Expire(0),
        adopt(3, Content::Ann),
        NIGHT,
        Settle,
        run(Kind::NightOf(Person::Ann)),
        RunWithSheet(Cohort, Kind::NightOf(Person::Bob), 7, Person::Ann),
        GoBack(Way::Rollback, 0),
        WithdrawWithOutputs(Cohort, Person::Cat),
    ]);
}

#[test]
fn an_erasure_after_a_restore_leaves_a_superseded_member_to_the_trash() {
    holds(&[
        adopt(0, Content::Bob),
        adopt(1, Content::Ann),
        NIGHT,
        BackUp,
        Drop(Cohort, 0),
        NIGHT,
        RESTORE,
        Relabel(Cohort, 0, Person::Cat),
        Withdraw(Cohort, Person::Bob),
        NIGHT,
        Remove(1),
    ]);
}

#[test]
fn a_recalled_erasure_spares_the_undivided_lane_of_a_readmitted_person() {
    let withdrawal = Withdraw(Cohort, Person::Bob);
    holds(&[
        AdoptLazily(Cohort, Content::Bob, Content::Ann),
        BackUp,
        withdrawal,
        Readmit(Cohort, 0),
        RESTORE,
        NIGHT,
        Expire(0),
        withdrawal,
    ]);
}

#[test]
fn a_subset_that_was_accepted_before_the_headers_holds_nobody_else() {
    let adoption = AdoptLazily(Cohort, Content::Ann, Content::Cat);
    holds(&[adoption, run(Kind::CountOf(Person::Cat)), Expire(0), Withdraw(Cohort, Person::Ann)]);
}

#[test]
fn a_recalled_withdrawal_drops_no_file_with_somebody_who_was_readmitted() {
    let withdrawal = Withdraw(Cohort, Person::Bob);
    holds(&[
        adopt(0, Content::AnnAndBob),
        BackUp,
        Withdraw(Cohort, Person::Ann),
        withdrawal,
        BackUp,
        Readmit(Cohort, 0),
        RESTORE,
        withdrawal,
    ]);
}

#[test]
fn an_erasure_spares_others_in_a_merge_that_only_a_lost_history_has_committed() {
    holds(&[
        adopt(2, Content::Ann),
        NIGHT,
        adopt(4, Content::Bob),
        Relabel(Cohort, 0, Person::Eve),
        RunWithSheet(Cohort, Kind::NightOf(Person::Dan), 1, Person::Dan),
        Tend,
        BackUp,
        Settle,
        RESTORE,
        WithdrawWithOutputs(Cohort, Person::Eve),
    ]);
}

#[test]
fn a_rollback_into_a_subset_of_a_replaced_shared_file_spares_its_batch() {
    holds(&[
        adopt(0, Content::BobCatAndDan),
        Submit(Order::Over(Cohort, Kind::NightOf(Person::Dan))),
        adopt(0, Content::Ann),
        NIGHT,
        Withdraw(Cohort, Person::Cat),
        Work(0),
        BackUp,
        Finish(0),
        GoBack(Way::Rollback, 0),
    ]);
}

#[test]
fn a_late_file_that_a_lost_readmission_has_counted_is_erased_by_a_repeat() {
    holds(&[
        adopt(1, Content::Bob),
        adopt(4, Content::Ann),
        Withdraw(Cohort, Person::Bob),
        adopt(0, Content::BobCatAndDan),
        NIGHT,
        BackUp,
        Readmit(Cohort, 0),
        NIGHT,
        WithdrawWithOutputs(Cohort, Person::Cat),
        Settle,
        RESTORE,
        WithdrawWithOutputs(Cohort, Person::Bob),
    ]);
}

#[test]
fn a_restore_that_loses_no_relabel_does_not_make_the_next_one_a_first_sheet() {
    holds(&[
        adopt(2, Content::Bob),
        adopt(0, Content::AnnAgain),
        Relabel(Cohort, 0, Person::Dan),
        BackUp,
        RESTORE,
        run(Kind::Sort),
        adopt(3, Content::Ann),
        adopt(0, Content::BobTwice),
        adopt(2, Content::BobTwice),
        Relabel(Cohort, 7, Person::Eve),
        Withdraw(Cohort, Person::Eve),
    ]);
}

#[test]
fn the_removal_of_a_withdrawn_samples_file_reaches_a_backup_of_another_data_set_of_that_name() {
    holds(&[
        AdoptLazily(Cohort, Content::Bob, Content::Ann),
        Withdraw(Cohort, Person::Ann),
        Relabel(Cohort, 0, Person::Ann),
        BackUp,
        AdoptLazily(Cohort, Content::BobTwice, Content::AnnAgain),
        adopt(1, Content::Bob),
        Withdraw(Cohort, Person::Ann),
        RESTORE,
        adopt(0, Content::Cat),
    ]);
}

#[test]
fn a_file_whose_samples_were_withdrawn_in_different_histories_leaves_a_restored_backup() {
    holds(&[
        adopt(2, Content::AnnAndBob),
        BackUp,
        Withdraw(Cohort, Person::Bob),
        RESTORE,
        Withdraw(Cohort, Person::Ann),
        BackUp,
        Readmit(Cohort, 0),
        RESTORE,
        Withdraw(Cohort, Person::Ann),
    ]);
}

#[test]
fn a_withdrawal_outlasts_its_repeat_in_an_earlier_data_set_of_the_name() {
    holds(&[
        adopt(3, Content::AnnAgain),
        BackUp,
        Withdraw(Cohort, Person::Ann),
        AdoptLazily(Cohort, Content::BobCatAndDan, Content::AnnAgain),
        adopt(0, Content::Cat),
        BackUp,
        Withdraw(Cohort, Person::Cat),
        RunWithSheet(Cohort, Kind::OtherNight, 6, Person::Cat),
        Withdraw(Cohort, Person::Cat),
        GoBack(Way::Restore, 1),
        Withdraw(Cohort, Person::Cat),
    ]);
}

// Wrong answers.

#[test]
fn a_second_data_set_of_a_name_remembers_an_equal_withdrawal() {
    let shared = adopt(0, Content::AnnAndBob);
    let withdrawal = Withdraw(Cohort, Person::Bob);
    holds(&[shared, withdrawal, RemoveDataset(Cohort), shared, BackUp, withdrawal, RESTORE, NIGHT]);
}

#[test]
fn a_shared_file_that_was_away_during_a_withdrawal_is_counted_without_the_person() {
    let shared = adopt(0, Content::AnnAndBob);
    holds(&[shared, NIGHT, Drop(Cohort, 0), Withdraw(Cohort, Person::Bob), shared, NIGHT]);
}

#[test]
fn a_file_that_came_during_a_withdrawal_counts_after_the_readmission() {
    holds(&[
        adopt(0, Content::Ann),
        Withdraw(Cohort, Person::Ann),
        adopt(1, Content::AnnAgain),
        NIGHT,
        Readmit(Cohort, 0),
        NIGHT,
    ]);
}

// Holes in withdrawals.

#[test]
fn a_batch_of_a_file_that_came_back_beside_a_copy_during_its_night_is_erased() {
    let shared = |name| adopt(name, Content::AnnAndBob);
    holds(&[
        shared(0),
        Submit(Order::Over(Cohort, Kind::Night)),
        Drop(Cohort, 0),
        shared(1),
        shared(0),
        Finish(0),
        WithdrawWithOutputs(Cohort, Person::Bob),
    ]);
}

#[test]
fn a_member_that_is_carved_for_a_copy_of_its_file_is_erased() {
    let shared = |name| adopt(name, Content::BobCatAndDan);
    holds(&[
        shared(0),
        NIGHT,
        Drop(Cohort, 0),
        Withdraw(Cohort, Person::Bob),
        shared(1),
        shared(0),
        Restart,
        NIGHT,
        WithdrawWithOutputs(Cohort, Person::Cat),
    ]);
}

#[test]
fn a_night_that_was_accepted_before_a_relabel_does_not_hold_up_the_erasure() {
    holds(&[
        adopt(0, Content::Ann),
        Withdraw(Cohort, Person::Ann),
        adopt(1, Content::AnnAgain),
        Submit(Order::Over(Cohort, Kind::Night)),
        Relabel(Cohort, 0, Person::Dan),
        NIGHT,
        WithdrawWithOutputs(Cohort, Person::Dan),
    ]);
}

#[test]
fn a_night_whose_sheet_gave_a_stored_lane_to_a_withdrawn_person_does_not_hold_up_the_erasure() {
    holds(&[
        adopt(0, Content::AnnAndBob),
        Withdraw(Cohort, Person::Bob),
        NIGHT,
        RunWithSheet(Cohort, Kind::Night, 0, Person::Bob),
        WithdrawWithOutputs(Cohort, Person::Bob),
    ]);
}

#[test]
fn a_recalled_withdrawal_drops_a_file_that_was_hashed_after_an_earlier_one() {
    let adoption = AdoptLazily(Cohort, Content::Cat, Content::AnnAndBob);
    holds(&[
        adoption,
        BackUp,
        Withdraw(Cohort, Person::Bob),
        RESTORE,
        BackUp,
        Withdraw(Cohort, Person::Ann),
    ]);
}

#[test]
fn a_shared_member_that_is_wholly_lost_does_not_hold_up_the_erasure() {
    holds(&[
        adopt(0, Content::AnnAndBob),
        NIGHT,
        LosePileups(0),
        LosePileups(1),
        WithdrawWithOutputs(Cohort, Person::Bob),
    ]);
}

#[test]
fn a_night_that_left_a_late_files_person_out_does_not_hold_up_the_erasure() {
    holds(&[
        adopt(0, Content::Cat),
        Withdraw(Cohort, Person::Cat),
        adopt(1, Content::BobCatAndDan),
        NIGHT,
        Readmit(Cohort, 0),
        NIGHT,
        WithdrawWithOutputs(Cohort, Person::Cat),
    ]);
}

#[test]
fn a_recalled_withdrawal_drops_a_file_under_both_of_its_names() {
    holds(&[adopt(0, Content::Bob), adopt(1, Content::Bob), BackUp, Withdraw(Cohort, Person::Bob)]);
}

#[test]
fn an_expired_output_of_any_kind_is_erased() {
    holds(&[
        adopt(0, Content::Cat),
        run(Kind::Sort),
        Expire(0),
        WithdrawWithOutputs(Cohort, Person::Cat),
    ]);
}

#[test]
fn a_part_that_only_a_lost_leader_knew_of_is_erased() {
    holds(&[
        adopt(0, Content::Cat),
        Submit(Order::Over(Cohort, Kind::Count)),
        Work(0),
        NewLeader,
        Cancel(0),
        Withdraw(Cohort, Person::Cat),
    ]);
}

#[test]
fn a_batch_that_has_lost_one_range_is_erased_in_the_others() {
    holds(&[
        adopt(0, Content::Cat),
        NIGHT,
        LosePileups(0),
        WithdrawWithOutputs(Cohort, Person::Cat),
    ]);
}

#[test]
fn what_a_lost_history_has_put_into_the_trash_is_erased() {
    holds(&[
        adopt(0, Content::Ann),
        BackUp,
        NIGHT,
        Expire(0),
        NIGHT,
        RESTORE,
        Withdraw(Cohort, Person::Ann),
    ]);
}

#[test]
fn a_file_that_was_away_during_a_withdrawal_does_not_bring_its_pileups_back() {
    let bobs = adopt(0, Content::Bob);
    holds(&[bobs, NIGHT, Drop(Cohort, 0), WithdrawWithOutputs(Cohort, Person::Bob), bobs]);
}

#[test]
fn a_recalled_withdrawal_drops_a_file_of_a_data_set_that_was_made_anew_since() {
    holds(&[
        adopt(0, Content::Ann),
        BackUp,
        RemoveDataset(Cohort),
        adopt(1, Content::Ann),
        Withdraw(Cohort, Person::Ann),
    ]);
}

#[test]
fn a_recalled_withdrawal_drops_a_file_that_was_replaced_before_it() {
    holds(&[
        adopt(0, Content::Bob),
        BackUp,
        adopt(0, Content::AnnAndBob),
        Withdraw(Cohort, Person::Bob),
    ]);
}

#[test]
fn a_recalled_withdrawal_spares_the_member_of_a_file_that_came_withheld() {
    holds(&[
        adopt(0, Content::AnnAgain),
        Withdraw(Cohort, Person::Ann),
        adopt(2, Content::Ann),
        NIGHT,
        BackUp,
        NIGHT,
        Withdraw(Cohort, Person::Ann),
        RESTORE,
        Remove(0),
    ]);
}

// Known issues.

#[test]
#[should_panic(expected = "NoRefusal is broken")]
fn a_night_needs_no_relabel_after_a_restore_from_before_its_first_sheet_and_a_withdrawal() {
    holds(&[
        adopt(0, Content::AnnAndBob),
        adopt(0, Content::Bob),
        BackUp,
        AdoptLazily(Cohort, Content::AnnAgain, Content::AnnAndBob),
        Drop(Cohort, 0),
        RunWithSheet(Cohort, Kind::Night, 0, Person::Bob),
        Withdraw(Cohort, Person::Bob),
        RESTORE,
        NIGHT,
    ]);
}

#[test]
#[should_panic(expected = "NoRefusal is broken")]
fn a_night_needs_no_relabel_for_a_file_that_was_away_while_its_sample_got_another_name() {
    holds(&[
        adopt(0, Content::BobCatAndDan),
        Withdraw(Cohort, Person::Bob),
        Withdraw(Cohort, Person::Cat),
        Readmit(Cohort, 0),
        RunWithSheet(Cohort, Kind::Night, 2, Person::Ann),
        adopt(0, Content::Bob),
        Relabel(Cohort, 3, Person::Ann),
        adopt(4, Content::BobCatAndDan),
        NIGHT,
    ]);
}

#[test]
fn a_shared_file_is_not_read_again_when_a_readmitted_sample_is_withdrawn_again() {
    holds(&[
        adopt(1, Content::Cat),
        Withdraw(Cohort, Person::Cat),
        adopt(3, Content::BobCatAndDan),
        NIGHT,
        Withdraw(Cohort, Person::Dan),
        Readmit(Cohort, 2),
        Settle,
        Readmit(Cohort, 1),
        NIGHT,
        Withdraw(Cohort, Person::Dan),
        NIGHT,
    ]);
}
