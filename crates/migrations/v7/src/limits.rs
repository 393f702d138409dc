//! How large one request may be. `quota` limits the sum of an analyst's requests.

use crate::Entry;
use crate::protocol::Copies;
pub use crate::protocol::encoded_size as size_of;
use crate::protocol::{DataFile, Location, Refusal};

pub const MAX_REMEMBERED_EDITS: usize = 1000;
pub const MAX_REMEMBERED_DROPS: usize = 100_000;
pub const MAX_LAZY_FILES: usize = 50_000;
pub const MAX_REMEMBERED_READERS: usize = 256;
pub const MAX_NOTED_DIFFERENCES: usize = 10;
const PLANNED_SPLIT_BYTES: u64 = 256 << 20;
pub const MAX_DATASET_ITEMS: u64 = 1 << 20;
pub const ITEM_BYTES: u64 = 48;

pub fn plan_size(file: &DataFile) -> u64 {
    4 + match &file.location {
        Location::Blocks(blocks) => blocks.len() as u64,
        _ => file.bytes.div_ceil(PLANNED_SPLIT_BYTES).max(1),
    }
}

pub fn weight(file: &DataFile) -> u64 {
    let location_bytes = match &file.location {
        Location::Blocks(blocks) => ITEM_BYTES * blocks.len() as u64,
        location => size_of(location),
    };
    ITEM_BYTES + file.name.len() as u64 + location_bytes + size_of(&(&file.unproved, &file.labels))
}

#[derive(Clone, Copy, Debug, Default)]
pub struct InputSize {
    pub files: usize,
    pub bytes: u64,
    pub plan_size: u64,
}

impl InputSize {
    pub fn of_file(file: &DataFile) -> InputSize {
        InputSize { files: 1, bytes: file.bytes, plan_size: plan_size(file) }
    }

    pub fn of_dataset(entry: &Entry) -> InputSize {
        let (files, totals) = (entry.dataset.files.len(), entry.totals());
        InputSize {
            files,
            bytes: totals.bytes.try_into().unwrap_or(u64::MAX),
            plan_size: totals.plan_size,
        }
    }

    pub fn add(&mut self, more: InputSize) {
        self.files += more.files;
        self.bytes = self.bytes.saturating_add(more.bytes);
        self.plan_size = self.plan_size.saturating_add(more.plan_size);
    }
}

pub fn check_copies(copies: Copies) -> Result<(), Refusal> {
    match copies.confirmed_at() {
        Copies::MIN..=Copies::MAX => Ok(()),
        _ => Err(Refusal::invalid(format!("ask for {} or {} copies", Copies::MIN, Copies::MAX))),
    }
}
