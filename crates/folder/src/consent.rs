//! Withdrawals, readmissions, relabels, and files that are taken out.
//!
//! The table of [`Persons`](sluice_catalog::persons::Persons) works each of them out. What follows for the storage is one
//! rule: a member is *erased* if it has a withdrawn lane or a withdrawn name.

use crate::Cohort;
use crate::changes::untold_labels;
use crate::register::{Member, Register, Scope, lines_for};
use sluice_catalog::Rules;
use sluice_catalog::persons::Held;
use sluice_mapreduce::{Failure, Result, Sheet};
use sluice_protocol::{
    DataFile, FilePart, Header, Lanes, Members, Preview, Refusal, Withdraw, name_hash,
};
use std::collections::BTreeSet;

/// Stands in a header where that had a withdrawn name on another person's reads.
pub(crate) const FORMER_NAME: &str = "(withdrawn)";

/// What a withdrawal has done.
#[derive(Debug)]
pub struct Withdrawn {
    /// Its [strangers](Preview::strangers) are the confirmed names under which it has found only a remark, and no reads.
    pub preview: Preview,
    /// The names that withdrawn reads had before a relabel. It has only noted those for the changes.
    pub earlier_names: BTreeSet<String>,
}

impl Register {
    /// Makes a withdrawal.
    pub(crate) fn withdraw(
        &mut self,
        mut request: Withdraw,
    ) -> std::result::Result<Preview, Refusal> {
        let files = self.all_files();
        let (mut ruling, mut preview) = self.persons.plan_withdrawal(&files, &request)?;
        if !preview.unread.is_empty() {
            for name in &preview.unread {
                // A file that an export is bringing has no columns yet, and its data set has kept it for those reads.
                let may_have = || self.files[name].member.is_none() || self.has_ungrouped(name);
                request.ungrouped.entry(name.clone()).or_insert_with(may_have);
            }
            (ruling, preview) = self.persons.plan_withdrawal(&files, &request)?;
        }
        assert!(preview.unread.is_empty(), "each file's member has told what it has");
        if request.is_confirmed {
            preview.strangers.retain(|label| !self.has_unrecorded_column(label));
        }
        self.persons.withdraw(&ruling, &mut self.numbering);
        self.barred.extend(preview.dropped_files.iter().map(|name| self.files[name].stamp));
        self.take_out(&preview.dropped_files);
        self.erase_withdrawn_remarks();
        self.follow_persons(&files);
        Ok(preview)
    }

    /// The name of some reads that have left, are not erased, and may be those of one of these samples.
    fn doubtful_former_name(&self, labels: &BTreeSet<String>) -> Option<&str> {
        let new = labels.iter().filter(|label| !self.is_withdrawn(label));
        let names = BTreeSet::from_iter(new.map(|label| name_hash(label)));
        self.doubtful_columns(&names).next().map(|(_, name)| name)
    }

