//! Judges a version as a whole, as the leader judges any other job before its commit, and finds out
//! which labels a night has to count again.
//!
//! This is the only task of a night that lists every member. Of the old ones it needs only the labels and [the index](super::ledger_index),
//! and it keeps only those whose labels may have changed.

use super::batch::{Batches, StoredMember, subset_of};
use super::changes::{Digests, ReaderChanges, add_file};
use super::judgement::{judge_cautions, judge_members, read_groups_of};
use super::ledger_index::{LedgerIndex, MissingIndexes};
use super::trailer::Section;
use super::version::write_summary;
use super::{Changes, Members, Subset, Summarizes, Update, Version, malformed, summarizer};
use crate::tasks::catching_panics;
use crate::{Job, PartBytes, PartitionContext, Result};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use sluice_protocol::{Baseline, Findings, FormerMember, Member, Review, ReviewOrder};
use std::collections::BTreeSet;
use std::io::Write;
use std::ops::ControlFlow;
use xxhash_rust::xxh3::xxh3_64;

/// Reviews a version by the ledger's blobs of its batches, and writes the ledger's summary. The
/// [`ReviewOrder::baseline_blobs`] come before those. Up to so many `threads` seek the keys of new members.
pub fn review(
    job: &dyn Job,
    partition: &PartitionContext<'_>,
    ledger: PartBytes<'_>,
    order: &ReviewOrder,
    threads: usize,
    out: &mut dyn Write,
) -> Result<Review> {
    catching_panics(|| {
        let before_batches = &mut ledger.into();
        let batches = Batches::pop(before_batches)?;
        let missing =
            MissingIndexes::make(summarizer(job)?.schema(), &batches, partition.workspace)?;
        let index = LedgerIndex::open(&batches, &missing, threads)?;
        let (judged, suspects) = match judge_members(job, &batches, &index, order)? {
            ControlFlow::Continue(judged) => judged,
            ControlFlow::Break(misfits) => return Ok(misfits),
        };

        let (cautions, chosen) = (job.cautions(), summarizer(job)?.chosen());
        let baselines = OpenBaseline::all(summarizer(job)?, order, before_batches)?;
        let needs_all = !cautions.rosters.is_empty() || chosen.is_some();
        let census = Census::take(&batches, order, &baselines, needs_all)?;
        let changes = census.changes(&baselines, summarizer(job)?.pools())?;
        let mut listed = BTreeSet::new();
        if !cautions.rosters.is_empty() {
            listed = census.present_labels().map(|(name, _)| name.into()).collect();
            listed.retain(|label| chosen.is_none_or(|chosen| chosen.contains(label)));
        }
        let touched_labels = census.present_labels().filter(|(_, label)| label.is_touched).count();
        let mut findings = Findings {
            chosen: None,
            touched: census.touched(),
            fresh: changes.as_ref().map(|changes| {
                let fresh = changes.added.iter().chain(&changes.changed).map(String::as_str);
                let fresh = FxHashSet::from_iter(fresh);
                subset_of(census.present(), |name| fresh.contains(name))
            }),
            labels: census.label_count as u64,
            settled_labels: census.label_count.saturating_sub(touched_labels) as u64,
            counters: index.counters(&order.members)?.0,
            read_groups: read_groups_of(job, &index, &order.lacking_groups)?,
            warnings: judge_cautions(job, &cautions, &index, order, &listed)?,
            judged,
            suspects,
            described: describe(&batches, &order.to_describe)?,
        };
        findings
            .warnings
            .extend(cautions.judge_skips(&findings.counters).map_err(crate::Failure::Fatal)?);
        if let Some(chosen) = chosen {
            findings = narrow(findings, chosen, &census, &index)?;
        }
        let Subset { members, except } =
            findings.chosen.clone().unwrap_or_else(|| order.members.clone().into());
        let (schema, fresh) = (summarizer(job)?.schema(), findings.fresh.as_ref());
        let update = Update::without_records(schema, &members, fresh);
        write_summary(job, partition, &update, &except, changes, out)?;
        Ok(Review::Sound(Box::new(findings)))
    })
}

fn describe(batches: &Batches<'_>, members: &Members) -> Result<Vec<Member>> {
    const MAX_BYTES: usize = 16 << 20;
    let mut bytes = 0;
    let has_room = |member: &StoredMember<'_>| {
        let had_room = bytes < MAX_BYTES;
        bytes += 16 + member.labels.iter().map(|label| 2 + label.len()).sum::<usize>();
        had_room
    };
    let owned = |StoredMember { id, identity, labels }: StoredMember<'_>| Member {
        id,
        identity,
        labels: labels.into_iter().map(String::from).collect(),
    };
    Ok(batches.members(members)?.into_iter().take_while(has_room).map(owned).collect())
}

/// Writes the summary that a [`review`] of these members would, if it had no baselines and the job chose no labels.
pub fn summarize_ledger(
    job: &dyn Job,
    partition: &PartitionContext<'_>,
    members: &Members,
    out: &mut dyn Write,
) -> Result<()> {
    catching_panics(|| {
        let update = Update::without_records(summarizer(job)?.schema(), members, None);
        write_summary(job, partition, &update, &BTreeSet::new(), None, out)
    })
}

