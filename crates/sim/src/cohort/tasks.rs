//! The tasks of a cohort store, on records that exist only as numbers.
//!
//! A file's records are a hash of its name, its length and its labelling. A summary adds up a hash of each
//! label's total, so it comes out right only if a touched label is taken out and put in whole. A task knows
//! nothing but what the blobs that it was given hold.

use crate::bases::labels_in;
use crate::world::World;
use sluice_protocol::{
    BasePart, Baseline, CohortStep, CohortTask, Failure, Findings, IndexOrder, JobId, Member,
    MemberId, Members, Partition, ReduceTask, Review, ReviewOrder, Subset, SummaryOrder, ToLeader,
};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A file as some job has mapped it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct MappedFile {
    pub name: String,
    pub bytes: u64,
    pub is_renamed: bool,
}

pub(super) type Records = BTreeMap<MemberId, Rc<(Member, MappedFile)>>;

/// What a blob of a store holds.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Held {
    Batch(Rc<Records>),
    Summary(Summary),
    /// A layer of the index, made from these members.
    Index(Members),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Summary {
    pub members: Members,
    pub sum: u64,
    /// The labels that were added or have changed, if its job tells them.
    pub fresh: Option<Rc<BTreeSet<String>>>,
}

/// A summary with all that it was made of. All ranges have the same records here, so it serves for the others.
pub(super) struct MadeSummary {
    batches: Vec<Rc<Records>>,
    earlier: Summary,
    order: SummaryOrder,
    summary: Summary,
}

impl MappedFile {
    pub fn new(name: &str, bytes: u64, options: &str) -> MappedFile {
        MappedFile {
            name: name.into(),
            bytes,
            is_renamed: labels_in(name).iter().any(|label| label == options),
        }
    }
}

/// For each label, the sum of the numbers that come with her.
fn by_label<'a>(all: impl Iterator<Item = (&'a MappedFile, u64)>) -> BTreeMap<String, u64> {
    let mut sums = BTreeMap::<_, u64>::new();
    for (file, number) in all {
        for label in labels_in(&file.name) {
            let sum = sums.entry(label).or_default();
            *sum = sum.wrapping_add(number);
        }
    }
    sums
}

/// What stands for each label's records in these files.
pub(super) fn totals<'a>(files: impl Iterator<Item = &'a MappedFile>) -> BTreeMap<String, u64> {
    let seed = |file: &MappedFile| 2 * file.bytes + u64::from(file.is_renamed);
    by_label(files.map(|file| (file, xxh3_64_with_seed(file.name.as_bytes(), seed(file)))))
}

pub(super) fn sum_of(totals: &BTreeMap<String, u64>) -> u64 {
    totals
        .iter()
        .map(|(label, total)| xxh3_64_with_seed(label.as_bytes(), *total))
        .fold(0, u64::wrapping_add)
}

fn joined(batches: &[Rc<Records>]) -> Records {
    let mut records = Records::new();
    for (id, record) in batches.iter().flat_map(|batch| batch.iter()) {
        assert!(records.insert(*id, record.clone()).is_none(), "P1: a member is in two batches");
    }
    records
}

fn of<'a>(
    records: &'a Records,
    members: &Members,
) -> impl Iterator<Item = &'a Rc<(Member, MappedFile)>> {
    members.iter().map(|member| records.get(&member).expect("P1: a task lacks a member's batch"))
}

/// The totals of some labels, in those of their members that a version has.
fn totals_of(records: &Records, labels: &Subset, version: &Members) -> BTreeMap<String, u64> {
    let mut totals =
        totals(of(records, &labels.members.intersection(version)).map(|record| &record.1));
    totals.retain(|label, _| !labels.except.contains(label));
    totals
}

/// The chosen labels of some members.
fn subset(records: &Records, members: &Members, chosen: &BTreeMap<String, u64>) -> Subset {
    let (mut ids, mut except) = (Vec::new(), BTreeSet::new());
    for (member, file) in of(records, members).map(|record| &**record) {
        let (meant, others): (Vec<_>, Vec<_>) =
            labels_in(&file.name).into_iter().partition(|label| chosen.contains_key(label));
        if !meant.is_empty() {
            ids.push(member.id);
            except.extend(others);
        }
    }
    Subset { members: ids.into_iter().collect(), except }
}

