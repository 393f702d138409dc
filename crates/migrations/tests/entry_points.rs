//! Keeps old formats out of the live code.

use std::fs;
use std::path::{Path, PathBuf};

/// Where stored bytes are read: a log, a backup, a worker's memos and its kept runs.
const ENTRY_POINTS: [&str; 6] = [
    "server/src/config.rs",
    "server/src/replicated.rs",
    "sluice/src/backup_file.rs",
    "worker/src/disk/kept.rs",
    "worker/src/disk/remembered.rs",
    "worker/src/session/serve.rs",
];

fn crates() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

fn files_below(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files_below(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.into()],
    }
}

/// The source files of the other crates that have this text.
fn live_files_with(text: &str) -> Vec<String> {
    let folders = fs::read_dir(crates()).unwrap().map(|entry| entry.unwrap().path());
    let live = folders.filter(|folder| !folder.ends_with("migrations"));
    let mut files = Vec::from_iter(live.flat_map(|folder| files_below(&folder.join("src"))));
    files.retain(|file| fs::read_to_string(file).is_ok_and(|source| source.contains(text)));
    files.sort();
    files.iter().map(|file| file.strip_prefix(crates()).unwrap().display().to_string()).collect()
}

#[test]
fn live_code_calls_the_migrations_only_where_it_reads_stored_bytes() {
    assert_eq!(live_files_with("sluice_migrations"), ENTRY_POINTS);
    assert_eq!(live_files_with("sluice_v7"), [""; 0]);
}

#[test]
fn the_frozen_state_machine_uses_no_live_crate() {
    let manifest = fs::read_to_string(crates().join("migrations/v7/Cargo.toml")).unwrap();
    let (_, dependencies) = manifest.split_once("[dependencies]").unwrap();
    assert!(!dependencies.contains("sluice"), "{dependencies}");
}
