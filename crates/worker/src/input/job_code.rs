//! Opens a job's code in the executor that is to read its input.

use crate::disk::attachments::with_options;
use crate::disk::context::JobContext;
use crate::executor::Executor;
use crate::worker::Worker;
use sluice_mapreduce::Result;
use sluice_protocol::{Failure, Program};
use std::sync::Arc;

/// Gives an executor in which the job's code is open.
pub fn open_job<'a>(
    worker: &Worker,
    context: &Arc<JobContext>,
    executor: impl FnOnce() -> Result<&'a mut Executor>,
) -> Result<&'a mut Executor> {
    let Worker { arrivals, store, registry, .. } = worker;
    let program @ Program { kind, revision, .. } = context.program();
    let host = &worker.host_for_jobs();
    arrivals.unpack(program, host, store)?;
    let executor = executor()?;
    executor.open(context, || {
        // This makes the job's common folder, which may be on another disk than the executor's.
        context.folder_beside(&host.folder)?;
        // The leader sends no such task. If it did, the output would be wrong without any error.
        if registry.revisions().get(kind).is_some_and(|ours| ours != revision) {
            let why = format!("this worker lacks revision {revision} of `{kind}`");
            return Err(Failure::Fatal(why));
        }
        Ok((with_options(program, store)?, context.host(host)))
    })?;
    Ok(executor)
}
