//! Judges a version as a whole, as the leader judges any other job before its commit, and finds out
//! which labels a night has to count again.
//!
//! This is the only task of a night that lists every member. Of the old ones it needs only the labels and [the index](super::ledger_index).

use super::batch::{Batches, StoredMember, subset_of};
use super::judgement::{judge_cautions, judge_members};
use super::ledger_index::{LedgerIndex, MissingIndexes};
use super::version::write_summary;
use super::{Changes, Members, Subset, Update, Version, malformed, summarizer};
use crate::tasks::catching_panics;
use crate::{Job, PartBytes, PartitionContext, Result};
use rustc_hash::{FxBuildHasher, FxHashMap};
use sluice_protocol::{Baseline, Findings, Review, ReviewOrder};
use std::collections::BTreeSet;
use std::io::Write;
use std::ops::ControlFlow;

/// Reviews a version by the ledger's blobs of its batches, and writes the ledger's summary. The
/// [`ReviewOrder::baseline_blobs`] come before those.
pub fn review(
    job: &dyn Job,
    partition: &PartitionContext<'_>,
    ledger: PartBytes<'_>,
    order: &ReviewOrder,
    out: &mut dyn Write,
) -> Result<Review> {
    catching_panics(|| {
        let before_batches = &mut ledger.into();
        let batches = Batches::pop(before_batches)?;
        let missing =
            MissingIndexes::make(summarizer(job)?.schema(), &batches, partition.workspace)?;
        let index = LedgerIndex::open(&batches, &missing)?;
        let judged = match judge_members(job, &batches, &index, order)? {
            ControlFlow::Continue(judged) => judged,
            ControlFlow::Break(misfits) => return Ok(misfits),
        };

        let baseline = Version::open(before_batches.as_part())?;
        let mut census = Census::take(&batches, order, baseline.as_ref())?;
        census.compare_remarks(job, baseline.as_ref())?;
        let (cautions, chosen) = (job.cautions(), summarizer(job)?.chosen());
        let mut listed = BTreeSet::new();
        if !cautions.rosters.is_empty() {
            listed = census.present_labels().map(|(name, _)| name.into()).collect();
            listed.retain(|label| chosen.is_none_or(|chosen| chosen.contains(label)));
        }
        let is_settled = |(_, label): &(&str, &Label)| !label.is_touched;
        let mut findings = Findings {
            chosen: None,
            touched: census.touched(),
            fresh: order
                .baseline
                .as_ref()
                .map(|_| census.subset(census.present(), Label::is_fresh)),
            labels: census.present_labels().count() as u64,
            settled_labels: census.present_labels().filter(is_settled).count() as u64,
            counters: index.counters(&order.members)?.0,
            warnings: judge_cautions(job, &cautions, &index, order, &listed)?,
            judged,
        };
        if let Some(chosen) = chosen {
            findings = narrow(findings, chosen, &census, &index)?;
        }
        let Subset { members, except } =
            findings.chosen.clone().unwrap_or_else(|| order.members.clone().into());
        let (schema, fresh) = (summarizer(job)?.schema(), findings.fresh.as_ref());
        let update = Update::without_records(schema, &members, fresh);
        write_summary(job, partition, &update, &except, census.changes(), out)?;
        Ok(Review::Sound(Box::new(findings)))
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

/// How one label stands in the new version, the earlier one and the baseline.
#[derive(Default)]
struct Label {
    /// How many members of the new version have her.
    files: u32,
    /// Whether those are others than in the earlier version.
    is_touched: bool,
    digest: u64,
    digest_in_baseline: Option<u64>,
    has_new_remark: bool,
}

impl Label {
    fn add_to_baseline(&mut self, identity: u64) {
        let digest = self.digest_in_baseline.get_or_insert(0);
        *digest = digest.wrapping_add(identity);
    }

    fn is_fresh(&self) -> bool {
        self.digest_in_baseline != Some(self.digest) || self.has_new_remark
    }
}

/// All members and labels of those three.
struct Census<'a> {
    order: &'a ReviewOrder,
    members: Vec<StoredMember<'a>>,
    labels: FxHashMap<&'a str, Label>,
}

impl<'a> Census<'a> {
    fn take(
        batches: &'a Batches<'_>,
        order: &'a ReviewOrder,
        stored_baseline: Option<&'a Version<'_>>,
    ) -> Result<Census<'a>> {
        let mut labels =
            FxHashMap::<_, Label>::with_capacity_and_hasher(order.members.len(), FxBuildHasher);
        let mut baseline = &Members::default();
        match &order.baseline {
            None | Some(Baseline::Empty) => {}
            Some(Baseline::Version(_, members, _)) => baseline = members,
            Some(Baseline::Remembered { members, .. }) => baseline = members,
            Some(Baseline::Wider(..)) => {
                for member in stored_baseline.ok_or_else(malformed)?.stored_members()? {
                    for name in member.labels {
                        labels.entry(name).or_default().add_to_baseline(member.identity);
                    }
                }
            }
            Some(Baseline::Output(_, digests, _)) => {
                for (name, digest) in digests.iter() {
                    labels.entry(name.as_str()).or_default().digest_in_baseline = Some(*digest);
                }
            }
        }
        let members = batches.members(&order.members.union(&order.earlier).union(baseline))?;
        for StoredMember { id, identity, labels: names } in &members {
            let is_present = order.members.contains(*id);
            for name in names {
                let label = labels.entry(name).or_default();
                label.is_touched |= is_present != order.earlier.contains(*id);
                if is_present {
                    label.files += 1;
                    label.digest = label.digest.wrapping_add(*identity);
                }
                if baseline.contains(*id) {
                    label.add_to_baseline(*identity);
                }
            }
        }
        if let Some(Baseline::Remembered { former, .. }) = &order.baseline {
            for (names, again) in former {
                let again = again.and_then(|id| members.iter().find(|member| member.id == id));
                let same = again.filter(|member| {
                    member.labels.len() == names.len()
                        && names.iter().all(|name| member.labels.contains(&name.as_str()))
                });
                // Any number will do for a file that is gone, so long as it changes her digest.
                let identity = same.map_or(1, |member| member.identity);
                names.iter().for_each(|name| {
                    labels.entry(name.as_str()).or_default().add_to_baseline(identity)
                });
            }
        }
        Ok(Census { order, members, labels })
    }

    fn compare_remarks(&mut self, job: &dyn Job, baseline: Option<&Version<'_>>) -> Result<()> {
        let job = summarizer(job)?;
        let earlier = match &self.order.baseline {
            Some(Baseline::Output(.., remarks)) => &**remarks,
            Some(Baseline::Remembered { remarks: Some(remarks), .. }) => &**remarks,
            Some(Baseline::Remembered { remarks: None, .. }) => return Ok(()),
            Some(Baseline::Version(.., Some(_)) | Baseline::Wider(..)) => {
                &job.remarks_in(baseline.ok_or_else(malformed)?.summary())?
            }
            Some(Baseline::Version(.., None) | Baseline::Empty) | None => return Ok(()),
        };
        let differs = earlier.differences(&job.remarks());
        self.labels.iter_mut().for_each(|(name, label)| label.has_new_remark = differs(name));
        Ok(())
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

    fn changes(&self) -> Option<Changes> {
        let since = match self.order.baseline.as_ref()? {
            Baseline::Empty => None,
            Baseline::Remembered { job, .. } => Some(*job),
            Baseline::Version(job, ..) | Baseline::Output(job, ..) | Baseline::Wider(job, _) => {
                Some(*job)
            }
        };
        let mut changes = Changes { since, ..Changes::default() };
        for (name, label) in &self.labels {
            match (label.files, label.digest_in_baseline) {
                (0, Some(_)) => changes.withdrawn.push(name.to_string()),
                (1.., None) => changes.added.push(name.to_string()),
                (1.., Some(_)) if label.is_fresh() => changes.changed.push(name.to_string()),
                _ => {}
            }
        }
        for names in [&mut changes.added, &mut changes.changed, &mut changes.withdrawn] {
            names.sort_unstable();
        }
        Some(changes)
    }
}
