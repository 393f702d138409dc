//! Whose each range of blob ids is, and how far its blobs have come.

use super::{Blobs, Departure, Maker};
use crate::cohort::{Layer, StoreId};
use crate::{MetaState, blocks};
use serde::{Deserialize, Serialize};
use sluice_protocol::{
    BlobId, BlobLabel, DataFile, JobId, JobState, LabelledIds, Lanes, OwnerId, Refusal, id_ranges,
};
use std::ops::Range;
use std::sync::Arc;

/// So many take about 60 MB. A job leaves two or three.
pub(super) const MAX_SPANS: usize = 1_500_000;

/// What is known of the blobs with some consecutive ids.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    /// It is unknown if they came into the catalog without a label.
    pub owner: Option<OwnerId>,
    /// Their label's, for as long as a copy may be made or no worker has that label.
    pub lanes: Option<Arc<Lanes>>,
    pub kind: Kind,
    pub standing: Standing,
}

/// What blobs were made for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    Output,
    Upload,
    Store(StoreId),
}

/// How far blobs have come.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Standing {
    /// They are not committed.
    Begun,
    /// This log does not have them, but a history that is lost may.
    InDoubt,
    Committed,
    /// They have left the catalog by no user's wish.
    GivenUp,
    /// They are of an upload that came to nothing. As that may be anybody's, the next withdrawal erases them.
    Abandoned,
    /// A user has removed them.
    Removed,
    /// The same, but a history that is lost may have confirmed them again since.
    RemovedBeforeColdStart,
    /// A user has removed them, or they were never committed, and no history can confirm them again.
    Erased,
    /// They were in doubt for a store when a history was lost for certain. A newer backup may read other samples from them.
    Forgotten,
    /// They are sums that have left their store, but a version of a lost history may lie over them.
    UnderLostVersion,
}

impl Standing {
    pub(super) fn is_removed(self) -> bool {
        matches!(self, Standing::Removed | Standing::RemovedBeforeColdStart | Standing::Erased)
    }
}

impl Span {
    fn ownerless(kind: Kind) -> Span {
        Span { owner: None, lanes: None, kind, standing: Standing::Committed }
    }

    fn turned(self, standing: Standing) -> Span {
        let has_left =
            standing.is_removed() || standing == Standing::GivenUp && self.owner.is_some();
        Span { lanes: self.lanes.filter(|_| !has_left), standing, ..self }
    }
}

impl Blobs {
    /// Changes the standing of those of these ids for which `to` names a new one.
    pub(super) fn turn(&mut self, ids: Range<u64>, to: impl Fn(&Span) -> Option<Standing>) {
        self.spans.update(ids, |span| {
            let span = span?;
            Some(if let Some(standing) = to(&span) { span.turned(standing) } else { span })
        });
    }

    /// The same for all ids.
    pub(super) fn turn_all(&mut self, to: impl Fn(&Span) -> Option<Standing>) {
        let changing = self.spans.iter().filter(|(_, span)| to(span).is_some());
        for ids in Vec::from_iter(changing.map(|(ids, _)| ids)) {
            self.turn(ids, &to);
        }
    }

    /// Notes that blobs leave the catalog. A removal stands, whatever follows it.
    fn leave(&mut self, blobs: impl IntoIterator<Item = BlobId>, standing: Standing) {
        for ids in id_ranges(blobs) {
            self.removals += u64::from(standing.is_removed());
            self.spans.update(ids, |span| match span.unwrap_or(Span::ownerless(Kind::Output)) {
                span if span.standing.is_removed() => Some(span),
                span => Some(span.turned(standing)),
            });
        }
    }

    /// Notes that the catalog has these files.
    pub(crate) fn commit_files(&mut self, files: &[DataFile]) {
        for ids in id_ranges(blobs_of(files)) {
            self.turn(ids, |_| Some(Standing::Committed));
        }
    }

    /// Notes that a store has these blobs, which have these lanes. The step's other tries are of no more use.
    pub(crate) fn commit_to_store(
        &mut self,
        store: StoreId,
        blobs: impl IntoIterator<Item = BlobId>,
        lanes: impl Fn() -> Option<Lanes>,
    ) {
        let committed = id_ranges(blobs);
        let tries = committed.iter().filter_map(|ids| self.spans.find(BlobId(ids.start)));
        let tries = Vec::from_iter(tries.map(|(ids, _)| ids));
        let unlabelled =
            || Span { lanes: lanes().map(Arc::new), ..Span::ownerless(Kind::Store(store)) };
        for ids in committed {
            self.spans.update(ids, |span| {
                Some(span.unwrap_or_else(unlabelled).turned(Standing::Committed))
            });
        }
        for ids in tries {
            self.turn(ids, |span| (span.standing == Standing::Begun).then_some(Standing::Erased));
        }
    }

