//! The worker's process: it starts up, then keeps a session with whichever scheduler leads, for
//! ever.

use super::wipe::wipe;
use crate::budget::{Budget, tune_allocator};
use crate::disk::kept::KeptFolder;
use crate::disk::remembered::{MEMOS_FILE, Remembered, voids_runs_by_path};
use crate::export::Exports;
use crate::files::doubts;
use crate::input::list::{Listing, Listings};
use crate::input::range_hashing;
use crate::input::unproved::UnprovedCopies;
use crate::input::watch::watch_copies;
use crate::item_store::WorkerItemStore;
use crate::pool::Pool;
use crate::session::schedulers::Schedulers;
use crate::session::sync_timer::{self, SyncTimer};
use crate::tasks;
use crate::upkeep::scrub::{self, SCRUB_EVERY, SCRUB_PAUSE};
use crate::upkeep::{disks, kept_runs};
use crate::worker::Worker;
use crate::{Config, input::examination, session::speed};
use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use sluice_exchange::Exchange;
use sluice_mapreduce::{Host, Registry};
use sluice_protocol::encoding;
use sluice_protocol::{
    FromLeader, Hello, Inventory, Memo, PROGRESS_INTERVAL, STOP_TIMEOUT, STORE_MEMOS_TIMEOUT,
    ToLeader,
};
use sluice_store::{Health, Store};
use sluice_wire::{Dialer, Security, Session};
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::{Arc, Barrier};
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, MissedTickBehavior, interval, interval_at, sleep};

/// The delay between tries to connect grows with the outage. Workers are thus back soon after an
/// election, and cost little during a long outage.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// Each thread keeps some memory of its own, and a disk gains nothing from more.
const MAX_DISK_THREADS: usize = 32;
const MIN_DISK_THREADS: usize = 4;
const MEASURE_ROOM_EVERY: Duration = Duration::from_secs(2);
/// A mount may come up a little after the worker.
const FIRST_SWEEP_AFTER: Duration = Duration::from_secs(10);
/// How long a worker that is told to end waits for its tasks to stop.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

/// Runs a worker until SIGTERM or SIGINT. It fails only at the start.
pub fn serve(config: Config, registry: Registry) -> anyhow::Result<()> {
    tune_allocator(config.memory);
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(MAX_DISK_THREADS)
        .thread_keep_alive(Duration::from_secs(u32::MAX.into()))
        .enable_all()
        .build()?;
    // With these in hand, work waits for a thread if the machine can start no more. Tokio would panic.
    let started = Arc::new(Barrier::new(MIN_DISK_THREADS));
    for started in vec![started; MIN_DISK_THREADS] {
        runtime.spawn_blocking(move || started.wait());
    }
    let served = runtime.block_on(async {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let signalled = async {
            tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} }
        };
        serve_until(config, registry, signalled).await
    });
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    served
}

/// Runs a worker on the caller's runtime until `end`, and then until it has passed its work on.
pub async fn serve_until(
    config: Config,
    registry: Registry,
    end: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let mut node = Node::start(config, registry)?;
    let (worker, exchange, exports) =
        (node.worker.clone(), node.exchange.clone(), node.exports.clone());
    let hashing = node.unproved.clone().hash(worker.clone(), exchange.clone());
    let doubted = Remembered::open(&worker.store, "sluice-doubts", encoding::decode);
    let saving = doubts::carry_on(doubted.held(), move |now| doubted.change(|held| *held = now));
    let is_stopping = node.is_stopping.clone();
    let ending = async {
        end.await;
        is_stopping.send_replace(true);
        sleep(STOP_TIMEOUT).await;
    };
    tokio::select! {
        never = saving => match never {},
        never = hashing => match never {},
        () = node.keep_in_session() => {}
        never = scrub::scrub(&worker, &exchange, &exports) => match never {},
        never = scrub::time_reads(&worker.store) => match never {},
        never = scrub::read_interrupted(&worker, &exchange, &exports) => match never {},
        never = scrub::read_damaged_again(&worker.store) => match never {},
        never = disks::tend_all(&worker) => match never {},
        never = sweep_kept(&worker) => match never {},
        never = watch_copies(&worker) => match never {},
        never = watch_mounts(&worker) => match never {},
        () = ending => {}
    }
    node.end_all_work().await;
    // No leader may have been there to order it.
    if node.config.compute_only
        && let Err(error) = tokio::time::timeout(STOP_TIMEOUT, wipe(&worker))
            .await
            .unwrap_or_else(|late| Err(late.into()))
    {
        tracing::error!(%error, "cannot delete all pileups; erase the worker's folder");
    }
    let hashes = worker.hashes.clone();
    _ = tokio::time::timeout(SHUTDOWN_TIMEOUT, spawn_blocking(move || hashes.hand_on())).await;
    Ok(())
}