fn review(records: &Records, order: &ReviewOrder, options: &str) -> Review {
    let is_stale = |file: &MappedFile| *file != MappedFile::new(&file.name, file.bytes, options);
    let stale = of(records, &order.members).filter(|record| is_stale(&record.1));
    let stale = Members::from_iter(stale.map(|record| record.0.id));
    if !stale.is_empty() {
        return Review::Relabelled { unfit: stale, renamed: Members::default() };
    }
    let digests = |members: &Members| {
        by_label(of(records, members).map(|record| (&record.1, record.0.identity)))
    };
    let both = order.members.union(&order.earlier);
    let touched = digests(&both.difference(&order.members.intersection(&order.earlier)));
    let before = Vec::from_iter(order.baselines.iter().map(|baseline| match baseline {
        Baseline::Empty => BTreeMap::new(),
        Baseline::Version(_, members, _) => digests(members),
        Baseline::Remembered { members, recorded, former, .. } => {
            let again = BTreeSet::from_iter(former.iter().filter_map(|former| former.again));
            let mut had = digests(&members.union(&again.into_iter().collect()));
            let gone = former.iter().filter(|former| former.again.is_none());
            had.extend(gone.flat_map(|former| &former.labels).map(|label| (label.clone(), 1)));
            for (label, sum) in recorded {
                let digest = had.entry(label.clone()).or_default();
                *digest = digest.wrapping_add(*sum);
            }
            had
        }
        Baseline::Output(_, digests, _) => BTreeMap::clone(digests),
        Baseline::Wider(..) => unreachable!("no simulated job has a wider store"),
    }));
    let fresh = (!before.is_empty()).then(|| {
        let mut now = digests(&order.members);
        now.retain(|label, digest| before.iter().any(|had| had.get(label) != Some(digest)));
        subset(records, &order.members, &now)
    });
    let touched = subset(records, &both, &touched);
    let described = of(records, &order.to_describe).map(|record| record.0.clone()).collect();
    Review::Sound(Findings { touched, fresh, described, ..Findings::default() }.into())
}

fn summarize(records: &Records, earlier: &Summary, order: &SummaryOrder) -> Summary {
    let [old, new] = [&earlier.members, &order.members]
        .map(|members| sum_of(&totals_of(records, &order.touched, members)));
    let fresh = order
        .fresh
        .as_ref()
        .map(|fresh| Rc::new(totals_of(records, fresh, &order.members).into_keys().collect()));
    Summary {
        members: order.members.clone(),
        sum: earlier.sum.wrapping_sub(old).wrapping_add(new),
        fresh,
    }
}

impl World {
    /// How many bytes of a store a reduce decodes. It skips the members that it does not want.
    pub(crate) fn stored_bytes_read(&self, task: &ReduceTask) -> u64 {
        let Some(CohortTask { step, batches }) = task.cohort.as_deref() else { return 0 };
        let CohortStep::Summarize(order) = step else {
            return batches.iter().map(|batch| batch.bytes).sum();
        };
        let wanted = |batch: &BasePart| match &self.checker.stores.blobs[&batch.blob].2 {
            Held::Batch(records) => {
                let touched =
                    order.touched.members.iter().filter(|member| records.contains_key(member));
                batch.bytes * touched.count() as u64 / records.len() as u64
            }
            Held::Summary(_) | Held::Index(_) => batch.bytes,
        };
        batches.iter().chain(&order.earlier).map(wanted).sum()
    }

