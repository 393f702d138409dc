//! Tells a worker's files from those that someone has put among them.

use sluice_protocol::ContentHash;

/// Whether a worker gives this name to something below its folder, such as `blobs/7`.
pub fn is_workers_path(path: &str) -> bool {
    let Some((folder, name)) = path.rsplit_once('/') else {
        return sluice_store::is_workers_name(path);
    };
    let is_hex = |text: &str, digits: usize| {
        text.len() == digits && text.bytes().all(|it| it.is_ascii_hexdigit())
    };
    let is_hash = |text: &str| is_hex(text, 2 * size_of::<ContentHash>());
    let is_blob = |text: &str| text.parse::<u64>().is_ok();
    let is_draft = |prefix: &str| name.strip_prefix(prefix).is_some_and(|rest| rest.len() == 6);
    match folder {
        "blobs" => is_blob(name) || is_draft("tmp-"),
        "sluice-labels" => is_blob(name),
        "damaged" => is_blob(name.trim_end_matches(".part")),
        "mismatched" => name.split_once('-').is_some_and(|it| is_blob(it.0) && is_hash(it.1)),
        "trash" => match name.strip_prefix("minute-") {
            Some(minute) => is_blob(minute),
            None => name.split('-').map(is_blob).eq([true; 3]),
        },
        "scratch" => crate::disk::context::is_own(name),
        "kept" => crate::disk::kept::is_own_name(name),
        "kept/in-use" => is_hex(name, 32),
        "chunk-hashes" => {
            is_hash(name.strip_prefix("read-").unwrap_or(name))
                || name.strip_prefix("draft-").is_some_and(|rest| is_hex(rest, 32))
        }
        "cache" | "small-cache" => {
            is_hash(name.trim_end_matches(".note"))
                || is_draft(".sluice-draft-")
                || ["lock", "proofs"].contains(&name)
        }
        _ => false,
    }
}

#[cfg(test)]
#[test]
fn the_trash_is_the_workers_but_a_stray_file_in_it_is_not() {
    assert!(is_workers_path("trash/1099511627794-12-5113") && is_workers_path("trash/minute-12"));
    assert!(!is_workers_path("trash/notes.txt") && !is_workers_path("trash/7-1"));
}
