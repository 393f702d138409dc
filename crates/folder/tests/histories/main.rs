//! The random histories of `sluice-model`, on a real cohort with real read files. Each lane has reads at a position of its own.

mod catalog;
mod mirrored;
mod two_studies;

use sluice_folder::{Addition, Cohort, Since, Source, Workplace};
use sluice_mapreduce::{Answer, Registry};
use sluice_model::{
    Columns, Content, Delivery, FOLDER_LIFE, File, FileName, Folder, Lane, Person, Refused, Search,
    Sheet, play_on_folder,
};
use sluice_protocol::Stamp;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use tempfile::TempDir;

const PERSONS: [Person; 6] =
    [Person::Ann, Person::Bob, Person::Cat, Person::Dan, Person::Eve, Person::Zoe];

struct Played {
    cohort: Cohort,
    folder: TempDir,
}

/// It is too long to occur by chance.
fn name_of(person: Person) -> String {
    format!("sample-{person:?}")
}

fn person_named(name: &str) -> Person {
    PERSONS.into_iter().find(|person| name_of(*person) == name).expect(name)
}

fn position_of(lane: Lane) -> usize {
    10 * (lane.content as usize + 1) + lane.group
}

fn group_id(lane: Lane) -> String {
    format!("group-{}-of-{}", lane.group, lane.content as u8)
}

fn file_name(name: FileName) -> String {
    format!("{}.sam", name.0)
}

fn sam(content: Content) -> String {
    let mut header = String::from("@SQ\tSN:c\tLN:200\n");
    let mut reads = String::new();
    for lane in content.lanes(FOLDER_LIFE) {
        let (id, at) = (group_id(lane), position_of(lane));
        header += &format!("@RG\tID:{id}\tSM:{}\n", name_of(lane.declared()));
        reads += &format!("r{at}\t0\tc\t{at}\t60\t1M\t*\t0\t0\tC\tI\tRG:Z:{id}\n").repeat(5);
    }
    header + &reads
}

fn lines(files: &BTreeMap<FileName, File>, sheet: &Sheet) -> sluice_protocol::Sheet {
    let of_file = |(name, file): (&FileName, &File)| {
        let line = |lane: Lane| (group_id(lane).into(), name_of(sheet[&lane]));
        (file_name(*name), file.content.lanes(FOLDER_LIFE).map(line).collect())
    };
    sluice_protocol::Sheet(files.iter().map(of_file).collect())
}

fn columns_in(Answer { format, parts }: &Answer) -> Columns {
    let mut text = Vec::new();
    format.print_all(parts, &mut text).unwrap();
    let text = String::from_utf8(text).unwrap();
    let mut rows = text
        .lines()
        .filter(|line| !line.starts_with("##"))
        .map(|line| Vec::from_iter(line.split('\t')));
    let persons = Vec::from_iter(rows.next().unwrap().into_iter().skip(9).map(person_named));
    let mut columns = Columns::from_iter(persons.iter().map(|person| (*person, BTreeSet::new())));
    for row in rows {
        let mut lanes = Content::ALL.into_iter().flat_map(|content| content.lanes(FOLDER_LIFE));
        let lane = lanes.find(|lane| position_of(*lane).to_string() == row[1]).unwrap();
        for (person, cell) in persons.iter().zip(row.iter().skip(9)) {
            match cell.split(':').next().unwrap() {
                "0" => {}
                "5" => _ = columns.get_mut(person).unwrap().insert(lane),
                depth => panic!("{person:?} has {depth} reads of {lane:?}"),
            }
        }
    }
    columns
}

fn refused<T>(outcome: sluice_mapreduce::Result<T>) -> Result<T, Refused> {
    outcome.map_err(|failure| failure.to_string())
}

impl Played {
    fn has_text(&self, text: &str) -> bool {
        let mut objects = fs::read_dir(self.folder.path().join("study/data")).unwrap();
        objects.any(|object| {
            sluice_testing::pack_has_name(&fs::read(object.unwrap().path()).unwrap(), text)
        })
    }

    fn new() -> Played {
        let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let reference = folder.path().join("reference.fa");
        fs::write(&reference, format!(">c\n{}\n", "A".repeat(200))).unwrap();
        let registry = Registry::default().with::<sluice_variants::Variants>();
        let options = registry.commands().remove(0).get_matches_from([
            "variants",
            "--reference",
            reference.to_str().unwrap(),
        ]);
        let (program, remarks) = registry.prepare_to_grow("variants", &options).unwrap();
        let work = Workplace { threads: 1, memory_bytes: 16 << 20, scratch: folder.path().into() };
        let cohort = Cohort::new(&folder.path().join("study"), registry, work).unwrap();
        cohort.init(&program, remarks).unwrap();
        Played { cohort, folder }
    }
}

