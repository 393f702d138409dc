//! Members with real disks and sockets. Each has its own runtime, so that it can be stopped dead,
//! and every pair talks through a relay that can swallow their traffic.

use serde::{Deserialize, Serialize};
use sluice_consensus::{Config, History, LeaderEvent, Member, MemberId, Proposer, State};
use sluice_protocol::encoding::Versions;
use sluice_wire::{Opening, Security, framed_with};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, io, thread};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};

/// Long enough for two elections: what has not happened by then is taken not to happen.
pub const A_WHILE: Duration = Duration::from_secs(5);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Diary(Vec<String>);

impl Diary {
    pub fn has(&self, line: &str) -> bool {
        self.0.iter().any(|it| it == line)
    }
}

impl State for Diary {
    type Change = String;

    fn apply(&mut self, line: &String) {
        self.0.push(line.clone());
    }

    /// The lines "origin N..." and "start N" make it. As in the real state, one change sets the
    /// whole origin: a follower would take a leader whose origin had grown for a foreign one.
    fn replay(&mut self, version: u8, batch: &[u8]) -> std::io::Result<()> {
        let batch: Vec<Self::Change> = sluice_protocol::encoding::decode(version, batch)?;
        batch.iter().for_each(|change| self.apply(change));
        Ok(())
    }

    fn migrate(version: u8, snapshot: &[u8]) -> std::io::Result<(Self, Vec<u8>)> {
        sluice_protocol::encoding::decode(version, snapshot)
    }

    fn history(&self) -> History {
        let marks = |kind| {
            let lines = self.0.iter().filter_map(move |it| it.strip_prefix(kind));
            lines.flat_map(|it| it.split(' ')).filter_map(|it| it.parse().ok())
        };
        History {
            origin: marks("origin ").map(u128::from).collect(),
            starts: marks("start ").collect::<Vec<u64>>(),
        }
    }

    fn epoch(&self) -> Option<u64> {
        self.0.iter().rev().find_map(|it| it.strip_prefix("epoch ")?.parse().ok())
    }
}

struct Leadership {
    term: u64,
    diary: Diary,
    proposer: Proposer<Diary>,
}

#[derive(Default)]
struct Seen {
    leadership: Option<Leadership>,
    failure: Option<String>,
}

/// What one term began with or was told is committed, in order.
pub struct Record {
    pub term: u64,
    pub lines: Vec<String>,
}

pub struct Running {
    _runtime: Runtime,
    pub address: SocketAddr,
    pub member: Arc<Member<Diary>>,
    seen: Arc<Mutex<Seen>>,
}

impl Running {
    pub fn failure(&self) -> Option<String> {
        self.seen.lock().unwrap().failure.clone()
    }
}

#[derive(Default)]
struct Network {
    listening: BTreeMap<MemberId, SocketAddr>,
    cut_off: BTreeSet<MemberId>,
    /// The members whose connections carry no large message.
    narrow: BTreeSet<MemberId>,
    /// The bytes a second that each connection carries, if they are limited.
    rate: Option<u32>,
}

pub struct Cluster {
    running: BTreeMap<MemberId, Running>,
    ids: Vec<MemberId>,
    relays: BTreeMap<(MemberId, MemberId), String>,
    network: Arc<Mutex<Network>>,
    /// One for every term of leadership there has been.
    pub records: Arc<Mutex<Vec<Record>>>,
    _relay_runtime: Runtime,
    folder: tempfile::TempDir,
}

/// Waits for something that must happen. The limit only turns a hang into a failure.
pub fn eventually<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = probe() {
            return found;
        }
        assert!(start.elapsed() < Duration::from_secs(90), "this never happened: {what}");
        thread::sleep(Duration::from_millis(5));
    }
}

fn runtime() -> Runtime {
    Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap()
}

impl Cluster {
    pub fn started(size: u64) -> Cluster {
        let (relay_runtime, network) = (runtime(), Arc::default());
        let ids: Vec<_> = (1..=size).collect();
        let mut relays = BTreeMap::new();
        for link in ids.iter().flat_map(|&from| ids.iter().map(move |&to| (from, to))) {
            let listener = relay_runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
            relays.insert(link, listener.local_addr().unwrap().to_string());
            relay_runtime.spawn(relay(listener, link, Arc::clone(&network)));
        }
        let (folder, running, records) =
            (tempfile::tempdir().unwrap(), BTreeMap::new(), Arc::default());
        let mut cluster = Cluster {
            running,
            ids,
            relays,
            network,
            records,
            _relay_runtime: relay_runtime,
            folder,
        };
        (1..=size).for_each(|id| cluster.start(id));
        cluster
    }

    pub fn start(&mut self, id: MemberId) {
        self.start_with(id, |_, _| {});
    }

    /// Starts a member whose settings have been adjusted by one who knows where it listens.
    pub fn start_with(&mut self, id: MemberId, adjust: impl FnOnce(&mut Config, SocketAddr)) {
        let running = self.launch(id, adjust);
        self.network.lock().unwrap().listening.insert(id, running.address);
        self.running.insert(id, running);
    }

