//! `sluice-lab torture`: real processes, busy clients and random faults, held against every
//! promise.
//!
//! ```text
//! analysts ─┐
//! nemesis  ─┼─► history ─► check ─► violations
//! audit    ─┘
//! ```
//!
//! The engine is driven by its command line alone, and watched from outside: by the meter, and on
//! its disks.

mod analyst;
mod audit;
mod biobank;
mod check;
mod client;
mod corpus;
#[cfg(test)]
mod forgeries;
mod harm;
mod history;
mod nemesis;
mod nights;

use crate::rivals::Policy;
use crate::{Lab, Node, Shape, disk};
use analyst::{Analyst, paths};
use anyhow::{Result, ensure};
use check::Limits;
use client::Client;
use corpus::{Corpus, Work};
use harm::Harm;
use history::{Answer, Ask, History, Job, Recorder};
use nemesis::Nemesis;
use rand::{SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use sluice_protocol::DatasetSummary;
use sluice_protocol::units::{parse_bytes, parse_duration};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant, UNIX_EPOCH};

/// 8 Mbit/s: slow enough that faults find transfers under way, and that a small host carries many.
const PORT_RATE: u64 = 1_000_000;

/// Break a busy cluster at random, and check what its clients saw against every promise
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Fixes the input, the clients' choices and the order of the faults, but not the timing
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many faults must hit [default: one of each kind]
    #[arg(long)]
    faults: Option<usize>,
    /// Deal further faults until a full queue has refused this many jobs
    #[arg(long, default_value_t = 0)]
    refusals: usize,
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(3..))]
    workers: u16,
    /// 3 or 5
    #[arg(long, default_value_t = 3)]
    schedulers: usize,
    #[arg(long, default_value_t = 3)]
    slots: u32,
    /// Clients that work at once. There is room for the jobs of only two thirds of them
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(3..))]
    analysts: u16,
    /// Further clients, which edit data sets while their jobs read them
    // Checks edits under faults; one recorded run had 230, and no violation. No reason why it is
    // off is recorded. Give it after a change to data sets. See journal/independent-check.md.
    #[arg(long, default_value_t = 0)]
    curators: u16,
    /// Further clients, which count a changing cohort night after night. Only their jobs reuse
    /// what others have left
    // Checks reuse and first nights under faults, and found two bugs in the latter. It is off, and
    // other jobs reuse nothing, so that faults meet real maps. Give it after a change to reuse or
    // adoption. See journal/second-night.md.
    #[arg(long, default_value_t = 0)]
    nightly: u16,
    /// Further clients, whose nights run on cohort stores and deliver their changes
    // Checks appends, merges, erasures and moves under faults. It is off so that the other runs keep
    // their load. Give it after a change to the cohort store. See journal/homes.md.
    #[arg(long, default_value_t = 0)]
    biobanks: u16,
    /// Deal mostly stalling disks and crawling links, in place of the usual faults
    // Checks the promises on slow disks and links; there is no measured gain. It is off since it
    // displaces most of the usual faults. Turn it on after a change to leases or timeouts. See
    // journal/bugs/crawling-port-outlasts-the-margin.md.
    #[arg(long)]
    slowness: bool,
    /// Deal only pauses of both ends of a transfer that outlast the leader's hold on its slot
    // Checks that the ends heed their leases. It is off since each such fault takes half a minute. Turn it
    // on after a change to leases. See journal/tests-that-lost-strength.md.
    #[arg(long, conflicts_with = "slowness")]
    long_pauses: bool,
    /// Put the workers in three racks whose uplinks have one slot less than the core, and give every
    /// other one a port of two fifths of the rate
    // Checks the weighted promise on every link under faults. It is off so that the other runs keep
    // their shape. Turn it on after a change to the slot table. See journal/links.md.
    #[arg(long)]
    links: bool,
    /// Send short segments in sweeps, however few they are
    // Checks the promises of sweeps under faults. It is off since so small a cluster has none, and they would
    // displace the chains. Turn it on after a change to the slot table. See journal/sweeps.md.
    #[arg(long, conflicts_with = "nightly")]
    sweeps: bool,
    /// The room that each worker has for the pileups of earlier jobs
    #[arg(long, default_value = "1GB", value_parser = parse_bytes, value_name = "SIZE")]
    keep_limit: u64,
    /// The size of one job's input
    #[arg(long, default_value = "1MB", value_parser = parse_bytes)]
    size: u64,
    /// Do without TLS
    // Tests the unencrypted paths; no gain was measured. It is off so that what ships is tested.
    // Turn it on after a change to those paths. journal/torture.md records one such run.
    #[arg(long)]
    plaintext: bool,
    /// How long one command may take, and each step of the recovery once the faults are over
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    timeout: Duration,
    /// Keep the history and the nodes' logs in this folder
    // Keeps what explains a violation; there is no measured gain. It is off so that a run leaves no
    // files. Give it to look into one, since a seed does not fix the timing. No journal entry
    // treats it.
    #[arg(long, value_name = "DIR")]
    logs: Option<PathBuf>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// What the threads of a run share.
