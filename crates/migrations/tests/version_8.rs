//! What version 8 has confirmed must lead to the very state that it led to then.
//!
//! `golden/released/8-logs.zst` has logs of the catalog's random histories and of real clusters, with the states that
//! 7fc86f04 made of them. They were recorded by that commit with `golden/released/8-logs.patch`.

use rayon::prelude::*;
use sluice_catalog::{Change, MetaState, Rules};
use sluice_migrations::OldCatalog;
use sluice_protocol::ContentHash;
use sluice_protocol::encoding::{decode, encode};
use std::process::Command;

const RELEASED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/released");
const ADVICE: &str =
    "a change to what the catalog does must depend on its rules: see migrations/src/lib.rs";

/// A catalog, the changes that followed, the first byte of its hash after each, and its last hash.
type Recording = (Vec<u8>, Vec<Vec<u8>>, Vec<u8>, ContentHash);

fn hash(state: &MetaState) -> Result<ContentHash, String> {
    let encoded = encode(8, state).map_err(|_| "it has set a field that version 8 lacks")?;
    Ok(ContentHash::of(&encoded))
}

fn replay((start, changes, marks, last): &Recording) -> Result<(), String> {
    let mut state: MetaState = decode(8, start).unwrap();
    assert_eq!(state.rules(), Rules::Version8);
    for (place, (change, mark)) in changes.iter().zip(marks).enumerate() {
        let change: Change = decode(8, change).unwrap();
        let verdict = state.check(&change);
        state.apply(&change);
        let fault = match hash(&state) {
            Ok(hash) if hash.0[0] == *mark => continue,
            Ok(_) => "the state differs".into(),
            Err(fault) => fault,
        };
        return Err(format!(
            "{fault} after entry {place}, whose check says {verdict:?}: {:.1500}",
            format!("{change:?}")
        ));
    }
    if hash(&state)? != *last {
        return Err("the last state differs".into());
    }
    let was_sound = state.check_invariants().is_ok();
    let mut again = state.clone();
    state.upgrade();
    again.upgrade();
    if state != again || decode::<MetaState>(9, &encode(9, &state).unwrap()).unwrap() != state {
        return Err("two schedulers would differ after the upgrade".into());
    }
    match state.check_invariants() {
        Err(rule) if was_sound => Err(format!("the upgrade breaks the rule that {rule}")),
        _ => Ok(()),
    }
}

#[test]
fn each_recorded_log_leads_to_the_same_states_and_upgrades_to_a_sound_one() {
    let packed = std::fs::read(format!("{RELEASED}/8-logs.zst")).unwrap();
    let recordings: Vec<Recording> = decode(8, &zstd::decode_all(&packed[..]).unwrap()).unwrap();
    assert!(recordings.len() > 2000);
    let fault_of =
        |(number, recording)| Some(format!("log {number}: {}", replay(recording).err()?));
    let faults: Vec<String> = recordings.par_iter().enumerate().filter_map(fault_of).collect();
    assert!(
        faults.is_empty(),
        "{} logs fail; {ADVICE}\n{}",
        faults.len(),
        faults[..faults.len().min(5)].join("\n")
    );
}

/// Entries of version 8 may follow a conversion.
#[test]
fn each_older_backup_converts_to_what_version_8_made_of_it() {
    for (archive, expected) in [
        ("3-cluster", "3803eba3a19e61ca375af2f418b382e523d1ebbb8d44181399216abdc7c3af95"),
        ("4-cluster", "6637f5b983d5556d3a5541a21a7b9683ea6b5220bc86aabee8fd3f9cb869d4a1"),
        ("5-cluster", "95478afd75fa579fee7e41d10b7511344f60bf9e18ca297cd5f34ae9dc298056"),
        ("6-cluster", "dd71a8fec5e4abdf8460c6412b2633b0c3f7e37b2be48a0bfac6252dbb67a96e"),
        ("7-cluster", "6ee6e2cd98969272f566b63741e39ad0df56048afda2d2c0f64bf3ebd0e5c524"),
        ("7-withheld", "e13b03078e1c42f8d86f514ed893679a845aaad54dee9dcf990b101b88cb535e"),
    ] {
        let path = format!("{RELEASED}/{archive}.tar.gz");
        let backup = Command::new("tar").args(["-xOf", &path, "backup"]).output().unwrap().stdout;
        let convert =
            |version, bytes: &[u8]| OldCatalog::from_backup(version, bytes)?.as_version_8();
        let state = MetaState::from_backup(&backup, convert).unwrap();
        assert_eq!(hash(&state).unwrap().to_string(), expected, "{archive}; {ADVICE}");
    }
}
