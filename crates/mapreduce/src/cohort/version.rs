//! Summaries, and the parts of a version.
//!
//! ```text
//! summary = what the job has written, the version's members, any labels that it leaves out, its changes, trailer
//! part    = summary, the range's blob of each batch that has any of those members, perhaps an earlier summary
//! ```
//!
//! A summary names members and no batches, so those can be merged under it. It is a stored format.

use super::batch::{Batches, StoredMember, subset_of};
use super::scan::Totals;
use super::trailer::{BlobWriter, Kind, Section, decode, encode};
use super::{Changes, Members, Schema, Subset, malformed, summarizer};
use crate::tasks::{catching_panics, write_part};
use crate::{Job, KeyRange, PartBytes, PartitionContext, Records, Result};
use sluice_protocol::{MemberId, SummaryOrder};
use std::collections::{BTreeSet, HashSet};
use std::io::Write;

const KIND: Kind = *b"SLSUMRY1";

/// One part of an output that lies in a store.
pub struct Version<'a> {
    summary: Section<'a>,
    changes: Section<'a>,
    all: Subset,
    fresh: Option<Subset>,
    batches: Batches<'a>,
    earlier: Option<Section<'a>>,
}

impl<'a> Version<'a> {
    /// Opens a part, unless it is an ordinary one.
    pub fn open(part: PartBytes<'a>) -> Result<Option<Version<'a>>> {
        let file = &mut Section::from(part);
        let (last, batches) = (file.pop_blob(KIND)?, Batches::pop(file)?);
        let ([summary, members, changes], earlier) = match (file.pop_blob(KIND)?, last) {
            (Some(own), earlier) => (own, earlier.map(|[summary, ..]| summary)),
            (None, Some(own)) => (own, None),
            (None, None) => return Ok(None),
        };
        let stored = members.read_all()?;
        let ((members, fresh), rest) =
            postcard::take_from_bytes(&stored).map_err(|_| malformed())?;
        let except = if rest.is_empty() { BTreeSet::new() } else { decode(rest)? };
        Ok(Some(Version {
            summary,
            changes,
            all: Subset { members, except },
            fresh,
            batches,
            earlier,
        }))
    }

    /// What [`Summarizes::summarize`](super::Summarizes::summarize) has written.
    pub fn summary(&self) -> PartBytes<'_> {
        self.summary.as_part()
    }

    /// The summary of the version [since](crate::Reach::Since) which a look-up asks what is new.
    pub fn earlier_summary(&self) -> Option<PartBytes<'_>> {
        self.earlier.as_ref().map(Section::as_part)
    }

    /// All of its labels.
    pub fn all(&self) -> &Subset {
        &self.all
    }

    /// Those that were added or have changed, if its job was to tell.
    pub fn fresh(&self) -> Option<&Subset> {
        self.fresh.as_ref()
    }

    /// How they differ from an earlier job's, if its job was to tell. Only the first part has this.
    pub fn changes(&self) -> Result<Option<Changes>> {
        decode(&self.changes.read_all()?)
    }

    /// The names of some of its labels, in ascending order.
    pub fn labels(&self, of: &Subset) -> Result<Vec<&str>> {
        let members = self.batches.members(&of.members.intersection(&self.all.members))?;
        let mut labels = Vec::from_iter(members.into_iter().flat_map(|member| member.labels));
        labels.retain(|label| !of.except.contains(*label) && !self.all.except.contains(*label));
        labels.sort();
        labels.dedup();
        Ok(labels)
    }

    pub(super) fn stored_members(&self) -> Result<Vec<StoredMember<'_>>> {
        self.batches.members(&self.all.members)
    }

    /// Each of its members, with those of its labels that the member has.
    pub fn members(&self) -> Result<Vec<(MemberId, Vec<&str>)>> {
        let mut members = self.stored_members()?;
        for member in &mut members {
            member.labels.retain(|label| !self.all.except.contains(*label));
        }
        Ok(members.into_iter().map(|member| (member.id, member.labels)).collect())
    }

    /// Those of its labels that have these names.
    pub fn subset(&self, names: &[&str]) -> Result<Subset> {
        let names = HashSet::<_>::from_iter(names.iter().copied());
        let is_chosen = |label: &str| names.contains(label) && !self.all.except.contains(label);
        Ok(subset_of(self.batches.members(&self.all.members)?.iter(), is_chosen))
    }

    /// The records that some of its labels have in some groups, as a reducer would get them. Many
    /// threads may each read their own.
    pub fn records<'s>(
        &'s self,
        schema: &'s dyn Schema,
        of: &Subset,
        groups: &KeyRange,
    ) -> Result<impl Records + use<'s, 'a>> {
        self.batches.check(&of.members.intersection(&self.all.members))?;
        // A look-up's subset comes from its client, and a member may have labels that the version leaves out.
        let of = Subset { members: of.members.clone(), except: &of.except | &self.all.except };
        Totals::new(schema, &self.batches, (&of, &self.all.members), groups)
    }
}

