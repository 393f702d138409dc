//! Which ordinary files a worker will read and list.

use crate::probe::Gate;
use crate::script::*;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use sluice_protocol::*;
use std::fs;
use std::os::unix::fs::{FileExt, symlink};

#[tokio::test]
async fn a_job_reads_under_the_roots_but_never_the_workers_own_files() {
    let rig = Rig::start().await;
    let mut leader = rig.session().await;
    let outside = tempfile::NamedTempFile::new().unwrap();
    symlink(outside.path(), rig.path("way-out")).unwrap();
    symlink(rig.path("dir/lock"), rig.path("way-in")).unwrap();
    rustix::fs::mkfifoat(CWD, rig.path("pipe"), rustix::fs::Mode::RWXU).unwrap();
    fs::create_dir(rig.path("dir/inside")).unwrap();
    let refused = [
        (outside.path().to_owned(), "outside"),
        (rig.path("way-out"), "outside"),
        (rig.path("dir/lock"), "own files"),
        (rig.path("way-in"), "own files"),
        (rig.path("dir/inside/../lock"), "own files"),
        (rig.path("pipe"), "not a regular file"),
    ];
    for (attempt, (path, why)) in (1..).zip(refused) {
        let result = leader.map(task_over(attempt, &path)).await;
        let kind = if why == "outside" { Failure::OutsideRoots } else { Failure::Fatal };
        assert!(
            matches!(&result, Err(it) if *it == kind(it.to_string()) && it.to_string().contains(why)),
            "{path:?}: {result:?}"
        );
    }
    fs::write(rig.path("dir/inside/data"), "fig\n").unwrap();
    leader.map(task_over(9, &rig.path("dir/inside/data"))).await.unwrap();
}

#[tokio::test]
async fn input_under_an_empty_or_missing_root_is_late_and_no_wrong_path() {
    let rig = Rig::start().await;
    let mut leader = rig.session().await;
    let (root, file) = (rig.path("dir/inside"), rig.path("dir/inside/data"));
    fs::create_dir(&root).unwrap();
    fs::write(&file, "fig\n").unwrap();
    let [first, second, third] = [1, 2, 3].map(|attempt| task_over(attempt, &file));
    fs::rename(&file, root.join("other")).unwrap();
    assert!(matches!(leader.map(first).await, Err(Failure::Unreadable(_))));
    fs::remove_file(root.join("other")).unwrap();
    let result = leader.map(second).await;
    assert!(matches!(&result, Err(Failure::Outage(why)) if why.contains("empty")), "{result:?}");
    fs::remove_dir(&root).unwrap();
    let result = leader.map(third).await;
    assert!(matches!(&result, Err(Failure::Outage(why)) if why.contains("missing")), "{result:?}");
}

#[tokio::test]
async fn a_home_folder_that_has_only_hidden_files_is_no_bare_mount_point() {
    let rig = Rig::start().await;
    let mut leader = rig.session().await;
    let (home, file) = (rig.path("dir/inside/ada"), rig.path("dir/inside/ada/data"));
    fs::create_dir_all(&home).unwrap();
    fs::write(&file, "fig\n").unwrap();
    let [first, second] = [1, 2].map(|attempt| task_over(attempt, &file));
    fs::remove_file(&file).unwrap();
    fs::write(home.join(".keep"), "").unwrap();
    assert!(matches!(leader.map(first).await, Err(Failure::Outage(_))));
    fs::write(home.join(".profile"), "umask 077\n").unwrap();
    let result = leader.map(second).await;
    assert!(matches!(result, Err(Failure::Unreadable(_))), "{result:?}");
}

