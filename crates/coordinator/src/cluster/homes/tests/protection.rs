use super::rig::Rig;

#[test]
fn a_rewritten_batch_has_three_copies_when_the_old_one_goes() {
    let mut rig = Rig::filled(4, 2);
    rig.merge(2);
    assert_eq!(rig.status().copies, 3);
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