    /// The same, but the others are not told of it.
    pub fn launch(&self, id: MemberId, adjust: impl FnOnce(&mut Config, SocketAddr)) -> Running {
        let runtime = runtime();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap();
        let mut config = self.config(id);
        adjust(&mut config, address);
        let versions = config.versions;
        let (member, seen) = (Arc::new(Member::open(config).unwrap()), Arc::default());
        runtime.spawn(answer(listener, member.clone(), versions));
        runtime.spawn(lead(member.clone(), Arc::clone(&seen), self.records.clone()));
        Running { _runtime: runtime, address, member, seen }
    }

    pub fn config(&self, id: MemberId) -> Config {
        Config {
            id,
            members: self.ids.iter().map(|&to| (to, self.relays[&(id, to)].clone())).collect(),
            folder: self.folder.path().join(id.to_string()),
            security: Security::plaintext(false),
            presume_lost: BTreeSet::new(),
            force_join: false,
            versions: Versions::SUPPORTED,
        }
    }

    /// Where a member listens, behind the relays.
    pub fn address(&self, id: MemberId) -> String {
        self.running[&id].address.to_string()
    }

    /// Where one member would send a caller who looks for another.
    pub fn address_named_by(&self, asked: MemberId, sought: MemberId) -> String {
        let members = self.running[&asked].member.status().members;
        members.into_iter().find(|member| member.id == sought).unwrap().address
    }

    pub fn kill(&mut self, id: MemberId) {
        self.forget_address(id);
        self.running.remove(&id);
    }

    /// Makes the address that the others were given for this member lead nowhere.
    pub fn forget_address(&self, id: MemberId) {
        self.network.lock().unwrap().listening.remove(&id);
    }

    pub fn cut_off(&self, ids: &[MemberId]) {
        self.network.lock().unwrap().cut_off = ids.iter().copied().collect();
    }

    /// Gives these members' links a wrong MTU.
    pub fn narrow(&self, ids: &[MemberId]) {
        self.network.lock().unwrap().narrow = ids.iter().copied().collect();
    }

    pub fn limit_rate(&self, bytes_per_s: u32) {
        self.network.lock().unwrap().rate = Some(bytes_per_s);
    }

    pub fn disk(&self, id: MemberId) -> PathBuf {
        self.config(id).folder.join("raft.redb")
    }

    /// Copies a member's disk between a stop and a start.
    pub fn back_up(&mut self, id: MemberId) -> Vec<u8> {
        self.kill(id);
        let backup = fs::read(self.disk(id)).unwrap();
        self.start(id);
        self.await_caught_up();
        backup
    }

    /// Copies the disk of a member that runs, at a moment when it writes nothing.
    pub fn copy_running_disk(&self, id: MemberId) -> Vec<u8> {
        eventually("an idle disk", || {
            let copy = fs::read(self.disk(id)).unwrap();
            thread::sleep(Duration::from_millis(200));
            (copy == fs::read(self.disk(id)).unwrap()).then_some(copy)
        })
    }

    /// Stops all members, and takes their disks away.
    pub fn take_disks(&mut self) -> BTreeMap<MemberId, Vec<u8>> {
        self.ids.clone().into_iter().for_each(|id| self.kill(id));
        let take = |&id: &MemberId| {
            let disk = fs::read(self.disk(id)).unwrap();
            fs::remove_file(self.disk(id)).unwrap();
            (id, disk)
        };
        self.ids.iter().map(take).collect()
    }

    pub fn restart_with_disk(&mut self, id: MemberId, disk: &[u8]) {
        self.kill(id);
        fs::write(self.disk(id), disk).unwrap();
        self.start(id);
    }

    pub fn member(&self, id: MemberId) -> &Member<Diary> {
        &self.running[&id].member
    }

    pub fn caught_up(&self, id: MemberId) -> bool {
        self.running[&id].member.status().caught_up
    }

    pub fn running_since(&self, id: MemberId) -> u64 {
        self.running[&id].member.running_since()
    }

    pub fn await_caught_up(&self) {
        eventually("all caught up", || {
            self.running.keys().all(|&id| self.caught_up(id)).then_some(())
        });
    }

    pub fn failure(&self, id: MemberId) -> Option<String> {
        self.running[&id].failure()
    }

    fn as_leader<T>(&self, id: MemberId, look: impl FnOnce(&Leadership) -> T) -> Option<T> {
        self.running[&id].seen.lock().unwrap().leadership.as_ref().map(look)
    }

    /// The term of each member that leads.
    pub fn leaders(&self) -> BTreeMap<MemberId, u64> {
        self.running
            .keys()
            .filter_map(|&id| Some((id, self.as_leader(id, |leadership| leadership.term)?)))
            .collect()
    }