    /// Makes the content of one blob of a store.
    pub(crate) fn reduce_range(
        &mut self,
        node: usize,
        job: JobId,
        task: &ReduceTask,
    ) -> Result<(), Failure> {
        let Some(CohortTask { step, batches }) = task.cohort.as_deref() else { return Ok(()) };
        let read = |batch| match self.read_stored(node, task.partition, batch)? {
            Held::Batch(records) => Ok(records.clone()),
            Held::Summary(_) | Held::Index(_) => panic!("P1: another layer was read as a batch"),
        };
        let batches = batches.iter().map(read).collect::<Result<Vec<_>, Failure>>()?;
        let held = match step {
            CohortStep::Append(members, _) => {
                Held::Batch(self.checker.stores.records_of(job, members))
            }
            CohortStep::Carve(..) => unreachable!("no modelled file is marked by a withdrawal"),
            CohortStep::Merge(members, _) => Held::Batch(Rc::new(
                members.iter().zip(of(&joined(&batches), members).cloned()).collect(),
            )),
            CohortStep::Review(order) => {
                let review = review(&joined(&batches), order, &self.checker.stores.options[&job]);
                let is_sound = matches!(review, Review::Sound(_));
                self.marks.note(if is_sound {
                    "a version was sound"
                } else {
                    "members were relabelled"
                });
                self.report(node, ToLeader::Reviewed(job, task.blob, review));
                let members = if is_sound { order.members.clone() } else { Members::default() };
                Held::Summary(Summary { members, ..Summary::default() })
            }
            CohortStep::Recall(order) => {
                let Held::Summary(summary) =
                    self.read_stored(node, task.partition, &order.summary)?.clone()
                else {
                    panic!("P1: another layer was read as a summary")
                };
                let records = joined(&batches);
                let both = summary.members.union(&order.earlier);
                let moved = both.difference(&summary.members.intersection(&order.earlier));
                let touched =
                    subset(&records, &both, &totals(of(&records, &moved).map(|record| &record.1)));
                let fresh = summary.fresh.map(|names| {
                    subset(
                        &records,
                        &summary.members,
                        &names.iter().map(|name| (name.clone(), 0)).collect(),
                    )
                });
                let findings = Findings { touched, fresh, ..Findings::default() };
                self.report(
                    node,
                    ToLeader::Reviewed(job, task.blob, Review::Sound(findings.into())),
                );
                Held::Summary(Summary::default())
            }
            CohortStep::Index(IndexOrder { labels: Some(labels), .. }) => {
                totals_of(&joined(&batches), labels, &labels.members);
                Held::Index(labels.members.clone())
            }
            CohortStep::Index(order) => {
                let records = joined(&batches);
                let names = totals(of(&records, &order.covers).map(|record| &record.1));
                let labels = subset(&records, &order.members, &names);
                self.marks.note(if labels.members == order.covers {
                    "some members were indexed"
                } else {
                    "an indexed label had further members"
                });
                self.report(node, ToLeader::Reviewed(job, task.blob, Review::Indexed(labels)));
                Held::Index(Members::default())
            }
            CohortStep::Summarize(order) => {
                let read = |earlier| self.read_stored(node, task.partition, earlier).cloned();
                let stack = order.earlier.iter().map(read).collect::<Result<Vec<_>, _>>()?;
                for under in &stack[stack.len() - order.kept as usize..] {
                    let is_its =
                        |under: &Summary| under.members.difference(&order.members).is_empty();
                    assert!(
                        matches!(under, Held::Summary(under) if is_its(under)),
                        "P1: {under:?} stays"
                    );
                    self.marks.note("a summary stayed under another");
                }
                match stack.into_iter().next().unwrap_or(Held::Summary(Summary::default())) {
                    Held::Summary(earlier) => {
                        Held::Summary(self.summary_of(batches, earlier, order))
                    }
                    Held::Batch(_) | Held::Index(_) => {
                        panic!("P1: another layer was read as a summary")
                    }
                }
            }
        };
        let made = (job, task.partition, held);
        let first = self.checker.stores.blobs.entry(task.blob).or_insert_with(|| made.clone());
        assert_eq!(*first, made, "a copy of blob {} was computed from other input", task.blob);
        Ok(())
    }

    fn summary_of(
        &mut self,
        batches: Vec<Rc<Records>>,
        earlier: Summary,
        order: &SummaryOrder,
    ) -> Summary {
        let (order, last) = (
            SummaryOrder { earlier: Vec::new(), ..order.clone() },
            &mut self.checker.stores.last_summary,
        );
        last.take_if(|last| {
            (&last.earlier, &last.order) != (&earlier, &order)
                || last.batches.iter().map(Rc::as_ptr).ne(batches.iter().map(Rc::as_ptr))
        });
        let make = || MadeSummary {
            summary: summarize(&joined(&batches), &earlier, &order),
            batches,
            earlier,
            order,
        };
        last.get_or_insert_with(make).summary.clone()
    }

    fn read_stored(
        &mut self,
        node: usize,
        range: Partition,
        part: &BasePart,
    ) -> Result<&Held, Failure> {
        if !self.worker(node).disk.blobs.contains(&part.blob) {
            self.marks.note("a task found a blob of its store gone");
            return Err(Failure::LostBlob(part.blob));
        }
        let (_, its_range, held) = &self.checker.stores.blobs[&part.blob];
        assert_eq!(*its_range, range, "P1: a blob of another range was read");
        Ok(held)
    }
}
