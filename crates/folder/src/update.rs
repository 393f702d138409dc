//! Makes a version: the steps of a cluster's night after its appends, on this machine.
//!
//! ```text
//! copy the members that need it ─► review ─► sum each range ─► commit ─► erase and merge ─► the changes
//! ```
//!
//! Each step is chosen from the latest manifest, so it does not matter which command has done the ones before.

use crate::changes::Since;
use crate::manifest::{Batch, Manifest, Sums, Version, VersionId, unix_s};
use crate::pack::{Layers, Listed};
use crate::register::{Register, Scope};
use crate::settings::{Settings, spec_of};
use crate::{Cohort, Snapshot};
use serde::Serialize;
use sluice_catalog::cohort::MemberKey;
use sluice_mapreduce::cohort::{self, Changes, carve, review, summarize, summarize_ledger};
use sluice_mapreduce::{Failure, Job, PartBytes, PartitionContext, Result, unwritable};
use sluice_plan::merging::MAX_BATCH_MEMBERS;
use sluice_plan::stacking::worth_keeping;
use sluice_protocol::{
    BasePart, Baseline, CopyOrder, Findings, LEDGER, MemberId, Members, Partition, Review,
    ReviewOrder, SummaryOrder,
};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;

/// What an update has made.
#[derive(Debug, Serialize)]
pub struct Updated {
    /// The new version, or the head if nothing has changed and no changes were asked for.
    pub version: VersionId,
    /// Whether it has made that.
    pub is_new: bool,
    /// How many samples that has.
    pub samples: u64,
    /// How many files.
    pub files: usize,
    /// How it differs from the earlier one, if that was asked for.
    pub changes: Option<Changes>,
    /// Whether it has taken a withdrawn person out, whom a sweep is yet to delete.
    pub has_erased: bool,
    /// The sums of all files' counters.
    pub counters: BTreeMap<String, u64>,
    /// What the user should know.
    pub warnings: Vec<String>,
    /// The files that are set aside.
    pub bad_files: sluice_protocol::BadFiles,
    #[serde(skip)]
    pub(crate) record: Version,
    #[serde(skip)]
    pub(crate) since: Option<Since>,
    /// The ledger's summary with the changes. These name the withdrawn, so it is not stored.
    #[serde(skip)]
    pub(crate) ledger: Vec<u8>,
}

impl Manifest {
    /// How many of the lowest summaries of a stack stay under those of the current members.
    fn sums_to_keep(&self, stack: &[Sums]) -> usize {
        let Some(top) = stack.first() else { return 0 };
        let changed =
            self.current.difference(&top.members).union(&top.members.difference(&self.current));
        let share = |batch: &Batch| {
            batch.layers.stored_bytes() / batch.members.len() as u64
                * batch.members.intersection(&changed).len() as u64
        };
        let sizes = Vec::from_iter(stack.iter().map(|sums| sums.layers.stored_bytes()));
        let lowest =
            stack.iter().rev().take(worth_keeping(&sizes, self.batches.iter().map(share).sum()));
        lowest.take_while(|sums| sums.members.difference(&self.current).is_empty()).count()
    }
}

/// One try, from one manifest.
struct Night<'a> {
    cohort: &'a Cohort,
    snapshot: &'a Snapshot<'a>,
    settings: Settings,
    register: Register,
    set_aside: sluice_protocol::BadFiles,
    job: Box<dyn Job>,
    afresh: bool,
}

