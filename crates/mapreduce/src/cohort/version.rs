//! Summaries, and the parts of a version.
//!
//! ```text
//! summary = what the job has written, the version's members, any labels that it leaves out, its changes, trailer
//! stack   = summary, the summaries under it from the nearest on
//! part    = stack, the range's blob of each batch that has any of those members, perhaps an earlier stack,
//!           any layers of the index
//! ```
//!
//! A summary names members and no batches, so those can be merged under it. It may have only what differs from the
//! summaries of some earlier versions, which then lie *under* it. It is a stored format.

use super::batch::{Batches, StoredMember, subset_of};
use super::index::Index;
use super::scan::Totals;
use super::trailer::{BODY, BlobWriter, Joined, Kind, Layer, Section, decode, encode};
use super::{Changes, Members, Schema, Subset, malformed, summarizer};
use crate::tasks::{catching_panics, write_part};
use crate::{Job, KeyRange, PartBytes, PartitionContext, Records, Result};
use sluice_protocol::{MemberId, SummaryOrder};
use std::collections::{BTreeSet, HashSet};
use std::io::Write;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A summary and those under it.
struct Stack<'a> {
    /// What the job has written into each, the lowest first.
    bodies: Joined<'a>,
    /// The sections of the uppermost.
    members: Section<'a>,
    changes: Section<'a>,
}

impl<'a> Stack<'a> {
    /// The stacks among some layers.
    fn among(layers: &[Layer<'a>]) -> Result<Vec<Stack<'a>>> {
        let mut summaries = layers.iter().filter(|layer| layer.kind == Kind::Summary);
        let mut stacks = Vec::new();
        while let Some(top) = summaries.next() {
            let mut bodies = vec![top.required(BODY)?];
            for hash in Stack::hashes_under(top)? {
                let under = summaries.next().ok_or_else(malformed)?;
                if Stack::hash_of(under)? != hash {
                    return Err(malformed());
                }
                bodies.push(under.required(BODY)?);
            }
            bodies.reverse();
            let (members, changes) = (top.required("members")?, top.required("changes")?);
            stacks.push(Stack { bodies: Joined(bodies), members, changes });
        }
        Ok(stacks)
    }

    fn hashes_under(top: &Layer<'_>) -> Result<Vec<u64>> {
        top.section("under").map_or(Ok(Vec::new()), |under| decode(&under.read_all()?))
    }

    /// Tells a summary from those of other versions, so that none is read over the wrong ones.
    fn hash_of(layer: &Layer<'_>) -> Result<u64> {
        let members = layer.required("members")?.read_all()?;
        Ok(xxh3_64_with_seed(&members, layer.required(BODY)?.bytes))
    }
}

/// One part of an output that lies in a store.
pub struct Version<'a> {
    summary: Joined<'a>,
    changes: Section<'a>,
    all: Subset,
    fresh: Option<Subset>,
    batches: Batches<'a>,
    index: Vec<Layer<'a>>,
    earlier: Option<Joined<'a>>,
}

impl<'a> Version<'a> {
    /// Opens a part, unless it is an ordinary one.
    pub fn open(part: PartBytes<'a>) -> Result<Option<Version<'a>>> {
        let layers = Section::from(part).layers()?;
        let mut stacks = Stack::among(&layers)?.into_iter();
        let Some(Stack { bodies: summary, members, changes }) = stacks.next() else {
            return Ok(None);
        };
        let earlier = stacks.next().map(|stack| stack.bodies);
        let batches = Batches::among(layers.iter().rev())?;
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
            index: layers.into_iter().filter(|layer| layer.kind == Kind::Index).collect(),
            earlier,
        }))
    }

    /// What [`Summarizes::summarize`](super::Summarizes::summarize) has written: into the lowest summary of its stack
    /// first, and into its own last.
    pub fn summary(&self) -> PartBytes<'_> {
        self.summary.as_part()
    }

    /// The summary of the version [since](crate::Reach::Since) which a look-up asks what is new.
    pub fn earlier_summary(&self) -> Option<PartBytes<'_>> {
        self.earlier.as_ref().map(Joined::as_part)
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

    /// Whether the part has any layer of the store's index.
    pub fn has_index(&self) -> bool {
        !self.index.is_empty()
    }

    /// Which of its labels those layers have, for a job with this [floor](sluice_protocol::IndexOrder::floor).
    pub fn index(&self, floor: u64) -> Result<Index<'_>> {
        Index::find(&self.index, &self.stored_members()?, &self.all, floor)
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
    earlier: Option<(Joined<'a>, Members)>,
    /// The [hashes](Stack::hash_of) of the summaries that will lie under the new one.
    under: Vec<u64>,
    members: &'a Members,
    touched: Subset,
    fresh: Option<&'a Subset>,
    /// The [`SummaryOrder::threads`].
    pub threads: usize,
}

