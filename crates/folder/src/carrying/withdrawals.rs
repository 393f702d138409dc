//! Makes the withdrawals of each side on the other, before anything else is carried.
//!
//! A withdrawal arrives as the hash of a name and a list of reads, since its own side has erased the name. Only what
//! has been [cleared](Cleared) can be made.

use super::events::Side;
use super::proof::{Cleared, Verdicts};
use super::{Errand, Standing};
use crate::register::{Register, Scope};
use sluice_mapreduce::{Failure, Result, Sheet};
use sluice_protocol::{
    CarriedFile, CohortEvent, Consent, LinkStep, Transcript, Withdraw, name_hash,
};
use std::collections::{BTreeSet, HashMap};

impl Register {
    /// Gives those of its files that a data set has too, or has just dropped, to the persons that are recorded there.
    pub(super) fn follow_names_of(&mut self, transcript: &Transcript) {
        let data_set = &transcript.roll;
        self.persons.follow_former(&data_set.others, &mut self.numbering);
        let is_common = |file: &&CarriedFile| {
            self.files.get(&file.name).is_some_and(|own| own.hash == file.attribution.content)
        };
        let mut common = Vec::from_iter(data_set.files.iter().filter(is_common).cloned());
        let former = data_set.others.iter().map(|told| ((told.name, told.content), told));
        let former = HashMap::<_, _>::from_iter(former);
        common.extend(self.files_dropped_by(transcript).iter().filter_map(|name| {
            let own = self.persons.carried(&self.files[name].as_file(name))?;
            let told = former.get(&(own.attribution.name, own.attribution.content))?;
            Some(CarriedFile { attribution: (*told).clone(), ..own })
        }));
        let revision = self.persons.revision();
        self.persons.learn(&common, true, &mut self.numbering);
        if data_set.has_sheet && !self.persons.has_sheet() {
            self.persons.note_sheet();
        }
        if self.persons.revision() != revision {
            let files = Vec::from_iter(
                common.iter().map(|file| self.files[&file.name].as_file(&file.name)),
            );
            self.uphold_withdrawals(&files, &Sheet::default());
            self.consents += 1;
        }
    }

    pub(super) fn take_withdrawals(&mut self, cleared: &Cleared) -> Result<()> {
        let news = cleared.roll();
        if news.withdrawn.is_empty() {
            return Ok(());
        }
        self.persons.check_roll(news).map_err(|refusal| Failure::Input(refusal.reason))?;
        let present = self.present_names();
        let names = present.values().chain(self.former_names.values());
        let labels =
            names.filter(|name| news.withdrawn.contains(&name_hash(name))).cloned().collect();
        // Once the names are withdrawn, none can be taken to mean whoever has it in a header.
        self.persons.take_withdrawals(news, &mut self.numbering);
        let request = Withdraw { labels, is_confirmed: true, ..Withdraw::default() };
        self.withdraw(request).expect("only a new withdrawal can be refused");
        let files = self.all_files();
        let (barred, _) = self.persons.out_of_step(&files);
        let barred = BTreeSet::from_iter(barred.into_iter().map(|file| file.name.clone()));
        self.barred.extend(barred.iter().map(|name| self.files[name].stamp));
        self.take_out(&barred);
        self.begin_erasure();
        Ok(())
    }
}

