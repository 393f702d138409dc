//! One client's life: it brings input, runs a job on it, perhaps cancels it, and reads what it was
//! promised.

use super::client::Client;
use super::corpus::{Corpus, Work, digest_of_files};
use super::history::{Answer, Ask, output_of};
use anyhow::Result;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use sluice_protocol::{JobId, JobState};
use std::collections::VecDeque;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

/// Data sets that an analyst leaves in the cluster's care, to be read again after more has gone
/// wrong.
const KEPT: usize = 2;

pub struct Analyst<'a> {
    pub client: Client<'a>,
    pub random: StdRng,
    kept: VecDeque<String>,
    names: u64,
}

impl<'a> Analyst<'a> {
    pub fn new(client: Client<'a>, random: StdRng) -> Analyst<'a> {
        Analyst { client, random, kept: VecDeque::new(), names: 0 }
    }

    /// Works until the faults end, and then finishes what it has begun.
    pub fn work(mut self) -> Result<()> {
        while !self.client.arena.is_ending() {
            let work = self.client.arena.next_work();
            let Some((dataset, input)) = self.bring_input(work)? else { continue };
            if let Some(job) = self.submit(work, input)?
                && self.follow(job)? == Some(JobState::Committed)
            {
                self.client.insist(&Ask::Get(output_of(job)), &[])?;
                self.kept.push_back(output_of(job));
            }
            match dataset {
                Some(Ask::Put { name, .. }) => self.kept.push_back(name),
                Some(Ask::Adopt(name)) => drop(self.client.insist(&Ask::Remove(name), &[])?),
                _ => {}
            }
            for name in Vec::from_iter(self.kept.drain(..self.kept.len().saturating_sub(KEPT))) {
                self.read_and_remove(name)?;
            }
        }
        Ok(())
    }

    /// Runs no jobs, but uploads and downloads a large block again and again. Only a transfer that
    /// outlasts its lease can show whether leases are obeyed.
    pub fn haul(mut self) -> Result<()> {
        let block = &self.client.arena.corpus.large_block;
        let (files, more) =
            (digest_of_files(block)?, [block[0].display().to_string(), "--block-size=1GB".into()]);
        while !self.client.arena.is_ending() {
            let name = self.new_name("put");
            if let Answer::Done =
                self.client.insist(&Ask::Put { name: name.clone(), files }, &more)?
            {
                self.read_and_remove(name)?;
            }
        }
        Ok(())
    }

    /// Edits a data set into a job's input, submits the job, and at once edits the input away again.
    /// The job's output shows which version it read.
    pub fn curate(mut self) -> Result<()> {
        let corpus = &self.client.arena.corpus;
        while !self.client.arena.is_ending() {
            let work = *[Work::Sort, Work::Wordcount, Work::Staged]
                .choose(&mut self.random)
                .expect("there are some");
            let (all, is_adopted) = (corpus.files(work), self.random.random_bool(0.4));
            let (first, rest) = all.split_at(2);
            // An impostor has the name of the second file, and the content of the first.
            let scratch = tempfile::tempdir_in(&self.client.arena.scratch)?;
            let impostor = scratch.path().join(names(first)[1].as_str());
            std::fs::copy(&first[0], &impostor)?;
            let wrong = [first[0].clone(), impostor];

            let name = self.new_name(if is_adopted { "adopted" } else { "put" });
            let (begin, more, addition) = if is_adopted {
                let folder = Corpus::folder(work);
                let addition = [names(rest), vec![format!("--adopt={folder}")]].concat();
                (Ask::Adopt(name.clone()), [vec![folder], names(first)].concat(), addition)
            } else {
                let put = Ask::Put { name: name.clone(), files: digest_of_files(&wrong)? };
                (put, paths(&wrong), [paths(&all[1..]), vec!["--replace".into()]].concat())
            };
            let Answer::Done = self.client.insist(&begin, &more)? else { continue };
            let edit = |analyst: &mut Self, adds, more: &[String], after: &[PathBuf]| {
                let files = (!is_adopted).then(|| digest_of_files(after)).transpose()?;
                let ask =
                    Ask::Edit { name: name.clone(), token: analyst.new_name("edit"), adds, files };
                // Even an answered edit is repeated, as if the answer had been lost.
                analyst.client.insist(&ask, more).and_then(|_| analyst.client.insist(&ask, more))
            };
            let Answer::Done = edit(&mut self, true, &addition, all)? else { continue };
            let job = self.submit(work, vec![format!("data:{name}")])?;
            edit(&mut self, false, &names(rest), first)?;
            if !is_adopted {
                edit(
                    &mut self,
                    true,
                    &[paths(&wrong[1..]), vec!["--replace".into()]].concat(),
                    &wrong,
                )?;
            }
            if let Some(job) = job
                && self.follow(job)? == Some(JobState::Committed)
            {
                self.read_and_remove(output_of(job))?;
            }
            if is_adopted {
                drop(self.client.insist(&Ask::Remove(name), &[])?)
            } else {
                self.read_and_remove(name)?
            }
        }
        Ok(())
    }

    /// What cannot be read is left for the audit to find.
    pub fn read_and_remove(&self, name: String) -> Result<()> {
        if let Answer::Done = self.client.read(&name)? {
            self.client.insist(&Ask::Remove(name), &[])?;
        }
        Ok(())
    }

    pub fn new_name(&mut self, kind: &str) -> String {
        self.names += 1;
        format!("{kind}-{}-{}", self.client.node, self.names)
    }

    /// The request that made a data set, if one was made, and the job's input on the command line.
    fn bring_input(&mut self, work: Work) -> Result<Option<(Option<Ask>, Vec<String>)>> {
        let files = self.client.arena.corpus.files(work);
        let mut paths = paths(files);
        let name;
        let (ask, more) = match self.random.random_range(0..3) {
            0 => return Ok(Some((None, paths))),
            1 => {
                name = self.new_name("put");
                paths.push(format!("--block-size={}kB", self.random.random_range(100..400)));
                (Ask::Put { name: name.clone(), files: digest_of_files(files)? }, paths)
            }
            _ => {
                name = self.new_name("adopted");
                (Ask::Adopt(name.clone()), vec![Corpus::folder(work)])
            }
        };
        let Answer::Done = self.client.insist(&ask, &more)? else { return Ok(None) };
        // The catalog must have it at once. If it lacks a file, the job's output will show that.
        let Answer::Catalog(_) = self.client.insist(&Ask::Catalog, &[])? else { return Ok(None) };
        Ok(Some((Some(ask), vec![format!("data:{name}")])))
    }

    fn submit(&mut self, work: Work, mut more: Vec<String>) -> Result<Option<JobId>> {
        let strategies = ["installments", "installments", "one-installment", "equal"];
        let strategy = *strategies.choose(&mut self.random).expect("there are some");
        more.push(format!("--split-size={}kB", self.random.random_range(20..200)));
        if self.random.random_bool(0.7) {
            let most = self.client.arena.lab.shape().workers.len().min(40);
            more.push(format!("--reducers={}", self.random.random_range(2..=most)));
        }
        if work.is_staged() {
            more.push("--stages=2".into());
            more.push(format!("--waves={}", self.random.random_range(2..6)));
        }
        // The same files come again and again, and the faults must find them being mapped.
        more.push("--reuse=none".into());
        self.submit_as_it_is(work, strategy, &more)
    }

    pub fn submit_as_it_is(
        &mut self,
        work: Work,
        strategy: &str,
        more: &[String],
    ) -> Result<Option<JobId>> {
        let is_adopting = more.iter().any(|word| word.starts_with("--adopt="));
        let input = more.iter().find_map(|word| word.strip_prefix("data:"));
        loop {
            let token = self.new_name(&format!("{strategy}:token"));
            let adopts = input.filter(|_| is_adopting).map(String::from);
            let ask = Ask::Submit { token, work, adopts };
            match self.client.ask(&ask, more)? {
                // It is said to have changed nothing. If it did, there will be a job that nobody
                // was told of.
                Answer::Busy(_) | Answer::Unreachable(_) if !self.client.arena.is_overdue() => {
                    sleep(Duration::from_millis(500))
                }
                // Even an answered submission is repeated, as if the answer had been lost.
                _ => return Ok(self.client.insist(&ask, more)?.jobs().first().map(|job| job.id)),
            }
        }
    }

    /// Polls a job to its end. Some are cancelled, at any point of their lives.
    pub fn follow(&mut self, job: JobId) -> Result<Option<JobState>> {
        let cancel_at = self.random.random_bool(0.15).then(|| self.random.random_range(0..12));
        for poll in (0..).take_while(|_| !self.client.arena.is_overdue()) {
            let ask = match poll {
                _ if cancel_at.is_some_and(|at| poll >= at) => Ask::Cancel(job),
                _ if poll % 10 == 3 => Ask::Jobs,
                _ if poll % 10 == 6 => Ask::Catalog,
                // This must make no folder, unless the job has just been committed.
                _ if poll % 10 == 9 => Ask::Get(output_of(job)),
                _ => Ask::Status(job),
            };
            match (self.client.ask(&ask, &[])?, ask) {
                (Answer::Job(seen), _) if seen.state.is_final() => return Ok(Some(seen.state)),
                (Answer::Refused(_), Ask::Status(_) | Ask::Cancel(_)) => break,
                _ => sleep(Duration::from_millis(250)),
            }
        }
        Ok(None)
    }
}

pub fn paths(files: &[PathBuf]) -> Vec<String> {
    files.iter().map(|file| file.display().to_string()).collect()
}

pub fn names(files: &[PathBuf]) -> Vec<String> {
    files.iter().map(|file| file.file_name().unwrap_or_default().display().to_string()).collect()
}