impl<'a> Update<'a> {
    pub(super) fn without_records(
        schema: &'a dyn Schema,
        members: &'a Members,
        fresh: Option<&'a Subset>,
    ) -> Self {
        let (batches, touched) = Default::default();
        Update {
            schema,
            batches,
            earlier: None,
            under: Vec::new(),
            members,
            touched,
            fresh,
            threads: 1,
        }
    }

    /// The earlier summary, which has the same [`summary_key`](super::CohortSpec::summary_key). Without
    /// one, every label is touched.
    pub fn earlier(&self) -> Option<PartBytes<'_>> {
        self.earlier.as_ref().map(|(summary, _)| summary.as_part())
    }

    /// How much of the start of that will lie under the new summary, which need not repeat what is still true there.
    pub fn kept_bytes(&self) -> u64 {
        let bodies = self.earlier.iter().flat_map(|(bodies, _)| &bodies.0);
        bodies.take(self.under.len()).map(|body| body.bytes).sum()
    }

    /// About how many bytes of records and of the earlier summary it has to go through.
    pub fn bytes_to_read(&self) -> u64 {
        let earlier = self.earlier().map_or(0, |earlier| earlier.bytes) - self.kept_bytes();
        self.batches.iter().map(|batch| batch.bytes_of(&self.touched.members)).sum::<u64>()
            + earlier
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

/// Writes a range's summary. `blobs` has the earlier stack, if there is one, and then the batches.
pub fn summarize(
    job: &dyn Job,
    partition: &PartitionContext<'_>,
    blobs: PartBytes<'_>,
    SummaryOrder { members, except, earlier, kept, threads, touched, fresh }: &SummaryOrder,
    out: &mut dyn Write,
) -> Result<()> {
    catching_panics(|| {
        let layers = Section::from(blobs).layers()?;
        let mut update =
            Update::without_records(summarizer(job)?.schema(), members, fresh.as_ref());
        (update.batches, update.touched) = (Batches::among(layers.iter().rev())?, touched.clone());
        update.threads = *threads as usize;
        let mut were = Members::default();
        if !earlier.is_empty() {
            let stack = Stack::among(&layers)?.pop().ok_or_else(malformed)?;
            were = decode(&stack.members.read_all()?)?;
            let depth = stack.bodies.0.len();
            let first_kept = depth.checked_sub(*kept as usize).ok_or_else(malformed)?;
            for layer in &layers[first_kept..depth] {
                // What lies under a summary must go with it, so it may have nobody else's records.
                let theirs: Members = decode(&layer.required("members")?.read_all()?)?;
                if !theirs.difference(members).is_empty() {
                    return Err(malformed());
                }
                update.under.push(Stack::hash_of(layer)?);
            }
            update.earlier = Some((stack.bodies, were.clone()));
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
        let (changes, under) = (encode(&changes), encode(&update.under));
        blob.finish(
            Kind::Summary,
            &[("members", &labels), ("changes", &changes), ("under", &under)],
        )
    })
}