/// The findings of a version that has only some labels. It has no earlier version and no baseline.
fn narrow(
    all: Findings,
    chosen: &BTreeSet<String>,
    census: &Census<'_>,
    index: &LedgerIndex<'_>,
) -> Result<Findings> {
    let subset = subset_of(census.present(), |label| chosen.contains(label));
    // A member's counters are those of all of its labels.
    let counted =
        if subset.except.is_empty() { subset.members.clone() } else { Members::default() };
    Ok(Findings {
        counters: index.counters(&counted)?.0,
        labels: census.present_labels().filter(|(label, _)| chosen.contains(*label)).count() as u64,
        touched: subset.clone(),
        chosen: Some(subset),
        ..all
    })
}

/// How one label stands in the new version and the earlier one.
#[derive(Default)]
struct Label {
    /// How many members of the new version have it.
    files: u32,
    /// Whether those are others than in the earlier version.
    is_touched: bool,
}

/// A baseline, with what its blobs say.
struct OpenBaseline<'a> {
    baseline: &'a Baseline,
    blobs: Section<'a>,
    /// Whether it had another remark on a label.
    has_other_remark: Box<dyn Fn(&str) -> bool>,
    /// Whether any label may differ, whatever its digest.
    is_vague: bool,
}

impl<'a> OpenBaseline<'a> {
    /// Takes their blobs off the end of a file, and so returns the last first.
    fn all(
        job: &dyn Summarizes,
        order: &'a ReviewOrder,
        file: &mut Section<'a>,
    ) -> Result<Vec<OpenBaseline<'a>>> {
        let open = |baseline: &'a Baseline| {
            let blobs = file.pop_bytes(baseline.blobs().iter().map(|blob| blob.bytes).sum())?;
            let remarks = match (baseline, Version::open(blobs.as_part())?) {
                (Baseline::Output(.., remarks), _) => Some(remarks.clone()),
                (Baseline::Remembered { remarks, .. }, _) => remarks.clone(),
                (_, Some(stored)) => Some(job.remarks_in(stored.summary())?.into()),
                (_, None) if baseline.blobs().is_empty() => None,
                (_, None) => return Err(malformed()),
            };
            let differs = remarks.map(|remarks| remarks.differences(&job.remarks()));
            // The catalog remembers the names of persons, and not that of their pool.
            let is_vague = matches!(baseline, Baseline::Remembered { is_vague, former, .. }
                if *is_vague || job.pools() && !former.is_empty());
            let has_other_remark =
                Box::new(move |label: &str| differs.as_ref().is_some_and(|differs| differs(label)));
            Ok(OpenBaseline { baseline, blobs, has_other_remark, is_vague })
        };
        order.baselines.iter().rev().map(open).collect()
    }
}

/// Every label is hashed in every review. Two with one hash would only have more members read, and be counted as one.
fn quick_hash(label: &str) -> u64 {
    xxh3_64(label.as_bytes())
}

