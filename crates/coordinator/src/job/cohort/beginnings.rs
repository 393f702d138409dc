//! Whether a copy with other content is just the beginning of its file, as on a disk that has come back from an old image.
//!
//! Its holder tells its length, and then it and the holder of a sound copy each hash so many bytes.

use crate::cluster::examinations::Examined;
use crate::job::context::Context;
use sluice_protocol::{AdoptedCopy, ContentHash, Finding, PlainFile, Question, Source};
use sluice_slots::NodeId;

pub(super) struct BeginningCheck {
    changed: (NodeId, AdoptedCopy),
    sound: (NodeId, AdoptedCopy),
    /// The examinations that have yet to end.
    awaited: Vec<(NodeId, u64)>,
    first_hash: Option<ContentHash>,
}

pub(super) enum Checked {
    Beginning,
    /// It has other bytes, or cannot be shown not to.
    Other,
    /// One of the workers has left.
    Interrupted,
}

impl BeginningCheck {
    /// Both workers must be up.
    pub fn begin(
        cx: &mut Context,
        changed: (NodeId, AdoptedCopy),
        sound: (NodeId, AdoptedCopy),
    ) -> BeginningCheck {
        let question = Question::Stamp(changed.1.listed.path.clone());
        let awaited = vec![(changed.0, cx.cluster.examine(changed.0, None, vec![question]))];
        BeginningCheck { changed, sound, awaited, first_hash: None }
    }

    pub fn awaited(&self) -> Option<NodeId> {
        self.awaited.last().map(|(worker, _)| *worker)
    }

    /// Says how it has ended, if it has.
    pub fn advance(&mut self, cx: &mut Context) -> Option<Checked> {
        while let Some(&(_, number)) = self.awaited.last() {
            let finding = match cx.cluster.take_examined(number)? {
                Examined::Done(mut findings) => findings.pop(),
                Examined::Interrupted => return Some(Checked::Interrupted),
                Examined::Stuck => None,
            };
            self.awaited.pop();
            let ((holder, changed), (other, sound)) = (&self.changed, &self.sound);
            match (finding, sound.hash) {
                _ if !cx.cluster.workers()[*other].up => return Some(Checked::Interrupted),
                (Some(Finding::Stamp(now)), Some(hash)) if now.bytes < sound.bytes => {
                    let as_it_is = PlainFile { stamp: now.stamp, ..changed.listed.clone() };
                    for (worker, source, file_bytes) in [
                        (*holder, Source::Unproved(as_it_is), now.bytes),
                        (*other, Source::Adopted(sound.listed.clone(), hash), sound.bytes),
                    ] {
                        let (job, bytes) = (cx.job.id, now.bytes);
                        let question = Question::Hash { job, source, file_bytes, bytes };
                        cx.enlist(worker);
                        self.awaited
                            .push((worker, cx.cluster.examine(worker, None, vec![question])));
                    }
                }
                (Some(Finding::Hash(hash)), _) => match self.first_hash.replace(hash) {
                    Some(first) if first == hash => return Some(Checked::Beginning),
                    _ => {}
                },
                _ => break,
            }
        }
        Some(Checked::Other)
    }
}
