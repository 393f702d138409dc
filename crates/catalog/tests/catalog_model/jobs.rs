//! Users' jobs, one step at a time. A step stores its blobs, and the next call commits them.

use crate::cluster::{Cluster, OWNER, label_of, name_of};
use crate::disks::{Bytes, Member, Pileups};
use crate::files::{content_of, file_name, stored_in};
use sluice_catalog::blobs::Maker;
use sluice_catalog::cohort::{
    Layer, MemberKey, NewVersion, Source, StoreChange, StoreId, Units, Version,
};
use sluice_catalog::{Change, Ending, blocks, hash_of};
use sluice_model::{Job, Kind, Lane, Person, Reads, Refused, Request, Sheet};
use sluice_protocol::{
    BasePart, BlobId, CohortSpec, CohortUse, ContentHash, DataFile, Input, JobId, JobSpec,
    JobState, LabelRules, Lanes, MemberId, Members, NamedBy, Naming, Program, name_hash,
};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A job's number, and what stands for its options.
pub struct Submission {
    pub id: JobId,
    request: Request,
    sheet: Option<Sheet>,
}

impl Submission {
    fn column(&self, lane: Lane) -> Person {
        self.sheet.as_ref().map_or(lane.declared(), |sheet| sheet[&lane])
    }

    fn only(&self) -> Option<Person> {
        if let Request::Over(_, kind) = self.request { kind.only() } else { None }
    }
}

/// Whose a step is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Worker {
    Job(Job),
    Upkeep(StoreId),
}

/// A step that has stored its blobs.
pub struct Work {
    pub parts: Vec<BasePart>,
    pub commit: Change,
}

pub fn end(job: JobId, ending: Ending) -> Change {
    Change::End { job, ending, report: Box::default(), unix_ms: 0, provenance: None, profile: None }
}

pub fn version(
    job: Option<JobId>,
    members: Members,
    summaries: &[BasePart],
    under: Vec<BlobId>,
) -> Arc<Version> {
    Arc::new(Version {
        job,
        twin: None,
        members,
        summary_key: ContentHash::default(),
        remarks: ContentHash::default(),
        summaries: summaries.to_vec(),
        under,
        names_withdrawn: false,
        judged: Default::default(),
        fresh: Members::default(),
    })
}

fn program(kind: Kind, sheet: Option<sluice_protocol::Sheet>) -> Program {
    if kind == Kind::Sort {
        return Program::new("sort", "");
    }
    let chosen = kind.only().map(|person| [name_hash(&label_of(person))].into());
    let rules = LabelRules {
        is_subset: chosen.is_some(),
        names: sheet.as_ref().map_or(NamedBy::Files, |sheet| NamedBy::Sheet(hash_of(sheet).id().0)),
        naming: Some(Arc::new(Naming { sheet, chosen })),
        ..LabelRules::default()
    };
    Program { labels: rules.into(), ..Program::new("variants", "") }
}

impl Cluster {
    pub fn accept(
        &mut self,
        job: Job,
        request: Request,
        sheet: Option<&Sheet>,
    ) -> Result<(), Refused> {
        let (input, kind, lines) = match request {
            Request::Over(dataset, kind) => {
                (name_of(dataset), kind, sheet.map(|sheet| self.lines_of(dataset, sheet)))
            }
            Request::OverOutput(earlier) => (self.output_of(earlier), Kind::Sort, None),
        };
        let mut spec =
            JobSpec::new(job.0.to_string(), program(kind, lines), vec![Input::Dataset(input)]);
        spec.user = OWNER.into();
        spec.stands_for_input = kind != Kind::Sort && kind.only().is_none();
        if kind.is_on_store() {
            spec.cohort = CohortUse::Fit(Arc::new(CohortSpec {
                key: ContentHash::of(&[u8::from(kind == Kind::OtherNight)]),
                summary_key: ContentHash::default(),
                grid: Vec::new(),
                is_worth_filling: false,
                wider_key: None,
                descent: Default::default(),
                options: String::new(),
                index_floor: Some(3),
                remarks: Default::default(),
            }));
        }
        let spec = Arc::new(spec);
        self.request(Change::Submit { spec: spec.clone(), unix_ms: 0 })?;
        let id = self.meta.job_of(&spec).ok_or("the job was not accepted")?;
        self.submissions.insert(job, Submission { id, request, sheet: sheet.cloned() });
        Ok(())
    }