    /// Notes that a store lets go of these blobs.
    pub(crate) fn leave_store(&mut self, blobs: impl IntoIterator<Item = BlobId>, why: Departure) {
        self.leave(blobs, why.in_store());
    }

    /// Notes that a store lets go of a layer of a version.
    pub(crate) fn leave_with_version(&mut self, layer: &Layer, why: Departure) {
        let blobs = layer.blobs().iter().map(|part| part.blob);
        if self.older_than_a_loss.remove(&layer.id()) {
            self.removals += 1;
            self.leave(blobs, Standing::UnderLostVersion);
        } else {
            self.leave_store(blobs, why);
        }
    }

    /// Notes that members have left a store, which may have been anybody's.
    pub(crate) fn note_members_left(&mut self) {
        self.removals += 1;
    }

    /// Notes that a store is gone, with all that was ever made for it.
    pub(crate) fn remove_store(&mut self, store: StoreId, why: Departure) {
        self.removals += 1;
        let leaves = |span: &Span| span.kind == Kind::Store(store) && !span.standing.is_removed();
        self.turn_all(|span| leaves(span).then_some(why.in_store()));
    }

    /// Notes that a user has removed these files.
    pub(crate) fn remove_files(&mut self, files: &[DataFile]) {
        self.leave(blobs_of(files), Standing::Removed);
    }

    pub(crate) fn give_up_files(&mut self, files: &[DataFile]) {
        self.leave(blobs_of(files), Standing::GivenUp);
    }

    /// Follows the end of a job, after its commit if it has one.
    pub(crate) fn end_job(&mut self, job: JobId, state: JobState) {
        let Some(mut tries) = self.of_jobs.remove(&job) else { return };
        let has_output = state == JobState::Committed;
        for ids in tries.iter().cloned() {
            self.turn(ids, |span| match (span.standing, span.kind) {
                (Standing::Begun, _) => Some(Standing::Erased),
                // The workers' memos would have told of a version that a lost history has committed.
                (Standing::InDoubt, Kind::Store(_)) if !has_output => Some(Standing::Erased),
                _ => None,
            });
        }
        tries.retain(|ids| {
            has_output && self.standing(BlobId(ids.start)) == Some(Standing::InDoubt)
        });
        self.of_jobs.extend((!tries.is_empty()).then_some((job, tries)));
    }

    /// Follows an output out of the catalog. Its job's tries from before a cold start go with it. But if it only
    /// expires, their parts stay set aside: a lost history may have committed them, and be meant to keep them.
    pub(crate) fn end_output(&mut self, job: JobId, why: Departure) -> Vec<Range<u64>> {
        let tries = self.of_jobs.remove(&job).unwrap_or_default();
        for ids in tries.iter().cloned() {
            self.removals += 1;
            self.turn(ids, |span| match (span.standing, span.kind, why) {
                (_, Kind::Output, Departure::Expired) => None,
                (Standing::InDoubt, ..) => Some(why.in_store()),
                _ => None,
            });
        }
        tries
    }

    /// Follows a cold start, after which the log may be an older one than the workers have known.
    pub(crate) fn follow_cold_start(&mut self) {
        self.turn_all(|span| match span.standing {
            Standing::Begun => Some(Standing::InDoubt),
            Standing::Removed => Some(Standing::RemovedBeforeColdStart),
            _ => None,
        });
    }

    /// Follows a restore. Another history may have kept whatever the backup has given up, or have had it added again.
    pub(crate) fn follow_restore(&mut self) {
        self.turn_all(|span| match span.standing {
            Standing::Committed
            | Standing::InDoubt
            | Standing::Abandoned
            | Standing::Erased
            | Standing::Forgotten
            | Standing::UnderLostVersion => None,
            _ => Some(Standing::InDoubt),
        });
    }

    /// Notes that a history is lost for certain, so a version that was being made may be an output there.
    pub(crate) fn follow_lost_history(&mut self) {
        self.turn_all(|span| {
            let is_of_store = matches!(span.kind, Kind::Store(_));
            (is_of_store && span.standing == Standing::InDoubt).then_some(Standing::Forgotten)
        });
        let is_forgotten = |ids: &Range<u64>| {
            let span = self.spans.get(BlobId(ids.start));
            span.is_some_and(|span| span.standing == Standing::Forgotten)
        };
        self.of_jobs.values_mut().for_each(|tries| tries.retain(|ids| !is_forgotten(ids)));
    }

    /// Forgets the blobs that have left the catalog, if that is needed. A purge has just deleted those on the workers
    /// that are up. Any other worker's are then judged by their lanes alone.
    pub(super) fn make_room(&mut self) {
        if self.spans.len() > MAX_SPANS / 2 {
            self.spans
                .retain(|_, span| matches!(span.standing, Standing::Begun | Standing::Committed));
        }
    }

    fn standing(&self, blob: BlobId) -> Option<Standing> {
        self.spans.get(blob).map(|span| span.standing)
    }
}