struct Node {
    config: Config,
    name: String,
    machine: String,
    listening: SocketAddr,
    speed: f64,
    worker: Arc<Worker>,
    dialer: Dialer,
    schedulers: Schedulers,
    security: Security,
    memos: Remembered<Memo>,
    epochs: Remembered<u64>,
    exchange: Arc<Exchange>,
    /// The listings that were ordered in this session.
    listings: Listings,
    unproved: Arc<UnprovedCopies>,
    exports: Exports,
    sync_timer: SyncTimer,
    is_stopping: watch::Sender<bool>,
}

impl Node {
    fn start(config: Config, registry: Registry) -> anyhow::Result<Node> {
        // Merges open many files. Where the limit cannot be raised, a task that meets it says so.
        let files = getrlimit(Resource::Nofile).maximum;
        let _ = setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files });

        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let budget = Budget::new(config.memory, config.threads.map_or(cores, usize::from))?;
        let security = config.security.load()?;
        let store = Store::open_all(&config.dirs)?;
        let mut runs = Vec::new();
        for volume in store.volumes() {
            let root = volume.root();
            match security.keep_revocations_in(root).and_then(|()| disks::take_up(volume)) {
                Ok(found) => runs.extend(found),
                Err(error) if store.sound().len() > 1 => {
                    store.set_health(volume, Health::Failing);
                    tracing::error!(folder = %root.display(), %error, "going on without a disk")
                }
                Err(error) => return Err(error).context(format!("cannot use {}", root.display())),
            }
        }
        security.save_revocations();
        let listener = security.listen(config.listen(&security))?;
        let listening = listener.local_addr()?;
        let host = Host {
            roots: config.roots.clone(),
            private: config
                .security
                .credential
                .iter()
                .chain(&config.dirs)
                .chain(&config.private)
                .cloned()
                .collect(),
            allow_programs: config.allow_stream,
            budget: Some(budget.for_host()),
            ..Host::default()
        };
        let pool = Pool::new(budget, config.executor_arguments.clone());
        let folder = KeptFolder::new(&store);
        let worker = Arc::new(Worker::new(
            store,
            folder,
            (pool, tasks::run),
            registry,
            host,
            budget,
            &config,
        ));
        worker.open_caches().context("cannot use the folder `cache` in --dir")?;
        kept_runs::adopt(&worker, runs);
        scrub::report_changes(&worker);
        let machine = config.machine();
        let name =
            config.name(&security)?.unwrap_or_else(|| format!("{machine}:{}", listening.port()));
        tracing::info!(name, %listening, threads = budget.threads, "the worker has started");
        Ok(Node {
            speed: speed::calibrate(budget.threads.min(cores)),
            dialer: Dialer::new(config.cluster.clone(), security.clone()),
            schedulers: Schedulers {
                given: config.cluster.clone(),
                learnt: Remembered::open(&worker.store, "sluice-schedulers", encoding::decode),
            },
            security: security.clone(),
            memos: Remembered::open(&worker.store, MEMOS_FILE, sluice_migrations::memos),
            epochs: Remembered::open(&worker.store, "sluice-epochs", encoding::decode),
            exchange: Arc::new(Exchange::new(
                security,
                Arc::new(WorkerItemStore(worker.clone())),
                Some(listener),
            )),
            exports: Exports::new(&worker.store, budget.threads, config.memory),
            config,
            name,
            machine,
            listening,
            sync_timer: SyncTimer::new(&worker.store),
            worker,
            listings: Listings::default(),
            unproved: Arc::default(),
            is_stopping: watch::Sender::new(false),
        })
    }

    /// Returns once the worker is stopping, and has no session.
    async fn keep_in_session(&mut self) {
        let (mut outage_began, mut last_error) = (Instant::now(), String::new());
        let (mut pause, mut is_stopping) = (Duration::ZERO, self.is_stopping.subscribe());
        loop {
            let connected = tokio::select! {
                biased;
                _ = is_stopping.wait_for(|is_stopping| *is_stopping) => return,
                connected = async { sleep(pause).await; self.connect().await } => connected,
            };
            let error = match connected {
                Ok(session) => {
                    let Err(error) = self.follow(session).await;
                    outage_began = Instant::now();
                    last_error.clear();
                    error
                }
                Err(error) => error,
            };
            self.exchange.detach();
            self.listings.stop_all();
            self.exports.stop_all();
            self.worker.selections.forget_all();
            self.worker.detach();
            if error.to_string() != last_error && !*self.is_stopping.borrow() {
                last_error = error.to_string();
                tracing::warn!(%error, "no session with a leader; trying again");
            }
            // Try again even after a refusal. Its cause may be fixed at the scheduler, and then
            // nobody has to restart a thousand workers.
            let usual = match error.kind() {
                ErrorKind::PermissionDenied => MAX_RETRY_DELAY,
                _ => (outage_began.elapsed() / 20).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY),
            };
            pause = usual.mul_f64(rand::random_range(0.75..1.5));
        }
    }

    async fn connect(&mut self) -> io::Result<Session> {
        self.worker.scrub_watch.check()?;
        let schedulers = self.schedulers.addresses();
        let address = self.config.advertise(self.listening, &schedulers).await?;
        self.dialer.set_schedulers(schedulers);
        let store = self.worker.store.clone();
        let free_bytes = kept_runs::measure_room(&self.worker, self.config.keep_limit);
        let hello = || {
            let held = self.worker.update(|state| state.take_inventory(&store));
            let (threads, speed) = (self.worker.budget.threads as u32, self.speed);
            Hello {
                name: self.name.clone(),
                machine: self.machine.clone(),
                cluster: store.cluster(),
                clock: sluice_wire::now(),
                worker: Some(Inventory {
                    address,
                    rack: self.config.rack.clone(),
                    port_rate: self.config.port_rate,
                    unfinished: self.exchange.unfinished(),
                    kernel: self.config.kernel(),
                    threads,
                    speed,
                    free_bytes,
                    failed_disks: store.failed_disks() as u32,
                    damaged: store.damaged(),
                    revisions: self.worker.registry.revisions_on(&self.worker.host_for_jobs()),
                    memos: self.memos.held(),
                    trash: store.trashed(),
                    epochs: self.epochs.held(),
                    labels: store.labels(),
                    is_compute_only: self.config.compute_only,
                    ..held
                }),
            }
        };
        let session = self.dialer.open(hello).await?;
        let cluster = session.cluster;
        if !store.has_joined(cluster) {
            let joined = spawn_blocking(move || store.join(cluster)).await?;
            joined.map_err(|error| io::Error::new(ErrorKind::PermissionDenied, error))?;
        }
        self.epochs.note(session.epoch);
        // If this fails or is slow, the first blob does it again.
        let store = self.worker.store.clone();
        spawn_blocking(move || store.sync_membership());
        Ok(session)
    }

    async fn follow(&mut self, mut session: Session) -> io::Result<Infallible> {
        tracing::info!(leader = session.leader, term = session.term, "in session");
        self.worker.attach(session.uplink());
        self.exchange.attach(session.uplink(), session.socket_limits);
        let mut measure = interval(MEASURE_ROOM_EVERY);
        measure.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut renew = interval(session.socket_limits.progress_every);
        renew.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut sync_tick = interval(sync_timer::TICK);
        sync_tick.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut watch = interval_at(Instant::now() + PROGRESS_INTERVAL, PROGRESS_INTERVAL);
        watch.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let storage_slots = self.worker.storage_slots.clone();
        let (mut is_stopping, mut has_said_so) = (self.is_stopping.subscribe(), false);
        loop {
            tokio::select! {
                true = async { is_stopping.wait_for(|is_stopping| *is_stopping).await.is_ok() }, if !has_said_so => {
                    tracing::info!("stopping, once the leader has taken its work back");
                    session.uplink().send(ToLeader::Stopping);
                    has_said_so = true;
                }
                _ = renew.tick(), if storage_slots.is_behind_switch() => storage_slots.renew(),
                () = self.worker.disks_changed.notified() => {
                    self.follow_disks();
                    return Err(io::Error::other("a disk has failed or returned"));
                }
                order = session.recv() => match order? {
                    FromLeader::Wipe => return self.wipe_and_leave(session).await,
                    order => self.obey(order, &session)?,
                },
                _ = measure.tick() => {
                    self.worker.scrub_watch.check()?;
                    session.set_free_bytes(kept_runs::measure_room(&self.worker, self.config.keep_limit));
                    self.exports.trim_renderings(&self.worker.store);
                }
                _ = watch.tick() => for job in self.worker.pool.advancing_jobs() {
                    self.worker.report(ToLeader::Progress(job));
                },
                _ = sync_tick.tick() => {
                    self.time_syncs(&session);
                    self.worker.pool.tick();
                }
            }
        }
    }

    async fn end_all_work(&mut self) {
        self.exchange.detach();
        self.exports.stop_all();
        self.worker.close_all_jobs();
        let began = Instant::now();
        while !self.worker.pool.is_idle() && began.elapsed() < SHUTDOWN_TIMEOUT {
            sleep(SHUTDOWN_TIMEOUT / 100).await;
        }
    }

    /// It obeys no further order, since that might leave something new on its disks.
    async fn wipe_and_leave(&mut self, mut session: Session) -> io::Result<Infallible> {
        self.end_all_work().await;
        wipe(&self.worker).await?;
        session.uplink().send(ToLeader::Wiped);
        loop {
            if let FromLeader::Goodbye(why) = session.recv().await? {
                return Err(io::Error::other(format!("the leader ended the session: {why}")));
            }
        }
    }

    fn follow_disks(&mut self) {
        let old = std::mem::replace(&mut self.sync_timer, SyncTimer::new(&self.worker.store));
        // Even closing a file may wait for its disk.
        tokio::task::spawn_blocking(|| drop(old));
        for volume in self.worker.store.sound() {
            // Without this file, the others and the leader still have the revocations.
            _ = self.security.keep_revocations_in(volume.root());
        }
        self.security.save_revocations();
        self.memos.save_again();
        self.epochs.save_again();
        doubts::save_again();
        self.schedulers.learnt.save_again();
    }

    fn time_syncs(&mut self, session: &Session) {
        let has_jobs = self.worker.update(|state| state.jobs().next().is_some());
        if let Some(took) = self.sync_timer.tick(has_jobs || self.listings.is_any_running()) {
            session.uplink().send(ToLeader::SlowSync(took));
        }
    }

    fn obey(&mut self, order: FromLeader, session: &Session) -> io::Result<()> {
        let worker = &self.worker;
        match order {
            FromLeader::Loan(number, answer) => worker.storage_slots.answered(number, answer),
            FromLeader::Export(order) => {
                self.exports.start(worker.clone(), *order, session.uplink())
            }
            FromLeader::Label(labelled) => worker.store.expect(labelled),
            FromLeader::Delivered(part) => self.exports.drop_renderings_of(part),
            FromLeader::StopExport(number) => self.exports.stop(number),
            FromLeader::Transfer(order) if worker.storage_slots.obey(&order) => {}
            FromLeader::Transfer(order) => self.exchange.order(order),
            FromLeader::List(number, folder, options, folders, user) => {
                let (host, worker) = (worker.host.confined_to(&folders), worker.clone());
                let listing = Listing { number, folder, options, host, worker };
                // The number means nothing outside this session, so the answer bypasses the outbox.
                self.listings.start(listing, &user, session.uplink());
            }
            FromLeader::Storage(storage) => {
                worker.mounts.expect(storage);
                let worker = worker.clone();
                spawn_blocking(move || report_mounts(&worker));
            }
            FromLeader::StopList(number) => self.listings.stop(number),
            FromLeader::Hash(copies) => self.unproved.add(copies),
            FromLeader::HashRanges(ranges) => range_hashing::add(worker, ranges),
            FromLeader::Examine(asked) => {
                tokio::spawn(examination::answer(worker.clone(), asked, session.uplink()));
            }
            FromLeader::ReadBlobs((number, blobs)) => {
                let (store, uplink) = (worker.store.clone(), session.uplink());
                spawn_blocking(move || {
                    uplink.send(ToLeader::BlobsRead((number, scrub::sound_among(&store, blobs))))
                });
            }
            FromLeader::DropDamaged(blobs) => {
                let store = worker.store.clone();
                spawn_blocking(move || store.drop_damaged(&blobs));
            }
            FromLeader::AskAbout(blob) if !worker.store.contains(blob) => {
                let (store, uplink) = (worker.store.clone(), session.uplink());
                spawn_blocking(move || {
                    if !store.volumes().iter().any(|volume| volume.has_remains(blob)) {
                        uplink.send(ToLeader::NoRemains(blob));
                    }
                });
            }
            FromLeader::Schedulers(addresses) => self.schedulers.learn(addresses),
            FromLeader::Memos(more) => {
                if more.iter().any(voids_runs_by_path) {
                    worker.update(|state| state.drop_kept_by_path());
                }
                self.memos.add(more.to_vec())
            }
            FromLeader::StoreMemos(number) => {
                let (stored, uplink) = (self.memos.stored(), session.uplink());
                tokio::spawn(async move {
                    if let Ok(Ok(())) = tokio::time::timeout(STORE_MEMOS_TIMEOUT, stored).await {
                        uplink.send(ToLeader::MemosStored(number));
                    }
                });
            }
            FromLeader::Revoked(revoked) => _ = self.security.revoke(revoked),
            FromLeader::Recover(blobs) => _ = spawn_blocking(worker.store.recover(blobs)),
            FromLeader::Attach(file) => worker.arrivals.add(file),
            FromLeader::Goodbye(why) => {
                return Err(io::Error::other(format!("the leader ended the session: {why}")));
            }
            order => {
                worker.update(|state| state.obey(order, &worker.store)).map_err(io::Error::other)?
            }
        }
        Ok(())
    }
}

/// A mount may come after the worker has started, and be gone again before anything is adopted from it.
async fn watch_mounts(worker: &Arc<Worker>) -> Infallible {
    loop {
        sleep(Duration::from_secs(5)).await;
        let worker = worker.clone();
        _ = spawn_blocking(move || report_mounts(&worker)).await;
    }
}

fn report_mounts(worker: &Arc<Worker>) {
    if let Some(storage) = worker.mounts.news(&worker.host) {
        worker.report(ToLeader::Storage(storage));
    }
}

/// Looks now and then for kept runs whose files are gone.
async fn sweep_kept(worker: &Arc<Worker>) -> Infallible {
    sleep(FIRST_SWEEP_AFTER).await;
    loop {
        while !worker.pool.is_idle() {
            sleep(SCRUB_EVERY).await;
        }
        let worker = worker.clone();
        _ = spawn_blocking(move || {
            kept_runs::drop_orphans(&worker);
            worker.hashes.folder.remove_unused();
        })
        .await;
        sleep(SCRUB_PAUSE.mul_f64(rand::random_range(0.5..1.0))).await;
    }
}
