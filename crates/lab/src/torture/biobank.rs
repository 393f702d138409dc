//! A client whose nights run on a cohort store. It edits its cohort in every way, keeps a few versions
//! while their batches are merged, erased from and repaired, and reads each again before it removes it.

use super::analyst::{Analyst, names, paths};
use super::corpus::{Corpus, Work, digest_of_changes, digest_of_files, digest_of_rows, rows_of};
use super::history::{Answer, Ask, output_of};
use anyhow::Result;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use sluice_protocol::{JobId, JobState};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

const NIGHTS: usize = 12;
const FOUNDERS: usize = 4;
const KEPT_VERSIONS: usize = 2;
const LOOKED_UP_SITES: usize = 20;
/// All of these use one store, and the first two need different summaries.
const OPTIONS: [&str; 3] = ["--min-alt-reads=2", "--min-alt-fraction=0.2", "--genotypes"];

type Files = BTreeSet<PathBuf>;

impl Analyst<'_> {
    /// Works through one cohort after another. The last is left to the audit.
    pub fn keep_biobank(mut self) -> Result<()> {
        let arena = self.client.arena;
        while !arena.is_ending() {
            let all = arena.corpus.files(Work::ANY_NIGHT);
            let founders = Vec::from_iter(all.choose_multiple(&mut self.random, FOUNDERS).cloned());
            let is_adopted = self.random.random_bool(0.7);
            let name = self.new_name(if is_adopted { "adopted" } else { "put" });
            let (ask, more) = match is_adopted {
                true => (
                    Ask::Adopt(name.clone()),
                    [vec![Corpus::folder(Work::ANY_NIGHT)], names(&founders)].concat(),
                ),
                false => (
                    Ask::Put { name: name.clone(), files: digest_of_files(&founders)? },
                    paths(&founders),
                ),
            };
            let Answer::Done = self.client.insist(&ask, &more)? else { continue };
            let (mut files, mut versions, mut option) =
                (Files::from_iter(founders), Vec::new(), OPTIONS[0]);
            for _ in 0..NIGHTS {
                if arena.is_ending() {
                    return Ok(());
                }
                if let Some(job) = self.make_version(&name, &files, option, versions.last())? {
                    versions.push((job, files.clone()));
                }
                while versions.len()
                    > self.random.random_range(0..=2 * KEPT_VERSIONS).min(KEPT_VERSIONS)
                {
                    let (job, _) = versions.remove(self.random.random_range(0..versions.len()));
                    self.read_and_remove(output_of(job))?;
                }
                for _ in 0..self.random.random_range(0..3) {
                    self.add_or_drop(&name, is_adopted, &mut files)?;
                }
                if self.random.random_bool(0.15) {
                    option = OPTIONS.choose(&mut self.random).expect("there are some");
                }
            }
            // The versions outlive their input.
            match is_adopted {
                true => drop(self.client.insist(&Ask::Remove(name), &[])?),
                false => self.read_and_remove(name)?,
            }
            versions.into_iter().try_for_each(|(job, _)| self.read_and_remove(output_of(job)))?;
        }
        Ok(())
    }

    /// Returns the job, if it has committed. Its changes are those since the `last` output that is kept.
    fn make_version(
        &mut self,
        name: &str,
        files: &Files,
        option: &str,
        last: Option<&(JobId, Files)>,
    ) -> Result<Option<JobId>> {
        let arena = self.client.arena;
        let (work, scratch) = (arena.next_night(), tempfile::tempdir_in(&arena.scratch)?);
        let count_here = |files: Vec<PathBuf>, folder: &str| {
            let (more, folder) =
                ([paths(&files), vec![option.into()]].concat(), scratch.path().join(folder));
            anyhow::Ok((
                arena.corpus.run_here(work, &more, &folder)?,
                folder.join("variants.vcf.gz"),
            ))
        };
        let (expected, whole) = count_here(files.iter().cloned().collect(), "whole")?;
        let (since, earlier) = last
            .map_or(("none".into(), Files::new()), |(job, files)| (output_of(*job), files.clone()));
        let changed =
            BTreeSet::from_iter(files.symmetric_difference(&earlier).map(|file| sample_of(file)));
        let fresh =
            Vec::from_iter(files.iter().filter(|file| changed.contains(&sample_of(file))).cloned());
        let fresh = (!fresh.is_empty()).then(|| count_here(fresh, &since)).transpose()?;
        let changes =
            vec![digest_of_changes(&since, &whole, fresh.as_ref().map(|(_, vcf)| vcf.as_path()))?];
        arena.recorder.history().outputs.insert(work, expected);
        arena.recorder.history().changes.insert(work, changes);

        let mut more = vec![option.into(), format!("data:{name}")];
        let tells_changes = last.is_none() || self.random.random_bool(0.8);
        if tells_changes {
            more.push("--deliver=changes".into());
            more.push(format!("--since={since}"));
        }
        let Some(job) = self.submit_as_it_is(work, "installments", &more)? else { return Ok(None) };
        if self.follow(job)? != Some(JobState::Committed) {
            return Ok(None);
        }
        if tells_changes {
            self.look_up(
                (job, work),
                &whole,
                [paths(&Vec::from_iter(files.clone())), vec![option.into()]].concat(),
            )?;
        }
        let ask = if tells_changes { Ask::Changes } else { Ask::Get };
        self.client.insist(&ask(output_of(job)), &[]).map(|_| Some(job))
    }

    /// Asks a version for every SNV at some positions where its `whole` VCF has one. One machine counts those as
    /// given sites, with these `arguments`.
    fn look_up(
        &self,
        (job, work): (JobId, Work),
        whole: &Path,
        mut arguments: Vec<String>,
    ) -> Result<()> {
        let (arena, mut sites, mut alleles) = (self.client.arena, String::new(), Vec::new());
        let rows = rows_of(whole)?;
        for row in rows.iter().step_by(rows.len().div_ceil(LOOKED_UP_SITES).max(1)) {
            let [contig, position, _, reference, ..] = Vec::from_iter(row.split('\t'))[..] else {
                continue;
            };
            let base = &reference[..1];
            for other in ["A", "C", "G", "T"].into_iter().filter(|other| *other != base) {
                sites += &format!("{contig}\t{position}\t.\t{base}\t{other}\n");
                alleles.push(format!("--alleles={contig}:{position}:{base}:{other}"));
            }
        }
        let scratch = tempfile::tempdir_in(&arena.scratch)?;
        let [list, counted] = ["sites.vcf", "counted"].map(|name| scratch.path().join(name));
        std::fs::write(&list, sites)?;
        arguments.extend(["--only-sites".into(), format!("--sites={}", list.display())]);
        arena.corpus.run_here(work, &arguments, &counted)?;
        let expected = digest_of_rows(&counted.join("variants.vcf.gz"))?;
        arena.recorder.history().look_ups.insert(work, expected);
        self.client.insist(&Ask::LookUp(output_of(job)), &alleles).map(drop)
    }

    /// The file may be a sample's further lane, or one that was withdrawn before.
    fn add_or_drop(&mut self, name: &str, is_adopted: bool, files: &mut Files) -> Result<()> {
        let adds = files.len() == 1 || self.random.random_bool(0.6);
        let all = self.client.arena.corpus.files(Work::ANY_NIGHT).iter();
        let Some(file) = all.filter(|file| files.contains(*file) != adds).choose(&mut self.random)
        else {
            return Ok(());
        };
        let chosen = [file.clone()];
        let more = match (adds, is_adopted) {
            (true, true) => {
                [names(&chosen), vec![format!("--adopt={}", Corpus::folder(Work::ANY_NIGHT))]]
                    .concat()
            }
            (true, false) => paths(&chosen),
            (false, _) => names(&chosen),
        };
        *files = &*files ^ &Files::from(chosen);
        let all = Vec::from_iter(files.iter().cloned());
        let (files, token) =
            ((!is_adopted).then(|| digest_of_files(&all)).transpose()?, self.new_name("edit"));
        self.client.insist(&Ask::Edit { name: name.into(), token, adds, files }, &more).map(drop)
    }
}

/// The generator begins each file's name with its sample's.
fn sample_of(file: &Path) -> String {
    let name = file.file_name().unwrap_or_default().to_string_lossy();
    name.chars().take_while(char::is_ascii_alphanumeric).collect()
}
