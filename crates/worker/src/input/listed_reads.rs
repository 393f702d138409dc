//! Has a job's code [list some reads](sluice_protocol::Question::Reads) of an input file.

use super::{Input, open_job};
use crate::executor::{Call, Executor, InputFile, Services};
use crate::worker::Worker;
use sluice_mapreduce::Result;
use sluice_protocol::{ReadList, ReadsQuestion};
use std::sync::Arc;

/// Starts the `executor` if there is none. Calls `beat` whenever the reading gets on.
pub fn list(
    worker: &Arc<Worker>,
    executor: &mut Option<Executor>,
    question: ReadsQuestion,
    beat: &dyn Fn(),
) -> Result<ReadList> {
    let ReadsQuestion { job, name, source, file_bytes, range, query } = question;
    let input = Input::open(worker, job, &source, file_bytes)?;
    input.expect(&range);
    let executor = match executor.take().filter(Executor::is_alive) {
        Some(alive) => executor.insert(alive),
        None => executor.insert(worker.pool.new_executor()?),
    };
    let context = worker.context(job)?;
    open_job(worker, &context, || Ok(&mut *executor))?;
    // Without a shortcut every read comes here, and so the work ends with its job.
    let read = |offset, buffer: &mut [u8]| {
        beat();
        worker.context(job)?;
        input.read_at(offset, buffer, None)
    };
    let file = InputFile { name, bytes: file_bytes, identity: None, stamp: None, shortcut: None };
    let memory = Some(worker.memory_of(&context.user) as _);
    let services = Services { read: Some(&read), memory, ..Services::default() };
    let list = executor.call(&context, None, Call::ListReads { file, range, query }, services);
    input.check_unchanged().and(list)
}
