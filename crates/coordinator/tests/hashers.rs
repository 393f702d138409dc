//! How an adoption does without some of its workers, in scenarios told to a whole leader.

mod rig;

use rig::{happen, hello};
use sluice_coordinator::{Command, Event, SessionId};
use sluice_protocol::{
    AdoptOptions, ContentHash, DataFile, FoundFile, FromLeader, Inventory, PlainFile, Reply,
    Request, Role, RollCall, Time, ToLeader,
};
use std::collections::VecDeque;
use std::time::Duration;

const OPERATOR: SessionId = SessionId(0);
const WORKERS: [SessionId; 3] = [SessionId(1), SessionId(2), SessionId(3)];

#[test]
fn an_adoption_from_shared_storage_outlives_one_of_its_hashers() {
    adopt_without_the_first_hasher(
        AdoptOptions { roll_call: RollCall::AnyOne, ..AdoptOptions::default() },
        false,
    );
}

#[test]
fn an_adoption_by_name_goes_on_without_a_worker_whose_disk_hangs() {
    let only = std::collections::BTreeSet::from(["words".to_owned()]).into();
    adopt_without_the_first_hasher(AdoptOptions { only, ..AdoptOptions::default() }, true);
}

#[test]
fn an_adoption_goes_on_without_a_hasher_whose_disk_hangs() {
    adopt_without_the_first_hasher(
        AdoptOptions { roll_call: RollCall::AnyOne, ..AdoptOptions::default() },
        true,
    );
}

fn adopt_without_the_first_hasher(options: AdoptOptions, stays_up: bool) {
    let (mut leader, hash) = (rig::leader(Default::default()), ContentHash::of(b"words"));
    let mut events = VecDeque::from(WORKERS.map(|session| {
        let name = format!("w{}", session.0);
        Event::Opened(session, hello(&name, &name, Some(Inventory::default())), Role::Worker)
    }));
    events.push_back(Event::Opened(OPERATOR, hello("root", "desk", None), Role::Operator));
    let (mut lost, mut replies) = (None, Vec::new());
    let last = if stays_up { 59 } else { 19 };
    for second in 0..=last {
        let now = Time(0) + Duration::from_secs(second);
        let heartbeat = || ToLeader::Heartbeat { clock: now, free_bytes: 0 };
        let alive = WORKERS
            .into_iter()
            .chain([OPERATOR])
            .filter(|session| stays_up || Some(*session) != lost);
        events.extend(alive.map(|session| Event::Received(session, heartbeat())));
        events.push_back(Event::Tick);
        let request = match second {
            5 => Some(Request::Adopt {
                name: "text".into(),
                token: "once".into(),
                folder: "/shared".into(),
                options: options.clone(),
                edit: None,
            }),
            _ if second == last => Some(Request::Dataset("text".into())),
            _ => None,
        };
        events.extend(
            request.map(|request| Event::Received(OPERATOR, ToLeader::Request(second, request))),
        );
        while let Some(event) = events.pop_front() {
            for command in happen(&mut leader, now, event) {
                match command {
                    Command::Send(worker, FromLeader::List(_, _, options, ..))
                        if !options.is_lazy && lost.is_none() =>
                    {
                        lost = Some(worker);
                        events.extend((!stays_up).then_some(Event::Closed(worker)));
                    }
                    Command::Send(worker, FromLeader::List(number, _, options, ..)) => {
                        let found =
                            found(if options.is_lazy { ContentHash::default() } else { hash });
                        events.push_back(Event::Received(
                            worker,
                            ToLeader::Listed(number, Ok(vec![found])),
                        ));
                    }
                    Command::Send(OPERATOR, FromLeader::Reply(_, reply)) => {
                        replies.push(reply.unwrap())
                    }
                    _ => {}
                }
            }
        }
    }
    assert!(lost.is_some(), "no worker was told to hash");
    let Some(Reply::Dataset(dataset, _)) = replies.pop() else { panic!("there is no data set") };
    assert_eq!((dataset.files[0].hash, dataset.files[0].adopted_copies().count()), (Some(hash), 2));
    assert!(dataset.files[0].on_shared_storage);
}

