use super::rig::{Rig, STORE, keys};
use sluice_protocol::{Failure, JobId};
use sluice_slots::Flow;

#[test]
fn a_rewritten_batch_has_three_copies_when_the_old_one_goes() {
    let mut rig = Rig::filled(4, 2);
    rig.merge(2);
    assert_eq!(rig.status().copies, 3);
}

#[test]
fn a_carved_batch_has_three_copies_before_it_is_committed() {
    let mut rig = Rig::filled(4, 2);
    let (flow, originals) = (Flow::Job(JobId(rig.cluster.fresh_id())), rig.store().held().clone());
    rig.cluster.begin_carve(flow, STORE, &keys("marked"), &originals);
    for part in rig.make(flow) {
        assert_eq!(
            rig.workers.iter().filter(|worker| worker.blobs.contains(&part.blob)).count(),
            3
        );
    }
}

fn with_one_full_disk_of_three() -> Rig {
    let mut rig = Rig::filled(3, 3);
    rig.workers[2].disk_bytes = 0;
    rig.wait(1);
    assert_eq!(rig.status().copies, 3);
    rig
}

#[test]
fn an_erasure_does_not_wait_for_room_for_a_third_copy() {
    let mut rig = with_one_full_disk_of_three();
    rig.edit(Vec::new(), vec!["second".into()]);
    rig.merge(2);
    assert_eq!(rig.status().files_to_erase, 0);
    rig.workers[2].disk_bytes = 1 << 40;
    rig.settles_at(3);
}

#[test]
#[should_panic(expected = "a part gets too few copies")]
fn a_merge_that_erases_nothing_waits_for_room_for_its_third_copy() {
    with_one_full_disk_of_three().merge(2);
}

#[test]
fn a_trash_is_not_waited_for_once_its_worker_has_come_back_without_it() {
    let mut rig = Rig::filled(4, 2);
    rig.add_worker(0);
    rig.settles_at(3);
    let trashed = rig.workers.iter().find_map(|worker| worker.trash.first().copied()).unwrap();
    for index in 0..rig.workers.len() {
        rig.workers[index].blobs.remove(&trashed);
        rig.workers[index].trash.clear();
        rig.start(index);
    }
    rig.wait(30);
    assert_eq!(rig.status().lacking_files, 1);
}

#[test]
fn an_erasure_is_pending_on_a_worker_that_lacks_a_disk() {
    let mut rig = Rig::filled(4, 2);
    rig.workers[2].failed_disks = 1;
    rig.start(2);
    rig.edit(Vec::new(), vec!["second".into()]);
    rig.merge(2);
    assert_eq!(rig.status().workers_to_catch_up, ["w2"]);
}

#[test]
fn a_lost_batch_that_nothing_needs_takes_no_copies_from_its_store() {
    let mut rig = Rig::filled(3, 3);
    let lost = rig.store().batches()[1].blobs.clone();
    rig.edit(Vec::new(), vec!["second".into()]);
    for index in 0..rig.workers.len() {
        rig.workers[index].blobs.retain(|blob| lost.iter().all(|part| part.blob != *blob));
        rig.start(index);
    }
    assert_eq!(rig.status().copies, 3);
    rig.edit(vec![super::rig::file("second")], Vec::new());
    assert_eq!(rig.status().copies, 0, "now a file needs it");
}

#[test]
fn a_question_waits_for_a_successor_if_all_workers_leave_the_leader() {
    let mut rig = Rig::filled(4, 2);
    let blob = rig.append("third")[1].blob;
    (0..rig.workers.len()).for_each(|index| rig.stop(index));
    rig.wait(10);
    assert_eq!(rig.cluster.failure_for_lack_of(blob, 1), None);
    rig.wait(5);
    assert!(matches!(rig.cluster.failure_for_lack_of(blob, 1), Some(Failure::Retryable(_))));
}

#[test]
fn a_blob_is_sent_by_a_slow_holder_only_if_all_are_slow() {
    let mut rig = Rig::filled(4, 2);
    let blob = rig.append("third")[1].blob;
    rig.wait(10);
    let holders = rig.cluster.replicas.holders(blob).to_vec();
    let other = rig.cluster.workers.ids().find(|id| !holders.contains(id)).unwrap();
    for (slow, senders) in [(0, &holders[1..]), (1, &holders[2..]), (2, &holders[..])] {
        rig.cluster.note_straggler(holders[slow]);
        assert_eq!(Vec::from_iter(rig.cluster.senders_to(blob, other)), senders);
    }
}

#[test]
fn the_third_copy_of_an_earlier_batch_waits_for_no_nights_commit() {
    let mut rig = Rig::filled(3, 3);
    rig.stop(2);
    let earlier = rig.append("earlier");
    let inputs = vec![sluice_protocol::Input::Dataset("cohort".into())];
    let spec =
        sluice_protocol::JobSpec::new("night", sluice_protocol::Program::new("job", ""), inputs);
    rig.change(sluice_catalog::Change::Submit { spec: spec.into(), unix_ms: 0 });
    rig.start(2);
    rig.makers = 3;
    rig.append_for("tonight", Some(JobId(1)));
    rig.wait(crate::tuning::MAX_WAIT_FOR_ROUNDS.as_secs() / 2);
    assert!(earlier.iter().all(|part| rig.workers[2].blobs.contains(&part.blob)));
}
