//! What is fixed when a cohort is made: the job's options, the ranges, and the files that the job needs, such as the
//! packed reference. So the cohort needs nothing outside itself.

use crate::log::{self, Ticket};
use crate::manifest::{DRAFT, FORMAT, Manifest};
use crate::pack::{Layers, Pack};
use crate::place::{CONFIRMED, DATA, LOG};
use crate::reader::Reader;
use crate::register::{Register, Scope};
use crate::stored_files::copy_checked;
use crate::{Cohort, Snapshot};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::cohort::CohortSpec;
use sluice_mapreduce::{
    Cache, ContentHash, Description, Failure, Host, Job, LabelRules, OnDemand, PartitionBounds,
    Program, Result, disk, unwritable,
};
use sluice_protocol::{Partition, StoreOutline};
use std::collections::BTreeMap;
use std::io::{self, Write};

/// The first layer of [`Manifest::settings`], as JSON. Its `files` are the others.
#[derive(Clone, Serialize, Deserialize)]
pub struct Settings {
    pub kind: String,
    pub options: String,
    /// See [`CohortSpec::key`].
    pub key: ContentHash,
    /// The keys from before its reference gained contigs, the latest first. A cluster's store keeps its first.
    #[serde(default)]
    pub former_keys: Vec<ContentHash>,
    pub bounds: PartitionBounds,
    pub files: Vec<ContentHash>,
}

/// What an `init` has found, or made.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Founding {
    /// An empty cohort.
    New,
    /// One that has these options already.
    Same,
    /// One whose reference has gained contigs.
    Grown,
    /// One that has gone back to an earlier reference.
    Shortened,
    /// One whose copy of this reference was damaged. It keeps its options.
    Mended,
}

impl Settings {
    /// The keys of the stores with which it can exchange records.
    pub fn keys(&self) -> impl Iterator<Item = ContentHash> {
        [self.key].into_iter().chain(self.former_keys.iter().copied())
    }

    pub fn ranges(&self) -> Partition {
        self.bounds.partitions()
    }

    pub fn program(&self) -> Program {
        Program::new(&self.kind, self.options.clone())
    }
}

pub fn spec_of(job: &dyn Job) -> Result<CohortSpec> {
    let job = job.summarizes().ok_or_else(|| Failure::Input("this job keeps no cohort".into()))?;
    job.spec().map_err(Failure::Input)
}

/// Lets a job take a file from the host's cache, if that has it.
fn offer(host: &mut Host, hash: ContentHash) -> Result<()> {
    let Some(cache) = host.cache.as_ref().filter(|cache| cache.get(hash).is_some()) else {
        return Ok(());
    };
    let dataset = format!("of a cohort: {hash}");
    if cache.recall(&dataset).is_none() {
        cache.remember(&dataset, hash)?;
    }
    host.on_demand.push(OnDemand { hash, dataset });
    Ok(())
}

impl Snapshot<'_> {
    pub fn settings(&self) -> Result<Settings> {
        let json = self.reader.read_layer(&self.manifest.settings, 0)?;
        serde_json::from_slice(&json).map_err(|error| {
            Failure::Fatal(format!("this release cannot read the cohort's settings: {error}"))
        })
    }
}

impl Cohort {
    /// Makes a cohort for a job that is [prepared to grow](sluice_mapreduce::Registry::prepare_to_grow). One that has
    /// the same options is left as it is, but takes a reference that has only [gained contigs](sluice_protocol::Descent),
    /// or one that it has had.
    pub fn init(&self, program: &Program, remarks: BTreeMap<String, String>) -> Result<Founding> {
        let (settings, spec, host) = self.settings_for(program)?;
        if log::latest(&self.place)?.is_some() {
            self.check_remarks_agree(&remarks)?;
        }
        let has_gone_back = log::latest(&self.place)?.is_some()
            && self.retrying(|snapshot| self.go_back(snapshot, &settings, &spec, &host, None))?;
        let founding =
            if has_gone_back { Founding::Shortened } else { self.found(&settings, &spec, &host)? };
        if founding == Founding::Grown {
            self.note_outgrown_members()?;
        }
        self.record_remarks(&remarks)?;
        Ok(founding)
    }

    /// A repeated `init` may have the remarks from before a correction, or may be the correction.
    fn check_remarks_agree(&self, remarks: &BTreeMap<String, String>) -> Result<()> {
        let scope = Scope::default().with_remarks(remarks);
        let register = self.retrying(|snapshot| snapshot.register(&scope).map(Some))?;
        match register
            .news_among(remarks)
            .into_iter()
            .find(|(label, _)| register.has_had_remark(label))
        {
            None => Ok(()),
            Some((label, _)) => Err(Failure::Input(format!(
                "{} has another sex for {label} than --sexes gives, or has erased it with a withdrawal; leave that \
                 option out to keep the cohort as it is, or correct the cohort with `sluice cohort add --sexes`",
                self.url
            ))),
        }
    }

