//! Pins the bytes of everything that nodes send each other or that schedulers store.
//!
//! `golden/N.txt`, at the root of the repository, holds version N while it is being developed, and
//! `make golden` rewrites it. A release moves it to `golden/released/`, where nothing rewrites it.

mod samples;

use samples::lines;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sluice_catalog::migrations::{self, frozen};
use sluice_consensus::encoded;
use sluice_coordinator::{Change, MetaState};
use sluice_mapreduce::kept::Contents;
use sluice_protocol::encoding::{Version, Versions, decode, since};
use sluice_protocol::{FromLeader, Instead, ToLeader};
use sluice_wire::Opening;
use std::path::Path;
use std::{env, fs};

fn all_lines(version: Version) -> Vec<String> {
    [
        lines::<Opening>("Opening", version),
        lines::<ToLeader>("ToLeader", version),
        lines::<FromLeader>("FromLeader", version),
        lines::<encoded::Greeting>("PeerGreeting", version),
        lines::<encoded::Call>("PeerCall", version),
        lines::<encoded::Reply>("PeerReply", version),
        lines::<encoded::Card>("PeerCard", version),
        stored_lines::<Change, MetaState>(version),
    ]
    .concat()
}

fn stored_lines<Change, MetaState>(version: Version) -> Vec<String>
where
    Change: Serialize + DeserializeOwned,
    MetaState: Serialize + DeserializeOwned,
{
    let log = lines::<encoded::Batch<Change>>("LogBatch", version);
    [log, lines::<encoded::Snapshot<MetaState>>("Snapshot", version)].concat()
}

fn released(name: &str) -> String {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden/released");
    fs::read_to_string(folder.join(name)).unwrap()
}

fn bytes_of(line: &str) -> Vec<u8> {
    let (_, hex) = line.split_once('\t').unwrap();
    let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
    (0..hex.len()).step_by(2).map(byte).collect()
}

const FREEZE: &str = "old bytes pass through a type that has changed; mark what is new with `since`, or freeze its old form in \
                      crates/catalog/src/migrations";

/// Such a version is never written, so variants may be added after those that it had.
#[test]
fn what_was_stored_in_a_version_that_is_no_longer_spoken_still_means_the_same() {
    for version in Versions::OLDEST_STORED..Versions::SUPPORTED.oldest {
        let is_live = version >= Versions::OLDEST_LIVE;
        let now = match is_live {
            true => stored_lines::<Change, MetaState>(version),
            false => stored_lines::<frozen::Change, frozen::MetaState>(version),
        };
        for line in released(&format!("{version}.txt")).lines() {
            let mut meta = MetaState::default();
            let read = match line.split_once(' ').unwrap().0 {
                "LogBatch" => {
                    |meta: &mut _, version, bytes: &[u8]| migrations::replay(meta, version, bytes)
                }
                "Snapshot" if is_live => |_: &mut _, version, bytes: &[u8]| {
                    decode::<encoded::Snapshot<MetaState>>(version, bytes).map(drop)
                },
                "Snapshot" => |_: &mut _, version, bytes: &[u8]| {
                    migrations::snapshot(version, bytes).map(drop)
                },
                _ => continue,
            };
            assert!(now.iter().any(|it| it == line), "{FREEZE}. Version {version} had: {line}");
            read(&mut meta, version, &bytes_of(line)).unwrap();
        }
    }
}

/// Their withdrawals are of the type that the log has.
#[test]
fn what_old_workers_stored_still_means_the_same() {
    let now = [
        lines::<frozen::Trailer<Contents>>("Trailer-4", 4),
        lines::<frozen::Trailer<Contents>>("Trailer-5", 5),
    ];
    let pinned = Vec::from_iter(released("worker-files.txt").lines().map(String::from));
    let changes = difference(&pinned, &now.concat());
    assert!(changes.is_empty(), "{changes}{FREEZE}");
}

/// The lines that only one side has, as in a diff.
fn difference(pinned: &[String], now: &[String]) -> String {
    let gone = pinned.iter().filter(|line| !now.contains(line)).map(|line| format!("- {line}\n"));
    let new = now.iter().filter(|line| !pinned.contains(line)).map(|line| format!("+ {line}\n"));
    gone.chain(new).collect()
}