/// The hashes of the labels that may have other members in some version, unless any may. These are all the members that are read.
fn labels_in_question(
    members: &[StoredMember<'_>],
    order: &ReviewOrder,
    baselines: &[OpenBaseline<'_>],
) -> Option<FxHashSet<u64>> {
    let mut labels = FxHashSet::default();
    let mut steady = order.members.intersection(&order.earlier);
    for OpenBaseline { baseline, is_vague, .. } in baselines {
        steady = steady.intersection(baseline.members().filter(|_| !is_vague)?);
        if let Baseline::Remembered { recorded, former, .. } = baseline {
            labels.extend(recorded.keys().map(|name| quick_hash(name)));
            let names = former.iter().flat_map(|gone| gone.labels.iter().chain(&gone.presumed));
            labels.extend(names.map(|name| quick_hash(name)));
            steady = steady.difference(&former.iter().filter_map(|gone| gone.again).collect());
        }
    }
    let others = members.iter().filter(|member| !steady.contains(member.id));
    labels.extend(others.flat_map(|member| &member.labels).map(|name| quick_hash(name)));
    Some(labels)
}

/// The members of those two and of the baselines that have a label [in question](labels_in_question) or with another
/// remark, and their labels.
///
/// Such a member may have other labels too, whose further members are left out. Those are the same in every version, so
/// that label still comes out as untouched and unchanged.
struct Census<'a> {
    order: &'a ReviewOrder,
    members: Vec<StoredMember<'a>>,
    labels: FxHashMap<&'a str, Label>,
    /// How many the new version has in all.
    label_count: usize,
}

impl<'a> Census<'a> {
    fn take(
        batches: &'a Batches<'_>,
        order: &'a ReviewOrder,
        baselines: &[OpenBaseline<'_>],
        needs_all: bool,
    ) -> Result<Census<'a>> {
        let mut members = batches.members(&order.members_read())?;
        let wanted = labels_in_question(&members, order, baselines).filter(|_| !needs_all);
        let mut present = Vec::with_capacity(order.members.len());
        members.retain(|member| {
            let is_present = order.members.contains(member.id);
            let mut is_kept = member.labels.is_empty();
            for name in &member.labels {
                let hash = quick_hash(name);
                present.extend(is_present.then_some(hash));
                is_kept |= wanted.as_ref().is_none_or(|wanted| wanted.contains(&hash))
                    || baselines.iter().any(|baseline| (baseline.has_other_remark)(name));
            }
            is_kept
        });
        present.sort_unstable();
        present.dedup();
        let mut labels =
            FxHashMap::<_, Label>::with_capacity_and_hasher(members.len(), FxBuildHasher);
        for StoredMember { id, labels: names, .. } in &members {
            let is_present = order.members.contains(*id);
            for name in names {
                let label = labels.entry(*name).or_default();
                label.is_touched |= is_present != order.earlier.contains(*id);
                label.files += u32::from(is_present);
            }
        }
        Ok(Census { order, members, labels, label_count: present.len() })
    }

    /// The members of the new version.
    fn present(&self) -> impl Iterator<Item = &StoredMember<'a>> + Clone {
        self.members.iter().filter(|member| self.order.members.contains(member.id))
    }

    fn present_labels(&self) -> impl Iterator<Item = (&str, &Label)> {
        self.labels.iter().map(|(name, label)| (*name, label)).filter(|(_, label)| label.files > 0)
    }

    /// The chosen labels of some members.
    fn subset<'s>(
        &'s self,
        members: impl Iterator<Item = &'s StoredMember<'a>>,
        chosen: fn(&Label) -> bool,
    ) -> Subset {
        subset_of(members, |name| chosen(&self.labels[name]))
    }

    /// The touched labels, and every member that comes or goes. One whose labels are all withdrawn has none.
    fn touched(&self) -> Subset {
        let ReviewOrder { members: now, earlier, .. } = self.order;
        let Subset { members, except } = self.subset(self.members.iter(), |label| label.is_touched);
        Subset {
            members: members.union(&now.difference(earlier)).union(&earlier.difference(now)),
            except,
        }
    }

    /// The changes for a reader who may have any of the baselines.
    fn changes(&self, baselines: &[OpenBaseline<'_>], is_pool: bool) -> Result<Option<Changes>> {
        let Some(first) = self.order.baselines.first() else { return Ok(None) };
        let mut changes = ReaderChanges::new(digests_of(self.present()));
        for OpenBaseline { baseline, blobs, has_other_remark, is_vague } in baselines {
            let stored = Version::open(blobs.as_part())?;
            let had = self.digests_in(baseline, stored.as_ref(), is_pool)?;
            changes.allow_for(&had, |label| *is_vague || has_other_remark(label));
        }
        Ok(Some(changes.since(first.job())))
    }

    fn digests_in<'s>(
        &'s self,
        baseline: &'s Baseline,
        stored: Option<&'s Version<'_>>,
        is_pool: bool,
    ) -> Result<Digests<'s>> {
        let of_members = |had: &Members| {
            digests_of(self.members.iter().filter(|member| had.contains(member.id)))
        };
        Ok(match baseline {
            Baseline::Empty => Digests::default(),
            Baseline::Version(_, had, _) => of_members(had),
            Baseline::Wider(..) => digests_of(&stored.ok_or_else(malformed)?.stored_members()?),
            Baseline::Output(_, digests, _) => {
                digests.iter().map(|(name, digest)| (name.as_str(), *digest)).collect()
            }
            Baseline::Remembered { former, .. } if is_pool && !former.is_empty() => {
                digests_of(self.present())
            }
            Baseline::Remembered { members: had, recorded, former, .. } => {
                let mut digests = of_members(had);
                recorded.iter().for_each(|(name, sum)| add_file(&mut digests, &[name], *sum));
                let present = FxHashMap::from_iter(self.present().map(|one| (one.id, one)));
                for former in former {
                    let again = former.again.and_then(|id| present.get(&id));
                    match again.filter(|again| has_labels_of(again, former)) {
                        Some(same) => add_file(&mut digests, &same.labels, same.identity),
                        None => {
                            let names = former.labels.iter().chain(&former.presumed);
                            // Any number will do for a file that is gone, so long as it changes the digest.
                            add_file(&mut digests, &Vec::from_iter(names.map(String::as_str)), 1)
                        }
                    }
                }
                digests
            }
        })
    }
}

fn digests_of<'s, 'a: 's>(members: impl IntoIterator<Item = &'s StoredMember<'a>>) -> Digests<'a> {
    let mut digests = Digests::default();
    for member in members {
        add_file(&mut digests, &member.labels, member.identity);
    }
    digests
}

fn has_labels_of(member: &StoredMember<'_>, former: &FormerMember) -> bool {
    let possible = || former.labels.iter().chain(&former.presumed);
    former.labels.iter().all(|name| member.labels.contains(&name.as_str()))
        && member.labels.iter().all(|label| possible().any(|name| name == label))
}