struct Arena {
    lab: Lab,
    corpus: Corpus,
    recorder: Recorder,
    scratch: PathBuf,
    timeout: Duration,
    jobs_begun: AtomicUsize,
    /// The harms of this run, before they are shuffled.
    deck: Vec<Harm>,
    nights_begun: AtomicUsize,
    /// When the last fault ended, and when the audit began.
    calm: OnceLock<Instant>,
    audit: OnceLock<Instant>,
}

impl Arena {
    fn is_ending(&self) -> bool {
        self.calm.get().is_some()
    }

    fn is_overdue(&self) -> bool {
        self.audit.get().or(self.calm.get()).is_some_and(|since| since.elapsed() > self.timeout)
    }

    fn next_work(&self) -> Work {
        Work::ALL[self.jobs_begun.fetch_add(1, Ordering::Relaxed) % Work::ALL.len()]
    }

    fn next_night(&self) -> Work {
        Work::Night(self.nights_begun.fetch_add(1, Ordering::Relaxed))
    }

    fn servers(&self) -> impl Iterator<Item = Node> + use<> {
        self.lab.shape().scheduler_nodes().chain(self.lab.shape().worker_nodes())
    }

    fn start_all(&self) -> Result<()> {
        self.servers().try_for_each(|node| self.lab.start_node(node))
    }

    /// Every file below this folder of a worker's disk.
    fn files_under(&self, folder: &str) -> Vec<(Node, PathBuf)> {
        let files = |worker| disk::files(&self.lab.disk(worker).join(folder));
        let held = |worker| files(worker).into_iter().map(move |(file, _)| (worker, file));
        self.lab.shape().worker_nodes().flat_map(held).collect()
    }

    /// The runs that workers keep of files in data sets. Their names say so after their format.
    fn kept_of_datasets(&self) -> Vec<(Node, PathBuf)> {
        let is_of_one = |file: &Path| Some(file.file_name()?.to_str()?.split('-').nth(1)? == "1");
        let files = self.files_under("kept").into_iter();
        files.filter(|(_, file)| is_of_one(file) == Some(true)).collect()
    }

    /// The most that any worker keeps, besides what only running jobs hold.
    fn most_kept_bytes(&self) -> u64 {
        let of_worker = |worker| {
            let folder = self.lab.disk(worker).join("kept");
            let files = disk::files(&folder).into_iter();
            files.filter(|(file, _)| file.parent() == Some(&folder)).map(|(_, bytes)| bytes).sum()
        };
        self.lab.shape().worker_nodes().map(of_worker).max().unwrap_or(0)
    }

    fn keep_logs(&self, folder: &Path) -> Result<()> {
        fs::create_dir_all(folder)?;
        fs::write(folder.join("history.json"), serde_json::to_vec(&*self.recorder.history())?)?;
        for node in self.servers() {
            fs::copy(self.lab.log(node), folder.join(format!("{node}.log")))?;
        }
        Ok(fs::write(folder.join("transfers.json"), serde_json::to_vec(&self.lab.transfers()?)?)?)
    }
}

impl Options {
    /// Runs the test, and prints what it found. Fails if a promise was broken, or if too little
    /// happened.
    pub fn run(self) -> Result<ExitCode> {
        ensure!([3, 5].contains(&self.schedulers), "give 3 or 5 schedulers");
        let scratch = tempfile::Builder::new().prefix("sluice-torture-").tempdir()?;
        let arena = self.build(&scratch.path().canonicalize()?)?;
        let ran = self.play(&arena);
        self.logs.iter().try_for_each(|folder| arena.keep_logs(folder)).and(ran)?;

        let history = arena.recorder.history();
        let limits = Limits {
            slots: self.slots,
            running: self.running(),
            servers: arena.servers().count(),
            kept_bytes: self.keep_limit,
        };
        let violations = check::check(&history, limits);
        violations.iter().for_each(|violation| eprintln!("{violation}"));
        let figures = self.figures(&history, &violations);
        if self.json {
            println!("{figures}");
        } else {
            figures
                .as_object()
                .into_iter()
                .flatten()
                .for_each(|(name, value)| println!("{name:<26}{value}"));
        }
        ensure!(
            violations.is_empty(),
            "promises were broken; --logs DIR keeps the history and the logs"
        );
        ensure!(
            self.is_enough(&history),
            "too few faults hit, or some kind of job was never committed"
        );
        Ok(ExitCode::SUCCESS)
    }

