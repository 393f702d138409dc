//! The outputs that had expired under version 7. Nothing says whose reads they have, so no withdrawal erases them.
//! They serve out their week in the trash, and a withdrawal says that they may hold its persons.

use super::{Kind, Span, Standing};
use crate::MetaState;
use sluice_protocol::BlobId;

impl Span {
    fn is_of_unknown_output(&self) -> bool {
        self.kind == Kind::Output && self.owner.is_none() && self.lanes.is_none()
    }
}

impl MetaState {
    /// The conversion has left them to go with the first withdrawal of anybody.
    pub(crate) fn keep_trash_of_version_7(&mut self) {
        self.blobs.turn_all(|span| {
            let is_doomed = span.is_of_unknown_output() && span.standing == Standing::Abandoned;
            is_doomed.then_some(Standing::GivenUp)
        });
    }

    /// Whether a blob in a trash is of such an output.
    pub fn is_of_untraced_output(&self, blob: BlobId) -> bool {
        let has_expired = |span: &Span| {
            span.is_of_unknown_output()
                && matches!(span.standing, Standing::GivenUp | Standing::InDoubt)
        };
        self.blobs.spans.get(blob).is_some_and(has_expired) && !self.is_hidden(blob)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::blobs::{Fate, Sighting};
    use sluice_protocol::{LaneId, Lanes};

    #[test]
    fn a_withdrawal_leaves_an_expired_output_of_version_7_in_the_trash() {
        let mut meta = MetaState::of_version_8();
        let converted =
            Span { owner: None, lanes: None, kind: Kind::Output, standing: Standing::Abandoned };
        meta.record_blobs(5..6, converted);
        meta.upgrade();
        meta.erase_withdrawn(&Lanes::from_iter([LaneId(1)]));
        let copy = Sighting { blob: BlobId(5), is_in_trash: true, ..Sighting::default() };
        assert_eq!(meta.fate(&copy), Fate::Trash);
        assert!(meta.is_of_untraced_output(copy.blob));
    }
}