impl Cohort {
    /// Makes a version of the present files, erases what is withdrawn, merges small batches and indexes the calls. With `since`, its
    /// changes can then be [had](Cohort::changes_of).
    ///
    /// If it is told to work `afresh`, or the head's sums cannot be read, it makes the sums and the index from the batches alone.
    pub fn update(&self, since: Option<Since>, mut afresh: bool) -> Result<Updated> {
        let mut has_erased = false;
        let mut warnings = Vec::new();
        let mut updated = self.retrying(|snapshot| {
            has_erased |= snapshot.manifest.is_erasing;
            let head = snapshot.manifest.head().into_iter().flat_map(|(_, head)| &head.sums);
            match Night::new(self, snapshot, afresh)?.next_step(since) {
                Err(failure)
                    if !afresh && { head }.any(|sums| sums.layers.are_named_in(&failure)) =>
                {
                    // A sweep deletes them only once another update has made a version.
                    afresh = self.snapshot()?.manifest.head() == snapshot.manifest.head();
                    warnings.extend(
                        afresh.then(|| format!("all sums are made again, since {failure}")),
                    );
                    Ok(None)
                }
                outcome => outcome,
            }
        })?;
        updated.warnings.append(&mut warnings);
        while self.retrying(|snapshot| self.tidy(snapshot, true))? {}
        // These only save time later, so the changes do not fail for them.
        let chores = || {
            while self.retrying(|snapshot| self.tidy(snapshot, false))? {}
            while self.retrying(|snapshot| self.tend_index(snapshot))? {}
            while self.retrying(|snapshot| self.thin_old_version(snapshot))? {}
            Result::Ok(())
        };
        let unfinished = chores()
            .err()
            .map(|failure| format!("questions may be slow until the next update: {failure}"));
        updated.warnings.extend(unfinished);
        Ok(Updated { has_erased, ..updated })
    }

    /// Has the next `add` count the files of these members again.
    pub(crate) fn want(&self, members: &Members) -> Result<()> {
        let wanted = self.edit(&Scope::whole(), |register, _| {
            let entries =
                register.files.values_mut().filter(|entry| members.contains(entry.member_id()));
            let news = entries.filter(|entry| !entry.is_wanted).map(|entry| entry.is_wanted = true);
            Ok((news.count() > 0).then_some(()))
        });
        wanted.map(drop)
    }
}

