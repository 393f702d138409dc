//! Every kind of request, with each of its fields in turn at an extreme.

use super::privacy::{GENOME, OPERATOR, delivery, export, scenario};
use super::{CLIENT, WORKER, hello, inventory, outsider, put, spec};
use sluice_coordinator::{Command, Event, SessionId};
use sluice_protocol::encoding::{Versions, decode, encode};
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

const VERSION: u8 = Versions::SUPPORTED.newest;
const OTHER_WORKER: SessionId = SessionId(2);

/// The golden file has each variant, so a new one cannot be forgotten. The others get further, since they
/// name what is there.
fn sound_messages() -> BTreeSet<Vec<u8>> {
    let golden = format!("{}/../../golden/{VERSION}.txt", env!("CARGO_MANIFEST_DIR"));
    let golden = std::fs::read_to_string(golden).unwrap();
    let samples = golden.lines().filter(|line| line.starts_with("ToLeader ")).map(|line| {
        let hex = line.rsplit('\t').next().unwrap();
        let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
        Vec::from_iter((0..hex.len()).step_by(2).map(byte))
    });
    let is_a_clients = |bytes: &Vec<u8>| {
        matches!(decode(VERSION, bytes), Ok(ToLeader::Request(..) | ToLeader::Borrow(_)))
    };
    let mut job = JobSpec {
        bound_hints: vec![vec![1], vec![2]],
        split_bytes: Some(100),
        partition_bytes: Some(100),
        reducers: Some(3),
        staged: Some(Staging::new(2, true)),
        stages: Some(2),
        waves: Some(2),
        ..spec(200)
    };
    job.legend.sequences.push(Sequence { name: "1".into(), first_key: 1, length: 100 });
    job.legend.positions_per_key = 10;
    let unplanned = JobSpec { reducers: None, stages: None, waves: None, ..job.clone() };
    let requests = [
        Request::Submit(job.clone()),
        Request::Plan(job),
        Request::Submit(unplanned.clone()),
        Request::Plan(unplanned),
        Request::Submit(spec(100)),
        Request::Plan(spec(100)),
        put("new", &[100], 100),
        Request::Status { job: JobId(1), timeout: Duration::from_secs(1) },
        Request::FinishedParts { job: JobId(1), from: 1 },
        Request::Fetch(vec![GENOME]),
        Request::Export(export(None, vec![ExportStep::Render])),
        delivery(Some("/data/out"), "/data/.sluice-x/part"),
        Request::Configure(Setting::KeepOutputs(Some(Duration::from_secs(1)))),
        Request::Backup { offset: 0 },
    ];
    let messages = requests.map(|request| ToLeader::Request(1, request)).into_iter();
    let loan = ToLeader::Borrow(Borrow { number: 1, from: "m".into(), bytes: 1 });
    let messages = messages.chain([loan]).map(|message| encode(VERSION, &message).unwrap());
    samples.filter(is_a_clients).chain(messages).collect()
}

/// The messages that differ from this one in one number, be it whole or a float.
fn extremes_of(sound: &[u8]) -> BTreeSet<Vec<u8>> {
    let numbers =
        [0, 1, 2, 127, 1 << 16, u32::MAX.into(), 1 << 44, 1 << 63, u64::MAX - 1, u64::MAX];
    let floats = [f64::NAN, f64::INFINITY, f64::MAX, -1.0, 0.0, f64::MIN_POSITIVE];
    let mut all = BTreeSet::new();
    for at in 0..sound.len() {
        let (before, rest) = sound.split_at(at);
        let after = &rest[rest.iter().position(|byte| *byte < 0x80).map_or(1, |last| last + 1)..];
        all.extend(numbers.map(|it| [before, &encode(VERSION, &it).unwrap(), after].concat()));
        if let Some((float, after)) = rest.split_first_chunk()
            && (1e-3..1e3).contains(&f64::from_le_bytes(*float))
        {
            all.extend(floats.map(|it| [before, &it.to_le_bytes(), after].concat()));
        }
    }
    all
}

/// Sends the message, and has two workers begin on whatever comes of it.
fn send(session: SessionId, message: ToLeader) {
    let mut scenario = scenario();
    let joining = hello("other", "other", Some(inventory("other:1")));
    let mut events = VecDeque::from([
        Event::Opened(OTHER_WORKER, joining, Role::Worker),
        Event::Received(session, message),
    ]);
    let mut runs = BTreeMap::new();
    for _ in 0..4 {
        scenario.now = scenario.now + Duration::from_secs(1);
        let heartbeat = || ToLeader::Heartbeat { clock: scenario.now, free_bytes: 1 << 40 };
        events.extend([WORKER, OTHER_WORKER, session].map(|it| Event::Received(it, heartbeat())));
        events.extend([Event::Quorum(scenario.now), Event::Tick]);
        for _ in 0..50 {
            let Some(event) = events.pop_front() else { break };
            for command in scenario.happen(event) {
                if let Command::Send(to, order) = command {
                    encode(VERSION, &order).unwrap();
                    let answer = outsider::answer(order, &mut runs);
                    events.extend(answer.map(|answer| Event::Received(to, answer)));
                }
            }
        }
    }
    for request in [Request::Jobs, Request::Trace(JobId(2)), Request::Backup { offset: 0 }] {
        scenario.happen(Event::Opened(SessionId(99), hello("root", "desk", None), Role::Operator));
        scenario.ask(SessionId(99), request);
        scenario.happen(Event::Closed(SessionId(99)));
    }
    scenario.leader.check_invariants();
}

#[test]
fn no_extreme_field_of_any_request_stops_the_leader() {
    let (mut sent, mut fatal) = (0, Vec::new());
    for bytes in sound_messages().iter().flat_map(|sound| extremes_of(sound)) {
        let Ok(message) = decode::<ToLeader>(VERSION, &bytes) else { continue };
        for session in [CLIENT, OPERATOR] {
            sent += 1;
            if std::panic::catch_unwind(|| send(session, message.clone())).is_err() {
                fatal.push(format!("{session:?} {message:?}"));
            }
        }
    }
    assert!(fatal.is_empty() && sent > 10_000, "of {sent}:\n{}", fatal.join("\n"));
}
