//! Has the workers [compare](ReadComparison) the files that may have reads in common. The commit waits for that.
//!
//! An ordinary job's suspects come from its [map outputs](super::same_reads), and a version's from its review. Each file is
//! read where it lies, an upload block by block, so only short lists travel.
//!
//! A file that is gone or has changed is done without: a night must not need it. So is one whose holders stay out
//! of reach, but then the job says so, and the next night tries again.

use super::*;
use crate::cluster::examinations::Examined;
use std::collections::VecDeque;

/// Further comparisons begin while fewer files than this are being compared.
const FILES_AT_ONCE: usize = 256;
/// A worker is asked so many questions at a time, in each of so many examinations.
const QUESTIONS_AT_ONCE: usize = 8;
const EXAMINATIONS_AT_ONCE: usize = 4;
/// An examination takes no further question once it has so much to read.
const FULL_EXAMINATION_BYTES: u64 = 64 << 20;

pub(super) struct Inquest {
    nominated: Vec<Suspects>,
    /// The suspects' files, and the place of each among them by its number.
    locality: InputLocality,
    places: BTreeMap<u32, u32>,
    waiting: VecDeque<Suspects>,
    /// By a number of its own, each with how many of its readings have yet to end.
    open: BTreeMap<usize, (ReadComparison, usize)>,
    begun: usize,
    wanted: Vec<Reading>,
    /// The examinations under way, by their numbers.
    asked: BTreeMap<u64, (NodeId, Vec<Reading>)>,
}

/// A query to one part of a file.
struct Reading {
    comparison: usize,
    file: u32,
    range: Range<u64>,
    query: ReadQuery,
    /// The workers that are not asked again, and how many tries have failed.
    ruled_out: Vec<NodeId>,
    failures: u32,
    /// Why the last try that says nothing of the file has failed.
    mishap: Option<String>,
    not_before: Time,
    /// Since when no holder could be asked.
    held_up_since: Option<Time>,
}

impl Inquest {
    /// `files` has those of the suspects that the job knows, by their numbers.
    pub fn new(
        mut suspects: Vec<Suspects>,
        files: BTreeMap<u32, DataFile>,
        cluster: &mut Cluster,
    ) -> Inquest {
        let nominated = suspects.clone();
        suspects.iter_mut().for_each(|all| all.files.retain(|file| files.contains_key(file)));
        Inquest {
            nominated,
            places: files.keys().copied().zip(0..).collect(),
            locality: InputLocality::new(files.into_values().collect(), cluster),
            waiting: suspects.into_iter().filter(|all| all.files.len() > 1).collect(),
            open: BTreeMap::new(),
            begun: 0,
            wanted: Vec::new(),
            asked: BTreeMap::new(),
        }
    }

    /// That of a version which has been reviewed.
    fn of_version(cx: &mut Context) -> Option<Inquest> {
        let suspects = cx.job.goal.version()?.findings()?.suspects.clone();
        let members = Members::from_iter(suspects.iter().flat_map(|all| all.files.iter().copied()));
        let (meta, mut files) = (cx.cluster.meta(), BTreeMap::new());
        let store = meta.stores.get(&cx.job.goal.step()?.store).filter(|_| !members.is_empty());
        if let Some((store, entry)) =
            store.and_then(|it| Some((it, meta.datasets.get(&it.dataset)?)))
        {
            for file in entry.files_for(cx.job.goal.night()) {
                let member = store.member_of(file).filter(|member| members.contains(*member));
                files.extend(member.map(|member| (member, file.clone())));
            }
        }
        Some(Inquest::new(suspects, files, cx.cluster))
    }

    /// Fails the job if two files have a read in common. Returns whether all suspects are cleared.
    fn advance(&mut self, cx: &mut Context) -> bool {
        self.take_findings(cx.cluster);
        while !self.open.is_empty() || !self.waiting.is_empty() {
            let mut files: usize = self.open.values().map(|(open, _)| open.files().len()).sum();
            while files < FILES_AT_ONCE
                && let Some(next) = self.waiting.pop_front()
            {
                files += next.files.len();
                self.begun += 1;
                self.open.insert(self.begun, (ReadComparison::new(next), 0));
            }
            let due = self.open.iter().filter(|(_, (_, readings))| *readings == 0);
            let due = Vec::from_iter(due.map(|(number, _)| *number));
            if let Err(refusal) = due.iter().try_for_each(|number| self.begin_round(*number)) {
                cx.job.fail(refusal);
                return false;
            }
            self.ask(cx);
            if !self.open.is_empty() && self.open.values().all(|(_, readings)| *readings > 0) {
                return false;
            }
        }
        true
    }

