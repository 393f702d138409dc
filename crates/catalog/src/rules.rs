//! Which version's rules are in force. `state/upgrade.rs` takes the step from one to the other.

use sluice_protocol::Header;
use sluice_protocol::encoding::{Version, version_in_use};

/// The rules by which a catalog checks and applies changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Rules {
    /// Exactly those of version 8. They leave every newer field at its default.
    Version8,
    #[default]
    Present,
}

impl Rules {
    /// The last version that has [`Rules::Version8`].
    pub const OLD_VERSION: Version = 8;

    /// What they keep of a header that has just been read.
    pub(crate) fn keep_of(self, header: Header) -> Header {
        match (self, header) {
            (Rules::Version8, Header::Samples(_)) => Header::Unknown,
            (_, header) => header,
        }
    }

    /// Those of a catalog that is being decoded. It is stored in version 8 for just as long as it has that one's rules.
    pub(crate) fn of_stored() -> Rules {
        if version_in_use() <= Rules::OLD_VERSION { Rules::Version8 } else { Rules::Present }
    }
}