    fn faults(&self) -> usize {
        self.faults.unwrap_or_else(|| self.deck().len())
    }

    fn deck(&self) -> Vec<Harm> {
        if self.slowness {
            Harm::slow_deck()
        } else if self.long_pauses {
            Harm::long_pauses()
        } else {
            Harm::deck(self.nightly > 0)
        }
    }

    fn running(&self) -> usize {
        usize::from(self.analysts).div_ceil(2)
    }

    fn build(&self, scratch: &Path) -> Result<Arena> {
        let corpus = Corpus::generate(&scratch.join("input"), self.size, self.seed)?;
        let mut history = History::default();
        for work in Work::ALL.into_iter().filter(|work| *work != Work::Doomed) {
            let (input, output) = (paths(corpus.files(work)), scratch.join(Corpus::folder(work)));
            history.outputs.insert(work, corpus.run_here(work, &input, &output)?);
        }
        let mut shape = Shape::new(self.workers.into(), self.slots, PORT_RATE);
        for (worker, speed) in shape.workers.iter_mut().zip([1, 2, 4].into_iter().cycle()) {
            (worker.read_rate, worker.memory_bytes) = (Some(speed * PORT_RATE), Some(128 << 20));
        }
        // After the analysts' clients come the hauler's, the nemesis's own, the curators', the
        // nightly ones and the biobanks'.
        (shape.schedulers, shape.clients) = (
            self.schedulers,
            usize::from(self.analysts + self.curators + self.nightly + self.biobanks) + 2,
        );
        shape.tls = !self.plaintext;
        if self.links {
            shape.racks = 3.try_into().ok();
            shape.uplink_slots = (self.slots.max(2) - 1).try_into().ok();
            for worker in shape.workers.iter_mut().step_by(2) {
                worker.port_rate = Some(PORT_RATE * 2 / 5);
            }
        }
        if self.nightly == 0 {
            // The analysts' jobs mix Sluice's strategy with its rivals, which the shipped scheduler
            // lacks. Runs with nights test that one.
            let policy = if self.sweeps { Policy::Sweeps } else { Policy::Planned };
            shape.scheduler_program = Some(policy.scheduler()?);
        }
        let queued = usize::from(self.analysts).div_ceil(6);
        shape.scheduler_flags =
            vec![format!("--max-running={}", self.running()), format!("--max-queued={queued}")];
        if self.nightly > 0 {
            shape.scheduler_flags.push(format!("--expect-workers={}", self.workers));
        }
        shape.worker_flags.push(format!("--keep-limit={}", self.keep_limit));
        let lab = Lab::start(&scratch.join("lab"), shape)?;
        corpus.lay_out(&lab)?;
        history.began_unix_s = UNIX_EPOCH.elapsed()?.as_secs_f64();
        Ok(Arena {
            lab,
            corpus,
            recorder: Recorder::new(history),
            scratch: scratch.into(),
            timeout: self.timeout,
            jobs_begun: AtomicUsize::new(0),
            deck: self.deck(),
            nights_begun: AtomicUsize::new(0),
            calm: OnceLock::new(),
            audit: OnceLock::new(),
        })
    }

    fn play(&self, arena: &Arena) -> Result<()> {
        arena.start_all()?;
        arena.lab.await_workers(self.workers.into())?;
        let mut random = StdRng::seed_from_u64(self.seed);
        let mut role =
            |number| (Client { arena, node: Node::Client(number) }, StdRng::from_rng(&mut random));
        let [(hauler, hauler_random), (own_client, own_random)] =
            [0, 1].map(|n| role(usize::from(self.analysts) + n));
        std::thread::scope(|scope| {
            let analysts = (0..self.analysts.into())
                .map(&mut role)
                .map(|(client, random)| Analyst::new(client, random));
            let mut analysts: Vec<_> =
                analysts.map(|analyst| scope.spawn(|| analyst.work())).collect();
            analysts.push(scope.spawn(move || Analyst::new(hauler, hauler_random).haul()));
            for place in 0..self.curators + self.nightly + self.biobanks {
                let (client, random) = role(usize::from(self.analysts + 2 + place));
                let life = match place.checked_sub(self.curators) {
                    None => Analyst::curate,
                    Some(place) if place < self.nightly => Analyst::count_nightly,
                    Some(_) => Analyst::keep_biobank,
                };
                analysts.push(scope.spawn(move || life(Analyst::new(client, random))));
            }
            let mut nemesis = Nemesis::new(own_client, own_random);
            // A cluster that gets nothing done must not keep the test going for ever.
            let mut rounds = (0..self.faults() + 30).take_while(|_| {
                let history = arena.recorder.history();
                !self.is_enough(&history) || history.refused_as_busy() < self.refusals
            });
            let harmed = rounds.try_for_each(|_| nemesis.round());
            arena.calm.get_or_init(Instant::now);
            analysts
                .into_iter()
                .try_for_each(|analyst| analyst.join().expect("it does not panic"))
                .and(harmed)
        })?;
        arena.audit.get_or_init(Instant::now);
        let remains = audit::audit(own_client)?;
        arena.recorder.history().remains = remains;
        Ok(())
    }