    fn file(&self, number: u32) -> &DataFile {
        self.locality.file(self.places[&number])
    }

    fn begin_round(&mut self, comparison: usize) -> Result<(), String> {
        let Some((mut open, _)) = self.open.remove(&comparison) else { return Ok(()) };
        let queries = open
            .next_round()
            .map_err(|pair| ReadComparison::refusal(pair.map(|file| &*self.file(file).name)))?;
        let before = self.wanted.len();
        for (file, query) in queries {
            let ranges = match self.file(file) {
                DataFile { location: Location::Blocks(blocks), .. } => {
                    Vec::from_iter(blocks.iter().map(|block| block.range.clone()))
                }
                whole => Vec::from_iter(Some(0..whole.bytes)),
            };
            let query = query.for_one_of(ranges.len());
            self.wanted.extend(ranges.into_iter().map(|range| Reading {
                comparison,
                file,
                range,
                query: query.clone(),
                ruled_out: Vec::new(),
                failures: 0,
                mishap: None,
                not_before: Time(0),
                held_up_since: None,
            }));
        }
        if self.wanted.len() > before {
            self.open.insert(comparison, (open, self.wanted.len() - before));
        }
        Ok(())
    }

    fn take_findings(&mut self, cluster: &mut Cluster) {
        for (number, (worker, readings)) in std::mem::take(&mut self.asked) {
            let failed = |failure| vec![Finding::Failed(failure); readings.len()];
            let (findings, is_stuck) = match cluster.take_examined(number) {
                Some(Examined::Done(findings)) => (findings, false),
                Some(Examined::Interrupted) => {
                    (failed(Failure::Outage("it has left".into())), false)
                }
                Some(Examined::Stuck) => {
                    (failed(Failure::Outage("it does not answer".into())), true)
                }
                None => {
                    self.asked.insert(number, (worker, readings));
                    continue;
                }
            };
            for (mut reading, finding) in readings.into_iter().zip(findings) {
                let failure = match finding {
                    Finding::Reads(list) => {
                        self.end(&reading).take(reading.file, list);
                        continue;
                    }
                    Finding::Failed(failure) => failure,
                    _ => Failure::Retryable("it has answered another question".into()),
                };
                let may_pass = matches!(failure, Failure::Retryable(_) | Failure::Outage(_))
                    || failure.blame() == Blame::Machine;
                if may_pass {
                    reading.mishap = Some(format!("{}: {failure}", cluster.workers()[worker].name));
                }
                if is_stuck || !may_pass || matches!(failure, Failure::LacksFile(..)) {
                    reading.ruled_out.push(worker);
                } else {
                    reading.not_before = cluster.now() + FIRST_PAUSE;
                }
                reading.failures += 1;
                self.wanted.push(reading);
            }
        }
    }

    /// Notes that a reading has ended, and gives its comparison.
    fn end(&mut self, reading: &Reading) -> &mut ReadComparison {
        let (comparison, readings) =
            self.open.get_mut(&reading.comparison).expect("it is open while it has readings");
        *readings -= 1;
        comparison
    }