/// How one range differs from what an earlier summary has.
///
/// The *touched* labels are those that have gained or lost a file. Their records come as totals over all
/// of a label's files, so that a summary can depend on each label in any way.
pub struct Update<'a> {
    schema: &'a dyn Schema,
    batches: Batches<'a>,
    earlier: Option<(Section<'a>, Members)>,
    members: &'a Members,
    touched: Subset,
    fresh: Option<&'a Subset>,
}

impl<'a> Update<'a> {
    pub(super) fn without_records(
        schema: &'a dyn Schema,
        members: &'a Members,
        fresh: Option<&'a Subset>,
    ) -> Self {
        let (batches, touched) = Default::default();
        Update { schema, batches, earlier: None, members, touched, fresh }
    }

    /// The earlier summary, which has the same [`summary_key`](super::CohortSpec::summary_key). Without
    /// one, every label is touched.
    pub fn earlier(&self) -> Option<PartBytes<'_>> {
        self.earlier.as_ref().map(|(summary, _)| summary.as_part())
    }

    /// The records of some groups that the touched labels had in the earlier summary, to be taken out of it.
    pub fn before(&self, groups: &KeyRange) -> Result<impl Records + use<'a>> {
        let members = self.earlier.as_ref().map(|(_, members)| members.clone()).unwrap_or_default();
        self.totals(&self.touched, &members, groups)
    }

    /// The records that they have now, to be put in.
    pub fn after(&self, groups: &KeyRange) -> Result<impl Records + use<'a>> {
        self.totals(&self.touched, self.members, groups)
    }

    /// The records of the labels that will be the version's [`Version::fresh`].
    pub fn fresh(&self, groups: &KeyRange) -> Result<Option<impl Records + use<'a>>> {
        self.fresh.map(|fresh| self.totals(fresh, self.members, groups)).transpose()
    }

    fn totals(&self, labels: &Subset, members: &Members, groups: &KeyRange) -> Result<Totals<'a>> {
        Totals::new(self.schema, &self.batches, (labels, members), groups)
    }
}

/// Writes a range's summary. `blobs` has the earlier summary, if there is one, and then the batches.
pub fn summarize(
    job: &dyn Job,
    partition: &PartitionContext<'_>,
    blobs: PartBytes<'_>,
    SummaryOrder { members, except, earlier, touched, fresh }: &SummaryOrder,
    out: &mut dyn Write,
) -> Result<()> {
    catching_panics(|| {
        let file = &mut blobs.into();
        let mut update =
            Update::without_records(summarizer(job)?.schema(), members, fresh.as_ref());
        (update.batches, update.touched) = (Batches::pop(file)?, touched.clone());
        let mut were = Members::default();
        if earlier.is_some() {
            let [summary, stored, _] = file.pop_blob(KIND)?.ok_or_else(malformed)?;
            were = decode(&stored.read_all()?)?;
            update.earlier = Some((summary, were.clone()));
        }
        // A summary that misses a member would pass that on to every later one.
        if were.difference(&touched.members) != members.difference(&touched.members) {
            return Err(malformed());
        }
        fresh.iter().chain([touched]).try_for_each(|read| update.batches.check(&read.members))?;
        write_summary(job, partition, &update, except, None, out)
    })
}

pub(super) fn write_summary(
    job: &dyn Job,
    partition: &PartitionContext<'_>,
    update: &Update<'_>,
    except: &BTreeSet<String>,
    changes: Option<Changes>,
    out: &mut dyn Write,
) -> Result<()> {
    write_part(out, |out| {
        let mut blob = BlobWriter::new(out);
        summarizer(job)?.summarize(partition, update, &mut blob)?;
        let mut labels = encode(&(update.members, update.fresh));
        if !except.is_empty() {
            labels.extend(encode(except));
        }
        blob.finish(&labels, &encode(&changes), KIND)
    })
}