#[test]
fn every_supported_version_is_encoded_as_its_golden_file_says() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden");
    let Versions { oldest, newest } = Versions::SUPPORTED;
    for version in oldest..=newest {
        let (now, name) = (all_lines(version), format!("{version}.txt"));
        let released = folder.join("released").join(&name);
        let (path, advice) = if released.exists() {
            (
                released,
                "it is released, so put the change in a new version: see docs/internals/versions.md",
            )
        } else {
            assert_eq!(version, newest, "golden/released/{name} is missing");
            // This saves writing the samples by hand; there is no measured gain. It is off since
            // the test would then accept any change. Set it, by `make golden`, after you have
            // changed a message on purpose. See journal/versioned-encoding.md.
            if env::var_os("UPDATE_GOLDEN").is_some() {
                fs::write(folder.join(&name), now.join("\n") + "\n").unwrap();
            }
            (folder.join(&name), "if you meant that, run `make golden` and commit the result")
        };
        let pinned = fs::read_to_string(path).unwrap_or_default();
        let changes = difference(&Vec::from_iter(pinned.lines().map(String::from)), &now);
        assert!(changes.is_empty(), "{changes}The encoding of version {version} changed; {advice}");
    }
}

/// A field that can grow must not be added to a message that would then end its session.
#[test]
fn every_message_that_can_grow_has_something_to_do_if_it_is_too_large() {
    fn check<M: Serialize + DeserializeOwned, A>(
        instead: fn(M) -> Instead<M, A>,
        bounded: &[&str],
    ) {
        let newest = Versions::SUPPORTED.newest;
        for line in lines::<M>("", newest) {
            let (layout, _) = line.trim_start().split_once('\t').unwrap();
            let message = decode(newest, &bytes_of(&line));
            let words = Vec::from_iter(
                layout.split_inclusive(|it: char| !it.is_alphanumeric() && it != '_'),
            );
            let is_list = |word: &&str| {
                ["str", "bytes", "map"]
                    .contains(&word.trim_end_matches([',', ')', '}', '(', '?', ']']))
            };
            let can_grow = layout.contains('[') || words.iter().any(is_list);
            let name = layout.split(['(', '{']).next().unwrap();
            assert!(
                !can_grow
                    || bounded.contains(&name)
                    || !matches!(instead(message.unwrap()), Instead::HangUp),
                "{layout} can grow"
            );
        }
    }
    // These hold one shortened reason, one path, the schedulers' addresses, one transfer's items, or
    // what the roster has of one worker.
    check(ToLeader::instead, &["Transfer", "Borrow", "HashedCopy"]);
    check(
        FromLeader::instead,
        &["Redirect", "Goodbye", "NoLeader", "SlowCommit", "Transfer", "Loan", "Storage"],
    );
}

/// The lines at `version` of a message with these variants.
macro_rules! lines_of {
    ($version:expr, $($variants:tt)*) => {{
        #[derive(Serialize, Deserialize)]
        enum Inner { $($variants)* }
        lines::<(u64, Option<Vec<Result<u8, Inner>>>)>("Test", $version)
    }};
}

#[test]
fn any_change_to_a_nested_type_changes_the_lines() {
    let pinned = lines_of!(3, A { x: u32, y: u32 }, B);
    for changed in [
        lines_of!(3, A { x: u32, y: u32 }, B, C),
        lines_of!(3, A { x: u32, y: u32 }),
        lines_of!(3, B, A { x: u32, y: u32 }),
        lines_of!(3, A { y: u32, x: u32 }, B),
        lines_of!(3, A { x: u32, y: u64 }, B),
        lines_of!(3, A { x: u32, y: u32, z: Option<u8> }, B),
    ] {
        assert_ne!(difference(&pinned, &changed), "");
    }
}

#[test]
fn a_marked_addition_changes_only_the_new_version() {
    let evolved = |version| {
        lines_of!(
            version,
            A {
                x: u32,
                #[serde(with = "since::Field::<4>")]
                new: Vec<String>,
                y: u32,
            },
            B,
            #[serde(with = "since::Variant::<4>")]
            C(u8)
        )
    };
    assert_eq!(evolved(3), lines_of!(3, A { x: u32, y: u32 }, B));
    assert_eq!(evolved(4), lines_of!(4, A { x: u32, new: Vec<String>, y: u32 }, B, C(u8)));
}
