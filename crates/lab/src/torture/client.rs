//! The engine's command line on one of the lab's clients. Every call goes into the history.

use super::Arena;
use super::corpus::{Work, digest_of_changes, digest_of_files, digest_of_output, digest_of_rows};
use super::history::{Answer, Ask, Call, Job, Nodes};
use crate::disk::listing;
use crate::{Node, program};
use anyhow::Result;
use serde_json::{Value, from_value};
use sluice_protocol::{ClusterStatus, JobStatus, Purpose};
use std::io::{Read, Seek};
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

/// Shorter than many outages, so that commands do end unanswered.
const TIMEOUT: &str = "2s";

#[derive(Clone, Copy)]
pub struct Client<'a> {
    pub arena: &'a Arena,
    pub node: Node,
}

impl Client<'_> {
    /// Asks once. `more` is what the command needs besides what the history keeps.
    pub fn ask(self, ask: &Ask, more: &[String]) -> Result<Answer> {
        let Arena { lab, recorder, .. } = self.arena;
        let scratch = tempfile::tempdir_in(&self.arena.scratch)?;
        let (folder, mut said) = (scratch.path().join("out"), tempfile::tempfile_in(&scratch)?);
        let mut command = lab.command(self.node, program("sluice")?);
        command.args(["--json", "--timeout", TIMEOUT, "--user", &self.node.to_string()]);
        command.args(self.words(ask, &folder)).args(more).env("TMPDIR", scratch.path());

        let (began_s, began) = (recorder.now_s(), Instant::now());
        let mut child =
            command.stdin(Stdio::null()).stdout(said.try_clone()?).stderr(Stdio::null()).spawn()?;
        let exit = loop {
            match child.try_wait()? {
                Some(exit) => break exit,
                None if began.elapsed() > self.arena.timeout => child.kill()?,
                None => {}
            }
            std::thread::sleep(Duration::from_millis(10));
        };
        let (span, mut text) = (began_s..recorder.now_s(), String::new());
        said.rewind().and_then(|()| said.read_to_string(&mut text))?;

        let answer = understand(ask, exit.code(), &text);
        let folder = match ask {
            Ask::Get(name) if folder.exists() => Some(match self.work_behind(name) {
                Some(work) => digest_of_output(work, &folder)?,
                None => digest_of_files(&listing(&folder)?)?,
            }),
            Ask::Changes(_) if folder.exists() => {
                let [sites, new] =
                    ["sites.vcf.gz", "new-samples.vcf.gz"].map(|name| folder.join(name));
                let list = std::fs::read_to_string(folder.join("changes.tsv")).unwrap_or_default();
                let since = list.split_whitespace().nth(1).unwrap_or_default();
                Some(digest_of_changes(since, &sites, Some(&new))?)
            }
            Ask::LookUp(_) if folder.exists() => {
                Some(digest_of_rows(&folder.join("variants.vcf.gz"))?)
            }
            _ => None,
        };
        let call =
            Call { span, client: self.node, ask: ask.clone(), answer: answer.clone(), folder };
        recorder.history().calls.push(call);
        Ok(answer)
    }

    /// Asks again and again, until it is done or refused for good, or the run's time is up.
    pub fn insist(self, ask: &Ask, more: &[String]) -> Result<Answer> {
        loop {
            let answer = self.ask(ask, more)?;
            let may_pass =
                matches!(answer, Answer::Busy(_) | Answer::Unreachable(_) | Answer::Unknown(_));
            if !may_pass || self.arena.is_overdue() {
                return Ok(answer);
            }
            std::thread::sleep(Duration::from_millis(300));
        }
    }

    /// Reads a data set. A job's output is read in both ways: written by the workers, and
    /// downloaded through the switch.
    pub fn read(self, name: &str) -> Result<Answer> {
        let ask = Ask::Get(name.into());
        match self.insist(&ask, &[])? {
            Answer::Done if name.starts_with("job-") => self.insist(&ask, &["--download".into()]),
            answer => Ok(answer),
        }
    }

    fn words(self, ask: &Ask, folder: &Path) -> Vec<String> {
        let (corpus, folder) = (&self.arena.corpus, &*folder.to_string_lossy());
        let line = |words: &[&str]| words.iter().map(|word| word.to_string()).collect::<Vec<_>>();
        match ask {
            Ask::Submit { token, work, .. } => {
                [line(&["submit"]), corpus.job(*work), line(&["--token", token])].concat()
            }
            Ask::Status(job) => line(&["status", &job.to_string()]),
            Ask::Cancel(job) => line(&["cancel", &job.to_string()]),
            Ask::Jobs => line(&["jobs"]),
            Ask::Put { name, .. } => line(&["data", "put", name, "--token", name]),
            Ask::Adopt(name) => line(&["data", "adopt", name, "--token", name]),
            Ask::Edit { name, token, adds, .. } => {
                line(&["data", if *adds { "add" } else { "drop" }, name, "--token", token])
            }
            Ask::Get(name) if name.starts_with("job-") => line(&["fetch", name, "-o", folder]),
            Ask::Get(name) => line(&["data", "get", name, "-o", folder]),
            Ask::Changes(name) => line(&["fetch", name, "--deliver=changes", "-o", folder]),
            Ask::LookUp(name) => line(&["fetch", name, "-o", folder]),
            Ask::Remove(name) => line(&["data", "rm", name]),
            Ask::Catalog => line(&["data", "ls"]),
            Ask::Nodes => line(&["nodes"]),
        }
    }

    fn work_behind(self, output: &str) -> Option<Work> {
        self.arena.recorder.history().works().get(output).copied()
    }
}