    /// What an unfinished job counts of a file.
    fn member_for(&self, job: Job, file: &DataFile) -> Member {
        let submission @ Submission { id, request: Request::Over(dataset, kind), .. } =
            &self.submissions[&job]
        else {
            panic!("{job:?} reads no files");
        };

        let lanes = content_of(file).lanes(self.life_of(&name_of(*dataset)));
        let whole = Member {
            file: file.name.clone(),
            columns: lanes.map(|lane| (lane, submission.column(lane))).collect(),
        };
        if *kind == Kind::Sort {
            whole
        } else {
            whole.under(&self.meta.jobs[id].spec.program.labels)
        }
    }

    fn map(&mut self, job: Job, file: &DataFile) -> Result<Member, Refused> {
        blocks([file]).try_for_each(|(_, block)| self.open(block.hash).map(drop))?;
        self.files_read.insert(file_name(file));
        Ok(self.member_for(job, file))
    }

    fn input_of(&self, job: JobId) -> Result<Vec<DataFile>, Refused> {
        let files = self.meta.input_of(job, &self.meta.jobs[&job].spec);
        Ok(files.map_err(|refusal| refusal.reason)?.into_iter().cloned().collect())
    }

    /// Takes a job's next step, and says whether the job has ended.
    pub fn advance(&mut self, job: Job, may_end: bool) -> Result<bool, Refused> {
        let Submission { id, request, .. } = self.submissions[&job];
        let Some(work) = self.work.get(&Worker::Job(job)) else {
            let work = match request {
                Request::Over(_, kind) if kind.is_on_store() => self.begin_step_of_night(job)?,
                _ => Some(self.begin_ordinary(job)?),
            };
            self.work.extend(work.map(|work| (Worker::Job(job), work)));
            return Ok(false);
        };
        let is_last = matches!(work.commit, Change::End { .. });
        if !is_last {
            self.end_work(Worker::Job(job));
            return Ok(false);
        } else if !may_end {
            return Ok(false);
        }
        self.hash_all_files();
        if !self.end_work(Worker::Job(job)) {
            return Ok(false);
        }
        match &self.meta.jobs[&id].end {
            Some((JobState::Committed, ..)) => Ok(true),
            end => {
                Err(format!("it ends as {:?}", end.as_ref().map(|(state, why, _)| (state, why))))
            }
        }
    }

    /// Commits a step, unless it no longer fits.
    pub fn end_work(&mut self, worker: Worker) -> bool {
        let Some(Work { parts, commit }) = self.work.remove(&worker) else { return false };
        let is_committed = self.has_all(&parts) && self.commit(commit).is_ok();
        self.marks.extend((!is_committed).then_some("a step is overtaken"));
        self.sweep();
        is_committed
    }

    fn begin_ordinary(&mut self, job: Job) -> Result<Work, Refused> {
        let Submission { id, request, .. } = self.submissions[&job];
        let mut reads = Reads::new();
        if let Request::OverOutput(earlier) = request {
            reads = self.fetch(earlier)?;
        } else {
            for file in self.input_of(id)? {
                reads.extend(self.map(job, &file)?.chosen(self.submissions[&job].only()));
            }
        }
        let parts =
            self.store(1, self.meta.lanes_of(id).cloned(), Maker::Job(id), Bytes::Sums(reads));
        let file = DataFile::new("part-00000".into(), 1, Some(parts[0].hash), stored_in(parts[0]));
        Ok(Work { parts, commit: end(id, Ending::Committed(vec![file])) })
    }

