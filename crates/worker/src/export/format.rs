//! An output's format whose code runs in an executor, like a task's. So a delivery can be stopped
//! whatever it is doing, and one that takes too much memory ends only its executor.

use crate::executor::{Executor, FormatCall, Services};
use crate::export::cancel::CancelToken;
use crate::export::threads::ThreadsExecutor;
use crate::input::Input;
use crate::worker::Worker;
use sluice_mapreduce::{Layout, OutputFormat, PartBytes};
use sluice_protocol::{ExportSetup, Reach, Selection, SelectionPlan};
use sluice_storage::failure_of;
use std::cell::RefCell;
use std::io::{self, Write};

pub struct FormatInExecutor<'a> {
    /// The same format in this process, which is asked only what takes no work.
    pub local: &'a dyn OutputFormat,
    pub setup: &'a ExportSetup,
    /// The part that every call is about. The executor reads it by its shortcut.
    pub input: &'a Input,
    /// Whose pool it borrows memory from.
    pub user: &'a str,
    pub worker: &'a Worker,
    pub token: &'a CancelToken,
    pub executor: &'a ThreadsExecutor,
    /// How many threads the format may use.
    pub threads: usize,
}

impl FormatInExecutor<'_> {
    fn call(
        &self,
        call: FormatCall,
        part: PartBytes<'_>,
        out: &mut dyn Write,
    ) -> io::Result<Vec<u8>> {
        let out = RefCell::new(out);
        let services = Services {
            read: Some(&|offset, buffer| part.file.read_at(offset, buffer)),
            write: Some(&|bytes| out.borrow_mut().write_all(bytes).map_err(failure_of)),
            memory: Some(self.worker.memory_of(&self.user.into())),
            ..Services::default()
        };
        let run = |executor: &mut Executor| {
            let returned = self.token.killing(executor.pid(), || {
                let part = (part.bytes, self.input.shortcut());
                executor.run_format(self.setup, call, part, self.threads, services)
            })?;
            // A cancellation may have killed it after it had returned.
            self.token.check().map(|()| returned)
        };
        self.executor.call(|| self.worker.pool.new_executor(), run).map_err(io::Error::other)
    }
}

impl OutputFormat for FormatInExecutor<'_> {
    fn name(&self) -> String {
        self.local.name()
    }

    fn layout(&self) -> Layout {
        self.local.layout()
    }

    fn read_header(&self, first: PartBytes<'_>) -> io::Result<Vec<u8>> {
        self.call(FormatCall::ReadHeader, first, &mut io::sink())
    }

    fn prologue(&self, first: PartBytes<'_>) -> io::Result<Vec<u8>> {
        self.call(FormatCall::Prologue, first, &mut io::sink())
    }

    fn write_part(
        &self,
        part: PartBytes<'_>,
        header: &[u8],
        out: &mut (dyn Write + Send),
    ) -> io::Result<Vec<u8>> {
        self.call(FormatCall::WritePart(header.into()), part, out)
    }

    fn plan_selection(
        &self,
        first: PartBytes<'_>,
        selection: &Selection,
    ) -> io::Result<SelectionPlan> {
        let plan =
            self.call(FormatCall::PlanSelection(selection.clone()), first, &mut io::sink())?;
        postcard::from_bytes(&plan).map_err(io::Error::other)
    }

    fn select(
        &self,
        part: PartBytes<'_>,
        plan: &[u8],
        reach: Reach,
        out: &mut dyn Write,
    ) -> io::Result<()> {
        self.call(FormatCall::Select(plan.into(), reach), part, out).map(drop)
    }
}
