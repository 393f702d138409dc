//! A client that counts one cohort night after night, and changes it in between. Its jobs are the
//! only ones that may reuse what earlier jobs have left.

use super::analyst::{Analyst, names, paths};
use super::corpus::{Corpus, Work, digest_of_files};
use super::history::{Answer, Ask, Digest, UNSEEN, output_of};
use anyhow::Result;
use rand::{Rng, seq::IndexedRandom, seq::SliceRandom};
use sluice_protocol::JobState;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

const NIGHTS: usize = 6;
/// The files of a first night.
const FOUNDERS: usize = 7;
/// None of these needs other pileups.
const OPTIONS: [&str; 4] =
    ["--min-alt-reads=3", "--min-alt-reads=2", "--genotypes", "--regions=chr2"];

/// A cohort that changes.
#[derive(Default)]
struct Study {
    dataset: String,
    is_adopted: bool,
    /// The options by which tonight's job is to adopt the data set.
    adoption: Vec<String>,
    /// Has a copy of each of tonight's files, and is the shared storage of those that are shared.
    folder: PathBuf,
    in_dataset: Vec<PathBuf>,
    shared: Vec<PathBuf>,
    /// Files of the corpus that it has not used yet.
    unused: Vec<PathBuf>,
}

impl Study {
    /// Copies an unused file into the folder.
    fn recruit(&mut self) -> Result<Option<PathBuf>> {
        let Some(original) = self.unused.pop() else { return Ok(None) };
        let copy = self.folder.join(original.file_name().unwrap_or_default());
        Ok(fs::copy(original, &copy).map(|_| Some(copy))?)
    }

    /// Gives a file the content of an unused one, and sets its time back.
    fn rewrite(&mut self, file: &Path) -> Result<()> {
        let Some(other) = self.unused.pop() else { return Ok(()) };
        let modified = file.metadata()?.modified()?;
        fs::write(file, fs::read(other)?)?;
        Ok(File::open(file)?.set_modified(modified)?)
    }
}

