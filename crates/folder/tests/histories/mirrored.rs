//! The same histories on a cohort that is imported into a data set, which is exported to a second cohort.
//!
//! Withdrawals are made in each of the three by turns, commands are killed and repeated, and the data set is often
//! destroyed. The referee judges the first cohort, and the second must always equal that.

use crate::catalog::{Catalog, Linked};
use crate::{Played, columns_in, file_name, name_of, refused};
use sluice_folder::Carried;
use sluice_model::{
    Columns, Delivery, File, FileName, Folder, Lane, Person, Refused, Search, Sheet, play_on_folder,
};
use sluice_protocol::{Consent, WhichStore, Withdraw};
use std::collections::{BTreeMap, BTreeSet};

struct Mirrored {
    first: Played,
    catalog: Catalog,
    second: Played,
    withdrawn: BTreeSet<Person>,
    /// Chooses where a withdrawal is made, and when a command is killed.
    turn: usize,
}

impl Mirrored {
    fn with_a_kill(
        &mut self,
        command: fn(&Mirrored) -> Result<Carried, Refused>,
    ) -> Result<Carried, Refused> {
        self.turn += 1;
        self.catalog.kill_after(Some(self.turn * 7 % 19));
        let outcome = command(self);
        self.catalog.kill_after(None);
        match outcome {
            Err(why) if why == "killed" => command(self),
            outcome => outcome,
        }
    }

    fn import(&self) -> Result<Carried, Refused> {
        refused(self.first.cohort.import_into(&Linked(&self.catalog, "first"), "first"))
            .map(|(carried, _)| carried)
    }

    fn export(&self) -> Result<Carried, Refused> {
        refused(self.second.cohort.export_from(
            &Linked(&self.catalog, "second"),
            "second",
            WhichStore::Only,
        ))
    }

    fn carry(&mut self) -> Result<Carried, Refused> {
        self.with_a_kill(Mirrored::import)?;
        self.with_a_kill(Mirrored::export)
    }

    /// Follows a version of the first cohort.
    fn compare(&mut self, version: u64) -> Result<(), Refused> {
        let wanted = self.first.read(version)?;
        // The data set names an export for as long as its old versions may hold her. The warning says how to end that.
        if self.carry()?.warnings.iter().any(|text| text.contains("may hold a withdrawn sample")) {
            assert_eq!(self.import()?.exports, ["second"]);
            self.second.sweep(false)?;
            self.export()?;
        }
        for repeat in [self.import()?, self.export()?] {
            assert_eq!((repeat.new_files, repeat.bytes, repeat.has_erased), (0, 0, false));
            assert!(repeat.exports.is_empty() && repeat.lacking_files.is_empty(), "{repeat:?}");
        }
        let found = columns_in(&refused(self.second.cohort.fetch(None, None, true))?.answer);
        let named = self.withdrawn.iter().find(|person| self.second.has_name(**person));
        match (found == wanted && self.second.files() == self.first.files(), named) {
            (true, None) => self.second.verify(),
            (true, Some(person)) => Err(format!("the export still has {person:?}")),
            (false, _) => Err(format!("the export has {found:?} for {wanted:?}")),
        }
    }

    /// An import brings no relabel to the files that a data set has. A new one gets them all.
    fn destroy_the_cluster(&mut self) {
        self.catalog = Catalog::default();
    }
}

impl Folder for Mirrored {
    fn add(
        &mut self,
        files: &BTreeMap<FileName, File>,
        sheet: Option<&Sheet>,
    ) -> Result<(), Refused> {
        self.first.add(files, sheet)?;
        match files.len() {
            1 if !files.contains_key(&FileName::FIRST) => {
                self.catalog.drop_file(&file_name(*files.keys().next().unwrap()))
            }
            _ => self.destroy_the_cluster(),
        }
        // A relabel may have left the first cohort in need of another file.
        _ = self.carry();
        Ok(())
    }

    fn drop_file(&mut self, name: FileName) -> Result<(), Refused> {
        _ = self.carry();
        self.catalog.drop_file(&file_name(name));
        self.first.drop_file(name)?;
        _ = self.carry();
        Ok(())
    }