impl Departure {
    fn in_store(self) -> Standing {
        match self {
            Departure::Removed => Standing::Erased,
            Departure::Expired => Standing::GivenUp,
        }
    }
}

pub(super) fn blobs_of(files: &[DataFile]) -> impl Iterator<Item = BlobId> {
    blocks(files).map(|(_, block)| block.blob)
}

impl MetaState {
    /// Notes that a lost history may have laid its versions over any sums that the stores have now.
    pub(crate) fn spare_sums_for_lost_history(&mut self) {
        let layers = self.stores.values().flat_map(|store| store.layers());
        let sums = layers.filter(|layer| matches!(layer, Layer::Sums(_) | Layer::Version(_)));
        self.blobs.older_than_a_loss = sums.map(|layer| layer.id()).collect();
    }

    /// Refuses a job or an upload if its blobs could not be recorded.
    pub fn check_room_for_blobs(&self) -> Result<(), Refusal> {
        if self.blobs.spans.len() < MAX_SPANS {
            return Ok(());
        }
        Err(Refusal::too_large(
            "the schedulers' record of removed blobs is full; an operator should start all workers, \
             and then run `sluice admin purge`",
        ))
    }

    pub(super) fn begin_blobs(&mut self, ids: &Range<u64>, label: &BlobLabel, maker: &Maker) {
        let (kind, job) = match *maker {
            Maker::Job(job) => (Kind::Output, Some(job)),
            Maker::Upload => (Kind::Upload, None),
            Maker::Step { store, night, .. } => (Kind::Store(store), night),
        };
        let mut is_wanted = job.is_none_or(|job| self.unfinished(job).is_some());
        if let Maker::Step { store, members, .. } = maker {
            let store = self.stores.get_mut(store);
            is_wanted &= store.map(|store| store.begin_step(members, &label.lanes)).is_some();
        }
        let lanes = label.lanes.clone().map(Arc::new);
        let span = Span { owner: Some(label.owner), lanes, kind, standing: Standing::Begun };
        self.record_blobs(
            ids.clone(),
            if is_wanted { span } else { span.turned(Standing::Erased) },
        );
        if let Some(job) = job.filter(|_| is_wanted) {
            self.blobs.of_jobs.entry(job).or_default().push(ids.clone());
        }
    }

    /// Records those of these ids of which nothing is known yet.
    pub fn record_blobs(&mut self, ids: Range<u64>, span: Span) {
        self.blobs.spans.update(ids, |known| known.or_else(|| Some(span.clone())));
    }

    /// Ends the pending uploads that pass a test. A data set may be about to take their blobs. One from before the
    /// latest cold start may have been confirmed in a history that is lost, and so stays in doubt.
    pub(crate) fn end_uploads(&mut self, mut ends: impl FnMut(Range<u64>) -> bool) {
        for upload in Vec::from_iter(self.uploads.extract_if(.., |upload| ends(upload.ids()))) {
            let standing = match self.blobs.erasures.outlived_uploads.remove(&upload.first) {
                true => Standing::Erased,
                false => Standing::Abandoned,
            };
            self.blobs
                .turn(upload.ids(), |span| (span.standing == Standing::Begun).then_some(standing));
        }
    }

    /// The label that a new copy of this blob gets, with the other ids that have it.
    pub fn label_of(&self, blob: BlobId) -> Option<LabelledIds> {
        let (ids, span) = self.blobs.spans.find(blob)?;
        let label = BlobLabel { owner: span.owner?, lanes: span.lanes.as_deref().cloned() };
        Some(LabelledIds { ids, label: Arc::new(label) })
    }

    /// Whose a blob is, if this log knows.
    pub fn owner_of(&self, blob: BlobId) -> Option<OwnerId> {
        self.blobs.spans.get(blob)?.owner
    }

    /// The ids whose uncommitted blobs may go when this job ends.
    pub fn ids_of_job(&self, job: JobId) -> &[Range<u64>] {
        self.blobs.of_jobs.get(&job).map_or(&[], Vec::as_slice)
    }

    /// Whether a user has removed the blob, or its job has ended without it.
    pub fn was_removed(&self, blob: BlobId) -> bool {
        self.blobs.standing(blob).is_some_and(Standing::is_removed)
    }

    pub(super) fn was_erased(&self, blob: BlobId) -> bool {
        self.blobs.standing(blob) == Some(Standing::Erased)
    }

    /// Whether it has left the catalog by no user's wish.
    pub fn has_expired(&self, blob: BlobId) -> bool {
        self.blobs.standing(blob) == Some(Standing::GivenUp)
    }

    /// Whether this log has neither committed it nor given it up.
    pub fn may_commit(&self, blob: BlobId) -> bool {
        matches!(
            self.blobs.standing(blob),
            None | Some(Standing::Begun | Standing::InDoubt | Standing::Forgotten)
        )
    }
}