fn understand(ask: &Ask, exit: Option<i32>, text: &str) -> Answer {
    const KILLED: i32 = 128 + libc::SIGKILL;
    let said: Value = serde_json::from_str(text).unwrap_or_default();
    let error = said["error"].as_str().unwrap_or_default().to_owned();
    let answer = match (ask, exit) {
        (_, None | Some(KILLED)) => Ok(Answer::Unknown("killed".into())),
        (Ask::Submit { .. } | Ask::Status(_) | Ask::Cancel(_), Some(0 | 1))
            if said["state"].is_string() =>
        {
            from_value(said).map(|status| Answer::Job(job(status)))
        }
        (Ask::Jobs, Some(0)) => from_value::<Vec<_>>(said["jobs"].clone())
            .map(|jobs| Answer::Jobs(jobs.into_iter().map(job).collect())),
        (Ask::Catalog, Some(0)) => from_value(said["datasets"].clone()).map(Answer::Catalog),
        (Ask::Nodes, Some(0)) => from_value(said).map(|status| Answer::Nodes(nodes(status))),
        (_, Some(0)) => Ok(Answer::Done),
        (_, Some(1)) if !error.is_empty() => Ok(Answer::Refused(error)),
        (_, Some(3)) if said["error_kind"] == "busy" => Ok(Answer::Busy(error)),
        (_, Some(3)) => Ok(Answer::Unreachable(error)),
        (_, Some(4)) => Ok(Answer::Unknown(error)),
        (_, Some(exit)) => Ok(Answer::Nonsense(format!("exit status {exit}: {text:.300}"))),
    };
    answer.unwrap_or_else(|error| Answer::Nonsense(format!("{error}: {text:.300}")))
}

fn job(JobStatus { job, user, state, message, output, report, .. }: JobStatus) -> Job {
    Job {
        id: job,
        state,
        message,
        user,
        has_output: output.is_some(),
        remapped_bytes: report.remapped_bytes,
        reused_bytes: report.reused_bytes,
        has_base: report.base.is_some(),
        is_staged: report.stages.len() > 1 && report.waves.len() > 1,
    }
}

fn nodes(status: ClusterStatus) -> Nodes {
    let ClusterStatus { schedulers, workers, .. } = &status;
    Nodes {
        term: status.term,
        leader: schedulers.iter().position(|scheduler| scheduler.leads).map(Node::Scheduler),
        up: schedulers.iter().filter(|it| it.up).count()
            + workers.iter().filter(|it| it.up).count(),
        transfers: u64::from(status.busy_slots) + status.waiting_transfers,
        repaired_bytes: [Purpose::Repair, Purpose::ThirdCopy]
            .iter()
            .flat_map(|purpose| status.bytes.get(purpose))
            .sum(),
    }
}