    /// A night reads the files of which it has too little, copies the members that need other columns, and then
    /// makes its version.
    fn begin_step_of_night(&mut self, job: Job) -> Result<Option<Work>, Refused> {
        self.hash_all_files();
        let id = self.submissions[&job].id;
        let spec = self.meta.jobs[&id].spec.clone();
        let Some(store) = self.meta.store_for(&spec) else {
            let store = StoreId(self.fresh_id());
            return self.commit(StoreChange::Open(spec).of(store)).map(|()| None);
        };
        let lost = self.lost_members(store);
        if store.to_carve().any(|(_, member)| !lost.contains(member)) {
            self.tend_store(store.id);
            return Ok(None);
        }
        let members = self.meta.coverage(store, Some(id)).members;
        let stored = self.pileups(store.id, &members.difference(&lost))?;
        let mut lacking = Vec::new();
        let mut renamed = BTreeMap::new();
        for file in self.input_of(id)? {
            let wanted = self.member_for(job, &file);
            let has_all =
                |found: &Member| wanted.columns.keys().all(|lane| found.columns.contains_key(lane));
            match store.member_of(&file).and_then(|member| stored.get_key_value(&member)) {
                Some((_, found)) if *found == wanted => {}
                Some((member, found)) if has_all(found) => {
                    _ = renamed.insert(*member, (file, wanted))
                }
                _ => lacking.push(file),
            }
        }
        let store = store.id;
        let work = if !renamed.is_empty() {
            self.begin_renaming(self.submissions[&job].id, store, renamed)
        } else if !lacking.is_empty() {
            self.begin_append(job, store, &lacking)
        } else {
            self.begin_version(job, store, &stored)
        };
        work.map(Some)
    }

    fn begin_append(
        &mut self,
        job: Job,
        store: StoreId,
        lacking: &[DataFile],
    ) -> Result<Work, Refused> {
        let first = self.meta.stores[&store].next_member();
        let id = self.submissions[&job].id;
        let mut by_member = BTreeMap::new();
        let mut units = Vec::new();
        for (member, file) in (first..).zip(lacking) {
            let own = Units::of_job(
                file,
                &self.meta.jobs[&id].spec.program.labels,
                self.meta.unrecorded_sheet(id),
            );
            units.extend(own.map(|own| (member, own)));
            by_member.insert(member, self.map(job, file)?);
        }
        let files = Vec::from_iter(lacking.iter().filter_map(MemberKey::of));
        let parts = self.store_new_members(
            store,
            &files,
            Source::Files(Some(id)),
            Pileups { by_member, label: None },
        );
        let append = StoreChange::Append {
            night: None,
            reference: None,
            first,
            files,
            blank: Members::default(),
            blobs: parts.clone(),
            units,
        };
        Ok(Work { parts, commit: append.of(store) })
    }

    fn begin_renaming(
        &mut self,
        night: JobId,
        store: StoreId,
        renamed: BTreeMap<MemberId, (DataFile, Member)>,
    ) -> Result<Work, Refused> {
        self.marks.push("a member is renamed");
        let first = self.meta.stores[&store].next_member();
        let originals = renamed.keys().copied().collect();
        let files = Vec::from_iter(renamed.values().filter_map(|(file, _)| MemberKey::of(file)));
        let by_member = (first..).zip(renamed.into_values().map(|(_, member)| member)).collect();
        let parts = self.store_new_members(
            store,
            &files,
            Source::Members(&originals, Some(night)),
            Pileups { by_member, label: None },
        );
        let rename = StoreChange::Rename { first, files, originals, blobs: parts.clone() };
        Ok(Work { parts, commit: rename.of(store) })
    }

