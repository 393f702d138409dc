//! Each kind of item, moved between two workers, and damaged at either.

use crate::probe::Gate;
use crate::script::*;
use sluice_protocol::*;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

const LOST: MapOutputId = MapOutputId(10);

fn segments(map_output: &MapOutput) -> Vec<Item> {
    let item = |&Segment { partition, bytes, .. }| Item::Segment {
        job: JOB,
        map_output: map_output.id,
        partition,
        bytes,
    };
    map_output.segments.iter().map(item).collect()
}

/// Makes blob 20, with these lines, which ascend and come before `m`.
async fn make_blob(rig: &Rig, leader: &mut Leader, text: &str) -> Item {
    leader.map(rig.task(1, text)).await.unwrap();
    leader.flush(10, &[1]).await.unwrap();
    let part = leader.reduce(20, 0, &[10]).await.unwrap();
    Item::Blob { blob: part.blob, bytes: part.bytes, hash: part.hash }
}

#[tokio::test]
async fn segments_may_come_twice_and_a_damaged_one_is_forgotten() {
    let (mapper, reducer) = (Rig::start().await, Rig::start().await);
    let (mut from, mut to) = (mapper.session().await, reducer.session().await);
    from.map(mapper.task(1, "fig\npear\n")).await.unwrap();
    let items = segments(&from.flush(10, &[1]).await.unwrap());
    from.transfer(&mut to, &items).await;
    flip_a_bit(&reducer.scratch_files("inbox")[0]);
    assert_eq!(to.reduce(20, 0, &[10]).await, Err(Failure::LostSegment(LOST)));

    drop(to);
    let mut to = reducer.session().await;
    assert_eq!(to.inventory.jobs[0].received, [(LOST, 1)]);
    from.transfer(&mut to, &items).await;
    to.map(reducer.task(2, "plum\n")).await.unwrap();
    to.flush(11, &[2]).await.unwrap();
    to.reduce(21, 0, &[10]).await.unwrap();
    to.reduce(22, 1, &[10, 11]).await.unwrap();
    assert_eq!([reducer.blob(21), reducer.blob(22)], ["fig\n", "pear\nplum\n"]);
}

#[tokio::test]
async fn a_blob_is_copied_but_a_damaged_one_is_dropped_instead() {
    let (first, second) = (Rig::start().await, Rig::start().await);
    let (mut from, mut to) = (first.session().await, second.session().await);
    let text: String = (0..100_000).map(|line| format!("{line:06}\n")).collect();
    let item = make_blob(&first, &mut from, &text).await;
    for _ in 0..2 {
        from.transfer(&mut to, std::slice::from_ref(&item)).await;
    }
    flip_a_bit(&first.path("dir/blobs/20"));
    from.may_lose = Some(BlobId(20));
    assert_eq!(from.fail_to_transfer(&to, item).await, Failure::LostBlob(BlobId(20)));
    assert!(second.blob(20) == text);
    drop(from);
    let inventory = first.session().await.inventory;
    assert!(inventory.blobs.is_empty() && inventory.jobs[0].parts.is_empty());
}

#[tokio::test]
async fn a_loss_is_reported_apart_from_its_reader_and_so_is_a_copy_that_reads_well_again() {
    let (first, second) = (Rig::start().await, Rig::start().await);
    let (mut from, to) = (first.session().await, second.session().await);
    let item = make_blob(&first, &mut from, "aa\ncc\n").await;
    let sound = fs::read(first.path("dir/blobs/20")).unwrap();
    flip_a_bit(&first.path("dir/blobs/20"));
    from.may_lose = Some(BlobId(20));
    from.fail_to_transfer(&to, item).await;
    assert_eq!(from.lost, [BlobId(20)]);
    drop(from);
    let mut from = first.session().await;
    assert_eq!(from.inventory.damaged, [BlobId(20)]);
    fs::write(first.path("dir/damaged/20"), sound).unwrap();
    assert_eq!(from.hear().await, Some(ToLeader::FoundBlob(BlobId(20))));
    assert_eq!(first.blob(20), "aa\ncc\n");
}