    /// Asks all that some worker can answer now, and gives up what none can.
    fn ask(&mut self, cx: &mut Context) {
        if self.wanted.is_empty() {
            return;
        }
        let (now, program) = (cx.now(), cx.job.program.clone());
        let cluster = &*cx.cluster;
        let can_run =
            |id: NodeId| cluster.workers()[id].up && cluster.workers()[id].can_run(&program);
        self.locality.find_readers(cluster, can_run);
        let runners = BTreeSet::from_iter(cluster.workers().ids().filter(|id| can_run(*id)));
        let mut examinations = BTreeMap::<NodeId, usize>::new();
        self.asked.values().for_each(|(worker, _)| *examinations.entry(*worker).or_default() += 1);
        let mut orders = BTreeMap::<NodeId, Vec<Vec<Reading>>>::new();
        for mut reading in std::mem::take(&mut self.wanted) {
            let place = self.places[&reading.file];
            let mut holders =
                match self.locality.holders(cx.cluster.replicas(), place, &reading.range).pop() {
                    Some((_, Holders::Only(holders))) => holders,
                    Some((_, Holders::Everyone)) => Vec::from_iter(runners.iter().copied()),
                    None => Vec::new(),
                };
            holders.retain(|id| !reading.ruled_out.contains(id));
            let is_ready =
                |id: &NodeId| runners.contains(id) && cx.cluster.has_attachments(*id, &program);
            let ready = Vec::from_iter(holders.iter().copied().filter(is_ready));
            let may_get_ready =
                holders.iter().any(|id| runners.contains(id) || comparison::may_return(cx, *id));
            let held_up_since = ready.is_empty().then(|| reading.held_up_since.unwrap_or(now));
            reading.held_up_since = held_up_since;
            if reading.failures >= 2 * MAX_TRIES
                || held_up_since
                    .is_some_and(|since| !may_get_ready || now - since > HASHING_IS_STUCK_AFTER)
            {
                let is_down = ready.is_empty() && !holders.is_empty();
                let down = is_down.then(|| "no worker that has it can be asked".to_owned());
                self.give_up(cx, &reading, reading.mishap.clone().or(down));
                continue;
            }
            if ready.is_empty() {
                holders.iter().filter(|id| runners.contains(id)).for_each(|id| cx.enlist(*id));
            }
            let load = |id: &NodeId| examinations.get(id).copied().unwrap_or(0);
            let has_room = |id: &NodeId| {
                let last = orders.get(id).and_then(|orders| orders.last());
                last.is_some_and(|last| is_open(last)) || load(id) < EXAMINATIONS_AT_ONCE
            };
            // Those that work on the job have its reference.
            let rank = |id: &NodeId| (!cx.job.workers.contains_key(id), load(id));
            let best = ready.into_iter().filter(has_room).min_by_key(rank);
            let Some(worker) = best.filter(|_| now >= reading.not_before) else {
                self.wanted.push(reading);
                continue;
            };
            let own = orders.entry(worker).or_default();
            match own.last_mut().filter(|last| is_open(last)) {
                Some(last) => last.push(reading),
                None => {
                    *examinations.entry(worker).or_default() += 1;
                    own.push(vec![reading]);
                }
            }
        }
        for (worker, own) in orders {
            cx.enlist(worker);
            for readings in own {
                let questions = readings.iter().map(|it| self.question(cx, it, worker)).collect();
                self.asked.insert(cx.cluster.examine(worker, None, questions), (worker, readings));
            }
        }
    }

    fn question(&self, cx: &Context, reading: &Reading, worker: NodeId) -> Question {
        let (place, file) = (self.places[&reading.file], self.file(reading.file));
        let ranges = std::slice::from_ref(&reading.range);
        Question::Reads(Box::new(ReadsQuestion {
            job: cx.job.id,
            name: file.name.clone(),
            source: self.locality.source(cx.cluster.replicas(), place, ranges, worker),
            file_bytes: file.bytes,
            range: reading.range.clone(),
            query: reading.query.clone(),
        }))
    }

    /// Goes on without a reading. There is a `mishap` unless the file itself is not to be had.
    fn give_up(&mut self, cx: &mut Context, reading: &Reading, mishap: Option<String>) {
        let files = self.end(reading).files().to_vec();
        if let Some(why) = mishap {
            cx.job.goal.leave_unjudged(&files.into_iter().collect());
            cx.job.warnings.add(&format!(
                "{} was compared with its sample's other files only by a sample of its reads ({why})",
                self.file(reading.file).name
            ));
        }
    }
}

/// Whether an examination takes a further question.
fn is_open(readings: &[Reading]) -> bool {
    let bytes: u64 = readings.iter().map(|it| it.range.end - it.range.start).sum();
    readings.len() < QUESTIONS_AT_ONCE && bytes < FULL_EXAMINATION_BYTES
}

impl MapStage {
    /// Begins to compare these of the job's files, unless that is under way or done.
    pub(super) fn suspect(&mut self, cx: &mut Context, suspects: Vec<Suspects>) {
        if self.inquest.as_ref().is_none_or(|inquest| inquest.nominated != suspects) {
            let numbers = suspects.iter().flat_map(|all| &all.files);
            let files = numbers.map(|file| (*file, self.locality.file(*file).clone())).collect();
            self.inquest = Some(Inquest::new(suspects, files, cx.cluster));
        }
    }

    /// Goes on with the comparisons. Returns whether none is left.
    pub(super) fn clear_suspects(&mut self, cx: &mut Context) -> bool {
        if cx.job.goal.version().is_some() && self.inquest.is_none() {
            self.inquest = Inquest::of_version(cx);
        }
        !cx.job.is_over() && self.inquest.as_mut().is_none_or(|inquest| inquest.advance(cx))
    }
}
