//! Holding the runs to the client's own files, where no worker has those.
//!
//! The workers' copies may all agree, and yet not be what was submitted. Only the client can tell, so once
//! the [referee](super::referee) has hashed them, the job's status asks whoever waits for it to hash the
//! originals. The job commits when all are equal. It fails if one differs, or if nobody answers.

use super::*;
use std::time::Duration;

/// How many files a status asks for.
const MAX_ASKED: usize = 256;
/// A client that lacks the originals may be waiting beside one that has them.
const PATIENCE_ONCE_LACKING: Duration = Duration::from_secs(10);
const ADVICE: &str = "use `sluice run`, or `sluice wait` where the job is submitted, with a client of \
                      this release; or use a data set";

#[derive(Default)]
pub(super) struct Originals {
    hashes: BTreeMap<u32, ContentId>,
    /// The first of the files whose hashes are missing.
    asked: Vec<u32>,
    /// When those were first asked for, or a client last said that it has them.
    last_news: Time,
}

impl MapStage {
    /// Whether only the client can show that a file's runs are of what it submitted.
    pub(super) fn needs_original(&self, file: u32) -> bool {
        !self.witnesses.as_listed.contains(&file)
    }

    /// Returns whether all runs are shown to be of the files that were submitted.
    pub(super) fn compare_with_originals(&mut self, cx: &mut Context) -> bool {
        let was_asking = !std::mem::take(&mut self.originals.asked).is_empty();
        if !self.witnesses.has_unlisted || !self.referees.is_settled {
            return !self.witnesses.has_unlisted;
        }
        let mut asked = Vec::new();
        for (&file, (run, by)) in self.witnesses.first.iter() {
            match (run.hash, self.originals.hashes.get(&file)) {
                _ if !self.needs_original(file) => {}
                (None, _) => {
                    self.referees.begin_again();
                    return false;
                }
                (_, None) => asked.extend((asked.len() < MAX_ASKED).then_some(file)),
                (Some(hash), Some(original)) if hash == *original => {}
                _ => {
                    let (name, by) =
                        (&self.locality.file(file).name, &cx.cluster.workers()[*by].name);
                    cx.job.fail(format!(
                        "{name} is not the same as the client and as {by} read it; give every \
                         machine the same file, or upload it with `sluice data put`"
                    ));
                    return false;
                }
            }
        }
        let Some(&first) = asked.first() else { return true };
        if !was_asking {
            self.originals.last_news = cx.now();
        }
        if cx.now() - self.originals.last_news > cx.cluster.settings().input_timeout {
            let name = &self.locality.file(first).name;
            cx.job.fail(format!(
                "the workers have other copies of {name} than the one that was submitted, and no \
                 client has come to compare them; {ADVICE}"
            ));
        }
        self.originals.asked = asked;
        self.look_for_better_referee(cx, first);
        false
    }

    pub fn awaits_client(&self) -> bool {
        !self.originals.asked.is_empty()
    }

    /// See [`JobStatus::to_hash`].
    pub fn to_hash(&self) -> Vec<(u32, DataFile)> {
        let Originals { asked, hashes, .. } = &self.originals;
        let open = asked.iter().filter(|file| !hashes.contains_key(file));
        open.map(|&file| (file, self.locality.file(file).clone())).collect()
    }

    /// Takes a client's word for the files that were asked for. One that lacks some fails the job only if it
    /// stays, so that a `wait` on the wrong machine can be interrupted.
    pub fn hashed(&mut self, cx: &mut Context, files: Vec<(u32, OwnFile)>) {
        let (Originals { hashes, asked, last_news }, mut lacking) = (&mut self.originals, None);
        for (file, found) in files.into_iter().filter(|it| asked.binary_search(&it.0).is_ok()) {
            match found {
                OwnFile::Lacking => lacking = Some(file),
                _ => *last_news = cx.now(),
            }
            if let OwnFile::Hashed(hash) = found {
                hashes.insert(file, hash);
                self.comparison.look_at = cx.now();
            }
        }
        if let Some(file) = lacking.filter(|_| cx.now() - *last_news > PATIENCE_ONCE_LACKING) {
            let name = &self.locality.file(file).name;
            cx.job.fail(format!(
                "{name} has changed, or else neither a worker nor the waiting client has the file \
                 that was submitted; {ADVICE}"
            ));
        }
    }
}