impl Analyst<'_> {
    /// Works through one study after another, until the faults end.
    pub fn count_nightly(mut self) -> Result<()> {
        let arena = self.client.arena;
        while !arena.is_ending() {
            let folder = tempfile::tempdir_in(&arena.scratch)?;
            if self.random.random_bool(0.5) {
                self.count_bad_input(folder.path())?;
            }
            let Some(mut study) = self.found(folder.path())? else { continue };
            let (mut option, mut last_output) = (OPTIONS[0], None);
            for _ in (0..NIGHTS).take_while(|_| !arena.is_ending()) {
                self.count_tonight(&mut study, option, &mut last_output)?;
                for _ in 0..self.random.random_range(0..3) {
                    self.change(&mut study)?;
                }
                if self.random.random_bool(0.2) {
                    option = OPTIONS.choose(&mut self.random).expect("there are some");
                }
            }
            last_output.into_iter().try_for_each(|name| self.read_and_remove(name))?;
            match study.is_adopted {
                true => drop(self.client.insist(&Ask::Remove(study.dataset), &[])?),
                false => self.read_and_remove(study.dataset)?,
            }
        }
        Ok(())
    }

    fn found(&mut self, folder: &Path) -> Result<Option<Study>> {
        let mut unused = self.client.arena.corpus.files(Work::ANY_NIGHT).to_vec();
        unused.shuffle(&mut self.random);
        let kind = *["put", "put", "adopted", UNSEEN, UNSEEN]
            .choose(&mut self.random)
            .expect("there are some");
        // Without a list, a job adopts all that the expected workers have.
        let has_list = kind != UNSEEN || self.random.random();
        let founders = if has_list { FOUNDERS } else { unused.len() };
        let mut study = Study {
            dataset: self.new_name(kind),
            is_adopted: kind != "put",
            folder: folder.to_owned(),
            unused,
            ..Study::default()
        };
        for _ in 0..founders {
            let file = study.recruit()?;
            study.in_dataset.extend(file);
        }
        let (name, files) = (study.dataset.clone(), &study.in_dataset);
        let on_workers = Corpus::folder(Work::ANY_NIGHT);
        let (ask, more) = match kind {
            UNSEEN => {
                study.adoption.push(format!("--adopt={on_workers}"));
                study.adoption.extend(has_list.then(|| list(folder, &names(files))).transpose()?);
                return Ok(Some(study));
            }
            "put" => (Ask::Put { name, files: digest_of_files(files)? }, paths(files)),
            _ => (Ask::Adopt(name), [vec![on_workers], names(files)].concat()),
        };
        Ok(matches!(self.client.insist(&ask, &more)?, Answer::Done).then_some(study))
    }

    /// Counts files that were never seen, of which one is missing or has copies that differ.
    fn count_bad_input(&mut self, folder: &Path) -> Result<()> {
        let (arena, dataset) = (self.client.arena, self.new_name(UNSEEN));
        let (work, mut more) = (arena.next_night(), vec![format!("data:{dataset}")]);
        if self.random.random_bool(0.3) {
            let mut wanted = names(arena.corpus.files(work));
            wanted.push("nowhere.bam".into());
            more.extend([
                format!("--adopt={}", Corpus::folder(Work::ANY_NIGHT)),
                list(folder, &wanted)?,
            ]);
        } else {
            let [one, other] =
                arena.corpus.twins.clone().map(|it| self.run_here(work, &paths(&[it])));
            let mut history = arena.recorder.history();
            history.outputs.insert(work, one?);
            history.other_outputs.insert(work, other?);
            more.extend([format!("--adopt={}", Corpus::TWINS), "--split-size=20kB".into()]);
        }
        if let Some(job) = self.submit_as_it_is(work, "installments", &more)?
            && self.follow(job)? == Some(JobState::Committed)
        {
            self.read_and_remove(output_of(job))?;
        }
        self.client.insist(&Ask::Catalog, &[])?;
        self.client.insist(&Ask::Remove(dataset), &[]).map(drop)
    }

    fn run_here(&self, work: Work, more: &[String]) -> Result<Digest> {
        let scratch = tempfile::tempdir_in(&self.client.arena.scratch)?;
        self.client.arena.corpus.run_here(work, more, &scratch.path().join("out"))
    }

    /// Runs the job, and removes last night's output during it or after it.
    fn count_tonight(
        &mut self,
        study: &mut Study,
        option: &str,
        last_output: &mut Option<String>,
    ) -> Result<()> {
        let arena = self.client.arena;
        let work = arena.next_night();
        let mut more = [paths(&study.shared), vec![option.into()]].concat();
        let all = [more.clone(), paths(&study.in_dataset)].concat();
        let expected = self.run_here(work, &all)?;
        arena.recorder.history().outputs.insert(work, expected);

        more.append(&mut study.adoption);
        more.push(format!("data:{}", study.dataset));
        more.push(format!("--split-size={}kB", self.random.random_range(20..200)));
        if self.random.random_bool(0.3) {
            more.extend([
                "--stages=2".into(),
                format!("--waves={}", self.random.random_range(1..5)),
            ]);
        }
        let Some(job) = self.submit_as_it_is(work, "installments", &more)? else { return Ok(()) };
        if let Some(name) = last_output.take_if(|_| self.random.random_bool(0.2)) {
            self.client.insist(&Ask::Remove(name), &[])?;
        }
        if self.follow(job)? == Some(JobState::Committed)
            && let Answer::Done = self.client.insist(&Ask::Get(output_of(job)), &[])?
            && let Some(name) = last_output.replace(output_of(job))
        {
            self.read_and_remove(name)?;
        }
        Ok(())
    }

    fn change(&mut self, study: &mut Study) -> Result<()> {
        let place = self.random.random_range(0..study.in_dataset.len());
        let (adds, more) = match self.random.random_range(0..7) {
            0 | 1 => {
                let file = study.recruit()?;
                study.shared.extend(file);
                return Ok(());
            }
            2 => return study.shared.last().cloned().map_or(Ok(()), |file| study.rewrite(&file)),
            3 if !study.is_adopted => {
                let file = study.in_dataset[place].clone();
                study.rewrite(&file)?;
                (true, [paths(&[file]), vec!["--replace".into()]].concat())
            }
            4 | 5 if study.in_dataset.len() > 1 => {
                (false, names(&[study.in_dataset.remove(place)]))
            }
            _ => {
                let Some(file) = study.recruit()? else { return Ok(()) };
                study.in_dataset.push(file.clone());
                let adopt = vec![format!("--adopt={}", Corpus::folder(Work::ANY_NIGHT))];
                let more = if study.is_adopted {
                    [names(&[file]), adopt].concat()
                } else {
                    paths(&[file])
                };
                (true, more)
            }
        };
        let files = (!study.is_adopted).then(|| digest_of_files(&study.in_dataset)).transpose()?;
        let (name, token) = (study.dataset.clone(), self.new_name("edit"));
        self.client.insist(&Ask::Edit { name, token, adds, files }, &more).map(drop)
    }
}

/// Writes the names of the files that a job is to adopt, and returns the option that gives them.
fn list(folder: &Path, names: &[String]) -> Result<String> {
    let path = folder.join("list");
    fs::write(&path, names.join("\n"))?;
    Ok(format!("--adopt-list={}", path.display()))
}