impl Errand<'_> {
    /// Passes the withdrawals that its standing allows. Once the two are joined those are all, and an export also has the
    /// cohort follow the data set's relabels and drops.
    pub(super) fn exchange_withdrawals(&mut self) -> Result<()> {
        // A side that knows less of a header may never seem to have all.
        let mut sent = Vec::new();
        self.retrying(|errand, transcript| {
            let register =
                errand.cohort.retrying(|snapshot| snapshot.register(&Scope::whole()).map(Some))?;
            let roll = register.roll();
            let cohort = register.side(&roll);
            let cleared = errand.clear(Verdicts::on(Side::of(transcript), cohort))?;
            let news = cleared.roll();
            // An empty data set can be edited only by giving it files, so these come with those.
            if news.withdrawn.is_empty() || sent.contains(news) || transcript.roll.files.is_empty()
            {
                return errand.update_cohort(transcript).map(Some);
            }
            let mut request = cleared.as_request(&transcript.roll);
            if request.labels.is_empty() {
                errand.data_set.take_roll(transcript.state, news.clone())?;
                sent.push(news.clone());
            } else {
                request.labels = request.labels.into_iter().take(Consent::MAX_LABELS).collect();
                request.state = Some(transcript.state);
                errand.data_set.withdraw(request.clone())?;
                errand.carried.withdrawn_from_data_set.extend(request.labels);
            }
            Ok(None)
        })
    }

    fn clear(&self, verdicts: Verdicts) -> Result<Cleared> {
        assert!(self.standing != Standing::Strangers, "no withdrawal passes between strangers");
        if self.standing == Standing::Pair {
            return Ok(verdicts.proven());
        }
        verdicts.all().map_err(|objection| self.refusal_for(&objection))
    }

    fn update_cohort(&mut self, transcript: &Transcript) -> Result<()> {
        let data_set = &transcript.roll;
        let follows = self.is_export && self.standing == Standing::Joined;
        let dropped = self.cohort.edit(&Scope::whole(), |register, _| {
            let before = (register.persons.revision(), register.events.len());
            let mut dropped = BTreeSet::new();
            let mut has_returned = false;
            if follows {
                self.check_names_may_follow(transcript, register)?;
                register.follow_names_of(transcript);
                register.persons.learn_former(&data_set.others, &mut register.numbering);
            }
            let roll = register.roll();
            let cohort = register.side(&roll);
            let cleared = self.clear(Verdicts::on(cohort, Side::of(transcript)))?;
            register.take_withdrawals(&cleared)?;
            let has_masked = match cleared.roll().withdrawn.is_empty() {
                true => register.mask_doubtful_headers(&roll),
                false => register.mask_doubtful_headers(&register.roll()),
            };
            if follows {
                has_returned = register.end_returns(data_set);
                dropped = register.files_dropped_by(transcript);
                register.take_out(&dropped);
                let is_shared = |event: &&CohortEvent| !matches!(event, CohortEvent::Joining(_));
                register.events.extend(transcript.events.iter().filter(is_shared));
            }
            let after = (register.persons.revision(), register.events.len());
            Ok((has_masked || has_returned || after != before).then_some(dropped))
        })?;
        self.carried.dropped_files.extend(dropped.into_iter().flatten());
        Ok(())
    }

    /// Erases what the cohort has withdrawn, and has the data set record that. It makes a version if `needs_version`,
    /// or if an erasure takes one. A cohort that has nothing to do is only read.
    pub(super) fn finish(&mut self, needs_version: bool) -> Result<()> {
        let cohort = self.cohort;
        let transcript = self.transcript()?;
        let (manifest, withdrawn) = cohort.retrying(|snapshot| {
            let withdrawn = snapshot.register(&Scope::default())?.persons.withdrawn_names().clone();
            Ok(Some((snapshot.manifest.clone(), withdrawn)))
        })?;
        if manifest.is_erasing
            || needs_version && !(manifest.current.is_empty() && manifest.versions.is_empty())
        {
            let updated = cohort.update(None, false)?;
            self.carried.version = Some(updated.version);
            self.carried.has_erased |= updated.has_erased;
            self.carried.warnings.extend(updated.warnings);
        }
        let id = name_hash(&manifest.cohort);
        let link = transcript.links.get(self.link);
        let link = link.filter(|link| link.cohort.is_none_or(|cohort| cohort == id));
        let mut is_due =
            link.is_some_and(|link| link.erased != &withdrawn & &transcript.roll.withdrawn);
        // An earlier command may have been killed between its update and its sweep.
        if needs_version || manifest.is_erasing || is_due && cohort.has_leftovers()? {
            let swept = cohort.sweep(None)?;
            if swept.has_untold_withdrawals {
                self.carried.warnings.push(crate::sweep::untold_withdrawal(&cohort.url));
            }
            if swept.awaits_update {
                return self.finish(needs_version);
            }
        } else if is_due {
            // Or its sweep may have failed at the old versions on S3, which no listing of objects shows.
            match cohort.place.delete_hidden(&crate::log::garbage_by(&manifest)) {
                Ok(()) => {}
                Err(failure) if self.is_export => return Err(failure),
                // An import may have keys that can only read. Each withdrawal then goes on naming the cohort.
                Err(failure) => {
                    is_due = false;
                    self.warn_of_old_versions(&failure);
                }
            }
        }
        if (is_due || self.carried.has_erased) && self.warn_of_doubtful_versions(&withdrawn)? {
            (is_due, self.carried.has_erased) = (false, false);
        }
        let is_owed = |(url, link): &(&String, &sluice_protocol::Link)| {
            *url != self.link && !transcript.roll.withdrawn.is_subset(&link.erased)
        };
        self.carried.exports =
            transcript.links.iter().filter(is_owed).map(|(url, _)| url.clone()).collect();
        if is_due { self.data_set.link(LinkStep::Erased(withdrawn)) } else { Ok(()) }
    }

    /// Returns whether any version that can be read has a former file which may be a withdrawn person's. That is not
    /// enough to erase it, so the data set goes on naming the cohort until a sweep has given those versions up.
    fn warn_of_doubtful_versions(&mut self, withdrawn: &BTreeSet<u64>) -> Result<bool> {
        let url = &self.cohort.url;
        let warning = self.cohort.retrying(|snapshot| {
            let (register, manifest) = (snapshot.register(&Scope::whole())?, &snapshot.manifest);
            let doubtful = Vec::from_iter(register.doubtful_columns(withdrawn));
            let readable = manifest.versions.iter().filter(|(_, version)| version.has_sums() && !manifest.is_barred(version));
            let last = readable.rev().enumerate().find_map(|(later, (id, version))| {
                let (_, name) = doubtful.iter().find(|(member, _)| version.members.contains(*member))?;
                Some((later.max(1), id, name))
            });
            Ok(Some(last.map(|(later, id, name)| {
                format!(
                    "version {id} of {url} and earlier ones may hold a withdrawn sample as {name}, in a file that left \
                     before a relabel or a new header; erase them with `sluice cohort sweep {url} --keep {later}`"
                )
            })))
        })?;
        let is_new = |warning: &&String| !self.carried.warnings.contains(warning);
        let new = warning.as_ref().filter(is_new).cloned();
        self.carried.warnings.extend(new);
        Ok(warning.is_some())
    }

    fn warn_of_old_versions(&mut self, failure: &Failure) {
        let (url, name) = (&self.cohort.url, self.data_set.name());
        let warning = format!(
            "{url} may have a withdrawn sample in old object versions, which could not be searched ({failure}); \
             run `sluice data export {name} {url}` with the rights of a sweep"
        );
        if !self.carried.warnings.contains(&warning) {
            self.carried.warnings.push(warning);
        }
    }
}
