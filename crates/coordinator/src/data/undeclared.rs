//! Has the holders of an adopted file read it, one after another, until one can tell what is [`Sought`]. A withdrawal
//! asks this before it drops the file, and a relabel if it needs the header.

use super::{OperationResult, Success};
use crate::cluster::Cluster;
use crate::cluster::examinations::Examined;
use crate::tuning::MAX_SHARED_READERS;
use sluice_catalog::StandIn;
use sluice_protocol::{AdoptedCopy, BasePart, Finding, Question, Readable, Refusal, Reply, Sought};
use std::time::Duration;

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct UndeclaredSearch {
    file: String,
    sought: Sought,
    /// The copies that have not been tried, each with its worker's name.
    untried: Vec<(String, Readable)>,
    /// The number of the examination that has yet to end.
    awaited: Option<u64>,
    /// Why the last copy could not be read.
    failure: String,
    /// Whether a holder has left or fallen silent, and so may answer later.
    was_interrupted: bool,
}

impl UndeclaredSearch {
    pub fn new(
        cluster: &Cluster,
        dataset: &str,
        file: String,
        sought: Sought,
        by_operator: bool,
    ) -> Result<Self, Refusal> {
        let (meta, workers) = (cluster.meta(), cluster.workers());
        let entry = meta.editable(dataset)?;
        let Some(found) = entry.files_named([&file]).into_values().next() else {
            return Err(Refusal::not_found(format!("{dataset} has no file {file}")));
        };
        if !by_operator && meta.closed_copy_finder(entry)(found).is_some() {
            return Err(Refusal::forbidden(format!(
                "its folder is not shared with {}",
                entry.owner
            )));
        }
        let readable = |listed| Readable::Own(AdoptedCopy::of(found, listed));
        let own =
            found.proved_copies().iter().map(|(worker, listed)| (worker.clone(), readable(listed)));
        let mut untried = Vec::from_iter(own);
        if let Some((hasher, listed)) =
            found.proved_copies().first().filter(|_| found.on_shared_storage)
        {
            let is_new = |untried: &[(String, _)], id| {
                untried.iter().all(|(name, _)| *name != workers[id].name)
            };
            for _ in 0..MAX_SHARED_READERS {
                let reader = workers.shared_reader(hasher, |id| is_new(&untried, id));
                untried.extend(reader.map(|id| (workers[id].name.clone(), readable(listed))));
            }
        }
        if let Some(&StandIn { blob, bytes, hash, .. }) = meta.stand_ins.of(found) {
            let holders = meta.stand_in_blobs.holders(blob).iter().cloned();
            untried.extend(
                holders.map(|worker| (worker, Readable::StandIn(BasePart { blob, bytes, hash }))),
            );
        }
        let failure = "no worker has a proved copy".into();
        Ok(UndeclaredSearch {
            file,
            sought,
            untried,
            awaited: None,
            failure,
            was_interrupted: false,
        })
    }

    pub fn advance(&mut self, cluster: &mut Cluster) -> Option<OperationResult> {
        if let Some(number) = self.awaited {
            match cluster.take_examined(number)? {
                Examined::Done(findings) => match &findings[..] {
                    [Finding::Undeclared(shown)] => {
                        return Some(Ok(Success::Reply(Reply::Undeclared(shown.clone()))));
                    }
                    [Finding::Failed(failure)] => self.failure = failure.to_string(),
                    _ => self.failure = "its worker has answered another question".into(),
                },
                Examined::Interrupted | Examined::Stuck => self.was_interrupted = true,
            }
        }
        let workers = cluster.workers();
        let if_up = |name| workers.find(name).filter(|worker| workers[*worker].up);
        let mut untried = self.untried.iter().enumerate();
        let Some((place, worker)) =
            untried.find_map(|(place, (name, _))| Some((place, if_up(name)?)))
        else {
            return Some(Err(match self.untried.is_empty() && !self.was_interrupted {
                true => Refusal::failed(self.failure.clone()),
                false => Refusal::unavailable("no worker that has it answers", ASK_AGAIN_AFTER),
            }));
        };
        let (_, copy) = self.untried.swap_remove(place);
        let question = Question::Undeclared(self.file.clone(), copy, self.sought);
        self.awaited = Some(cluster.examine(worker, None, vec![question]));
        None
    }
}