#[tokio::test]
async fn a_mapper_reads_across_blobs_and_remote_ranges_and_asks_for_the_rest() {
    let (holder, mapper) = (Rig::start().await, Rig::start().await);
    let (mut from, mut to) = (holder.session().await, mapper.session().await);
    let whole = holder.task(1, "aa\nbb\ncc\ndd\n");
    make_blob(&mapper, &mut to, "aa\ncc\n").await;
    let source = Source::Blobs(vec![(BlobId(20), ContentHash::of(b"aa\ncc\n"), vec![0..3, 6..9])]);
    let task =
        |attempt| MapTask { attempt: AttemptId(attempt), source: source.clone(), ..whole.clone() };
    let remote_range = |range| {
        [Item::RemoteRange {
            job: JOB,
            file: 0,
            content: whole.content,
            file_bytes: 12,
            source: whole.source.clone(),
            range,
        }]
    };

    assert_eq!(to.map(task(2)).await, Err(Failure::NotLocal(3)));
    from.transfer(&mut to, &remote_range(2..7)).await;
    assert_eq!(to.map(task(3)).await, Err(Failure::NotLocal(9)));
    flip_a_bit(&mapper.scratch_files("remote-range")[0]);
    assert_eq!(to.map(task(4)).await, Err(Failure::NotLocal(3)));
    from.transfer(&mut to, &[remote_range(3..6), remote_range(9..12)].concat()).await;
    let of_another_copy = MapTask { content: ContentId(1), ..task(7) };
    assert_eq!(to.map(of_another_copy).await, Err(Failure::NotLocal(3)));
    to.map(task(5)).await.unwrap();
    to.flush(11, &[5]).await.unwrap();
    to.reduce(21, 0, &[11]).await.unwrap();
    assert_eq!(mapper.blob(21), "aa\nbb\ncc\ndd\n");

    flip_a_bit(&mapper.path("dir/blobs/20"));
    to.may_lose = Some(BlobId(20));
    assert_eq!(to.map(task(6)).await, Err(Failure::LostBlob(BlobId(20))));
    holder.task(1, "changed\n");
    let [item] = remote_range(0..3);
    assert!(matches!(from.fail_to_transfer(&to, item).await, Failure::Fatal(_)));
}

#[tokio::test]
async fn a_premerged_run_stands_in_only_for_a_reduce_that_names_all_of_its_segments() {
    let (mapper, reducer) = (Rig::start().await, Rig::start().await);
    let (mut from, mut to) = (mapper.session().await, reducer.session().await);
    let (ids, mut emitted): (Vec<u64>, _) = ((100..170).collect(), RecordTotals::default());
    for &id in &ids {
        from.map(mapper.task(id, &format!("a{id}\n"))).await.unwrap();
        let map_output = from.flush(id, &[id]).await.unwrap();
        emitted += map_output.segments[0].totals;
        from.transfer(&mut to, &segments(&map_output)).await;
    }
    let lines = |ids: &[u64]| ids.iter().map(|id| format!("a{id}\n")).collect::<String>();
    while reducer
        .scratch_files("run")
        .iter()
        .all(|run| run.metadata().is_ok_and(|it| it.len() == 0))
    {
        tokio::task::yield_now().await;
    }
    to.reduce(20, 0, &ids[1..]).await.unwrap();
    assert_eq!(reducer.blob(20), lines(&ids[1..]));

    // With the first of its segments damaged, only the pre-merged run can give the right answer.
    let inbox =
        std::fs::File::options().write(true).open(&reducer.scratch_files("inbox")[0]).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&inbox, b"spoilt", 0).unwrap();
    assert_eq!(to.reduce(21, 0, &ids).await.unwrap().totals, emitted);
    assert_eq!(reducer.blob(21), lines(&ids));
}