    fn reachable_leader(&self) -> Option<MemberId> {
        let cut_off = self.network.lock().unwrap().cut_off.clone();
        self.leaders().into_keys().find(|id| !cut_off.contains(id))
    }

    /// Waits until all have caught up and one leads. Returns the leader, and then the rest.
    pub fn roles<const N: usize>(&self) -> [MemberId; N] {
        self.await_caught_up();
        let leader = self.leader();
        let mut ids = self.ids.clone();
        ids.sort_by_key(|&id| id != leader);
        ids.try_into().unwrap()
    }

    pub fn leader(&self) -> MemberId {
        eventually("an election", || self.reachable_leader())
    }

    /// Proposes a line, if this member leads.
    pub fn propose(&self, id: MemberId, line: &str) -> bool {
        self.as_leader(id, |leadership| leadership.proposer.propose(line.to_owned())).is_some()
    }

    pub fn slow_commit(&self, id: MemberId) -> Option<String> {
        self.as_leader(id, |leadership| leadership.proposer.slow_commit())?
    }

    /// Commits a line, proposing it once in each term that lacks it.
    pub fn commit(&self, line: &str) {
        let mut proposed_in = 0;
        eventually("a commit", || {
            self.as_leader(self.reachable_leader()?, |leadership| {
                let done = leadership.diary.0.iter().any(|known| known == line);
                if !done && std::mem::replace(&mut proposed_in, leadership.term) != leadership.term
                {
                    leadership.proposer.propose(line.to_owned());
                }
                done.then_some(())
            })?
        });
    }

    pub fn diary(&self) -> Vec<String> {
        eventually("a read", || {
            self.as_leader(self.reachable_leader()?, |leadership| leadership.diary.0.clone())
        })
    }
}

async fn answer(listener: TcpListener, member: Arc<Member<Diary>>, versions: Versions) {
    while let Ok((tcp, _)) = listener.accept().await {
        let member = member.clone();
        tokio::spawn(async move {
            let (stream, _) = Security::plaintext(false).accept(tcp).await?;
            let (mut receiver, sender) = framed_with::<Opening, ()>(versions, stream, 16).await?;
            assert_eq!(receiver.recv().await?, Opening::Peer);
            member.answer(receiver, sender).await
        });
    }
}

async fn lead(
    member: Arc<Member<Diary>>,
    seen: Arc<Mutex<Seen>>,
    records: Arc<Mutex<Vec<Record>>>,
) {
    loop {
        let (mut leader_term, diary) = match member.next_term().await {
            Ok(begun) => begun,
            Err(error) => return seen.lock().unwrap().failure = Some(error.to_string()),
        };
        let record = {
            let mut records = records.lock().unwrap();
            records.push(Record { term: leader_term.term(), lines: diary.0.clone() });
            records.len() - 1
        };
        seen.lock().unwrap().leadership =
            Some(Leadership { term: leader_term.term(), diary, proposer: leader_term.proposer() });
        while let Ok(event) = leader_term.next_event().await {
            if let LeaderEvent::Applied(line) = event {
                records.lock().unwrap()[record].lines.push(line.clone());
                seen.lock().unwrap().leadership.as_mut().unwrap().diary.0.push(line);
            }
        }
        seen.lock().unwrap().leadership = None;
    }
}

async fn relay(
    listener: TcpListener,
    (from, to): (MemberId, MemberId),
    network: Arc<Mutex<Network>>,
) {
    while let Ok((caller, _)) = listener.accept().await {
        // A member's own address, which it announces to the others, must not be a way round a cut.
        let target = network.lock().unwrap().listening.get(&to).copied().filter(|_| from != to);
        let (Some(target), network) = (target, network.clone()) else { continue };
        tokio::spawn(async move {
            let cut = |bytes| {
                let Network { cut_off, narrow, .. } = &*network.lock().unwrap();
                [from, to]
                    .iter()
                    .any(|end| cut_off.contains(end) || bytes > 1400 && narrow.contains(end))
            };
            let rate = || network.lock().unwrap().rate;
            let callee = TcpStream::connect(target).await?;
            caller.set_nodelay(true).and(callee.set_nodelay(true))?;
            let ((calls, to_caller), (replies, to_callee)) =
                (caller.into_split(), callee.into_split());
            tokio::select! {
                end = forward(calls, to_callee, cut, rate) => end,
                end = forward(replies, to_caller, cut, rate) => end,
            }
        });
    }
}

/// Holds bytes back during a cut, and delivers them late when it heals, as TCP would.
async fn forward(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    cut: impl Fn(usize) -> bool,
    rate: impl Fn() -> Option<u32>,
) -> io::Result<()> {
    let mut buffer = vec![0; 16 << 10];
    while let length @ 1.. = from.read(&mut buffer).await? {
        while cut(length) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        to.write_all(&buffer[..length]).await?;
        if let Some(rate) = rate() {
            tokio::time::sleep(Duration::from_secs(length as u64) / rate).await;
        }
    }
    Ok(())
}
