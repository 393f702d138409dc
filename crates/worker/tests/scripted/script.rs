//! A worker, and the leader's end of its session.

use crate::probe::Probe;
use clap::Parser;
use sluice_mapreduce::Registry;
use sluice_protocol::*;
use sluice_store::checked;
use sluice_wire::{MAX_FRAME_BYTES, Opening, Receiver, Security, Sender, framed};
use sluice_worker::Config;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, timeout};

pub const JOB: JobId = JobId(1);
pub const CLUSTER: u128 = 77;
/// Only so that a test that hangs says where.
pub const TIMEOUT: Duration = Duration::from_secs(60);

pub async fn until(what: &str, holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            sleep(Duration::from_millis(2)).await;
        }
    };
    timeout(TIMEOUT, wait).await.unwrap_or_else(|_| panic!("it never happened that {what}"));
}

#[test]
#[ignore = "this is how the workers of the other tests start their executors"]
fn executor() {
    sluice_worker::run_executor(&Registry::default().with::<Probe>()).unwrap();
    std::process::exit(0);
}

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    config: Config,
}

/// A worker whose folder `dir` lies inside its root.
pub struct Rig {
    pub root: TempDir,
    /// What its command line has beyond the usual.
    pub flags: String,
    listener: TcpListener,
    running: Option<(oneshot::Sender<()>, JoinHandle<anyhow::Result<()>>)>,
}

impl Rig {
    pub async fn start() -> Rig {
        Rig::with_threads(1).await
    }

    pub async fn with_threads(threads: u32) -> Rig {
        crate::clock::start();
        let flags = format!("--threads {threads}");
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut rig = Rig { root: TempDir::new().unwrap(), flags, listener, running: None };
        rig.restart().await;
        rig
    }

    pub async fn restart(&mut self) {
        if let Some((end, worker)) = self.running.take() {
            drop(end);
            worker.await.unwrap().unwrap();
            until("the folder is free", || {
                File::open(self.path("dir/lock")).unwrap().try_lock().is_ok()
            })
            .await;
        }
        let (root, leader) = (self.root.path().display(), self.listener.local_addr().unwrap());
        let flags = format!(
            "worker --dir {root}/dir --root {root} --root {root}/dir/inside --cluster {leader} \
             --listen 127.0.0.1:0 {}",
            self.flags
        );
        let mut config = Flags::parse_from(flags.split_whitespace()).config;
        config.executor_arguments =
            ["--exact", "script::executor", "--ignored", "--test-threads=1", "--quiet"]
                .map(String::from)
                .into();
        let (end, ended) = oneshot::channel();
        let serve =
            sluice_worker::serve_until(config, Registry::default().with::<Probe>(), async {
                _ = ended.await
            });
        self.running = Some((end, tokio::spawn(serve)));
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    /// Takes the worker's next call, and does not answer yet.
    pub async fn called(&self) -> Call {
        let (tcp, _) = timeout(TIMEOUT, self.listener.accept()).await.unwrap().unwrap();
        let (stream, _) = Security::plaintext(false).accept(tcp).await.unwrap();
        let (mut ups, mut downs) =
            framed::<Opening, FromLeader>(stream, MAX_FRAME_BYTES).await.unwrap();
        let Opening::Session(hello) = ups.recv().await.unwrap() else {
            panic!("a worker is no peer")
        };
        sluice_wire::compress(&mut ups, &mut downs).unwrap();
        Call { hello, ups: ups.retype(MAX_FRAME_BYTES), downs }
    }

    /// A session in which the job is open and cut at `m`.
    pub async fn session(&self) -> Leader {
        let leader = self.called().await.welcome(CLUSTER).await;
        leader.send(FromLeader::Open(JOB, Arc::new(Program::new("probe", "{}"))));
        leader.send(FromLeader::Plan(
            JOB,
            Arc::new(JobPlan::simple(PartitionBounds(vec![b"m".to_vec()]), 1)),
        ));
        leader
    }

    /// Writes a file, and describes mapping all of it.
    pub fn task(&self, attempt: u64, text: &str) -> MapTask {
        let path = self.path(&format!("input-{attempt}"));
        fs::write(&path, text).unwrap();
        task_over(attempt, &path)
    }

    pub fn blob(&self, id: u64) -> String {
        let file = File::open(self.path(&format!("dir/blobs/{id}"))).unwrap();
        let mut reader = checked::Reader::open(file, id).unwrap();
        let mut bytes = vec![0; reader.bytes() as usize];
        reader.read_exact_at(0, &mut bytes).unwrap();
        String::from_utf8(bytes).unwrap()
    }

    /// The files of the job whose names begin so.
    pub fn scratch_files(&self, prefix: &str) -> Vec<PathBuf> {
        let entries = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten();
        let files = entries(self.path("dir/scratch")).flat_map(|job| entries(job.path()));
        files
            .filter(|file| file.file_name().to_string_lossy().starts_with(prefix))
            .map(|file| file.path())
            .collect()
    }
}

pub fn task_over(attempt: u64, path: &Path) -> MapTask {
    let metadata = path.metadata().unwrap();
    MapTask {
        threads: 1,
        cuts: 0,
        wants_trial: false,
        is_unchecked: false,
        attempt: AttemptId(attempt),
        split: Split { file: 0, range: 0..metadata.len() },
        name: "input".into(),
        file_bytes: metadata.len(),
        source: Source::Plain(
            PlainFile { path: path.display().to_string(), stamp: Stamp::of(&metadata) },
            None,
        ),
        content: ContentId(0),
        first: None,
        likely_first: None,
        precedence: Precedence::Preemptible,
        keep: None,
    }
}

pub fn flip_a_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    bytes[2] ^= 1;
    fs::write(path, bytes).unwrap();
}

