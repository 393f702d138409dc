//! [Compares](ReadComparison) files on this machine read by read.

use super::files::{self, InputFile};
use super::{Executor, LocalOptions, retrying};
use crate::{Failure, InputSplit, Job, Result, list_reads};
use sluice_protocol::{ReadComparison, Suspects};
use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;

/// Comparisons run side by side until they have so many files for each thread.
const FILES_PER_THREAD: usize = 4;

/// Fails if two suspects have a read in common. Those that are at hand are given by their numbers, with their names and paths.
pub fn compare_files(
    job: &dyn Job,
    suspects: Vec<Suspects>,
    at_hand: BTreeMap<u32, (String, PathBuf)>,
    options: &LocalOptions,
) -> Result<()> {
    let (numbers, paths): (Vec<_>, Vec<_>) = at_hand.into_iter().unzip();
    let files = files::open_all(&paths, &HashMap::new())?;
    let file = |number| numbers.binary_search(&number).ok().map(|at| &files[at]);
    Executor::new(job, options.threads, &options.workspace)?.compare_suspects(suspects, &file)
}

impl Executor<'_> {
    /// `file` gives the file of a number, if it is at hand.
    pub(super) fn compare_suspects<'f>(
        &self,
        mut suspects: Vec<Suspects>,
        file: &(dyn Fn(u32) -> Option<&'f InputFile> + Sync),
    ) -> Result<()> {
        suspects.iter_mut().for_each(|all| all.files.retain(|number| file(*number).is_some()));
        let mut waiting = suspects.into_iter().filter(|all| all.files.len() > 1);
        let file = |number| file(number).expect("only those at hand are left");
        loop {
            let (mut open, mut files) = (Vec::new(), 0);
            while files < FILES_PER_THREAD * self.threads()
                && let Some(next) = waiting.next()
            {
                files += next.files.len();
                open.push(ReadComparison::new(next));
            }
            if open.is_empty() {
                return Ok(());
            }
            while self.read_one_round(&mut open, &file)? {}
        }
    }

    /// Says whether anything was asked.
    fn read_one_round<'f>(
        &self,
        open: &mut [ReadComparison],
        file: &(dyn Fn(u32) -> &'f InputFile + Sync),
    ) -> Result<bool> {
        let mut queries = Vec::new();
        for (at, comparison) in open.iter_mut().enumerate() {
            let round = comparison.next_round().map_err(|pair| {
                Failure::Input(ReadComparison::refusal(pair.map(|number| &*file(number).name)))
            })?;
            queries.extend(round.into_iter().map(|(number, query)| (at, number, query)));
        }
        let answers = self.each(&queries, |(_, number, query)| {
            let file = file(*number);
            let opened = file.open()?;
            let whole = InputSplit::whole(&file.name, &opened, file.bytes, self.workspace());
            let list = retrying(|| list_reads(self.job, &whole, query.clone()));
            file.check_unchanged().and(list)
        })?;
        for ((at, number, _), list) in queries.iter().zip(answers) {
            open[*at].take(*number, list);
        }
        Ok(!queries.is_empty())
    }
}