    /// The former members that are not erased and may have one of these persons' reads, with the names of those columns.
    pub(crate) fn doubtful_columns(
        &self,
        names: &BTreeSet<u64>,
    ) -> impl Iterator<Item = (sluice_protocol::MemberId, &str)> + use<'_> {
        let held = self.persons.lanes_of(names);
        let all = |lanes: fn(&Held) -> &Lanes| {
            held.values().fold(Lanes::default(), |all, held| all.union(lanes(held)))
        };
        let doubtful = all(|held| &held.doubtful).difference(&all(|held| &held.own));
        let kept = self.former.iter().filter(|(id, _)| !self.erased.contains(**id));
        kept.filter_map(move |(id, member)| {
            let mut columns = member.labels.iter().zip(&member.lanes_of_labels);
            let (name, _) = columns.find(|(_, lanes)| lanes.intersects(&doubtful))?;
            Some((*id, self.former_names.get(name).map_or("another name", String::as_str)))
        })
    }

    /// Whether a member has counted reads under this name, of which the table does not know whose they are.
    fn has_unrecorded_column(&self, label: &str) -> bool {
        let name = name_hash(label);
        let present = self.files.values().filter_map(|entry| Some(&entry.member.as_ref()?.1));
        present.chain(self.former.values()).any(|member| {
            let mut labels = member.labels.iter().zip(&member.lanes_of_labels);
            labels.any(|(label, lanes)| *label == name && lanes.is_empty())
        })
    }

    /// Whether a file has reads without a group. They have a column that none of its groups has.
    pub(crate) fn has_ungrouped(&self, name: &str) -> bool {
        let entry = &self.files[name];
        let listed = self.persons.list(&entry.as_file(name));
        listed.presumed.difference(&listed.samples).any(|sample| entry.columns.contains(sample))
    }

    /// Marks those of these files that stay, takes the withdrawn names out of them, and finds what is to be erased.
    fn follow_persons(&mut self, files: &[DataFile]) {
        let Register { persons, files: entries, former, .. } = self;
        let is_withdrawn = |name: &str| persons.withdrawn_names().contains(&name_hash(name));
        for file in files {
            let Some(entry) = entries.get_mut(&file.name) else { continue };
            let is_out = |(_, holder): &(FilePart, Option<u64>)| {
                holder.is_some_and(|holder| persons.withdrawn_names().contains(&holder))
            };
            let out = Vec::from_iter(persons.holders_in(file).filter(is_out).map(|(part, _)| part));
            entry.labels.withdrawn = persons.admit(file).unwrap_or_default();
            entry
                .unlisted_lines
                .retain(|id, sample| !is_withdrawn(sample) && !out.contains(&FilePart::group(id)));
            if let Header::Groups(groups) = &mut entry.labels.header {
                let mut kept = std::mem::take(groups).into_vec();
                kept.retain(|group| !out.contains(&FilePart::group(&group.id)));
                for group in kept.iter_mut().filter(|group| is_withdrawn(&group.sample)) {
                    group.sample = FORMER_NAME.into();
                }
                *groups = kept.into();
            } else if let Header::Samples(samples) = &mut entry.labels.header {
                // Only an export of what version 7 has listed brings such a header.
                let mut kept = std::mem::take(samples).into_vec();
                kept.retain(|sample| !out.contains(&FilePart::Sample(name_hash(sample))));
                for sample in kept.iter_mut().filter(|sample| is_withdrawn(sample)) {
                    *sample = FORMER_NAME.into();
                }
                *samples = kept.into();
            }
        }
        let is_erased = |member: &Member| {
            let mut names = member.labels.iter().chain(&member.declared);
            member.lanes.intersects(persons.withdrawn_lanes())
                || names.any(|name| persons.withdrawn_names().contains(name))
        };
        let present = entries.values().filter_map(|entry| entry.member.as_ref());
        let all = present.map(|(id, member)| (id, member)).chain(former.iter());
        let erased =
            Members::from_iter(all.filter(|(_, member)| is_erased(member)).map(|(id, _)| *id));
        if !erased.difference(&self.erased).is_empty() {
            self.erased = self.erased.union(&erased);
            self.begin_erasure();
        }
    }

    pub(crate) fn begin_erasure(&mut self) {
        self.consents += 1;
        self.begins_erasure = true;
        self.mask_set_aside();
    }

    /// Repeats the withdrawals of those who have reads in these files, which have just come or have been relabelled.
    /// So a withdrawal takes what comes later in the same way as what was there.
    pub(crate) fn uphold_withdrawals(&mut self, files: &[DataFile], sheet: &Sheet) {
        let request = self.repeated_withdrawal(files, sheet);
        self.repeat_withdrawal(files, request);
    }

    /// The request by which it does that.
    pub(crate) fn repeated_withdrawal(&self, files: &[DataFile], sheet: &Sheet) -> Withdraw {
        let declared = files.iter().flat_map(|file| file.labels.header.parts(&file.name));
        let declared = declared.filter(|part| !part.is_presumed).filter_map(|part| part.sample);
        let given = sheet.0.values().flat_map(|lines| lines.values()).map(String::as_str);
        let labels = declared.chain(given).filter(|name| self.is_withdrawn(name));
        let labels = BTreeSet::from_iter(labels.map(String::from));
        Withdraw { labels, is_confirmed: true, ..Withdraw::default() }
    }

    /// The files whose fate by that request turns on whether they have reads without a group.
    pub(crate) fn unread_by(&self, request: &Withdraw) -> Vec<String> {
        if request.labels.is_empty() {
            return Vec::new();
        }
        let plan = self.persons.plan_withdrawal(&self.all_files(), request);
        plan.expect("only a new withdrawal can be refused").1.unread
    }

    pub(crate) fn repeat_withdrawal(&mut self, files: &[DataFile], request: Withdraw) {
        if !request.labels.is_empty() {
            self.withdraw(request).expect("only a new withdrawal can be refused");
        } else if self.persons.has_withdrawn_reads() {
            self.follow_persons(files);
        }
    }
}

