//! Every reason for which an export or an import is refused. Nothing here writes, and all of it runs before the two
//! sides are joined. Some checks are repeated later, in case either side has changed meanwhile.

use super::events::{Kind, Side, readmitted_in};
use super::pairs::Overlap;
use super::proof::{Objection, Reason, Verdicts};
use super::rolls::{self, Contents, counted, counterparts};
use super::{Errand, Standing, columns};
use crate::Snapshot;
use crate::register::{Entry, Register};
use crate::settings::Settings;
use sluice_mapreduce::{Description, Failure, Program, Result, Sheet};
use sluice_protocol::{
    CarriedFile, Roll, StoreOutline, StoredFile, Transcript, WhichStore, name_hash,
};
use std::collections::{BTreeMap, HashMap};

/// The persons of those of a roll's files that the other side has never known, each with one of those files.
fn newcomers<'a>(roll: &'a Roll, other: &Contents<'_>) -> BTreeMap<u64, &'a CarriedFile> {
    let new = roll.files.iter().filter(|file| other.like(&file.attribution).is_none());
    let holders = |file: &'a CarriedFile| {
        counted(&file.attribution.lanes, roll).filter_map(move |lane| Some((lane.holder?, file)))
    };
    new.flat_map(holders).collect()
}

impl Errand<'_> {
    /// The register is changed as an export would change it, and must not be committed.
    pub(super) fn check(
        &mut self,
        transcript: &Transcript,
        snapshot: &Snapshot<'_>,
        register: &mut Register,
    ) -> Result<()> {
        let settings = snapshot.settings()?;
        let mut roll = register.roll();
        if self.is_export {
            self.check_is_no_other_study(transcript, register, &roll)?;
        }
        let cohort = register.side(&roll);
        let for_data_set = Verdicts::on(Side::of(transcript), cohort).all();
        for_data_set.map_err(|objection| self.refusal_for(&objection))?;
        let mut night = None;
        if self.is_export {
            night = Some(self.check_export(transcript, snapshot, register, &settings)?);
            register.follow_names_of(transcript);
            roll = register.roll();
        } else {
            self.check_import(transcript, register, &roll, &settings)?;
        }
        let cohort = register.side(&roll);
        let for_cohort = Verdicts::on(cohort, Side::of(transcript)).all();
        let cleared = for_cohort.map_err(|objection| self.refusal_for(&objection))?;
        if self.standing == Standing::Strangers {
            self.check_no_header_is_withdrawn(Side::of(transcript), cohort)?;
            self.check_no_header_is_withdrawn(cohort, Side::of(transcript))?;
        }
        self.check_no_namesakes_meet(&transcript.roll, &roll)?;
        if let Some(night) = night {
            register.take_withdrawals(&cleared)?;
            if self.standing == Standing::Strangers {
                self.check_nothing_is_dropped(transcript, register)?;
            }
            self.try_entering(transcript, register, night.sheet.as_ref())?;
        }
        Ok(())
    }

    /// The files that have left a data set may have become a study of their own.
    fn check_nothing_is_dropped(&self, transcript: &Transcript, register: &Register) -> Result<()> {
        let present = super::drops::present_contents(&transcript.roll);
        let mut dropped = register.files_dropped_by(transcript).into_iter();
        let Some(file) = dropped.find(|file| !present.contains(&register.files[file].hash)) else {
            return Ok(());
        };
        let (url, name) = (&self.cohort.url, self.data_set.name());
        Err(Failure::Input(format!(
            "{url} is no export of data:{name}, and this would take {file} out of it; name a new folder, or first \
             run `sluice cohort drop {url}` for the files that have left the data set"
        )))
    }

    fn check_is_no_other_study(
        &self,
        transcript: &Transcript,
        register: &Register,
        roll: &Roll,
    ) -> Result<()> {
        if self.standing == Standing::Pair
            || Overlap::of(transcript, register, roll).is_within_data_set()
        {
            return Ok(());
        }
        let (url, name) = (&self.cohort.url, self.data_set.name());
        Err(Failure::Input(format!(
            "{url} has files that data:{name} has never had, and so seems to be another cohort; name a new \
             folder, or first join the two with `sluice data import {name} {url}`"
        )))
    }

    /// Returns what the data set's latest job has said of its files.
    fn check_export(
        &mut self,
        transcript: &Transcript,
        snapshot: &Snapshot<'_>,
        register: &Register,
        settings: &Settings,
    ) -> Result<Description> {
        let (outline, program, night) = self.check_source(transcript)?;
        self.check_store_fits(outline, settings)?;
        if !self.cohort.sums_like(snapshot, &program)? {
            let (url, name) = (&self.cohort.url, self.data_set.name());
            return Err(Failure::Input(format!(
                "the latest job on data:{name} has other options than {url}, such as its thresholds, sites or \
                 ploidy, so the two would answer differently; export to a new folder, or first run a night with \
                 the cohort's options"
            )));
        }
        self.check_file_names(transcript, register)?;
        self.check_readmitted_are_counted(transcript, register)?;
        self.check_names_may_follow(transcript, register)?;
        Ok(night)
    }

    /// A cohort makes no version while a shared file lacks the reads of somebody who is readmitted.
    fn check_readmitted_are_counted(
        &self,
        transcript: &Transcript,
        register: &Register,
    ) -> Result<()> {
        let readmitted = readmitted_in(&register.events);
        let is_awaited = |(file, stored): &(&CarriedFile, &StoredFile)| {
            let mut holders =
                counted(&file.attribution.lanes, &transcript.roll).filter_map(|lane| lane.holder);
            stored.member.is_none()
                && register.files.get(&file.name).is_some_and(|own| own.is_wanted)
                && holders.any(|holder| readmitted.contains(&holder))
        };
        let Some((file, _)) = transcript.roll.files.iter().zip(&transcript.stored).find(is_awaited)
        else {
            return Ok(());
        };
        Err(Failure::Input(format!(
            "{} has a readmitted sample, and data:{} has not counted it again; run a night, and export again",
            file.name,
            self.data_set.name()
        )))
    }

    /// Refuses a data set that cannot be exported anywhere. Returns its store, and the two parts of its latest job.
    pub(super) fn check_source<'t>(
        &self,
        transcript: &'t Transcript,
    ) -> Result<(&'t StoreOutline, Program, Description)> {
        let outline = transcript.store.as_ref().ok_or_else(|| self.no_store())?;
        self.data_set.check_may_fetch()?;
        let program = self.data_set.complete_program(&outline.program)?;
        let (program, description) = self.cohort.registry.forget_files(&program)?;
        self.check_is_recorded(transcript, description.sheet.as_ref())?;
        Ok((outline, program, description))
    }

    pub(super) fn check_is_recorded(
        &self,
        transcript: &Transcript,
        sheet: Option<&Sheet>,
    ) -> Result<()> {
        let Some(file) = sheet.and_then(|sheet| columns::first_unrecorded(&transcript.roll, sheet))
        else {
            return Ok(());
        };
        let name = self.data_set.name();
        Err(Failure::Input(format!(
            "data:{name} has not recorded whose reads {file} has, as after an upgrade; run a night with its \
             sheet, or `sluice data relabel {name}`, and export again"
        )))
    }

    pub(super) fn check_store_fits(
        &mut self,
        outline: &StoreOutline,
        settings: &Settings,
    ) -> Result<()> {
        if settings.keys().any(|key| key == outline.key) && outline.ranges == settings.bounds {
            return Ok(());
        }
        self.store = WhichStore::Key(settings.key);
        Err(self.no_store())
    }

    /// An export replaces a file of its own cohort only if the data set has given that up. An import replaces none.
    pub(super) fn check_file_names(
        &self,
        transcript: &Transcript,
        register: &Register,
    ) -> Result<()> {
        let may_replace = self.is_export && self.standing != Standing::Strangers;
        let returns = super::drops::Returns::of(&transcript.roll);
        let is_replaceable = |own: &Entry| may_replace && returns.let_go(own);
        let clashes = |file: &&CarriedFile| {
            let own = register.files.get(&file.name);
            own.is_some_and(|own| own.hash != file.attribution.content && !is_replaceable(own))
        };
        let Some(CarriedFile { name: file, .. }) = transcript.roll.files.iter().find(clashes)
        else {
            return Ok(());
        };
        let (url, name) = (&self.cohort.url, self.data_set.name());
        Err(Failure::Input(format!(
            "{url} has another file called {file} than data:{name}; if the two are one study, take the wrong \
             one out with `sluice cohort drop {url} {file}` or `sluice data drop {name} {file}`"
        )))
    }

    /// An export gives the cohort the data set's names, unless the cohort's own may be the later ones.
    pub(super) fn check_names_may_follow(
        &self,
        transcript: &Transcript,
        register: &Register,
    ) -> Result<()> {
        let roll = register.roll();
        let precedence = register.side(&roll).precedence_over(Side::of(transcript));
        let theirs = rolls::by_name(&transcript.roll);
        let newly_named = transcript.roll.files.iter().filter(|told| {
            register.files.get(&told.name).is_none_or(|own| own.hash != told.attribution.content)
        });
        let renamed =
            HashMap::<_, _>::from_iter(newly_named.map(|told| (told.attribution.content, told)));
        let would_be_undone = |file: &&CarriedFile| {
            let own = &file.attribution;
            let same =
                theirs.get(&file.name).filter(|told| told.attribution.content == own.content);
            let Some(told) = same.or(renamed.get(&own.content)) else { return false };
            let told = &told.attribution;
            let mut standing = counted(&own.lanes, &roll).filter(|lane| !precedence.gives_up(lane));
            standing
                .any(|lane| told.lane(lane.part).is_some_and(|other| other.holder != lane.holder))
        };
        let Some(CarriedFile { name: file, .. }) = roll.files.iter().find(would_be_undone) else {
            return Ok(());
        };
        let (url, name) = (&self.cohort.url, self.data_set.name());
        Err(Failure::Input(format!(
            "data:{name} and {url} give reads of {file} to different samples, and an export would undo what {url} \
             was told; correct the side that is wrong with `sluice data relabel {name}` or `sluice cohort relabel {url}`"
        )))
    }

    pub(super) fn check_import(
        &self,
        transcript: &Transcript,
        register: &Register,
        roll: &Roll,
        settings: &Settings,
    ) -> Result<()> {
        let (url, name) = (&self.cohort.url, self.data_set.name());
        self.check_file_names(transcript, register)?;
        if let Some(file) = rolls::first_misnamed(transcript, roll) {
            return Err(Failure::Input(format!(
                "data:{name} and {url} give reads of {file} to different samples; if the data set is right, \
                 first run `sluice data export {name} {url}`, and otherwise `sluice data relabel {name}` and a night"
            )));
        }
        if transcript.store.as_ref().is_some_and(|store| store.ranges != settings.bounds) {
            return Err(Failure::Input(format!(
                "the cohort store of data:{name} has other ranges than {url}; import into a new data set"
            )));
        }
        Ok(())
    }

    /// Two persons who got one column could not be withdrawn apart.
    fn check_no_namesakes_meet(&self, data_set: &Roll, cohort: &Roll) -> Result<()> {
        let known = Contents::of(data_set);
        let here = newcomers(data_set, &Contents::of(cohort));
        let mut there = newcomers(cohort, &known);
        there.retain(|name, _| here.contains_key(name));
        for own in cohort.attributions() {
            let Some(told) = known.like(own).filter(|_| !there.is_empty()) else { continue };
            for lane in counted(&own.lanes, cohort) {
                let is_agreed =
                    counterparts(own, lane, told).any(|other| other.holder == lane.holder);
                if let Some(name) = lane.holder.filter(|_| is_agreed) {
                    there.remove(&name);
                }
            }
        }
        let Some((hash, file)) = there.pop_first() else { return Ok(()) };
        let sample = file.persons.iter().find(|person| name_hash(person) == hash);
        let (url, name) = (&self.cohort.url, self.data_set.name());
        Err(Failure::Input(format!(
            "{} has {} in data:{name} and {} in {url}, and no reads in both, so these may be two persons; check \
             the URL, or relabel one of them. If they are one, relabel that back once the two sides have both files",
            sample.map_or("a sample", String::as_str),
            here[&hash].name,
            file.name
        )))
    }

    /// A withdrawn name is erased from every header, and so are the versions that have it.
    fn check_no_header_is_withdrawn(&self, receiver: Side<'_>, sender: Side<'_>) -> Result<()> {
        let Side { kind, roll: receiver, .. } = receiver;
        let names = &sender.roll.withdrawn - &receiver.withdrawn;
        let known = Contents::of(sender.roll);
        let has_name = |file: &&CarriedFile| {
            let mut declared =
                counted(&file.attribution.lanes, receiver).filter_map(|lane| lane.declared);
            declared.any(|name| names.contains(&name)) && known.like(&file.attribution).is_none()
        };
        let Some(file) = receiver.files.iter().find(has_name) else { return Ok(()) };
        let objection = Objection {
            receiver: kind,
            reason: Reason::Namesake,
            sample: None,
            file: Some(file.name.clone()),
        };
        Err(self.refusal_for(&objection))
    }

    pub(super) fn refusal_for(&self, objection: &Objection) -> Failure {
        let (url, name) = (self.cohort.url.as_str(), self.data_set.name());
        let shown = format!("data:{name}");
        let mut sides = [(shown.as_str(), "data", name), (url, "cohort", url)];
        if objection.receiver == Kind::Cohort {
            sides.reverse();
        }
        let [(receiver, own_command, own), (sender, other_command, other)] = sides;
        let sample = objection.sample.as_deref().unwrap_or("a sample");
        let file = objection.file.as_deref().unwrap_or("a file that has left");
        Failure::Input(match objection.reason {
            Reason::Readmitted => format!(
                "{sample} was withdrawn from both {shown} and {url}, and has been readmitted to only one; run \
                 `sluice {other_command} readmit {other}` for it too, or else `sluice {own_command} withdraw {own}`"
            ),
            Reason::Disputed => format!(
                "{shown} and {url} give reads of {file} to different samples, so a withdrawal from {sender} could \
                 take the wrong ones; relabel the side that is wrong, or if those reads are withdrawn, run \
                 `sluice {own_command} withdraw {own}` for their sample"
            ),
            Reason::InDoubt => format!(
                "it is not known whose reads {file} has, so a withdrawal from {sender} could take the wrong ones; \
                 settle that with a sheet or with `sluice data relabel {name}`, or run `sluice {own_command} withdraw {own}`"
            ),
            Reason::Unnamed => format!(
                "{receiver} has {sample} in {file}, which no sheet has named, and {sender} has withdrawn a person whose \
                 reads had that name too; say whose they are with `sluice {own_command} relabel {own} --sample-sheet FILE`, \
                 and repeat this command"
            ),
            Reason::Namesake => format!(
                "{receiver} has {sample} in {file}, and {sender} has withdrawn other reads under that name; check the \
                 URL. If they are one person, run `sluice {own_command} withdraw {own}` for it, and otherwise \
                 `sluice {own_command} relabel {own}`"
            ),
        })
    }
}