#[tokio::test]
async fn input_that_changes_before_or_during_a_map_is_fatal() {
    let rig = Rig::start().await;
    let (mut leader, gate) = (rig.session().await, Gate::new(rig.root.path()));
    let changed = |failure: &Failure| match failure {
        Failure::Fatal(text) => text.contains("input-1 has changed"),
        _ => false,
    };
    let task = rig.task(1, "fig\n");
    fs::write(rig.path("input-1"), "figs\n").unwrap();
    assert!(changed(&leader.map(task.clone()).await.unwrap_err()));
    fs::remove_file(rig.path("input-1")).unwrap();
    assert!(matches!(leader.map(task).await, Err(Failure::Unreadable(_))));

    leader.send(FromLeader::Map(JOB, rig.task(1, &gate.line("map"))));
    gate.reached().await;
    fs::File::open(rig.path("input-1")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    gate.open();
    assert!(
        matches!(leader.hear().await, Some(ToLeader::Failed(JOB, _, failure)) if changed(&failure))
    );
}

#[tokio::test]
async fn input_that_is_rewritten_between_two_maps_is_not_read_though_it_keeps_its_length_and_time()
{
    let rig = Rig::start().await;
    let (mut leader, task) = (rig.session().await, rig.task(1, "fig\n"));
    std::thread::sleep(std::time::Duration::from_millis(30));
    leader.map(task.clone()).await.unwrap();
    let file = fs::File::options().write(true).open(rig.path("input-1")).unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(b"p", 0).and_then(|()| file.set_modified(modified)).unwrap();
    let again = leader.map(MapTask { attempt: AttemptId(2), ..task }).await;
    assert!(
        matches!(&again, Err(Failure::OtherFile(why)) if why.contains("has changed")),
        "{again:?}"
    );
}

#[tokio::test]
async fn a_listing_has_the_data_files_and_nothing_from_beyond_the_roots() {
    let rig = Rig::start().await;
    let mut leader = rig.session().await;
    fs::create_dir_all(rig.path("reads/deep")).unwrap();
    for (name, last) in [("a.bam", 0), ("a.bam.bai", 0), (".hidden", 0), ("deep/b.bam", 1)] {
        fs::write(rig.path("reads").join(name), [&[7; 20_000][..], &[last]].concat()).unwrap();
    }
    symlink("a.bam", rig.path("reads/c.bam")).unwrap();
    let found = leader.list("reads").await.unwrap();
    assert_eq!(
        found.iter().map(|file| &*file.name).collect::<Vec<_>>(),
        ["a.bam", "c.bam", "deep/b.bam"]
    );
    assert!(found[0].hash == found[1].hash && found[0].hash != found[2].hash);
    assert_eq!(leader.list(rig.path("reads").to_str().unwrap()).await.as_ref(), Ok(&found));
    assert_eq!(leader.list(".").await.unwrap().len(), 3, "the worker's own folder is left out");

    assert_eq!(leader.list("missing").await, Ok(Vec::new()));
    // A folder that cannot be looked at is not taken for one that is missing.
    symlink("loop", rig.path("loop")).unwrap();
    for folder in ["reads/..", "/", "dir", "loop"] {
        assert!(leader.list(folder).await.is_err(), "{folder} was listed");
    }
    // Nor is what cannot be opened taken for a fault of the storage, which would be waited for.
    ["loops", "sockets"].iter().for_each(|it| fs::create_dir(rig.path(it)).unwrap());
    symlink("loop", rig.path("loops/loop")).unwrap();
    std::os::unix::net::UnixListener::bind(rig.path("sockets/s")).unwrap();
    for folder in ["loops", "sockets", "reads/a.bam", &"long".repeat(100)] {
        assert!(leader.list(folder).await.is_err(), "{folder} was listed");
    }
    symlink("/etc", rig.path("reads/way-out")).unwrap();
    assert!(leader.list("reads").await.unwrap_err().contains("outside"));
}

/// Makes a system call fail with `EIO` in this thread, and in those that it starts from now on.
fn break_call(call: libc::c_long) {
    use libc::*;
    let step = |code: u32, k, jf| sock_filter { code: code as u16, jt: 0, jf, k };
    let mut steps = [
        step(BPF_LD | BPF_W | BPF_ABS, 0, 0),
        step(BPF_JMP | BPF_JEQ | BPF_K, call as u32, 1),
        step(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EIO as u32, 0),
        step(BPF_RET | BPF_K, SECCOMP_RET_ALLOW, 0),
    ];
    let filter = sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    rustix::thread::set_no_new_privs(true).unwrap();
    // SAFETY: The filter and its steps outlive the call, in which the kernel copies them.
    assert_eq!(unsafe { prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER as c_ulong, &filter) }, 0);
}

