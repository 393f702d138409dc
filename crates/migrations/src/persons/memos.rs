//! Turns what version 7 knew of a withdrawn person's files into their withheld reads.

use sluice_protocol::{ContentHash, Fact, FilePart, WithheldFile, name_hash};
use sluice_v7::protocol as v7;

/// The fact, if its shape has changed.
pub fn convert(old: v7::Fact) -> Option<Fact> {
    match old {
        v7::Fact::Sheet { dataset, .. } => Some(Fact::Sheet { dataset }),
        v7::Fact::Consent { owner, dataset, label, files, former } => {
            // A file without a hash has a further content for each of its copies.
            let withheld = |file: &v7::TracedFile| {
                let contents = file.contents.iter().map(|content| ContentHash(content.0));
                Vec::from_iter(contents.map(|content| match file.sheet_lines.is_empty() {
                    _ if file.is_dropped => dropped(content, label),
                    true => by_header(content, label),
                    false => by_lines(content, &file.sheet_lines),
                }))
            };
            let former = former.iter().map(|(_, content)| dropped(ContentHash(content.0), label));
            let files = files.map(|files| files.iter().flat_map(withheld).chain(former).collect());
            Some(Fact::Consent { owner, dataset, label, files })
        }
        _ => None,
    }
}

/// Nothing says which of its reads are withdrawn.
pub fn unplaced(content: ContentHash) -> WithheldFile {
    WithheldFile {
        content,
        parts: Default::default(),
        has_all_else: None,
        is_dropped: false,
        is_nobody_elses: false,
    }
}

pub fn by_header(content: ContentHash, label: u64) -> WithheldFile {
    WithheldFile { parts: [(FilePart::Sample(label), true)].into(), ..unplaced(content) }
}

pub fn dropped(content: ContentHash, label: u64) -> WithheldFile {
    WithheldFile { is_dropped: true, ..by_header(content, label) }
}

/// The empty name stood for all groups without a line.
pub fn by_lines(content: ContentHash, lines: &v7::SheetLines) -> WithheldFile {
    if lines.contains_key(&v7::HER_LINES_ARE_GONE) {
        return unplaced(content);
    }
    let mut lines = lines.clone();
    let has_all_else = lines.remove(&name_hash(""));
    let parts = lines.into_iter().map(|(group, is_theirs)| (FilePart::Group(group), is_theirs));
    WithheldFile { parts: parts.collect(), has_all_else, ..unplaced(content) }
}