pub struct Call {
    pub hello: Hello,
    ups: Receiver<ToLeader>,
    downs: Sender<FromLeader>,
}

impl Call {
    pub async fn welcome(self, cluster: u128) -> Leader {
        let Call { hello, mut ups, mut downs } = self;
        let socket_limits = SocketLimits {
            send_buffer_bytes: 1 << 20,
            user_timeout: TIMEOUT,
            progress_every: TIMEOUT,
            reuse_delay: Duration::ZERO,
        };
        downs
            .send(&FromLeader::Welcome { cluster, term: 1, socket_limits, epoch: 0 })
            .await
            .unwrap();
        let ((orders, mut to_send), (heard, reports)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let mut connection = JoinSet::new();
        connection.spawn(async move {
            loop {
                let down = tokio::select! {
                    Some(order) = to_send.recv() => order,
                    up = ups.recv() => match up {
                        Ok(ToLeader::Heartbeat { .. }) => FromLeader::Heartbeat,
                        // These tell only that a sync or a listing is slow, as on a busy machine.
                        Ok(ToLeader::Examined(_, findings)) if findings.is_empty() => continue,
                        Ok(ToLeader::SlowSync(_) | ToLeader::Syncing(_) | ToLeader::Hashed(..)) => continue,
                        Ok(report) => { _ = heard.send(report); continue }
                        Err(_) => return,
                    },
                };
                _ = downs.send(&down).await;
            }
        });
        Leader {
            inventory: hello.worker.unwrap(),
            may_lose: None,
            lost: Vec::new(),
            orders,
            reports,
            _connection: connection,
        }
    }
}

/// Dropping it hangs up.
pub struct Leader {
    pub inventory: Inventory,
    /// The blob that the test has damaged. News of any other loss fails the test.
    pub may_lose: Option<BlobId>,
    pub lost: Vec<BlobId>,
    orders: mpsc::UnboundedSender<FromLeader>,
    reports: mpsc::UnboundedReceiver<ToLeader>,
    _connection: JoinSet<()>,
}

impl Leader {
    pub fn send(&self, order: FromLeader) {
        _ = self.orders.send(order);
    }

    /// The next report, unless the worker hangs up.
    pub async fn hear(&mut self) -> Option<ToLeader> {
        timeout(TIMEOUT, self.reports.recv()).await.expect("the worker says nothing")
    }

    /// The same, after noting the blobs that the worker says it has lost.
    async fn hear_of_work(&mut self) -> Option<ToLeader> {
        loop {
            match self.hear().await {
                Some(ToLeader::LostBlob(blob)) if self.may_lose == Some(blob) => {
                    self.lost.push(blob)
                }
                other => return other,
            }
        }
    }

    pub async fn map(&mut self, task: MapTask) -> Result<Mapped, Failure> {
        let attempt = task.attempt;
        self.send(FromLeader::Map(JOB, task));
        match self.hear_of_work().await {
            Some(ToLeader::Mapped(JOB, mapped)) if mapped.attempt == attempt => Ok(mapped),
            Some(ToLeader::Failed(JOB, task, failure)) if task == TaskId::Map(attempt) => {
                Err(failure)
            }
            other => panic!("a map was answered by {other:?}"),
        }
    }

    pub fn begin_flush(&self, id: u64, attempts: &[u64]) {
        self.send(FromLeader::Flush(
            JOB,
            MapOutputId(id),
            attempts.iter().copied().map(AttemptId).collect(),
        ));
    }