#[tokio::test]
async fn the_scrub_leaves_the_disk_to_a_transfer_and_then_finds_the_damage() {
    let rig = Rig::start().await;
    let mut leader = rig.session().await;
    make_blob(&rig, &mut leader, "aa\ncc\n").await;
    let (transfer, items) = (TransferId(1), vec![Item::Filler { bytes: 1 }]);
    let never_called = Prepare {
        transfer,
        end: End::Receiver,
        dial: None,
        ticket: Ticket([1; 32]),
        peer: None,
        items,
        behind: None,
        resumes: None,
        pace: None,
    };
    leader.send(FromLeader::Transfer(TransferOrder::Prepare(never_called)));
    leader.settle().await;
    flip_a_bit(&rig.path("dir/blobs/20"));

    // The scrub wakes every 5 to 15 s.
    let heard = tokio::time::timeout(Duration::from_secs(16), leader.hear()).await;
    assert!(heard.is_err(), "{heard:?}");
    leader.send(FromLeader::Transfer(TransferOrder::Abort(transfer)));
    assert!(matches!(leader.hear().await, Some(ToLeader::LostBlob(BlobId(20)))));
}

#[tokio::test]
async fn the_scrub_leaves_the_disk_to_a_delivery_and_then_finds_the_damage() {
    let mut rig = Rig::start().await;
    let mut leader = rig.session().await;
    let Item::Blob { blob, hash, .. } = make_blob(&rig, &mut leader, "aa\ncc\n").await else {
        unreachable!()
    };
    rig.flags += " --storage-behind-switch";
    rig.restart().await;
    let mut leader = rig.session().await;
    let staged = rig.path(".sluice-staging/part");
    fs::create_dir(staged.parent().unwrap()).unwrap();
    fs::File::create(&staged).unwrap().set_permissions(Permissions::from_mode(0o666)).unwrap();
    let target = Target::File(Secret(staged.to_str().unwrap().into()));
    let step = ExportStep::Write { target, offset: 0, ends_file: true, expected: None };
    let format = "tsv".into();
    let setup = ExportSetup { kind: "probe".into(), format, ..ExportSetup::default() }.into();
    leader.send(FromLeader::Export(Box::new(ExportOrder {
        number: 1,
        setup,
        step,
        blob,
        hash,
        batches: None,
        user: "ada".into(),
        answer_room: 0,
    })));
    // The delivery lasts for as long as it gets no slot.
    let heard = leader.hear().await;
    let Some(ToLeader::BorrowForStorage { number, .. }) = heard else { panic!("{heard:?}") };
    flip_a_bit(&rig.path("dir/blobs/20"));

    let heard = tokio::time::timeout(Duration::from_secs(16), leader.hear()).await;
    assert!(heard.is_err(), "{heard:?}");
    let until = sluice_wire::now() + Duration::from_secs(60);
    leader.send(FromLeader::Loan(number, Loan::Prepared(TransferId(1))));
    leader.send(FromLeader::Transfer(TransferOrder::Grant(TransferId(1), until)));
    while !matches!(leader.hear().await.unwrap(), ToLeader::LostBlob(BlobId(20))) {}
}

/// A task that waits at a gate plays one whose read hangs, and a flipped bit shows who reads next.
#[tokio::test]
async fn the_worker_itself_reads_the_blob_of_a_task_that_was_stopped() {
    let rig = Rig::start().await;
    let (mut leader, gate) = (rig.session().await, Gate::new(rig.root.path()));
    // By then the scrub has found the store empty, and rests for an hour.
    tokio::time::sleep(Duration::from_secs(16)).await;
    let line = gate.line("a-map");
    gate.open();
    let Item::Blob { blob, bytes, hash } = make_blob(&rig, &mut leader, &line).await else {
        unreachable!()
    };
    gate.shut();
    let source = Source::Blobs(vec![(blob, hash, std::iter::once(0..bytes).collect())]);
    leader.send(FromLeader::Map(JOB, MapTask { source, ..rig.task(2, &line) }));
    gate.reached().await;
    flip_a_bit(&rig.path("dir/blobs/20"));
    leader.send(FromLeader::Abandon(JOB, AttemptId(2)));
    while leader.hear().await.unwrap() != ToLeader::LostBlob(blob) {}
}