fn found(hash: ContentHash) -> FoundFile {
    let file = PlainFile { path: "/shared/words".into(), ..PlainFile::default() };
    FoundFile {
        local_disk: None,
        inspection: Default::default(),
        name: "words".into(),
        bytes: 5,
        hash,
        file,
        id: None,
    }
}

#[test]
fn a_pause_of_shared_storage_leaves_each_file_with_its_hasher() {
    const COUNT: u64 = 12;
    let mut leader = rig::leader(Default::default());
    let sessions = || (1..=COUNT).map(SessionId);
    let mut events = VecDeque::from_iter(sessions().map(|session| {
        let name = format!("w{}", session.0);
        Event::Opened(session, hello(&name, &name, Some(Inventory::default())), Role::Worker)
    }));
    events.push_back(Event::Opened(OPERATOR, hello("root", "desk", None), Role::Operator));
    let file = |name: String| {
        let file = PlainFile { path: format!("/shared/{name}"), ..PlainFile::default() };
        FoundFile { file, name: name.clone(), ..found(ContentHash::of(name.as_bytes())) }
    };
    let (mut orders, mut held, mut is_done) = (0, Vec::new(), false);
    for second in 0..100 {
        let now = Time(0) + Duration::from_secs(second);
        let heartbeat = || ToLeader::Heartbeat { clock: now, free_bytes: 0 };
        events.extend(sessions().chain([OPERATOR]).map(|from| Event::Received(from, heartbeat())));
        events.push_back(Event::Tick);
        if second == 5 {
            let options = AdoptOptions { roll_call: RollCall::AnyOne, ..AdoptOptions::default() };
            let (name, token, folder) = ("text".into(), "once".into(), "/shared".into());
            let request = Request::Adopt { name, token, folder, options, edit: None };
            events.push_back(Event::Received(OPERATOR, ToLeader::Request(1, request)));
        } else if second == 90 {
            events.extend(held.drain(..));
        }
        while let Some(event) = events.pop_front() {
            for command in happen(&mut leader, now, event) {
                match command {
                    Command::Send(worker, FromLeader::List(number, _, options, ..)) => {
                        let all = (0..COUNT).map(|number| number.to_string());
                        let named =
                            all.filter(|name| options.is_lazy || options.only.contains(name));
                        let listing = ToLeader::Listed(number, Ok(named.map(file).collect()));
                        orders += u64::from(!options.is_lazy);
                        // The first hasher is done before the pause.
                        match options.is_lazy || orders == 1 {
                            true => events.push_back(Event::Received(worker, listing)),
                            false => held.push(Event::Received(worker, listing)),
                        }
                    }
                    Command::Send(OPERATOR, FromLeader::Reply(_, reply)) => is_done = reply.is_ok(),
                    _ => {}
                }
            }
        }
    }
    assert_eq!((orders, is_done), (COUNT, true));
}

