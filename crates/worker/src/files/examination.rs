//! Answering the leader's [questions about files](Examination).

use crate::files::plain::open_regular;
use crate::input::Input;
use crate::worker::Worker;
use sluice_mapreduce::{Host, Result, local_disk};
use sluice_protocol::{
    ContentHash, Examination, FileId, Finding, Question, Sighting, Stamp, ToLeader,
};
use sluice_wire::Uplink;
use std::mem::take;
use std::sync::Arc;
use std::time::{Duration, Instant};

const ANSWER_EVERY: Duration = Duration::from_secs(1);

/// Sends the findings as they come, and so shows that it is getting on. It reads no further for a job
/// that has been closed.
pub fn answer(worker: &Arc<Worker>, examination: Examination, uplink: &Uplink) {
    let Examination { number, folders, questions } = examination;
    let host = worker.host.confined_to(&folders);
    let (mut findings, mut sent_at) = (Vec::new(), Instant::now());
    for question in questions {
        let mut report_if_due = || {
            if sent_at.elapsed() >= ANSWER_EVERY {
                uplink.send(ToLeader::Examined(number, take(&mut findings)));
                sent_at = Instant::now();
            }
        };
        report_if_due();
        let finding = match question {
            Question::Stamp(path) => sight(worker, &host, &path).map(Finding::Stamp),
            Question::Hash { job, source, file_bytes, bytes } => {
                Input::open(worker, job, &source, file_bytes).and_then(|input| {
                    let hash = ContentHash::of_reads(bytes, |offset, buffer| {
                        report_if_due();
                        worker.context(job)?;
                        input.read_at(offset, buffer, None)
                    });
                    input.check_unchanged().and(hash).map(Finding::Hash)
                })
            }
        };
        findings.push(finding.unwrap_or_else(Finding::Failed));
    }
    uplink.send(ToLeader::Examined(number, findings));
}

fn sight(worker: &Worker, host: &Host, path: &str) -> Result<Sighting> {
    let (file, metadata) = open_regular(host, path.as_ref())?;
    let (stamp, id) = (Stamp::of(&metadata), FileId::of(Some(worker.machine), &metadata));
    Ok(Sighting { bytes: metadata.len(), stamp, id, local_disk: local_disk(&file) })
}