    pub async fn flush(&mut self, id: u64, attempts: &[u64]) -> Result<MapOutput, Failure> {
        self.begin_flush(id, attempts);
        match self.hear().await {
            Some(ToLeader::Flushed(JOB, map_output)) if map_output.id.0 == id => Ok(map_output),
            Some(ToLeader::Failed(JOB, TaskId::Flush(failed), failure)) if failed.0 == id => {
                Err(failure)
            }
            other => panic!("a flush was answered by {other:?}"),
        }
    }

    pub fn begin_reduce(&self, blob: u64, partition: Partition, map_outputs: &[u64]) {
        let map_outputs = map_outputs.iter().copied().map(MapOutputId).collect();
        let blob = BlobId(blob);
        let task = ReduceTask { partition, map_outputs, blob, digest: 5, ..ReduceTask::default() };
        self.send(FromLeader::Reduce(JOB, task));
    }

    pub async fn reduce(
        &mut self,
        blob: u64,
        partition: Partition,
        map_outputs: &[u64],
    ) -> Result<Part, Failure> {
        self.begin_reduce(blob, partition, map_outputs);
        match self.hear().await {
            Some(ToLeader::Reduced(JOB, part)) if part.blob.0 == blob => Ok(part),
            Some(ToLeader::Failed(JOB, TaskId::Reduce(failed), failure)) if failed.0 == blob => {
                Err(failure)
            }
            other => panic!("a reduce was answered by {other:?}"),
        }
    }

    pub async fn list(&mut self, folder: &str) -> Result<Vec<FoundFile>, String> {
        self.list_within(folder, None).await
    }

    pub async fn list_within(
        &mut self,
        folder: &str,
        shared: Option<Vec<String>>,
    ) -> Result<Vec<FoundFile>, String> {
        self.send(FromLeader::List(
            3,
            folder.into(),
            AdoptOptions::default(),
            shared,
            "ada".into(),
        ));
        let mut answer = self.hear().await;
        // One of the rig's roots exists only in the tests that make it.
        if let Some(ToLeader::Unmounted(_)) = answer {
            answer = self.hear().await;
        }
        match answer {
            Some(ToLeader::Listed(3, found)) => found,
            other => panic!("a listing was answered by {other:?}"),
        }
    }

    /// Returns once the worker has taken in every earlier order, and has had nothing to say.
    pub async fn settle(&mut self) {
        assert_eq!(self.list("no such folder").await, Ok(Vec::new()));
    }

    /// The event that ends a transfer, and the blobs that the worker said before then that it had
    /// kept.
    async fn outcome(&mut self) -> (TransferEvent, Vec<BlobId>) {
        let mut kept = Vec::new();
        loop {
            match self.hear_of_work().await {
                Some(ToLeader::Transfer(
                    _,
                    TransferEvent::Ready
                    | TransferEvent::Progress(_)
                    | TransferEvent::WaitingForDisk
                    | TransferEvent::Drained,
                )) => {}
                Some(ToLeader::Kept(blob)) => kept.push(blob),
                Some(ToLeader::Transfer(_, event)) => return (event, kept),
                other => panic!("a transfer was answered by {other:?}"),
            }
        }
    }

    fn stage(&self, receiver: &Leader, items: &[Item]) {
        let transfer = TransferId(rand::random());
        let ends = [
            (receiver, End::Receiver, None),
            (self, End::Sender, Some(receiver.inventory.address.clone())),
        ];
        for (leader, end, dial) in ends {
            let stage = Prepare {
                transfer,
                end,
                dial,
                ticket: Ticket([9; 32]),
                peer: None,
                items: items.to_vec(),
                behind: None,
                resumes: None,
                pace: None,
            };
            leader.send(FromLeader::Transfer(TransferOrder::Prepare(stage)));
            leader.send(FromLeader::Transfer(TransferOrder::Grant(
                transfer,
                sluice_wire::now() + TIMEOUT,
            )));
        }
    }

    pub async fn transfer(&self, receiver: &mut Leader, items: &[Item]) {
        self.stage(receiver, items);
        let blob =
            |item: &Item| if let Item::Blob { blob, .. } = item { Some(*blob) } else { None };
        assert_eq!(
            receiver.outcome().await,
            (TransferEvent::Stored, items.iter().filter_map(blob).collect())
        );
    }

    /// Why the sender cannot send this.
    pub async fn fail_to_transfer(&mut self, receiver: &Leader, item: Item) -> Failure {
        self.stage(receiver, &[item]);
        match self.outcome().await {
            (TransferEvent::Failed(failure), kept) if kept.is_empty() => failure,
            other => panic!("the sender says {other:?}"),
        }
    }
}