#[test]
fn a_worker_whose_storage_fails_in_a_listing_is_absent_like_one_without_the_mount() {
    let calls = [
        libc::SYS_getdents64,
        libc::SYS_readlinkat,
        libc::SYS_pread64,
        // The roots are resolved with this one, and the folder is not.
        #[cfg(target_arch = "x86_64")]
        libc::SYS_readlink,
    ];
    for call in calls {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let rig = runtime.block_on(Rig::start());
        let mut leader = runtime.block_on(rig.session());
        fs::create_dir(rig.path("reads")).unwrap();
        fs::write(rig.path("reads/a.bam"), "reads").unwrap();
        let folder = rig.path("reads").display().to_string();
        let (options, shared) = (AdoptOptions::default(), Some(vec![folder.clone()]));
        let list = async {
            break_call(call);
            leader.send(FromLeader::List(3, folder, options, shared, "ada".into()));
            let mut why = String::new();
            loop {
                match leader.hear().await.unwrap() {
                    ToLeader::Unmounted((3, said)) => why = said,
                    ToLeader::Listed(3, found) => break assert_eq!(found, Ok(Vec::new())),
                    _ => {}
                }
            }
            assert!(why.contains("os error 5"), "{why}");
        };
        // This thread stays sound, so that it can remove the folder.
        std::thread::scope(|scope| _ = scope.spawn(|| runtime.block_on(list)));
    }
}

#[tokio::test]
async fn a_folder_that_is_swapped_for_a_link_during_a_listing_reveals_no_name() {
    let rig = Rig::start().await;
    let mut leader = rig.session().await;
    for folder in ["ada/secret", "eve/own"] {
        fs::create_dir_all(rig.path(folder)).unwrap();
    }
    let (own, link) = (rig.path("eve/own"), rig.path("eve/.link"));
    symlink(rig.path("ada"), &link).unwrap();
    let (_swapping, ended) = std::sync::mpsc::channel::<()>();
    std::thread::spawn(move || {
        while ended.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty) {
            _ = renameat_with(CWD, &own, CWD, &link, RenameFlags::EXCHANGE);
        }
    });
    let (eve, mut outcomes) = (rig.path("eve").display().to_string(), [0, 0]);
    while outcomes.iter().any(|count| *count < 1000) {
        let found = leader.list_within("eve", Some(vec![eve.clone()])).await;
        assert!(!format!("{found:?}").contains("secret"), "{found:?}");
        outcomes[usize::from(found.is_ok())] += 1;
    }
}

fn examine(question: Question) -> FromLeader {
    FromLeader::Examine(Examination { number: 0, folders: None, questions: vec![question] })
}

fn to_hash(listed: PlainFile) -> sluice_protocol::CopyToHash {
    sluice_protocol::CopyToHash { listed, name: "text".into() }
}

/// A task over all of a file that is listed as an unproved copy, and that listing.
fn unproved(rig: &Rig, attempt: u64, text: &str) -> (MapTask, PlainFile) {
    let task = rig.task(attempt, text);
    let Source::Plain(listed, _) = task.source.clone() else { unreachable!() };
    (MapTask { source: Source::Unproved(listed.clone()), ..task }, listed)
}

