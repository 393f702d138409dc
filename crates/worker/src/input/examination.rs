//! Answering the leader's [questions about files](Examination).

use crate::files::plain::open_regular;
use crate::input::Input;
use crate::input::verdicts::Judge;
use crate::input::{listed_reads, look, objects, set_aside, stamps, undeclared, unproved, watch};
use crate::worker::Worker;
use sluice_mapreduce::{Host, Result, local_disk};
use sluice_protocol::{
    ContentHash, CopyState, Examination, Failure, FileId, Finding, PlainFile, Question, Sighting,
    Stamp, ToLeader,
};
use sluice_storage::is_s3;
use sluice_wire::Uplink;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;

pub(super) const ANSWER_EVERY: Duration = Duration::from_secs(1);

/// Clients can have any path looked at, and a mount that hangs would take a thread each time.
static LOOKS_AT_PATHS: Semaphore = Semaphore::const_new(64);
/// They can also have their adopted files read through, which takes a core each time.
static SEARCHES: Semaphore = Semaphore::const_new(4);

/// Answers on a thread of its own, since that can take hours, and must not hold up the disk's other work.
pub async fn answer(worker: Arc<Worker>, examination: Examination, uplink: Uplink) {
    let is_of_paths = examination.questions.iter().all(|asked| matches!(asked, Question::Stamp(_)));
    let permit = match examination.questions[..] {
        [Question::Undeclared(..)] => SEARCHES.acquire().await.ok(),
        _ if is_of_paths => LOOKS_AT_PATHS.acquire().await.ok(),
        _ => None,
    };
    let work = Arc::new(move || {
        let _permit = &permit;
        answer_now(&worker, &examination, &uplink)
    });
    let own = work.clone();
    if std::thread::Builder::new().name("examination".into()).spawn(move || own()).is_err() {
        tokio::task::spawn_blocking(move || work());
    }
}

/// Sends the findings as they come, and so shows that it is getting on. It reads no further for a job
/// that has been closed.
fn answer_now(worker: &Arc<Worker>, examination: &Examination, uplink: &Uplink) {
    let (host, mut doubted) = (worker.host.confined_to(&examination.folders), Vec::new());
    let (findings, sent_at) = (RefCell::new(Vec::new()), Cell::new(Instant::now()));
    let report = || uplink.send(ToLeader::Examined(examination.number, findings.take()));
    let report_if_due = || {
        if sent_at.get().elapsed() >= ANSWER_EVERY {
            sent_at.set(Instant::now());
            report();
        }
    };
    let (mut folders_in_use, mut executor) = (BTreeMap::new(), None);
    let mut judge = Judge::new(worker, &examination.folders, &report_if_due);
    let objects = examination.questions.iter().filter_map(|question| match question {
        Question::Rewritten(copy) if is_s3(&copy.listed.path) => Some(copy),
        _ => None,
    });
    let mut presences = objects::presences(worker, objects.collect(), &report_if_due).into_iter();
    for question in examination.questions.iter().cloned() {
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
            Question::Reads(question) => {
                listed_reads::list(worker, &mut executor, *question, &report_if_due)
                    .map(Finding::Reads)
            }
            Question::Proof(copy) => {
                unproved::report_hash(worker, &copy, &|_| report_if_due()).map(|()| Finding::Proof)
            }
            Question::Soundness(copy) if is_s3(&copy.listed.path) => objects::find(worker, &copy)
                .map(|now| {
                    Finding::Soundness(match now {
                        Some(now) if now.stamp() == copy.listed.stamp => CopyState::Unchanged,
                        Some(_) => CopyState::Unsound,
                        None => CopyState::Deleted,
                    })
                }),
            Question::Rewritten(copy) if is_s3(&copy.listed.path) => {
                let presence = presences.next().expect("each object has been asked about");
                Ok(Finding::Verdict(judge.of_object(&copy, &presence)))
            }
            Question::Soundness(copy) => {
                let (mut state, needs_reading) = look::judge(worker, &copy);
                if state.is_sound() {
                    watch::add(&copy.listed.path);
                } else if let Err(why) = std::fs::symlink_metadata(&copy.listed.path)
                    && is_deleted(worker, &copy.listed, &why, &mut folders_in_use)
                {
                    state = CopyState::Deleted;
                }
                doubted.extend(needs_reading.then_some(copy));
                Ok(Finding::Soundness(state))
            }
            Question::StampCheck(order) => {
                Ok(Finding::StampCheck(stamps::check(worker, order, &mut judge, &report_if_due)))
            }
            Question::Batch(blob) => set_aside::label_of(&worker.store, blob).map(Finding::Batch),
            Question::Content(blob) => {
                set_aside::content_of(&worker.store, blob).map(Finding::Content)
            }
            Question::Rewritten(copy) => Ok(Finding::Verdict(judge.of_file(&copy))),
            Question::Relinked(copy, link) => Ok(Finding::Verdict(judge.of_link(&copy, &link))),
            Question::Undeclared(name, copy, sought) => {
                let beat = || uplink.send(ToLeader::Examined(examination.number, Vec::new()));
                undeclared::search(worker, &name, &copy, sought, &beat).map(Finding::Undeclared)
            }
        };
        findings.borrow_mut().push(finding.unwrap_or_else(Finding::Failed));
    }
    report();
    if !doubted.is_empty() {
        look::read_all(worker, &doubted);
    }
}

fn sight(worker: &Worker, host: &Host, path: &str) -> Result<Sighting> {
    let (file, metadata) = open_regular(host, path.as_ref())?;
    let (stamp, id) = (Stamp::of(&metadata), FileId::of(Some(worker.machine), &metadata));
    Ok(Sighting { bytes: metadata.len(), stamp, id, local_disk: local_disk(&file) })
}

/// Whether a copy that gives this error has been deleted. The mounts are looked at only once for each folder.
pub(super) fn is_deleted(
    worker: &Worker,
    listed: &PlainFile,
    error: &std::io::Error,
    folders_in_use: &mut BTreeMap<PathBuf, bool>,
) -> bool {
    let path = Path::new(&listed.path);
    let is_missing = error.kind() == ErrorKind::NotFound;
    let is_in_use = || {
        open_regular(&worker.host, path).is_err_and(|failure| {
            matches!(
                worker.mounts.tell_if_deleted(&worker.host, &listed.path, failure),
                Failure::Deleted(_)
            )
        }) || worker.mounts.has_folder_of(&worker.host, listed)
    };
    is_missing && *folders_in_use.entry(path.with_file_name("")).or_insert_with(is_in_use)
}
