//! How many copies an adoption declares for its files.
//!
//! The user may say. Otherwise the adoption goes by the layout that it finds: where a quarter of a data set's files
//! have two copies, all are meant to. If one of three workers is down, a third of them are still seen to. The number
//! is recorded with each file, so nothing later depends on why a copy was missing.

use crate::{AdoptionState, Entry};
use sluice_protocol::{DataFile, DeclaredCopies, FoundFile};

/// Whether a file shows that its data set is laid out in pairs. Workers that see one file on shared storage do not.
pub(crate) fn is_paired(file: &DataFile) -> bool {
    let mut copies = file.adopted_copies().map(|(_, copy)| copy);
    match file.declared_copies {
        _ if file.on_shared_storage => false,
        DeclaredCopies::Listed => {
            copies.next().is_some_and(|first| copies.any(|copy| copy != first))
        }
        DeclaredCopies::One => false,
        DeclaredCopies::Two => true,
    }
}

/// Takes note of a further copy, and says whether to add it. A mount is no second copy, so a file that is meant to have
/// two does without it, and gets a stand-in.
pub(crate) fn counts_as_copy(file: &mut DataFile, worker: &str, found: &FoundFile) -> bool {
    !(file.note_mount(worker, found) && file.declared_copies == DeclaredCopies::Two)
}

fn are_in_pairs(paired: u64, adopted: u64) -> bool {
    4 * paired >= adopted.max(1)
}

/// Declares the copies of the files that an adoption has found, for a new data set or for the `present` one.
///
/// Unless the user has `asked` for one copy, adopting a file again never lowers its number.
pub fn declare_copies(
    found: &mut [DataFile],
    asked: Option<DeclaredCopies>,
    present: Option<&Entry>,
) {
    if let Some(asked) = asked {
        return found.iter_mut().for_each(|file| file.declared_copies = asked);
    }
    let mut paired = found.iter().filter(|file| is_paired(file)).count() as u64;
    let mut adopted = found.len() as u64;
    let mut earlier = Vec::new();
    if let Some(entry) = present {
        let named = entry.files_named(found.iter().map(|file| &file.name));
        earlier.extend(found.iter().map(|file| named.get(&file.name).copied()));
        let replaced = || named.values().filter(|old| old.adopted_copies().next().is_some());
        paired += entry.totals().paired - replaced().filter(|old| is_paired(old)).count() as u64;
        adopted += entry.totals().adopted.saturating_sub(replaced().count() as u64);
    }
    for (at, file) in found.iter_mut().enumerate() {
        let is_same = |old: &&DataFile| {
            old.bytes == file.bytes && (old.hash.is_none() || old.hash == file.hash)
        };
        let wanted_before =
            earlier.get(at).copied().flatten().filter(is_same).map_or(0, DataFile::wanted_copies);
        let has_lost_one = wanted_before > file.adopted_copies().count();
        if !file.on_shared_storage && (has_lost_one || are_in_pairs(paired, adopted)) {
            file.declared_copies = DeclaredCopies::Two;
        }
    }
}

impl Entry {
    /// Declares two copies for the files of a lazy adoption, once it has them all and enough have two.
    pub(crate) fn declare_listed_copies(&mut self) {
        let Some(adoption) = &self.adoption else { return };
        if adoption.state != AdoptionState::Sealed || adoption.options.copies.is_some() {
            return;
        }
        let own = &self.dataset.files[..self.lazily_adopted()];
        let paired = own.iter().filter(|file| is_paired(file)).count();
        let is_declared = |file: &DataFile| file.declared_copies == DeclaredCopies::Two;
        if are_in_pairs(paired as u64, own.len() as u64) && !own.iter().all(is_declared) {
            let count = own.len();
            self.files_mut()[..count]
                .iter_mut()
                .for_each(|file| file.declared_copies = DeclaredCopies::Two);
        }
    }
}