#[tokio::test]
async fn the_maps_of_an_unproved_copy_hash_it_in_any_order() {
    let rig = Rig::start().await;
    let (mut leader, text) = (rig.session().await, "fig\n".repeat(200_000));
    let (whole, listed) = unproved(&rig, 1, &text);
    let part = |attempt, range| MapTask {
        attempt: AttemptId(attempt),
        split: Split { file: 0, range },
        ..whole.clone()
    };
    leader.map(part(1, 500_001..800_000)).await.unwrap();
    leader.map(part(2, 0..100_000)).await.unwrap();
    leader.send(FromLeader::Map(JOB, part(3, 100_000..500_001)));
    let hashed = HashedCopy {
        found: listed.clone(),
        listed,
        bytes: 800_000,
        hash: ContentHash::of(text.as_bytes()),
        id: None,
        inspection: Default::default(),
    };
    let Some(ToLeader::HashedCopy(heard)) = leader.hear().await else { panic!("it is not hashed") };
    // The thread that goes over the earlier splits may be the first to find it whole, and that also tells the file's id.
    assert_eq!(HashedCopy { id: None, ..heard }, hashed);
}

#[tokio::test]
async fn an_unproved_copy_that_is_touched_is_neither_counted_nor_taken_for_what_was_listed() {
    let rig = Rig::start().await;
    let (mut leader, gate) = (rig.session().await, Gate::new(rig.root.path()));
    let (task, listed) = unproved(&rig, 1, &gate.line("map"));
    leader.send(FromLeader::Map(JOB, task.clone()));
    gate.reached().await;
    let file = fs::File::options().write(true).open(&listed.path).unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(b"x", 0).and_then(|()| file.set_modified(modified)).unwrap();
    gate.open();
    assert!(matches!(leader.hear().await, Some(ToLeader::Failed(..))));
    leader.send(FromLeader::Map(JOB, MapTask { attempt: AttemptId(2), ..task }));
    let Some(ToLeader::HashedCopy(copy)) = leader.hear().await else { panic!("it is not hashed") };
    assert!(matches!(leader.hear().await, Some(ToLeader::Failed(_, _, Failure::Touched(_)))));
    assert_eq!(copy.hash, ContentHash::of(&fs::read(&listed.path).unwrap()));
    assert!(copy.listed == listed && copy.found != listed);
}

#[tokio::test]
async fn a_copy_whose_ctime_has_moved_may_have_been_written_whatever_was_read_of_it() {
    let rig = Rig::start().await;
    let mut leader = rig.session().await;
    for (attempt, first_byte) in [(1, b"f"), (2, b"x")] {
        let (task, listed) = unproved(&rig, attempt, &"fig\n".repeat(500_000));
        leader.map(MapTask { split: Split { file: 0, range: 0..1000 }, ..task }).await.unwrap();
        let file = fs::File::options().write(true).open(&listed.path).unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();
        file.write_all_at(first_byte, 0).and_then(|()| file.set_modified(modified)).unwrap();
        leader.send(examine(Question::Proof(to_hash(listed))));
        let copy = loop {
            if let ToLeader::HashedCopy(copy) = leader.hear().await.unwrap() {
                break copy;
            }
        };
        assert_ne!(copy.found, copy.listed);
        assert_eq!(leader.hear().await, Some(ToLeader::Examined(0, vec![Finding::Proof])));
    }
}

#[tokio::test]
async fn a_copy_whose_ctime_has_moved_may_have_been_written_also_after_a_restart() {
    let mut rig = Rig::start().await;
    let mut leader = rig.session().await;
    // The chunks before this split are never read.
    let split = Split { file: 0, range: 1_000_000..1_001_000 };
    for (attempt, byte) in [(1, b"f"), (2, b"x")] {
        let (task, listed) = unproved(&rig, attempt, &"fig\n".repeat(500_000));
        leader.map(MapTask { split: split.clone(), ..task }).await.unwrap();
        rig.restart().await;
        leader = rig.session().await;
        let file = fs::File::options().write(true).open(&listed.path).unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();
        file.write_all_at(byte, 1_000_004).and_then(|()| file.set_modified(modified)).unwrap();
        leader.send(examine(Question::Proof(to_hash(listed))));
        let copy = loop {
            if let ToLeader::HashedCopy(copy) = leader.hear().await.unwrap() {
                break copy;
            }
        };
        assert_ne!(copy.found, copy.listed);
        assert_eq!(leader.hear().await, Some(ToLeader::Examined(0, vec![Finding::Proof])));
    }
}