impl Cohort {
    /// The table's advice, in the commands of a cohort.
    pub(crate) fn refused(&self, Refusal { reason, .. }: Refusal) -> Failure {
        let url = &self.url;
        let reason = reason.replace(
            "first count the whole data set with its sheet",
            "first add the files with their sheet",
        );
        let reason = reason.replace("sluice data ls NAME --samples", "sluice data ls NAME");
        let reason =
            reason.replace("sluice data ls NAME", &format!("sluice cohort ls {url} --files"));
        let reason =
            reason.replace("sluice data relabel NAME", &format!("sluice cohort relabel {url}"));
        Failure::Input(reason.replace("sluice data ", "sluice cohort "))
    }

    /// Withdraws samples, all or none. From its commit on no version with any of them can be read, and no `add` counts
    /// them. The next update and sweep erase them.
    pub fn withdraw(&self, labels: &BTreeSet<String>, is_confirmed: bool) -> Result<Withdrawn> {
        let withdrawn = self.edit(&Scope::whole(), |register, manifest| {
            // The changes may need the name that withdrawn reads had before a relabel. That withdraws nobody.
            let untold = untold_labels(manifest, register, manifest.handed_out());
            let mut earlier = &untold - register.persons.withdrawn_names();
            if !earlier.is_empty() {
                let present = register.present_names();
                let held = register.persons.lanes_of(&earlier);
                earlier.retain(|name| !present.contains_key(name) && !held.contains_key(name));
            }
            let (noted, meant) =
                labels.iter().cloned().partition(|label| earlier.contains(&name_hash(label)));
            let request = Withdraw { labels: meant, is_confirmed, ..Withdraw::default() };
            let doubtful = register.doubtful_former_name(labels).filter(|_| !is_confirmed);
            let doubtful = doubtful.map(String::from);
            // What is said of a name that nobody has any more can only be erased in this way.
            let remarked = labels.iter().filter(|label| register.remark_on(label).is_some());
            let remarked = BTreeSet::from_iter(remarked.filter(|_| is_confirmed));
            let preview = register.withdraw(request).map_err(|refusal| self.refused(refusal))?;
            if let Some(label) = preview.strangers.iter().find(|label| !remarked.contains(label)) {
                return Err(Failure::Input(format!(
                    "{url} has no sample {label}, and nobody was withdrawn; `sluice cohort ls {url} \
                     --files` lists them",
                    url = self.url
                )));
            }
            if !is_confirmed {
                self.check_can_divide(register, &preview.kept_files)?;
            }
            if let Some(name) = doubtful {
                return Err(Failure::Input(format!(
                    "nobody was withdrawn, since earlier versions have a file as {name} that has left, and that may be the \
                     same sample's from before a relabel or a new header; if it is, withdraw that name too, and \
                     otherwise give --confirm"
                )));
            }
            // A sweep may have forgotten the names before any changes have told of them.
            let named = labels.iter().map(|label| (name_hash(label), label.clone()));
            register.former_names.extend(named);
            register.begin_erasure();
            Ok(Some(Withdrawn { earlier_names: noted, preview }))
        });
        Ok(withdrawn?.expect("it always makes a change"))
    }