impl<'a> Night<'a> {
    fn new(cohort: &'a Cohort, snapshot: &'a Snapshot<'a>, afresh: bool) -> Result<Night<'a>> {
        let settings = snapshot.settings()?;
        let mut register = snapshot.register(&Scope::default())?;
        if register.lacks_description() {
            register = snapshot.register(&Scope::whole())?;
        }
        let job =
            cohort.open_job(snapshot, &settings, register.rules(), register.description()?)?;
        let set_aside = snapshot.set_aside(&register)?;
        Ok(Night { cohort, snapshot, settings, register, set_aside, job, afresh })
    }

    /// Returns nothing until it has made the version.
    fn next_step(&self, since: Option<Since>) -> Result<Option<Updated>> {
        let manifest = &self.snapshot.manifest;
        if manifest.current.is_empty() && manifest.versions.is_empty() && !manifest.is_erasing {
            let url = &self.cohort.url;
            return Err(Failure::Input(format!(
                "{url} has no files; `sluice cohort add` counts some"
            )));
        }
        let erased = manifest.current.intersection(&manifest.erased);
        if !erased.is_empty() {
            return self.copy(&erased).map(|()| None);
        }
        let erased = manifest.spares.intersection(&manifest.erased);
        if !erased.is_empty() {
            return self.copy(&erased).map(|()| None);
        }
        let summary_key = spec_of(&*self.job)?.summary_key.id().0;
        let head =
            manifest.head().filter(|(_, head)| head.summary_key == summary_key && !self.afresh);
        if let Some((id, head)) =
            head.filter(|(_, head)| since.is_none() && head.as_of == self.register.revision)
        {
            return Ok(Some(self.outcome(id, head.clone(), Findings::default())));
        }
        self.cohort.check_nobody_loses(self.snapshot, &self.set_aside, since)?;
        // Taking most samples out costs more than summing the others.
        let distance = |head: &Version| {
            head.members.difference(&manifest.current).len()
                + manifest.current.difference(&head.members).len()
        };
        let earlier =
            head.map(|(_, head)| head).filter(|head| distance(head) < manifest.current.len());
        let baselines =
            since.map(|since| self.cohort.baselines(self.snapshot, &self.register, since));
        let mut ledger = Vec::new();
        match self.review(earlier, baselines.transpose()?.unwrap_or_default(), &mut ledger)? {
            Review::Sound(findings) => self.sum(earlier, *findings, ledger, summary_key, since),
            Review::Relabelled { unfit, renamed } if unfit.is_empty() => {
                self.copy(&renamed).map(|()| None)
            }
            Review::Relabelled { unfit, .. } => Err(self.lack_of(&unfit)?),
            Review::Doubtful(members) => self.want_files(&members).map(|_| None),
            Review::Carved(_) | Review::Indivisible(_) | Review::Indexed(_) => {
                unreachable!("only a copy reports that")
            }
        }
    }

    fn outcome(&self, id: VersionId, record: Version, findings: Findings) -> Updated {
        let mut warnings = findings.warnings;
        let wanted = self.register.files.iter().filter(|(_, entry)| entry.is_wanted);
        warnings.extend(wanted.map(|(name, _)| name).next().map(|name| {
            format!("{name} has been relabelled, or has a readmitted sample or reads on a new contig, so its stored counts may not be all; add it again")
        }));
        warnings.extend(self.set_aside.warnings());
        Updated {
            bad_files: self.set_aside.clone(),
            version: id,
            is_new: false,
            samples: record.samples,
            files: record.members.len(),
            changes: None,
            has_erased: false,
            counters: findings.counters,
            warnings,
            record,
            since: None,
            ledger: Vec::new(),
        }
    }

    fn review(
        &self,
        earlier: Option<&Version>,
        baselines: Vec<Baseline>,
        out: &mut Vec<u8>,
    ) -> Result<Review> {
        let Snapshot { manifest, reader } = self.snapshot;
        let wanted = self.register.files.values().filter(|entry| entry.is_wanted);
        let order = ReviewOrder {
            to_describe: Default::default(),
            lacking_groups: Members::default(),
            set_aside: Vec::new(),
            members: manifest.current.clone(),
            earlier: earlier.map(|version| version.members.clone()).unwrap_or_default(),
            baselines,
            dropped: Vec::new(),
            excused: wanted.map(|entry| entry.member_id()).collect(),
            judged: manifest.head().map(|(_, head)| head.judged.clone()).unwrap_or_default(),
        };
        let ledger =
            reader.join(LEDGER, manifest.layers_of(&order.members.union(&order.earlier)))?;
        let reviewed = self.in_range(LEDGER, |range| {
            review(&*self.job, range, ledger.part(), &order, rayon::current_num_threads(), out)
        });
        reviewed.map_err(|failure| match failure {
            Failure::Fatal(why) if why.contains("--allow-duplicates") => Failure::Input(format!(
                "{why} (to `sluice cohort init`); `sluice cohort drop {} FILE` takes a file out",
                self.cohort.url
            )),
            failure => failure,
        })
    }

    fn in_range<T>(&self, index: Partition, task: impl FnOnce(&PartitionContext<'_>) -> T) -> T {
        let labels = BTreeSet::new();
        let workspace = self.cohort.work.share();
        let keys = &self.settings.bounds.keys_of(index);
        task(&PartitionContext { index, keys, ..PartitionContext::sole(&labels, &workspace) })
    }

    fn sum(
        &self,
        earlier: Option<&Version>,
        findings: Findings,
        ledger: Vec<u8>,
        summary_key: u64,
        since: Option<Since>,
    ) -> Result<Option<Updated>> {
        let Snapshot { manifest, reader } = self.snapshot;
        let summary =
            cohort::Version::open(PartBytes { file: &ledger, bytes: ledger.len() as u64 })?;
        let changes = summary.map(|summary| summary.changes()).transpose()?.flatten();
        let mut stored_ledger = Vec::new();
        match changes.as_ref().is_some_and(|changes| !changes.withdrawn.is_empty()) {
            true => self.in_range(LEDGER, |range| {
                summarize_ledger(&*self.job, range, &manifest.current, &mut stored_ledger)
            })?,
            false => stored_ledger.clone_from(&ledger),
        }
        let head = manifest.head().map(|(id, _)| id);
        let is_next = |next: &Manifest| {
            next.head().map(|(id, _)| id) == head
                && manifest.current.difference(&next.stored()).is_empty()
        };
        let Some(ticket) = self.cohort.ticket(self.snapshot, |next| is_next(next))? else {
            return Ok(None);
        };
        let read = findings
            .fresh
            .iter()
            .fold(findings.touched.members.clone(), |all, fresh| all.union(&fresh.members));
        let stack = earlier.map_or(&[][..], |version| &version.sums);
        let kept = &stack[stack.len() - manifest.sums_to_keep(stack)..];
        let layers =
            Vec::from_iter(stack.iter().map(|sums| &sums.layers).chain(manifest.layers_of(&read)));
        reader.read_indexes(layers.iter().flat_map(|layers| &layers.0))?;
        let sum_range = |range: Partition, out: &mut dyn Write| {
            if range == LEDGER {
                return out.write_all(&stored_ledger).map_err(unwritable);
            }
            let blobs = reader.join(range, layers.iter().copied())?;
            let described =
                |Listed { bytes, hash }| BasePart { blob: Default::default(), bytes, hash };
            let order = SummaryOrder {
                members: manifest.current.clone(),
                except: BTreeSet::new(),
                earlier: blobs.listed().take(stack.len()).map(described).collect(),
                kept: kept.len() as u32,
                threads: (self.cohort.work.threads as u32).div_ceil(self.settings.ranges()),
                touched: findings.touched.clone(),
                fresh: findings.fresh.clone(),
            };
            self.in_range(range, |range| summarize(&*self.job, range, blobs.part(), &order, out))
        };
        let own =
            Sums { members: manifest.current.clone(), layers: self.write(&ticket, sum_range)? };
        let set_aside = self.register.hashes_of_set_aside();
        let set_aside = set_aside.filter(|(_, name)| self.set_aside.has(name));
        let record = Version {
            members: manifest.current.clone(),
            samples: findings.labels,
            as_of: self.register.revision,
            naming: manifest.naming,
            set_aside: Some(set_aside.map(|(hash, _)| hash).collect()),
            unix_s: unix_s(),
            summary_key,
            sums: [&[own], kept].concat(),
            is_thin: false,
            judged: findings.judged.clone(),
        };
        let id = head.unwrap_or(0) + 1;
        let is_committed = ticket.commit(|_, next| {
            let applies = is_next(next);
            // Only the head's is of use.
            next.versions.values_mut().for_each(|earlier| earlier.judged = Default::default());
            next.index.retain(|_| !self.afresh);
            next.versions.insert(id, record.clone());
            if let Some(since) = since {
                next.note_offer(self.cohort.user, id, since);
            }
            Ok(applies)
        })?;
        let mut outcome = self.outcome(id, record, findings);
        outcome.warnings.extend(self.cohort.passed_over(manifest, since));
        Ok(is_committed.then_some(Updated { is_new: true, changes, since, ledger, ..outcome }))
    }

    fn write(
        &self,
        ticket: &crate::log::Ticket<'_>,
        make: impl Fn(Partition, &mut dyn Write) -> Result<()> + Sync,
    ) -> Result<Layers> {
        let work = &self.cohort.work;
        ticket.write(self.settings.ranges(), (work.threads, work), make)
    }

    /// Gives the files of some members new ones, which are copies without what is withdrawn, and under the present names.
    /// The copies of spares are spares.
    fn copy(&self, members: &Members) -> Result<()> {
        let Snapshot { manifest, reader } = self.snapshot;
        let originals = Members::from_iter(members.iter().take(MAX_BATCH_MEMBERS));
        let register = self.snapshot.register(&Scope::whole())?;
        let files =
            register.files.iter().filter(|(_, entry)| originals.contains(entry.member_id()));
        let mut files = BTreeMap::from_iter(
            files.map(|(name, entry)| (entry.member_id(), entry.as_file(name))),
        );
        let are_spares = originals.intersects(&manifest.spares);
        if are_spares {
            let spares = register.files_of_spares(&originals).into_iter();
            files.extend(spares.map(|(id, name)| (id, register.files[name].as_file(name))));
        }
        let mut first = 0;
        let ticket = self.cohort.ticket(self.snapshot, |next| {
            first = next.next_member;
            next.next_member += files.len() as MemberId;
            originals.difference(&next.current).difference(&next.spares).is_empty()
        })?;
        let Some(ticket) = ticket else { return Ok(()) };
        let keys = files.values().filter_map(MemberKey::of).map(|key| key.0).collect();
        let mut order = CopyOrder {
            members: originals.clone(),
            first,
            files: keys,
            label: None,
            kept: None,
            forfeited: Members::default(),
        };
        let copy_range = |order: &CopyOrder, range: Partition, out: &mut dyn Write| {
            carve(
                &*self.job,
                reader.join(range, manifest.layers_of(&originals))?.part(),
                range,
                order,
                out,
            )
        };
        let mut ledger = Vec::new();
        let kept = match copy_range(&order, LEDGER, &mut ledger)? {
            Some(Review::Carved(kept)) => kept,
            // No job could use one that has a single sum for several of its file's samples.
            Some(Review::Indivisible(members)) if are_spares => {
                let dropped = self.cohort.edit(&Scope::default(), |register, _| {
                    register.drop_spares(&members);
                    Ok(Some(()))
                });
                return dropped.map(drop);
            }
            Some(Review::Indivisible(members)) => return Err(self.lack_of(&members)?),
            _ => unreachable!("the ledger's task reports what is kept"),
        };
        order.kept = Some(kept.clone());
        let layers = self.write(&ticket, |range, out| match range {
            LEDGER => out.write_all(&ledger).map_err(unwritable),
            _ => copy_range(&order, range, out).map(drop),
        })?;
        let batch = Batch { members: (first..first + files.len() as MemberId).into(), layers };
        let edit = |register: &mut Register| {
            for (((original, file), copy), kept) in files.iter().zip(first..).zip(&kept) {
                let member = register.files.get(&file.name).and_then(|entry| entry.member.as_ref());
                let columns = Vec::from_iter(kept.labels.iter().cloned());
                if member.is_some_and(|(id, _)| id == original) {
                    register.give_copy(&file.name, copy, columns);
                } else if !register.replace_spare(&file.name, *original, copy, &columns) {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        let add_batch = |next: &mut Manifest| {
            next.batches.push(batch.clone());
            true
        };
        self.cohort.commit_edit(ticket, &Scope::whole(), None, edit, add_batch).map(drop)
    }

    /// Why no version can be made until the files of these members are counted again, or dropped.
    fn lack_of(&self, members: &Members) -> Result<Failure> {
        let names = self.want_files(members)?;
        Ok(Failure::Input(format!(
            "the pileups of {names} cannot be divided as their samples now are, or lack the reads on a new contig; add those files \
             again, or take them out with `sluice cohort drop`, which gives up the counts of all of their samples; after a new \
             contig you may also repeat `sluice cohort init` with the earlier reference"
        )))
    }

    /// [Wants](Cohort::want) the files of these members. Returns the first of their names.
    fn want_files(&self, members: &Members) -> Result<String> {
        const MAX_NAMED: usize = 10;
        self.cohort.want(members)?;
        let register = self.snapshot.register(&Scope::whole())?;
        let files = register.files.iter().filter(|(_, entry)| members.contains(entry.member_id()));
        let names = Vec::from_iter(files.take(MAX_NAMED).map(|(name, _)| name.as_str())).join(", ");
        Ok(if members.len() > MAX_NAMED { names + " and more" } else { names })
    }
}