    fn is_enough(&self, history: &History) -> bool {
        let committed = history.committed();
        history.blows.iter().filter(|blow| blow.hit).count() >= self.faults()
            && Work::ALL.iter().all(|work| *work == Work::Doomed || committed.contains(work))
    }

    fn figures(&self, history: &History, violations: &[String]) -> Value {
        let answers = || history.calls.iter().map(|call| &call.answer);
        let nodes = || {
            answers()
                .filter_map(|it| if let Answer::Nodes(nodes) = it { Some(nodes) } else { None })
        };
        let repaired: BTreeMap<_, _> =
            nodes().map(|nodes| (nodes.term, nodes.repaired_bytes)).collect();
        let count_jobs = |test: fn(&Job) -> bool| {
            let jobs = answers().flat_map(Answer::jobs).filter(|job| test(job));
            BTreeSet::from_iter(jobs.map(|job| job.id)).len()
        };
        let datasets = |test: fn(&DatasetSummary) -> bool| {
            let listed =
                answers().flat_map(|it| if let Answer::Catalog(all) = it { &all[..] } else { &[] });
            BTreeSet::from_iter(listed.filter(|set| test(set)).map(|set| &set.name)).len()
        };
        let (hit, missed): (Vec<_>, Vec<_>) = history.blows.iter().partition(|blow| blow.hit);
        let (nights, others): (Vec<_>, Vec<_>) =
            history.committed().into_iter().partition(|work| matches!(work, Work::Night(_)));
        json!({
            "seed": self.seed, "workers": self.workers, "schedulers": self.schedulers,
            "tls": !self.plaintext,
            "jobs": history.states().len(), "faults": hit.len(), "violations": violations.len(),
            "broken": violations[..violations.len().min(20)],
            "wall_s": history.calls.last().map(|call| call.span.end.round()),
            "slots": self.slots, "peak_transfers": history.remains.peak_transfers,
            "peak_unweighted": history.remains.peak_unweighted,
            "busiest_uplink": history.remains.busiest_uplink,
            "cues": history.remains.hand_offs, "swept_transfers": history.remains.swept_transfers,
            "faults_by_kind": count_each(hit.iter().map(|blow| blow.harm)),
            "faults_missed": missed.len(),
            "jobs_by_end": count_each(history.states().into_values()),
            "committed": count_each(others), "nights": nights.len(),
            "edits": history.calls.iter().filter(|call| matches!((&call.ask, &call.answer), (Ask::Edit { .. }, Answer::Done))).count(),
            "calls": history.calls.len(),
            "folders_compared": history.calls.iter().filter(|call| call.folder.is_some()).count(),
            "unknown_outcomes": answers().filter(|it| matches!(it, Answer::Unknown(_))).count(),
            "refused_as_busy": history.refused_as_busy(),
            "leaders_seen": repaired.len(), "repaired_bytes_seen": repaired.values().sum::<u64>(),
            "jobs_remapped": count_jobs(|job| job.remapped_bytes > 0),
            "jobs_on_a_base": count_jobs(|job| job.has_base),
            "jobs_reusing": count_jobs(|job| job.reused_bytes > 0),
            "jobs_reusing_and_remapped": count_jobs(|job| job.reused_bytes > 0 && job.remapped_bytes > 0),
            "most_kept_bytes": history.most_kept_bytes, "most_kept_of_datasets": history.most_kept_of_datasets,
            "first_nights": datasets(|set| set.name.starts_with(history::UNSEEN)),
            "versions": datasets(|set| set.version.is_some()),
            "stores_erasing": datasets(|set| set.stores.iter().any(|store| store.files_to_erase > 0)),
            "stores_moving": datasets(|set| set.stores.iter().any(|store| store.moving_ranges > 0)),
            "differences_reported": datasets(|set| set.differing_files > 0),
            "jobs_staged": count_jobs(|job| job.is_staged),
            "jobs_staged_and_remapped": count_jobs(|job| job.is_staged && job.remapped_bytes > 0),
        })
    }
}

fn count_each(items: impl IntoIterator<Item = impl std::fmt::Debug>) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    items
        .into_iter()
        .for_each(|item| *counts.entry(format!("{item:?}").to_lowercase()).or_default() += 1);
    counts
}
