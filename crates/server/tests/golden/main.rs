//! Pins the bytes of everything that nodes send each other or that schedulers store.
//!
//! `golden/N.txt`, at the root of the repository, holds version N while it is being developed, and
//! `make golden` rewrites it. A release moves it to `golden/released/`, where nothing rewrites it.

mod samples;

use samples::lines;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sluice_consensus::encoded;
use sluice_coordinator::{Change, MetaState};
use sluice_migrations::{FROZEN_VERSION, OldCatalog};
use sluice_protocol::encoding::{Version, Versions, decode, since};
use sluice_protocol::{FromLeader, Instead, ToLeader};
use sluice_v7::earlier::frozen;
use sluice_v7::protocol::encoding as frozen_encoding;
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

const FROZEN: &str = "a type in crates/migrations/v7 has changed, which none may";

/// The types of versions 6 and 7 have gained variants after those that the former had.
#[test]
fn all_that_an_old_version_could_store_is_replayed_and_converted() {
    for version in Versions::OLDEST_STORED..=FROZEN_VERSION {
        let now = frozen_encoding::at_version(version, || match version {
            ..6 => stored_lines::<frozen::Change, frozen::MetaState>(version),
            _ => stored_lines::<sluice_v7::Change, sluice_v7::MetaState>(version),
        });
        for line in released(&format!("{version}.txt")).lines() {
            let old = match line.split_once(' ').unwrap().0 {
                "LogBatch" => {
                    let mut old = OldCatalog::empty(version);
                    old.replay(version, &bytes_of(line)).unwrap();
                    old
                }
                "Snapshot" => OldCatalog::from_snapshot(version, &bytes_of(line)).unwrap().0,
                _ => continue,
            };
            assert!(now.iter().any(|own| own == line), "{FROZEN}. Version {version} had: {line}");
            if let Err(error) = old.convert() {
                panic!("version {version}: {error}");
            }
        }
    }
}

#[test]
fn the_stored_types_read_version_8_as_it_was_written() {
    let pinned = released("8.txt");
    let is_stored = |line: &&str| line.starts_with("LogBatch ") || line.starts_with("Snapshot ");
    let pinned = Vec::from_iter(pinned.lines().filter(is_stored).map(String::from));
    let changes = difference(&pinned, &stored_lines::<Change, MetaState>(8));
    assert!(changes.is_empty(), "{changes}What is new needs a marker: see migrations/src/lib.rs");
}

#[test]
fn what_old_workers_stored_still_means_the_same() {
    let now = [4, 5].map(|version| {
        let name = format!("Trailer-{version}");
        frozen_encoding::at_version(version, || lines::<frozen::Trailer>(&name, version))
    });
    let pinned = Vec::from_iter(released("worker-files.txt").lines().map(String::from));
    let changes = difference(&pinned, &now.concat());
    assert!(changes.is_empty(), "{changes}{FROZEN}");
}

/// A worker that cannot read its memos only warns.
#[test]
fn every_kind_of_memo_that_an_old_worker_may_hold_is_converted() {
    for line in lines::<Vec<sluice_v7::protocol::Memo>>("Memos", FROZEN_VERSION) {
        sluice_migrations::memos(FROZEN_VERSION, &bytes_of(&line)).unwrap();
    }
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
                "it is released, so put the change in a new version: see protocol/src/encoding.rs",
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
    // These hold one shortened reason, one path, the schedulers' addresses, one transfer's items,
    // what the roster has of one worker, or a piece of a listing that was cut to fit.
    check(ToLeader::instead, &["Transfer", "Borrow", "HashedCopy", "ListedAhead"]);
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