/// What an adoption records of a file that all workers find with one stamp, each on this machine and this local disk.
fn adopt_from(places: [(&str, Option<u64>); 3], options: &AdoptOptions) -> DataFile {
    let mut leader = rig::leader(Default::default());
    let mut events = VecDeque::new();
    for (session, (machine, _)) in WORKERS.into_iter().zip(places) {
        let hello = hello(&format!("w{}", session.0), machine, Some(Inventory::default()));
        events.push_back(Event::Opened(session, hello, Role::Worker));
    }
    events.push_back(Event::Opened(OPERATOR, hello("root", "desk", None), Role::Operator));
    let mut replies = Vec::new();
    for second in 0..20 {
        let now = Time(0) + Duration::from_secs(second);
        let heartbeat = || ToLeader::Heartbeat { clock: now, free_bytes: 0 };
        let sessions = WORKERS.into_iter().chain([OPERATOR]);
        events.extend(sessions.map(|session| Event::Received(session, heartbeat())));
        events.push_back(Event::Tick);
        let request = match second {
            5 => Some(Request::Adopt {
                name: "text".into(),
                token: "once".into(),
                folder: "/shared".into(),
                options: options.clone(),
                edit: None,
            }),
            19 => Some(Request::Dataset("text".into())),
            _ => None,
        };
        events.extend(
            request.map(|request| Event::Received(OPERATOR, ToLeader::Request(second, request))),
        );
        while let Some(event) = events.pop_front() {
            for command in happen(&mut leader, now, event) {
                match command {
                    Command::Send(worker, FromLeader::List(number, _, options, ..)) => {
                        let hash = (!options.is_lazy).then(|| ContentHash::of(b"words"));
                        let (_, local_disk) = places[worker.0 as usize - 1];
                        let found = FoundFile { local_disk, ..found(hash.unwrap_or_default()) };
                        let listed = ToLeader::Listed(number, Ok(vec![found]));
                        events.push_back(Event::Received(worker, listed));
                    }
                    Command::Send(OPERATOR, FromLeader::Reply(_, reply)) => {
                        replies.push(reply.unwrap())
                    }
                    _ => {}
                }
            }
        }
    }
    let Some(Reply::Dataset(dataset, _)) = replies.pop() else { panic!("there is no data set") };
    dataset.files[0].clone()
}

#[test]
fn a_file_on_the_workers_own_disks_keeps_its_holders_though_its_stamps_are_equal() {
    let cloned_machines = [("a", Some(1)), ("b", Some(2)), ("c", Some(3))];
    let one_machine = [("a", Some(1)); 3];
    let mounts = [("a", None), ("b", None), ("c", None)];
    let only = std::collections::BTreeSet::from(["words".to_owned()]).into();
    let by_name = AdoptOptions { only, ..AdoptOptions::default() };
    let as_shared = AdoptOptions { roll_call: RollCall::AnyOne, ..AdoptOptions::default() };
    for options in [&by_name, &as_shared] {
        for places in [cloned_machines, one_machine] {
            let file = adopt_from(places, options);
            assert_eq!((file.on_shared_storage, file.wanted_copies()), (false, 3), "{places:?}");
        }
        assert!(adopt_from(mounts, options).on_shared_storage);
    }
    // The disk may be of a kind that is not known to be local.
    assert!(!adopt_from([("a", None); 3], &by_name).on_shared_storage);
}

#[test]
fn the_worker_whose_disk_the_others_mount_is_recorded() {
    let exported = [("a", None), ("b", Some(2)), ("c", None)];
    let only = std::collections::BTreeSet::from(["words".to_owned()]).into();
    let by_name = AdoptOptions { only, ..AdoptOptions::default() };
    for options in [AdoptOptions { is_lazy: true, ..by_name.clone() }, by_name] {
        assert_eq!(adopt_from(exported, &options).served_by, Some(vec!["w2".into()]));
    }
}

#[test]
fn a_lazy_adoption_that_wants_two_copies_counts_no_mount_as_the_second() {
    let only = std::collections::BTreeSet::from(["words".to_owned()]).into();
    let copies = Some(sluice_protocol::DeclaredCopies::Two);
    let options = AdoptOptions { only, is_lazy: true, copies, ..AdoptOptions::default() };
    for (disks, copies) in
        [([None; 3], 1), ([Some(1), None, None], 1), ([Some(1), Some(2), Some(3)], 3)]
    {
        let file = adopt_from([("a", disks[0]), ("b", disks[1]), ("c", disks[2])], &options);
        assert_eq!(file.adopted_copies().count(), copies, "{disks:?}");
    }
}

