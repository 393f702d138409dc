//! Summaries, and the parts of a version.
//!
//! ```text
//! summary = what the job has written, the version's members, any labels that it leaves out, its changes, trailer
//! stack   = summary, the summaries under it from the nearest on
//! part    = stack, the range's blob of each batch that has any of those members, perhaps an earlier stack,
//!           any layers of the index
//! ```
//!
//! The batches of a part lie side by side, and are opened only if they are needed.
//! A summary names members and no batches, so those can be merged under it. It may have only what differs from the
//! summaries of some earlier versions, which then lie *under* it. It is a stored format.

use super::batch::{Batches, StoredMember, subset_of};
use super::index::read_contents;
use super::index_labels::Index;
use super::scan::Totals;
use super::trailer::{BODY, BlobWriter, Joined, Kind, Layer, Section, decode, encode};
use super::{Changes, Members, Schema, Subset, malformed, sort_by_label, summarizer};
use crate::tasks::{catching_panics, write_part};
use crate::{Job, KeyRange, PartBytes, PartitionContext, Records, Result};
use sluice_protocol::{MemberId, SummaryOrder};
use smallvec::SmallVec;
use std::collections::{BTreeSet, HashSet};
use std::io::Write;
use std::sync::OnceLock;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Nearly every member has one.
type MemberLabels<'a> = SmallVec<[&'a str; 1]>;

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

/// Makes a value when it is first needed. That may wait for other threads, which may need it too, so nobody blocks.
fn once<T>(cell: &OnceLock<Result<T>>, make: impl FnOnce() -> Result<T>) -> Result<&T> {
    let made = cell.get().unwrap_or_else(|| {
        let made = make();
        cell.get_or_init(|| made)
    });
    made.as_ref().map_err(Clone::clone)
}

/// Opens those of a part's blobs that lie before and after its batches. Returns their layers, and the blobs between.
fn open_around_batches(part: PartBytes<'_>) -> Result<(Vec<Layer<'_>>, Vec<Section<'_>>)> {
    let has_only_batches = |layers: &[Layer<'_>]| {
        !layers.is_empty() && layers.iter().all(|layer| layer.kind == Kind::Batch)
    };
    let (blobs, mut layers) = (Section::blobs_of(part), Vec::new());
    let mut rest = &blobs[..];
    while let Some((first, later)) = rest.split_first() {
        let own = first.layers()?;
        if has_only_batches(&own) {
            break;
        }
        layers.extend(own);
        rest = later;
    }
    // A blob that cannot be read is passed over or opened again, and so fails only a reader that needs it.
    let is_batch = |blob: &Section<'_>| blob.layers().is_ok_and(|own| has_only_batches(&own));
    let (batches, later) = rest.split_at(rest.partition_point(is_batch));
    layers.extend(Section::layers_of(later)?);
    Ok((layers, batches.into()))
}

/// A part's batches. To open one reads the hashes of all its records, and a look-up that the index answers needs none.
struct LazyBatches<'a> {
    /// Those that could not be passed over.
    opened: Vec<Layer<'a>>,
    unopened: Vec<Section<'a>>,
    all: OnceLock<Result<Batches<'a>>>,
}

/// It hides that cell, which would keep a [`Version`] from being lent for less than its whole lifetime.
trait OpensBatches: Sync {
    fn get(&self) -> Result<&Batches<'_>>;
}

impl OpensBatches for LazyBatches<'_> {
    fn get(&self) -> Result<&Batches<'_>> {
        once(&self.all, || {
            let between = Section::layers_of(&self.unopened)?;
            Batches::among(self.opened.iter().rev().chain(between.iter().rev()))
        })
    }
}

/// One part of an output that lies in a store.
pub struct Version<'a> {
    summary: Joined<'a>,
    changes: Section<'a>,
    all: Subset,
    fresh: Option<Subset>,
    batches: Box<dyn OpensBatches + 'a>,
    index: Vec<Layer<'a>>,
    /// What each of those says of its labels.
    index_contents: OnceLock<Result<Vec<Vec<u8>>>>,
    earlier: Option<Joined<'a>>,
}