impl Folder for Played {
    fn add(
        &mut self,
        files: &BTreeMap<FileName, File>,
        sheet: Option<&Sheet>,
    ) -> Result<(), Refused> {
        let reads = tempfile::tempdir_in(self.folder.path()).unwrap();
        let write = |(name, file): (&FileName, &File)| {
            let path = reads.path().join(file_name(*name));
            fs::write(&path, sam(file.content)).unwrap();
            let found = path.metadata().unwrap();
            Source {
                name: file_name(*name),
                path: path.display().to_string(),
                bytes: found.len(),
                stamp: Stamp::of(&found),
            }
        };
        let sheet = sheet.map(|sheet| lines(files, sheet));
        let addition = Addition {
            other_shares: Vec::new(),
            skips_unknown: false,
            sets_aside_bad_files: false,
            sources: files.iter().map(write).collect(),
            replaces: true,
            sheet,
            remarks: None,
        };
        refused(self.cohort.add(&addition, &|_, _| ())).map(drop)
    }

    fn drop_file(&mut self, name: FileName) -> Result<(), Refused> {
        refused(self.cohort.drop_files(&[file_name(name)].into()))
    }

    fn relabel(&mut self, files: &BTreeMap<FileName, File>, sheet: &Sheet) -> Result<(), Refused> {
        refused(self.cohort.relabel(Some(&lines(files, sheet)))).map(drop)
    }

    fn withdraw(&mut self, person: Person) -> Result<(), Refused> {
        refused(self.cohort.withdraw(&[name_of(person)].into(), true)).map(drop)
    }

    fn give_earlier_name(&mut self, name: Person) -> Result<(), Refused> {
        refused(self.cohort.withdraw(&[name_of(name)].into(), false)).map(drop)
    }

    fn readmit(&mut self, person: Person) -> Result<(), Refused> {
        refused(self.cohort.readmit(&[name_of(person)].into()))
    }

    fn update(&mut self) -> Result<u64, Refused> {
        refused(self.cohort.update(None, false)).map(|updated| updated.version)
    }

    fn deliver(&mut self, is_confirmed: bool) -> Result<(u64, Delivery), Refused> {
        let updated = refused(self.cohort.update(Some(Since::LastDelivered), false))?;
        let answers = refused(self.cohort.changes_of(&updated))?;
        let fresh = columns_in(
            answers.iter().find(|answer| answer.format.name() == "new-samples").unwrap(),
        );
        let changes = updated.changes.as_ref().unwrap();
        let listed = BTreeSet::from_iter(
            changes.added.iter().chain(&changes.changed).map(|name| person_named(name)),
        );
        assert!(listed.iter().eq(fresh.keys()), "{changes:?} has the columns {fresh:?}");
        let gone = changes.withdrawn.iter().map(|name| person_named(name)).collect();
        if is_confirmed {
            refused(self.cohort.note_delivery(&updated))?;
        }
        Ok((updated.version, Delivery { fresh, gone }))
    }

    fn sweep(&mut self, keeps_all: bool) -> Result<(), Refused> {
        refused(self.cohort.sweep((!keeps_all).then_some(1))).map(drop)
    }

    fn files(&self) -> BTreeSet<FileName> {
        let number = |name: &str| FileName(name.trim_end_matches(".sam").parse().unwrap());
        self.cohort.list().unwrap().files.iter().map(|file| number(&file.name)).collect()
    }

    fn read(&self, version: u64) -> Result<Columns, Refused> {
        refused(self.cohort.fetch(Some(version), None, true))
            .map(|answered| columns_in(&answered.answer))
    }

    fn has_name(&self, person: Person) -> bool {
        self.has_text(&name_of(person))
    }

    fn has_group(&self, lane: Lane) -> bool {
        self.has_text(&group_id(lane))
    }

    fn verify(&self) -> Result<(), Refused> {
        refused(self.cohort.verify()).map(drop)
    }
}

#[test]
fn random_histories_on_a_folder_keep_every_promise() {
    const HISTORIES: u64 = 300;
    let search = Search::from_environment(HISTORIES);
    let survey = search.run_with(|history| play_on_folder(history, Played::new()));
    println!("{survey}");
    assert!(survey.failures.is_empty());
    assert!(
        search.seeds != (0..HISTORIES) || survey.marks.len() == 10,
        "some rare branch was not reached"
    );
}