#[test]
fn an_adoption_does_without_a_compute_only_worker_whatever_befalls_it() {
    #[derive(Clone, Copy, Debug)]
    enum Fault {
        Refuses,
        LacksMount,
        Hangs,
        Leaves,
    }
    // So many workers share the hashing out, though all must answer.
    let sessions = || (1..=10).map(SessionId);
    let file = |number: u64| {
        let name = format!("words{number}");
        let file = PlainFile { path: format!("/shared/{name}"), ..PlainFile::default() };
        FoundFile { file, name: name.clone(), ..found(ContentHash::of(name.as_bytes())) }
    };
    let spot = SessionId(1);
    let faults = [Fault::Refuses, Fault::LacksMount, Fault::Hangs, Fault::Leaves];
    for (fault, while_hashing) in faults.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut leader = rig::leader(Default::default());
        let mut events = VecDeque::from_iter(sessions().map(|session| {
            let name = format!("w{}", session.0);
            let inventory = Inventory { is_compute_only: session == spot, ..Inventory::default() };
            Event::Opened(session, hello(&name, &name, Some(inventory)), Role::Worker)
        }));
        events.push_back(Event::Opened(OPERATOR, hello("root", "desk", None), Role::Operator));
        let (mut has_struck, mut replies) = (false, Vec::new());
        for second in 0..60 {
            let now = Time(0) + Duration::from_secs(second);
            let heartbeat = || ToLeader::Heartbeat { clock: now, free_bytes: 0 };
            let all = sessions().chain([OPERATOR]);
            events.extend(all.map(|from| Event::Received(from, heartbeat())));
            events.push_back(Event::Tick);
            if second == 4 {
                let request = Request::EditRoster(sluice_protocol::RosterEdit::Size(9));
                events.push_back(Event::Received(OPERATOR, ToLeader::Request(0, request)));
            } else if second == 5 {
                let (name, token, folder) = ("text".into(), "once".into(), "/shared".into());
                let request =
                    Request::Adopt { name, token, folder, options: Default::default(), edit: None };
                events.push_back(Event::Received(OPERATOR, ToLeader::Request(1, request)));
            }
            while let Some(event) = events.pop_front() {
                for command in happen(&mut leader, now, event) {
                    let (worker, number, options) = match command {
                        Command::Send(worker, FromLeader::List(number, _, options, ..)) => {
                            (worker, number, options)
                        }
                        Command::Send(OPERATOR, FromLeader::Reply(_, reply)) => {
                            replies.push(reply);
                            continue;
                        }
                        _ => continue,
                    };
                    let says = |message| Event::Received(worker, message);
                    let listed = |files| says(ToLeader::Listed(number, files));
                    if worker != spot || options.is_lazy == while_hashing {
                        events.push_back(listed(Ok((0..10).map(file).collect())));
                        continue;
                    }
                    has_struck = true;
                    events.extend(match fault {
                        Fault::Refuses => vec![listed(Err("it is outside the roots".into()))],
                        Fault::LacksMount => vec![
                            says(ToLeader::Unmounted((number, "it is not mounted".into()))),
                            listed(Ok(Vec::new())),
                        ],
                        Fault::Hangs => Vec::new(),
                        Fault::Leaves => vec![Event::Closed(worker)],
                    });
                }
            }
        }
        let is_done = matches!(replies[..], [Ok(_), Ok(_)]);
        assert!(has_struck && is_done, "{fault:?}, while hashing {while_hashing}: {replies:?}");
    }
}