    /// The same for a copy of a store, whose latest job had this program.
    pub(crate) fn init_like(&self, store: &StoreOutline, program: &Program) -> Result<()> {
        let (mut settings, spec, host) = self.settings_for(program)?;
        settings.bounds = store.ranges.clone();
        settings.former_keys.extend((store.key != settings.key).then_some(store.key));
        self.found(&settings, &spec, &host).map(drop)
    }

    /// Takes the reference of a store's latest job, if that has gained contigs. Says whether it has.
    pub(crate) fn follow_reference(&self, present: &Settings, program: &Program) -> Result<bool> {
        if program.on_demand.iter().all(|file| present.files.contains(&file.hash)) {
            return Ok(false);
        }
        let (settings, spec, host) = self.settings_for(program)?;
        let is_known = present.keys().any(|key| key == settings.key);
        Ok(!is_known && self.found(&settings, &spec, &host)? == Founding::Grown)
    }

    /// Whether the reference has gained contigs since it was that of a store's latest job.
    pub(crate) fn has_outgrown(&self, present: &Settings, program: &Program) -> Result<bool> {
        if program.on_demand.iter().all(|file| present.files.contains(&file.hash)) {
            return Ok(false);
        }
        Ok(present.former_keys.contains(&self.settings_for(program)?.0.key))
    }

    /// Whether a job makes the same table of the same records as the cohort's own does.
    pub(crate) fn sums_like(&self, snapshot: &Snapshot<'_>, program: &Program) -> Result<bool> {
        let present = snapshot.settings()?;
        if present.options == program.options {
            return Ok(true);
        }
        let own =
            self.open_job(snapshot, &present, LabelRules::default(), Description::default())?;
        Ok(spec_of(&*own)?.summary_key == self.settings_for(program)?.1.summary_key)
    }

    pub(crate) fn settings_for(&self, program: &Program) -> Result<(Settings, CohortSpec, Host)> {
        let mut host = self.host()?;
        for file in &program.on_demand {
            offer(&mut host, file.hash)?;
        }
        let job = self.registry.open(program, &host)?;
        let spec = spec_of(&*job)?;
        let settings = Settings {
            kind: program.kind.clone(),
            options: program.options.clone(),
            key: spec.key,
            former_keys: Vec::new(),
            bounds: spec.ranges(),
            files: [job.on_demand(), job.uploads()].concat(),
        };
        Ok((settings, spec, host))
    }

    fn found(&self, settings: &Settings, spec: &CohortSpec, host: &Host) -> Result<Founding> {
        match log::latest(&self.place)?.is_none() && self.create(settings, host)? {
            true => Ok(Founding::New),
            false => self.retrying(|snapshot| self.follow(snapshot, settings, spec, host)),
        }
    }

    /// Gives the cohort these settings, if they are its own or have grown from those. Returns nothing if it must try again.
    fn follow(
        &self,
        snapshot: &Snapshot<'_>,
        wanted: &Settings,
        spec: &CohortSpec,
        host: &Host,
    ) -> Result<Option<Founding>> {
        let present = snapshot.settings()?;
        if wanted.files == present.files && !snapshot.has_sound_files(&present)? {
            return Ok(self.mend_files(snapshot, &present, host)?.then_some(Founding::Mended));
        }
        if present.options == wanted.options {
            return Ok(Some(Founding::Same));
        }
        let theirs = spec_of(&*self.open_job(
            snapshot,
            &present,
            LabelRules::default(),
            Description::default(),
        )?)?;
        let has_grown =
            theirs.descent.own.is_some_and(|own| spec.descent.forerunners.contains(&own));
        if !has_grown || theirs.summary_key != spec.summary_key {
            return Err(Failure::Input(format!(
                "{} is a cohort with other options, and only its reference may gain contigs, at its end; name a new folder",
                self.url
            )));
        }
        let Some(ticket) = self.ticket(snapshot, |_| true)? else { return Ok(None) };
        let former_keys = present.keys().collect();
        let grown = Settings { bounds: present.bounds, former_keys, ..wanted.clone() };
        let layers = self.write_settings(&ticket, &grown, host)?;
        let edit = |register: &mut Register| {
            register.references += 1;
            // Whoever is at work has the old reference.
            register.consents += 1;
            Ok(true)
        };
        let replace = |next: &mut Manifest| {
            std::mem::replace(&mut next.settings, layers.clone()) == snapshot.manifest.settings
        };
        Ok(self
            .commit_edit(ticket, &Scope::default(), None, edit, replace)?
            .then_some(Founding::Grown))
    }