    fn begin_version(
        &mut self,
        job: Job,
        store: StoreId,
        stored: &BTreeMap<MemberId, Member>,
    ) -> Result<Work, Refused> {
        let id = self.submissions[&job].id;
        let only = self.submissions[&job].only();
        let chosen = stored
            .iter()
            .filter(|(_, member)| only.is_none() || member.chosen(only).next().is_some());
        let chosen = chosen.map(|(member, _)| *member).collect();
        let sums = Bytes::Sums(stored.values().flat_map(|member| member.chosen(only)).collect());
        let parts = self.store_step(
            store,
            stored.keys().copied().collect(),
            self.meta.lanes_of(id).cloned(),
            sums,
        );
        let under = if only.is_none() { self.sums_to_keep(store, &chosen) } else { Vec::new() };
        let new = NewVersion {
            described: Vec::new(),
            store,
            version: version(Some(id), chosen, &parts, under),
            moves_head: only.is_none(),
        };
        Ok(Work { parts, commit: end(id, Ending::Version(new.into())) })
    }

    /// The layers of the head's sums that stay under those of these members. Their sizes would decide how many.
    pub fn sums_to_keep(&mut self, store: StoreId, members: &Members) -> Vec<BlobId> {
        let store = &self.meta.stores[&store];
        let stack = store.head().map(|head| store.stack(head)).unwrap_or_default();
        let stays = |layer: &&Layer| {
            layer.members().difference(members).is_empty() && self.has_all(layer.blobs())
        };
        let lowest = stack.iter().rev().take(self.owners as usize % 4).take_while(stays);
        let mut under = Vec::from_iter(lowest.map(Layer::id));
        under.reverse();
        self.marks.extend((under.len() > 1).then_some("a version lies over two others"));
        under
    }

    /// Stores a step's blobs, one for each range.
    pub fn store_step(
        &mut self,
        store: StoreId,
        members: Members,
        lanes: Option<Lanes>,
        bytes: Bytes,
    ) -> Vec<BasePart> {
        let ranges = self.meta.stores[&store].range_count();
        self.store(ranges, lanes, Maker::Step { store, members, night: None }, bytes)
    }

    pub fn store_new_members(
        &mut self,
        store: StoreId,
        files: &[MemberKey],
        source: Source<'_>,
        pileups: Pileups,
    ) -> Vec<BasePart> {
        let lanes = self.meta.lanes_of_keys(store, files, source);
        self.store_step(store, pileups.members(), lanes, Bytes::Pileups(pileups))
    }

    /// Reads some members from their batches.
    pub fn pileups(
        &self,
        store: StoreId,
        members: &Members,
    ) -> Result<BTreeMap<MemberId, Member>, Refused> {
        let mut by_member = BTreeMap::new();
        for batch in self.meta.stores[&store].batches_of(members) {
            for part in &batch.blobs {
                let Bytes::Pileups(pileups) =
                    self.open(part.hash).map_err(|_| "a batch is gone")?
                else {
                    return Err("a batch has a blob of another kind".into());
                };
                for member in batch.members.intersection(members).iter() {
                    by_member.insert(
                        member,
                        pileups.by_member.get(&member).ok_or("a batch lacks a member")?.clone(),
                    );
                }
            }
        }
        Ok(by_member)
    }

    /// A version is its summaries and its members' pileups, which must agree.
    pub fn fetch(&self, job: Job) -> Result<Reads, Refused> {
        let output = self.meta.datasets.get(&self.output_of(job)).ok_or("the catalog lacks it")?;
        let mut reads = Reads::new();
        let submission = &self.submissions[&job];
        let Some((store, version)) = self.meta.version_of(submission.id) else {
            for (_, block) in blocks(&output.dataset.files) {
                reads.extend(self.open(block.hash)?.reads());
            }
            return Ok(reads);
        };
        reads.extend(self.open(version.summaries[0].hash)?.reads());
        for part in store.stack(version).iter().flat_map(Layer::blobs) {
            match self.open(part.hash) {
                Ok(sums) => reads.extend(sums.reads()),
                Err(_)
                    if store.can_remake(submission.id)
                        && self.dropped_sums.contains(&part.blob) => {}
                Err(_) => return Err("its sums, or those under them, are gone".into()),
            }
        }
        let members = self.pileups(store.id, &version.members)?;
        let stored =
            Reads::from_iter(members.values().flat_map(|member| member.chosen(submission.only())));
        assert_eq!(stored, reads, "the pileups of {job:?} differ from its sums");
        Ok(reads)
    }
}