/// Adopts ten files from four workers, whose answers `spoil` may replace, given whether they are to hash. Returns the
/// data set's number of files, or else all replies.
fn adopt_beside_bad_readers(
    options: &AdoptOptions,
    local_disk: fn(SessionId) -> Option<u64>,
    spoil: impl Fn(SessionId, u64, bool) -> Option<Vec<ToLeader>>,
) -> Result<usize, String> {
    let sessions = || (1..=4).map(SessionId);
    let mut leader = rig::leader(Default::default());
    let mut events = VecDeque::from_iter(sessions().map(|session| {
        let name = format!("w{}", session.0);
        Event::Opened(session, hello(&name, &name, Some(Inventory::default())), Role::Worker)
    }));
    events.push_back(Event::Opened(OPERATOR, hello("root", "desk", None), Role::Operator));
    let mut replies = Vec::new();
    for second in 0..20 {
        let now = Time(0) + Duration::from_secs(second);
        let heartbeat = || ToLeader::Heartbeat { clock: now, free_bytes: 0 };
        events.extend(sessions().chain([OPERATOR]).map(|from| Event::Received(from, heartbeat())));
        events.push_back(Event::Tick);
        let request = match second {
            5 => Some(Request::Adopt {
                name: "text".into(),
                token: "once".into(),
                folder: "/shared".into(),
                options: options.clone(),
                edit: None,
            }),
            18 => Some(Request::Dataset("text".into())),
            19 => Some(Request::Datasets),
            _ => None,
        };
        events.extend(request.map(|it| Event::Received(OPERATOR, ToLeader::Request(second, it))));
        while let Some(event) = events.pop_front() {
            for command in happen(&mut leader, now, event) {
                match command {
                    Command::Send(worker, FromLeader::List(number, _, asked, ..)) => {
                        let file = |number: u64| {
                            let name = format!("words{number}");
                            let path = format!("/shared/{name}");
                            FoundFile {
                                file: PlainFile { path, ..PlainFile::default() },
                                local_disk: local_disk(worker),
                                name: name.clone(),
                                ..found(ContentHash::of(name.as_bytes()))
                            }
                        };
                        let sound = ToLeader::Listed(number, Ok((0..10).map(file).collect()));
                        let answers = spoil(worker, number, !asked.is_lazy).unwrap_or(vec![sound]);
                        events.extend(answers.into_iter().map(|it| Event::Received(worker, it)));
                    }
                    Command::Send(OPERATOR, FromLeader::Reply(_, reply)) => replies.push(reply),
                    _ => {}
                }
            }
        }
    }
    match &replies[..] {
        [Ok(_), Ok(Reply::Dataset(set, _)), _] if !set.files.is_empty() => Ok(set.files.len()),
        other => Err(format!("{other:?}")),
    }
}

#[test]
fn an_adoption_from_shared_storage_fails_only_if_no_reader_can_stand_in() {
    let shared = AdoptOptions { roll_call: RollCall::AnyOne, ..AdoptOptions::default() };
    let lazy = AdoptOptions { is_lazy: true, ..shared.clone() };
    let refusal = |number| vec![ToLeader::Listed(number, Err("the clock is wrong".into()))];
    let outage = |number| {
        let why = "the clock is wrong".into();
        vec![ToLeader::Unmounted((number, why)), ToLeader::Listed(number, Ok(Vec::new()))]
    };
    type Fault = fn(u64) -> Vec<ToLeader>;
    let cases: [(_, Fault, _); 4] = [
        (&shared, refusal, false),
        (&shared, refusal, true),
        (&shared, outage, true),
        (&lazy, refusal, false),
    ];
    for (case, (options, fault, while_hashing)) in cases.into_iter().enumerate() {
        let adopt = |bad: u64, local_disk| {
            adopt_beside_bad_readers(options, local_disk, |worker, number, hashes| {
                (worker.0 <= bad && hashes == while_hashing).then(|| fault(number))
            })
        };
        let is_refused =
            |outcome: Result<_, String>| outcome.is_err_and(|why| why.contains("clock"));
        assert_eq!((adopt(1, |_| None), adopt(3, |_| None)), (Ok(10), Ok(10)), "case {case}");
        assert!(is_refused(adopt(4, |_| None)), "case {case}: {:?}", adopt(4, |_| None));
        // The files lie on each worker's own disk, so the one that fails may have others.
        assert!(options.is_lazy || is_refused(adopt(1, |worker| Some(worker.0))), "case {case}");
    }
}