impl<'a> Version<'a> {
    /// Opens a part, unless it is an ordinary one.
    pub fn open(part: PartBytes<'a>) -> Result<Option<Version<'a>>> {
        let (layers, unopened) = open_around_batches(part)?;
        let mut stacks = Stack::among(&layers)?.into_iter();
        let Some(Stack { bodies: summary, members, changes }) = stacks.next() else {
            return Ok(None);
        };
        let earlier = stacks.next().map(|stack| stack.bodies);
        let (index, opened) = layers.into_iter().partition(|layer| layer.kind == Kind::Index);
        let stored = members.read_all()?;
        let ((members, fresh), rest) =
            postcard::take_from_bytes(&stored).map_err(|_| malformed())?;
        let except = if rest.is_empty() { BTreeSet::new() } else { decode(rest)? };
        Ok(Some(Version {
            summary,
            changes,
            all: Subset { members, except },
            fresh,
            batches: Box::new(LazyBatches { opened, unopened, all: OnceLock::new() }),
            index,
            index_contents: OnceLock::new(),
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
        if of.members.is_empty() {
            return Ok(Vec::new());
        }
        let members = self.batches.get()?.members(&of.members.intersection(&self.all.members))?;
        let mut labels = Vec::from_iter(members.into_iter().flat_map(|member| member.labels));
        labels.retain(|label| !of.except.contains(*label) && !self.all.except.contains(*label));
        sort_by_label(&mut labels, |label| *label);
        labels.dedup();
        Ok(labels)
    }

    pub(super) fn stored_members(&self) -> Result<Vec<StoredMember<'_>>> {
        self.batches.get()?.members(&self.all.members)
    }

    /// Each of its members, with those of its labels that the member has.
    pub fn members(&self) -> Result<Vec<(MemberId, MemberLabels<'_>)>> {
        self.members_among(&self.all.members)
    }

    /// The same for only some of them. The part need not have the batches of the others.
    pub fn members_among(&self, some: &Members) -> Result<Vec<(MemberId, MemberLabels<'_>)>> {
        let mut members = self.batches.get()?.members(&some.intersection(&self.all.members))?;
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
        let contents = once(&self.index_contents, || read_contents(&self.index))?;
        Index::find((&self.index, contents), &self.all, floor, |members| {
            self.batches.get()?.members(members)
        })
    }

    /// Those of its labels that have these names.
    pub fn subset(&self, names: &[&str]) -> Result<Subset> {
        let names = HashSet::<_>::from_iter(names.iter().copied());
        let is_chosen = |label: &str| names.contains(label) && !self.all.except.contains(label);
        Ok(subset_of(self.batches.get()?.members(&self.all.members)?.iter(), is_chosen))
    }

    /// The records that some of its labels have in some groups, as a reducer would get them. Many
    /// threads may each read their own.
    pub fn records<'s>(
        &'s self,
        schema: &'s dyn Schema,
        of: &Subset,
        groups: &KeyRange,
    ) -> Result<impl Records + use<'s, 'a>> {
        self.batches.get()?.check(&of.members.intersection(&self.all.members))?;
        // A look-up's subset comes from its client, and a member may have labels that the version leaves out.
        let of = Subset { members: of.members.clone(), except: &of.except | &self.all.except };
        Totals::new(schema, self.batches.get()?, (&of, &self.all.members), groups)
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
    /// If an old version's summary is being made again, that of its first range. Its remarks replace the job's.
    pub first_summary: Option<PartBytes<'a>>,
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
            first_summary: None,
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
    order: &SummaryOrder,
    out: &mut dyn Write,
) -> Result<()> {
    summarize_like(job, partition, blobs, (order, None), out)
}

/// The same for an old version, whose summary of the `ledger` says which remarks it had.
pub fn summarize_again(
    job: &dyn Job,
    partition: &PartitionContext<'_>,
    blobs: PartBytes<'_>,
    (order, ledger): (&SummaryOrder, PartBytes<'_>),
    out: &mut dyn Write,
) -> Result<()> {
    let first = Version::open(ledger)?.ok_or_else(malformed)?;
    summarize_like(job, partition, blobs, (order, Some(first.summary())), out)
}

fn summarize_like(
    job: &dyn Job,
    partition: &PartitionContext<'_>,
    blobs: PartBytes<'_>,
    (order, first_summary): (&SummaryOrder, Option<PartBytes<'_>>),
    out: &mut dyn Write,
) -> Result<()> {
    let SummaryOrder { members, except, earlier, kept, threads, touched, fresh } = order;
    catching_panics(|| {
        let layers = Section::from(blobs).layers()?;
        let mut update =
            Update::without_records(summarizer(job)?.schema(), members, fresh.as_ref());
        (update.batches, update.touched) = (Batches::among(layers.iter().rev())?, touched.clone());
        update.threads = *threads as usize;
        update.first_summary = first_summary;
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