#[tokio::test]
async fn a_copy_on_which_a_drain_relies_is_read_and_so_its_rot_is_found() {
    let rig = Rig::start().await;
    let (mut leader, hash) = (rig.session().await, Some(ContentHash::of(b"fig\n")));
    for (number, content, verdict) in
        [(1, "fig\n", CopyState::Read), (2, "fog\n", CopyState::Differs)]
    {
        let (_, listed) = unproved(&rig, number, content);
        let mut look = async |drain| {
            let copy = AdoptedCopy { listed: listed.clone(), bytes: 4, hash, drain };
            leader.send(examine(Question::Soundness(copy)));
            match leader.hear().await {
                Some(ToLeader::Examined(_, found))
                    if let [Finding::Soundness(state)] = found[..] =>
                {
                    state
                }
                other => panic!("{other:?}"),
            }
        };
        assert_eq!(look(None).await, CopyState::Unchanged);
        let read = async {
            while look(Some((1, 0))).await == CopyState::Unchanged {
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, read).await.expect("the copy is never read");
        assert_eq!(look(Some((1, 0))).await, verdict);
        assert_ne!(look(Some((1, 1))).await, CopyState::Read, "a later drain rests on an old read");
    }
}

/// Rot moves no time, so to a worker it looks as if the catalog had the times of the rotten copy.
#[tokio::test]
async fn a_copy_that_has_rotted_is_never_counted() {
    let rig = Rig::start().await;
    let (mut leader, text) = (rig.session().await, "fig\n".repeat(100_000));
    let mut adopted = async |attempt, content: &str| {
        let (task, listed) = unproved(&rig, attempt, content);
        let source = Source::Adopted(listed, ContentHash::of(text.as_bytes()));
        let first = leader.map(MapTask { source: source.clone(), ..task.clone() }).await;
        let again = MapTask { source, attempt: AttemptId(attempt + 1), ..task };
        (first.map(drop), leader.map(again).await.map(drop))
    };
    let rotten = format!("{}fog\n", &text[4..]);
    // The worker has the hashes of the chunks only the second time.
    let is_lost =
        |it| matches!(it, (Err(_), Err(Failure::Input(why))) if why.contains("has changed"));
    assert!(is_lost(adopted(1, &rotten).await));
    assert_eq!(adopted(3, &text).await, (Ok(()), Ok(())));
    assert!(is_lost(adopted(5, &rotten).await));
}

#[tokio::test]
async fn a_copy_whose_time_is_set_under_a_map_is_hashed_again_and_counts_only_if_it_is_the_same() {
    for (is_hashed, is_written) in [(true, false), (true, true), (false, false)] {
        let rig = Rig::start().await;
        let (mut leader, gate) = (rig.session().await, Gate::new(rig.root.path()));
        let text = gate.line("map");
        let (mut task, listed) = unproved(&rig, 1, &text);
        if is_hashed {
            task.source = Source::Adopted(listed.clone(), ContentHash::of(text.as_bytes()));
        }
        leader.send(FromLeader::Map(JOB, task.clone()));
        gate.reached().await;
        let file = fs::File::options().write(true).open(&listed.path).unwrap();
        file.write_all_at(if is_written { b"x" } else { b"" }, 0).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        gate.open();
        let Some(ToLeader::Failed(_, _, failure)) = leader.hear().await else {
            panic!("it counts")
        };
        assert!(matches!(failure, Failure::Damaged(_)), "{failure:?}");
        if is_hashed {
            let again = leader.map(MapTask { attempt: AttemptId(2), ..task }).await.map(drop);
            assert!(matches!(
                (is_written, again),
                (false, Ok(())) | (true, Err(Failure::Input(_)))
            ));
        }
    }
}