    fn relabel(&mut self, files: &BTreeMap<FileName, File>, sheet: &Sheet) -> Result<(), Refused> {
        self.first.relabel(files, sheet)?;
        self.destroy_the_cluster();
        Ok(())
    }

    fn withdraw(&mut self, person: Person) -> Result<(), Refused> {
        if !self.withdrawn.insert(person) || self.carry().is_err() {
            return self.first.withdraw(person);
        }
        let request = Withdraw {
            labels: [name_of(person)].into(),
            is_confirmed: true,
            ..Withdraw::default()
        };
        let is_made = match self.turn / 2 % 3 {
            0 => self.catalog.consent(Consent::Withdraw(request)).is_ok_and(|preview| {
                assert_eq!(preview.exports, ["first", "second"]);
                true
            }),
            1 => self.second.withdraw(person).is_ok(),
            _ => false,
        };
        if !is_made {
            self.first.withdraw(person)?;
        }
        self.with_a_kill(Mirrored::export)?;
        self.carry().map(drop)
    }

    fn give_earlier_name(&mut self, name: Person) -> Result<(), Refused> {
        self.first.give_earlier_name(name)
    }

    fn readmit(&mut self, person: Person) -> Result<(), Refused> {
        self.withdrawn.remove(&person);
        _ = self.second.readmit(person);
        self.destroy_the_cluster();
        self.first.readmit(person)
    }

    fn update(&mut self) -> Result<u64, Refused> {
        let version = self.first.update()?;
        self.compare(version).map(|()| version)
    }

    fn deliver(&mut self, is_confirmed: bool) -> Result<(u64, Delivery), Refused> {
        let (version, delivery) = self.first.deliver(is_confirmed)?;
        self.compare(version).map(|()| (version, delivery))
    }

    /// An import that erases makes a version, of which the referee knows nothing. So all must be kept.
    fn sweep(&mut self, _: bool) -> Result<(), Refused> {
        self.first.sweep(true)
    }

    fn files(&self) -> BTreeSet<FileName> {
        self.first.files()
    }

    fn read(&self, version: u64) -> Result<Columns, Refused> {
        self.first.read(version)
    }

    fn has_name(&self, person: Person) -> bool {
        self.first.has_name(person)
    }

    fn has_group(&self, lane: Lane) -> bool {
        self.first.has_group(lane) || self.second.has_group(lane)
    }

    fn verify(&self) -> Result<(), Refused> {
        self.first.verify()
    }
}

fn mirrored(turn: usize) -> Mirrored {
    Mirrored {
        first: Played::new(),
        catalog: Catalog::default(),
        second: Played::new(),
        withdrawn: BTreeSet::new(),
        turn,
    }
}

#[test]
fn an_export_of_an_import_equals_its_cohort_wherever_a_person_withdraws() {
    let survey = Search::from_environment(100)
        .run_with(|history| play_on_folder(history, mirrored(history.len())));
    println!("{survey}");
    assert!(survey.failures.is_empty());
}

#[test]
fn a_dropped_file_follows_a_first_sheet_though_its_old_name_is_withdrawn_beside_an_export() {
    use sluice_model::{Content, Dataset::Cohort, Kind, Step::*};
    let history = [
        Adopt(Cohort, FileName(2), Content::BobTwice),
        Adopt(Cohort, FileName(1), Content::Bob),
        Drop(Cohort, 5),
        RunWithSheet(Cohort, Kind::Night, 2, Person::Ann),
        Adopt(Cohort, FileName(2), Content::AnnAndBob),
        Withdraw(Cohort, Person::Bob),
        Adopt(Cohort, FileName(4), Content::Ann),
        Adopt(Cohort, FileName(4), Content::BobTwice),
    ];
    assert!(play_on_folder(&history, Played::new()).is_ok(), "it fails without an export");
    let outcome = play_on_folder(&history, mirrored(history.len()));
    assert!(outcome.is_ok(), "the dropped file stays out");
}