    /// Undoes withdrawals. Their files must be added again.
    pub fn readmit(&self, labels: &BTreeSet<String>) -> Result<()> {
        let readmitted = self.edit(&Scope::whole(), |register, _| {
            if let Some(label) = labels.iter().find(|label| !register.is_withdrawn(label)) {
                return Err(Failure::Input(format!("{label} is not withdrawn from {}", self.url)));
            }
            let files = register.all_files();
            register.persons.readmit(labels, &mut register.numbering);
            let names = BTreeSet::from_iter(labels.iter().map(|label| name_hash(label)));
            for file in &files {
                let mut holders =
                    register.persons.holders_in(file).filter_map(|(_, holder)| holder);
                let entry = register.files.get_mut(&file.name).expect("these are its files");
                entry.is_wanted |= holders.any(|holder| names.contains(&holder));
            }
            register
                .former_names
                .extend(labels.iter().map(|label| (name_hash(label), label.clone())));
            register.note_readmission(&names);
            register.barred.clear();
            register.consents += 1;
            Ok(Some(()))
        });
        readmitted.map(drop)
    }

    /// Gives the reads that a sheet names to its samples, whatever was recorded. Without one, all files go by their
    /// headers. The next update copies their pileups under the new names.
    pub fn relabel(&self, sheet: Option<&Sheet>) -> Result<Preview> {
        let relabelled = self.edit(&Scope::whole(), |register, _| {
            let mut files = register.all_files();
            let dropped = register.dropped.iter().copied().collect();
            let preview = register.persons.plan_relabel(&files, sheet, &dropped);
            let preview = preview.map_err(|refusal| self.refused(refusal))?;
            if let Some(name) = preview.unread.first() {
                return Err(Failure::Input(format!(
                    "the read groups of {name} are too many to record; give it one line, without a read group"
                )));
            }
            let keeps_its_names = |file: &&DataFile| {
                file.labels.header == Header::Unknown && register.persons.overrules_header(file)
            };
            if let Some(file) = files.iter().filter(|_| sheet.is_none()).find(keeps_its_names) {
                return Err(Failure::Input(format!(
                    "the header of {} is not on record, so the file cannot go back to it; give a --sample-sheet instead",
                    file.name
                )));
            }
            register.persons.relabel(&files, sheet, Rules::Present, &mut register.numbering);
            register.note_relabel(&preview);
            files.retain(|file| {
                let lines = sheet.map(|sheet| lines_for(sheet, &file.name, &file.labels.header));
                let is_named = lines.as_ref().is_none_or(|lines| !lines.is_empty());
                let entry = register.files.get_mut(&file.name).filter(|_| is_named);
                entry.map(|entry| entry.keep_if_unlisted(lines.unwrap_or_default())).is_some()
            });
            register.uphold_withdrawals(&files, sheet.unwrap_or(&Sheet::default()));
            register.consents += 1;
            Ok(Some(preview))
        });
        Ok(relabelled?.expect("it always makes a change"))
    }

    /// Takes files out of the next version. Earlier versions keep them.
    pub fn drop_files(&self, names: &BTreeSet<String>) -> Result<()> {
        let dropped = self.edit(&Scope::of_files(names), |register, _| {
            let is_known = |name: &&String| register.files.contains_key(*name) || register.is_set_aside(name);
            match names.iter().find(|name| !is_known(name)) {
                None => {
                    names.iter().for_each(|name| register.forget_set_aside(name));
                    let counted = names.iter().filter(|name| register.files.contains_key(*name));
                    register.take_out(&counted.cloned().collect());
                    Ok(Some(()))
                }
                Some(name) => Err(Failure::Input(format!(
                    "{url} has no file {name}, and none was dropped; `sluice cohort ls {url} --files` \
                     lists them",
                    url = self.url
                ))),
            }
        });
        dropped.map(drop)
    }
}