    pub(crate) fn write_settings(
        &self,
        ticket: &Ticket<'_>,
        settings: &Settings,
        host: &Host,
    ) -> Result<Layers> {
        let write = |layer: Partition, out: &mut dyn Write| match layer.checked_sub(1) {
            None => serde_json::to_writer(out, settings).map_err(|error| unwritable(error.into())),
            Some(place) => copy_checked(host, settings.files[place as usize], out),
        };
        ticket.write(1 + settings.files.len() as Partition, (1, &self.work), write)
    }

    fn create(&self, settings: &Settings, host: &Host) -> Result<bool> {
        self.check_is_vacant()?;
        self.place.prepare()?;
        self.check_commits_are_safe()?;
        let ticket = Ticket::first(&self.place);
        let manifest = Manifest {
            format: FORMAT,
            draft: DRAFT,
            cohort: format!("{:032x}", rand::random::<u128>()),
            settings: self.write_settings(&ticket, settings, host)?,
            register: Register::default().write(
                &Reader::new(&self.place, &self.cache),
                &ticket,
                &self.work,
            )?,
            ..Manifest::default()
        };
        log::begin(&self.place, manifest)
    }

    /// Only an `init` that was killed, or that runs beside this one, may have been there.
    fn check_is_vacant(&self) -> Result<()> {
        const ENOUGH: usize = 1000;
        let is_of_init = |name: &str| log::ticket_in(name) == Some(0);
        let is_expected = |name: &String| match name.split_once('/') {
            None => [LOG, DATA, CONFIRMED, "lost+found"].contains(&name.as_str()),
            Some((folder, name)) => folder == DATA && is_of_init(name),
        };
        let is_vacant = self.place.list("", ENOUGH)?.iter().all(is_expected)
            && self.place.list(DATA, ENOUGH)?.iter().all(|name| is_of_init(name))
            && self.place.list(LOG, ENOUGH)?.is_empty();
        match is_vacant || log::latest(&self.place)?.is_some() {
            true => Ok(()),
            false => Err(Failure::Input(format!(
                "{} is not empty, and is no cohort; name a new folder",
                self.url
            ))),
        }
    }

    /// Makes the check of every commit before there is a manifest to make it with, so that a refusal leaves no cohort.
    fn check_commits_are_safe(&self) -> Result<()> {
        let key = || {
            let nonce = rand::random();
            Pack { format: FORMAT, ticket: 0, nonce, first_range: 0, bytes: 0, index_bytes: 0 }
                .key()
        };
        let trial = key();
        self.place.create(&trial, &key(), b"trial").map_err(|failure| match self.place.is_remote() {
            true => failure,
            false => Failure::Input(format!(
                "{} cannot keep a cohort, since it must be writable, and have hard links ({failure})",
                self.url
            )),
        })?;
        let outcome = self.place.check_refuses(&trial, b"trial");
        self.place.delete(&[trial])?;
        outcome
    }

    fn host(&self) -> Result<Host> {
        let host = Host::of_user();
        let own = self.work.scratch.join("cache");
        let cache = host.cache.clone().map_or_else(|| Cache::open(&own), Ok).map_err(disk(&own))?;
        Ok(Host { folder: self.work.scratch.clone(), cache: Some(cache), ..host })
    }

    /// Puts the job's files into this machine's cache. Also says whether that lacked any.
    pub(crate) fn restore_files(
        &self,
        snapshot: &Snapshot<'_>,
        settings: &Settings,
    ) -> Result<(Host, bool)> {
        let mut host = self.host()?;
        let cache = host.cache.clone().expect("it has one");
        let mut has_lacked = false;
        for (layer, &hash) in (1..).zip(&settings.files) {
            if cache.get(hash).is_none() {
                has_lacked = true;
                let stored = snapshot.reader.join(layer, [&snapshot.manifest.settings])?;
                cache.insert(&mut |out| {
                    let copied = io::copy(&mut stored.part().reader(0), out);
                    copied.map(drop).map_err(|error| error.downcast().unwrap_or_else(unwritable))
                })?;
            }
            offer(&mut host, hash)?;
        }
        Ok((host, has_lacked))
    }

    /// Opens the cohort's job, for some of its files.
    pub(crate) fn open_job(
        &self,
        snapshot: &Snapshot<'_>,
        settings: &Settings,
        rules: LabelRules,
        description: Description,
    ) -> Result<Box<dyn Job>> {
        let (host, _) = self.restore_files(snapshot, settings)?;
        let labels = LabelRules { is_on_store: true, ..rules }.into();
        let program = Program { labels, ..settings.program() };
        let job =
            self.registry.open_described(&program, description, &host).or_else(|failure| {
                self.check_files(snapshot, settings)?;
                Err(failure)
            })?;
        match spec_of(&*job)?.key == settings.key {
            true => Ok(job),
            false => Err(Failure::Fatal(format!(
                "this release counts otherwise than the one that made {}; use that one, or make a new cohort",
                self.url
            ))),
        }
    }
}
