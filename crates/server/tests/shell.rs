//! Whole schedulers over TLS: who is let in as what, and what survives a change of leader.

use clap::Parser;
use sluice_consensus::encoded::Card;
use sluice_coordinator::{Installments, Policies};
use sluice_protocol::*;
use sluice_server::{Config, Handle, Scheduler};
use sluice_wire::{
    Authority, Dialer, Identity, MAX_FRAME_BYTES, Opening, Security, Session, framed, now,
};
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, TcpListener};
use std::thread;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

/// Only turns a hang into a failure.
const FOR_EVER: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    config: Config,
}

struct Running {
    handle: Handle,
    stop: oneshot::Sender<()>,
    thread: thread::JoinHandle<()>,
}

/// Held while free ports are sought. A process that is spawned meanwhile would keep them until it has executed its program.
static PORTS: std::sync::Mutex<()> = std::sync::Mutex::new(());

struct Cluster {
    addresses: Vec<String>,
    web_addresses: Vec<String>,
    running: BTreeMap<u64, Running>,
    authority: Authority,
    folder: tempfile::TempDir,
}

impl Cluster {
    async fn started(size: u64) -> Cluster {
        Cluster::started_with(size, Policies::default()).await
    }

    /// Has folders, addresses and credentials, but runs nothing.
    fn laid_out(size: u64) -> Cluster {
        let folder = tempfile::tempdir().unwrap();
        let authority = Authority::create(folder.path().join("credentials")).unwrap();
        let _ports = PORTS.lock().unwrap();
        // On a loopback address of its own, nothing else will take the port.
        let free = |_| {
            TcpListener::bind((Ipv4Addr::new(127, rand::random(), rand::random(), 9), 0)).unwrap()
        };
        let [addresses, web_addresses] = [(); 2].map(|()| {
            (0..size).map(free).map(|port| port.local_addr().unwrap().to_string()).collect()
        });
        Cluster { addresses, web_addresses, running: BTreeMap::new(), authority, folder }
    }

    async fn started_with(size: u64, policies: Policies) -> Cluster {
        let mut cluster = Cluster::laid_out(size);
        for id in 1..=size {
            let config = cluster.config(id);
            let ((tell, told), (stop, stopped)) = (oneshot::channel(), oneshot::channel());
            let thread = thread::spawn(move || {
                let scheduler = Scheduler::open(&config, policies).unwrap();
                assert!(tell.send(scheduler.handle()).is_ok());
                scheduler.run_until(async { stopped.await.unwrap_or_default() }).unwrap();
            });
            cluster.running.insert(id, Running { handle: told.await.unwrap(), stop, thread });
        }
        while !cluster.running.values().all(|running| running.handle.is_ready()) {
            sleep(Duration::from_millis(10)).await;
        }
        cluster
    }

    fn config(&self, id: u64) -> Config {
        Flags::parse_from(self.flags(id).split(' ')).config
    }

    fn flags(&self, id: u64) -> String {
        let peers: Vec<_> =
            (1..).zip(&self.addresses).map(|(id, at)| format!("{id}={at}")).collect();
        let (folder, peers) = (self.folder.path().display(), peers.join(","));
        format!(
            "scheduler --dir {folder}/{id} --id {id} --peers {peers} --slots 4 --port-rate 1Gbit \
             --credential {folder}/credentials/scheduler.pem --http {}",
            self.web_addresses[id as usize - 1]
        )
    }

    fn stop(&mut self, id: u64) {
        let Running { stop, thread, .. } = self.running.remove(&id).unwrap();
        drop(stop);
        thread.join().unwrap();
    }

    fn credential(&self, role: Role, name: &str) -> Security {
        let path = match role {
            Role::Operator => self.folder.path().join("credentials/operator.pem"),
            _ => self.authority.issue(&Identity { role, name: name.into() }).unwrap(),
        };
        Security::load(&path).unwrap()
    }

    async fn operator(&self) -> Session {
        dial(self.addresses.clone(), self.credential(Role::Operator, "")).await
    }
}

fn hello() -> Hello {
    Hello {
        name: "mallory".into(),
        machine: "desk".into(),
        cluster: None,
        clock: now(),
        worker: None,
    }
}

async fn dial(addresses: Vec<String>, security: Security) -> Session {
    let mut dialer = Dialer::new(addresses, security);
    let keep_trying = async {
        loop {
            match dialer.open(hello).await {
                Ok(session) => return session,
                Err(_) => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    timeout(FOR_EVER, keep_trying).await.unwrap()
}

async fn ask(session: &mut Session, request: Request) -> Result<Reply, Refusal> {
    session.uplink().send(ToLeader::Request(1, request));
    match session.recv().await.unwrap() {
        FromLeader::Reply(1, reply) => reply,
        other => panic!("{other:?}"),
    }
}

async fn status(session: &mut Session) -> (ClusterStatus, u64) {
    let Ok(Reply::Cluster(status)) = ask(session, Request::Cluster).await else {
        panic!("no status")
    };
    let leader = status.schedulers.iter().find(|scheduler| scheduler.leads).unwrap().id;
    (status, leader)
}

#[tokio::test]
async fn any_scheduler_leads_to_the_leader_and_a_commit_outlives_it() {
    let mut cluster = Cluster::started(3).await;
    let mut session = cluster.operator().await;
    assert_eq!(ask(&mut session, Request::Configure(Setting::Slots(7))).await, Ok(Reply::Done));
    let (before, leader) = status(&mut session).await;
    for address in &cluster.addresses {
        let through_one = dial(vec![address.clone()], cluster.credential(Role::Operator, "")).await;
        assert_eq!(through_one.leader, cluster.addresses[leader as usize - 1]);
    }

    cluster.stop(leader);
    let mut next = cluster.operator().await;
    let (after, successor) = status(&mut next).await;
    assert!(successor != leader && after.term > before.term && next.cluster == session.cluster);
    assert_eq!(after.slots, 7);
    assert!(after.schedulers.iter().all(|scheduler| scheduler.up == (scheduler.id != leader)));
}

#[tokio::test]
async fn a_leader_without_a_quorum_answers_nothing() {
    let mut cluster = Cluster::started(3).await;
    let mut session = cluster.operator().await;
    let (_, leader) = status(&mut session).await;
    (1..=3).filter(|id| *id != leader).for_each(|id| cluster.stop(id));
    session.uplink().send(ToLeader::Request(1, Request::Jobs));
    assert!(timeout(FOR_EVER, session.recv()).await.unwrap().is_err());
    let refusal = cluster.running[&leader].handle.request("ada", Role::Client, Request::Jobs).await;
    assert!(refusal.unwrap_err().retry_after.is_some());
}

#[tokio::test]
async fn a_follower_that_is_left_alone_names_no_leader() {
    let mut cluster = Cluster::started(3).await;
    let (_, leader) = status(&mut cluster.operator().await).await;
    let follower = leader % 3 + 1;
    (1..=3).filter(|id| *id != follower).for_each(|id| cluster.stop(id));
    let unready = async {
        while cluster.running[&follower].handle.is_ready() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(FOR_EVER, unready).await.unwrap();
}

#[tokio::test]
async fn a_client_is_who_its_credential_says_and_no_more() {
    let cluster = Cluster::started(1).await;
    let ada = cluster.credential(Role::Client, "ada");
    let mut session = dial(cluster.addresses.clone(), ada.clone()).await;
    assert!(ask(&mut session, Request::Configure(Setting::Slots(7))).await.is_err());
    let location = Location::Shared(PlainFile { path: "/text".into(), ..PlainFile::default() });
    let file = DataFile::new("text".into(), 1, None, location);
    let spec = JobSpec::new("once", Program::new("wordcount", "{}"), vec![Input::File(file)]);
    let spec = JobSpec { user: "mallory".into(), ..spec };
    let reply = ask(&mut session, Request::Submit(spec)).await;
    assert!(matches!(&reply, Ok(Reply::Job(job)) if job.user == "ada"), "{reply:?}");

    // A scheduler is told that this greeting is wrong. A client is not even listened to.
    let scheduler =
        Security::load(&cluster.folder.path().join("credentials/scheduler.pem")).unwrap();
    for (security, is_heard) in [(scheduler, true), (ada, false)] {
        let stream = security.connect(&cluster.addresses[0], Role::Scheduler).await.unwrap();
        let (mut replies, mut sender) =
            framed::<(Card, u128, u32, String), _>(stream, MAX_FRAME_BYTES).await.unwrap();
        sender.feed(&Opening::Peer);
        sender.retype().send(&(9u64, 0u128, "nowhere:1", 1u64, vec![1u64, 9])).await.unwrap();
        assert_eq!(replies.recv().await.is_ok(), is_heard);
    }
}

#[tokio::test]
async fn the_process_itself_can_ask_in_any_role() {
    let cluster = Cluster::started(1).await;
    let (handle, request) = (&cluster.running[&1].handle, Request::Configure(Setting::Slots(7)));
    assert!(
        handle
            .request("ada", Role::Client, request.clone())
            .await
            .unwrap_err()
            .retry_after
            .is_none()
    );
    assert_eq!(handle.request("root", Role::Operator, request).await, Ok(Reply::Done));
}

#[tokio::test]
async fn a_session_that_does_not_read_is_dropped() {
    let cluster = Cluster::started(1).await;
    let stream = cluster
        .credential(Role::Client, "ada")
        .connect(&cluster.addresses[0], Role::Scheduler)
        .await;
    let (mut downs, mut sender) =
        framed::<FromLeader, _>(stream.unwrap(), MAX_FRAME_BYTES).await.unwrap();
    sender.send(&Opening::Session(hello())).await.unwrap();
    assert!(matches!(downs.recv().await, Ok(FromLeader::Welcome { .. })));
    let mut sender = sender.retype();
    let heartbeat_until_dropped = async {
        while sender.flush().await.is_ok() {
            (0..1000)
                .for_each(|_| sender.feed(&ToLeader::Heartbeat { clock: now(), free_bytes: 0 }));
        }
    };
    timeout(FOR_EVER, heartbeat_until_dropped).await.unwrap();
    status(&mut cluster.operator().await).await;
}

/// An analyst's first frame must be short, so this opens a session before it begins the longest.
fn start_of_a_huge_frame() -> Vec<u8> {
    let version = encoding::Versions::SUPPORTED.newest;
    let hello = encoding::encode(version, &Opening::Session(hello())).unwrap();
    let [of_hello, of_next] = [hello.len(), MAX_FRAME_BYTES].map(|it| (it as u32).to_le_bytes());
    [&sluice_wire::GREETING[..], &of_hello, &hello, &of_next].concat()
}

#[tokio::test]
async fn unfinished_huge_frames_share_one_budget() {
    const CALLERS: usize = 8;
    let cluster = Cluster::started(1).await;
    let ada = cluster.credential(Role::Client, "ada");
    let (mut kept, almost_all) = (Vec::new(), vec![0; MAX_FRAME_BYTES - 1]);
    for _ in 0..CALLERS {
        let mut stream = ada.connect(&cluster.addresses[0], Role::Scheduler).await.unwrap();
        stream.write_all(&start_of_a_huge_frame()).await.unwrap();
        stream.read_exact(&mut [0; sluice_wire::GREETING.len()]).await.unwrap();
        if stream.write_all(&almost_all).await.is_ok() {
            kept.push(stream);
        }
    }
    assert!(!kept.is_empty(), "no huge frame was begun");
    assert!(kept.len() < CALLERS, "half a gigabyte was taken in");
    status(&mut cluster.operator().await).await;
}

/// Opens connections that never send a byte.
async fn idle_connections(address: &str, count: usize) -> Vec<TcpStream> {
    let mut connections = Vec::new();
    for _ in 0..count {
        connections.push(TcpStream::connect(address).await.unwrap());
    }
    connections
}

/// Whether the other end has closed the connection.
fn is_closed(tcp: &TcpStream) -> bool {
    !tcp.try_read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

#[tokio::test]
async fn idle_connections_without_a_credential_lock_nobody_out() {
    let cluster = Cluster::started(1).await;
    let ada = cluster.credential(Role::Client, "ada");
    let mut earlier = dial(cluster.addresses.clone(), ada.clone()).await;
    let idle = idle_connections(&cluster.addresses[0], 2500).await;
    let mut later = dial(cluster.addresses.clone(), ada).await;
    status(&mut later).await;
    // Had the client only got in because the idle connections timed out, few would be left.
    assert!(idle.iter().filter(|tcp| !is_closed(tcp)).count() >= 2000);
    status(&mut earlier).await;
}

#[tokio::test]
async fn idle_connections_do_not_delay_the_health_check() {
    let cluster = Cluster::started(1).await;
    let idle = idle_connections(&cluster.web_addresses[0], 600).await;
    let ada = cluster.credential(Role::Client, "ada");
    let mut stream = ada.connect(&cluster.web_addresses[0], Role::Scheduler).await.unwrap();
    stream.write_all(b"GET /healthz HTTP/1.1\r\nHost: here\r\n\r\n").await.unwrap();
    let mut status_line = [0; 15];
    stream.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 200 OK");
    assert!(idle.iter().filter(|tcp| !is_closed(tcp)).count() >= 250);
}

#[tokio::test]
async fn one_analysts_unfinished_frames_leave_room_for_anothers_large_request() {
    let cluster = Cluster::started(1).await;
    let (mallory, mut kept) = (cluster.credential(Role::Client, "mallory"), Vec::new());
    for sent_bytes in [MAX_FRAME_BYTES - 1; 4] {
        let mut stream = mallory.connect(&cluster.addresses[0], Role::Scheduler).await.unwrap();
        stream.write_all(&start_of_a_huge_frame()).await.unwrap();
        kept.push((stream.write_all(&vec![0; sent_bytes]).await, stream));
    }
    assert!(kept.iter().any(|(sent, _)| sent.is_ok()), "no frame reached the budget");
    let mut ada = dial(cluster.addresses.clone(), cluster.credential(Role::Client, "ada")).await;
    assert!(ask(&mut ada, Request::Dataset("x".repeat(32 << 20))).await.is_err());
}

#[tokio::test]
async fn an_analyst_who_ignores_refusals_is_read_more_slowly() {
    let cluster = Cluster::started(1).await;
    let mallory = cluster.credential(Role::Client, "mallory");
    let (began, flood) = (Instant::now(), Request::Dataset("x".repeat(8 << 20)));
    // A new session does not get a new allowance.
    for _ in 0..2 {
        let mut session = dial(cluster.addresses.clone(), mallory.clone()).await;
        for _ in 0..16 {
            assert!(ask(&mut session, flood.clone()).await.is_err());
        }
    }
    // After the burst of 140 MB, 40 MB are read in a second.
    assert!(began.elapsed() > Duration::from_millis(2500), "{:?}", began.elapsed());
}

#[tokio::test]
async fn a_worker_goes_by_the_name_in_its_own_credential() {
    let cluster = Cluster::started(1).await;
    let inventory = Inventory { address: "w:1".into(), ..Inventory::default() };
    let mut dialer = Dialer::new(cluster.addresses.clone(), cluster.credential(Role::Worker, "w7"));
    let _session = dialer.open(|| Hello { worker: Some(inventory), ..hello() }).await.unwrap();
    assert_eq!(status(&mut cluster.operator().await).await.0.workers[0].name, "w7");
}

#[tokio::test]
async fn a_folder_serves_one_scheduler() {
    let cluster = Cluster::started(1).await;
    let second = Scheduler::open(&cluster.config(1), Default::default());
    assert!(second.is_err_and(|error| error.to_string().contains("another process is using")));
}

#[tokio::test]
async fn a_worker_joins_whatever_it_holds() {
    let cluster = Cluster::started(1).await;
    // Names of kinds of job take room, and cost the leader nothing.
    let revisions = BTreeMap::from([("k".repeat(MAX_FRAME_BYTES), 1)]);
    let worker = Some(Inventory {
        address: "127.0.0.1:1".into(),
        threads: 1,
        speed: 1.0,
        revisions,
        ..<_>::default()
    });
    let mut dialer = Dialer::new(cluster.addresses.clone(), cluster.credential(Role::Worker, "w"));
    let keep_trying = async {
        while dialer.open(|| Hello { worker: worker.clone(), ..hello() }).await.is_err() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(FOR_EVER, keep_trying).await.unwrap();
}

#[tokio::test]
async fn a_request_that_is_too_large_is_refused_and_its_session_goes_on() {
    let cluster = Cluster::started(1).await;
    let mut session = cluster.operator().await;
    let refusal = ask(&mut session, Request::Dataset("x".repeat(MAX_FRAME_BYTES))).await;
    assert!(refusal.unwrap_err().reason.contains("64 MiB"));
    ask(&mut session, Request::Cluster).await.unwrap();
}

#[tokio::test]
async fn a_folder_with_someones_files_is_refused_untouched() {
    let mut cluster = Cluster::started(1).await;
    cluster.stop(1);
    for name in ["reserve", "revoked"] {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join(name), "hers").unwrap();
        let mut config = cluster.config(1);
        config.dir = folder.path().into();
        let open = move || Scheduler::open(&config, Default::default()).err();
        let refusal = thread::spawn(open).join().unwrap().expect("it is taken over");
        assert!(refusal.to_string().contains(name), "{refusal}");
        assert_eq!(folder.path().read_dir().unwrap().count(), 1);
    }
}

#[tokio::test]
async fn a_schedulers_folder_is_private() {
    let cluster = Cluster::started(1).await;
    let permissions = std::fs::metadata(cluster.config(1).dir).unwrap().permissions();
    assert_eq!(std::os::unix::fs::PermissionsExt::mode(&permissions) & 0o077, 0);
}

#[tokio::test]
async fn an_analysts_request_is_not_decoded_beyond_a_limit_on_memory() {
    let cluster = Cluster::started(1).await;
    let plan = |inputs| Request::Plan(JobSpec::new("t", Program::new("sort", ""), inputs));
    let file = |number| {
        let path = format!("/{number}");
        let location = Location::Shared(PlainFile { path: path.clone(), ..PlainFile::default() });
        Input::File(DataFile::new(path, 1, None, location))
    };
    // One more than a job may have, so that it is decoded but need not be planned.
    let largest = ToLeader::Request(1, plan((0..500_001).map(file).collect()));
    let answers = answers_in_one_session(&cluster, "ada", &[largest]).await;
    let [FromLeader::Reply(1, Err(refusal))] = &answers[..] else { panic!("it is not refused") };
    assert!(refusal.reason.contains("500000 files at most"), "{refusal}");

    let request = plan(vec![Input::Dataset(String::new()); 2 << 20]);
    let it =
        Try { number: 300, nonce: 1, is_in_doubt: false, request: request.clone(), proviso: None };
    let messages = [
        ToLeader::Request(1, request),
        ToLeader::Try(it.into()),
        ToLeader::Request(1, Request::Jobs),
    ];
    let answers = answers_in_one_session(&cluster, "eve", &messages).await;
    for (number, answer) in [1, 300].iter().zip(&answers) {
        let FromLeader::Reply(to, Err(refusal)) = answer else { panic!("it is not refused") };
        assert!(to == number && refusal.reason.contains("bytes of memory"), "{refusal}");
    }
    assert!(matches!(answers[2], FromLeader::Reply(1, Ok(_))));
}

/// Each of these waits for the others, and for her debt to be paid off, with its heartbeats unread.
#[tokio::test]
async fn a_session_is_not_silent_while_its_long_message_waits_to_be_decoded() {
    let cluster = Cluster::started(1).await;
    let inputs = vec![Input::Dataset(String::new()); 2 << 20];
    let request = Request::Plan(JobSpec::new("t", Program::new("sort", ""), inputs));
    let frames = [frame(&ToLeader::Request(1, request))];
    let ada = cluster.credential(Role::Client, "ada");
    let mut sessions = tokio::task::JoinSet::new();
    for _ in 0..7 {
        let (ada, address, frames) = (ada.clone(), cluster.addresses[0].clone(), frames.clone());
        sessions.spawn(async move { answers_to(&ada, &address, &frames).await });
    }
    sessions.join_all().await;
}

fn frame(message: &impl serde::Serialize) -> Vec<u8> {
    let body = encoding::encode(encoding::Versions::SUPPORTED.newest, message).unwrap();
    [&(body.len() as u32).to_le_bytes()[..], &body].concat()
}

/// The messages are encoded first, since that would hold up the heartbeats on a busy machine.
async fn answers_in_one_session(
    cluster: &Cluster,
    user: &str,
    messages: &[ToLeader],
) -> Vec<FromLeader> {
    let frames = Vec::from_iter(messages.iter().map(frame));
    answers_to(&cluster.credential(Role::Client, user), &cluster.addresses[0], &frames).await
}

/// Sends each frame when the last is answered. The leader may take long, but must not hang up.
async fn answers_to(security: &Security, address: &str, frames: &[Vec<u8>]) -> Vec<FromLeader> {
    let stream = security.connect(address, Role::Scheduler).await.unwrap();
    let (mut downs, mut ups) = tokio::io::split(stream);
    let mut send = async |bytes: &[u8]| {
        ups.write_all(bytes).await.expect("the leader has hung up");
        ups.flush().await.expect("the leader has hung up");
    };
    send(&[&sluice_wire::GREETING[..], &frame(&Opening::Session(hello()))].concat()).await;
    downs.read_exact(&mut [0; 5]).await.unwrap();
    let mut receive = async || loop {
        let mut body = vec![0; downs.read_u32_le().await.expect("the leader has hung up") as usize];
        downs.read_exact(&mut body).await.unwrap();
        match encoding::decode(encoding::Versions::SUPPORTED.newest, &body).unwrap() {
            FromLeader::Heartbeat => {}
            message => break message,
        }
    };
    receive().await;
    let mut answers = Vec::new();
    for bytes in frames {
        send(bytes).await;
        let mut answer = std::pin::pin!(timeout(2 * FOR_EVER, receive()));
        answers.push(loop {
            send(&frame(&ToLeader::Heartbeat { clock: now(), free_bytes: 0 })).await;
            if let Ok(answer) = timeout(HEARTBEAT_INTERVAL, &mut answer).await {
                break answer.unwrap();
            }
        });
    }
    answers
}

#[tokio::test]
async fn an_analysts_hello_is_short() {
    let cluster = Cluster::started(1).await;
    let credential = cluster.credential(Role::Client, "eve");
    dial(cluster.addresses.clone(), credential.clone()).await;
    // Her credential overrides the name.
    let long = || Hello { name: "x".repeat(1 << 20), ..hello() };
    assert!(Dialer::new(cluster.addresses.clone(), credential).open(long).await.is_err());
}

/// Opens a worker's session and a client's, and submits a job. The leader then asks for the job's strategy.
async fn sessions_with_a_job(cluster: &Cluster) -> (Session, Session) {
    let inventory = || Hello { worker: Some(Inventory::default()), ..hello() };
    let mut dialer = Dialer::new(cluster.addresses.clone(), cluster.credential(Role::Worker, "w"));
    let mut client = cluster.operator().await;
    let worker = dialer.open(inventory).await.unwrap();
    // The worker's session moves to the leader's thread meanwhile.
    sleep(4 * HEARTBEAT_INTERVAL).await;
    status(&mut client).await;
    let location = Location::Shared(PlainFile { path: "/text".into(), ..PlainFile::default() });
    let file = DataFile::new("text".into(), 1, None, location);
    let spec = JobSpec::new("once", Program::new("wordcount", "{}"), vec![Input::File(file)]);
    client.uplink().send(ToLeader::Request(2, Request::Submit(spec)));
    (worker, client)
}

async fn end_of(session: &mut Session) -> std::io::Error {
    loop {
        if let Err(error) = session.recv().await {
            return error;
        }
    }
}

#[tokio::test]
async fn a_step_of_twice_the_timeout_ends_no_session() {
    static STEP: std::sync::Once = std::sync::Once::new();
    let strategy = |_: &JobSpec| {
        STEP.call_once(|| thread::sleep(2 * SESSION_TIMEOUT));
        &Installments as _
    };
    let cluster = Cluster::started_with(1, Policies { strategy, ..Policies::default() }).await;
    let (mut worker, mut client) = sessions_with_a_job(&cluster).await;
    let step_and_more = async {
        while !STEP.is_completed() {
            sleep(Duration::from_millis(50)).await;
        }
        sleep(SESSION_TIMEOUT).await;
    };
    tokio::select! {
        error = end_of(&mut worker) => panic!("the worker's session has ended: {error}"),
        error = end_of(&mut client) => panic!("the client's session has ended: {error}"),
        waited = timeout(FOR_EVER, step_and_more) => waited.unwrap(),
    }
}

#[tokio::test]
async fn a_leader_whose_step_never_ends_is_given_up() {
    let strategy = |_: &JobSpec| loop {
        thread::park();
    };
    let cluster = Cluster::started_with(1, Policies { strategy, ..Policies::default() }).await;
    let (mut worker, mut client) = sessions_with_a_job(&cluster).await;
    let ends = async { tokio::join!(end_of(&mut worker), end_of(&mut client)) };
    let (workers_end, clients_end) = timeout(FOR_EVER, ends).await.unwrap();
    assert_eq!([workers_end.kind(), clients_end.kind()], [ErrorKind::TimedOut; 2]);
}

/// A scheduler in a process of its own, which ends with the test.
struct Process(std::process::Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

impl Process {
    /// Starts a scheduler by running this test again, with a further variable set.
    fn start(cluster: &Cluster, id: u64, test: &str, variable: &str) -> Process {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", test]).current_dir(cluster.folder.path());
        command.env("SCHEDULER_FLAGS", cluster.flags(id)).env(variable, "1");
        command.env("SLUICE_STEP_LIMIT", "2s").stdout(std::process::Stdio::null());
        let _ports = PORTS.lock().unwrap();
        Process(command.spawn().unwrap())
    }
}

/// The first scheduler that is asked for a job's strategy leaves a file, and never ends that step. None does for the token `always`.
fn serve_and_get_stuck(flags: &str) {
    let strategy = |spec: &JobSpec| {
        let is_first = std::fs::File::create_new("stuck").is_ok();
        while std::hint::black_box(is_first || spec.token == "always") {
            if std::env::var_os("BLOCKS").is_some() {
                thread::park();
            }
        }
        &Installments as _
    };
    let config = Flags::parse_from(flags.split(' ')).config;
    sluice_server::serve(config, Policies { strategy, ..Policies::default() }).unwrap();
}

/// Whether the cluster, at this try, lists the job of this token. Submits it first.
async fn takes_job(cluster: &Cluster, token: &str) -> Option<()> {
    let mut client = cluster.operator().await;
    let location = Location::Shared(PlainFile { path: "/text".into(), ..PlainFile::default() });
    let file = DataFile::new("text".into(), 1, None, location);
    let spec = JobSpec::new(token, Program::new("wordcount", "{}"), vec![Input::File(file)]);
    client.uplink().send(ToLeader::Request(1, Request::Submit(spec)));
    client.recv().await.ok()?;
    client.uplink().send(ToLeader::Request(2, Request::Jobs));
    loop {
        if let FromLeader::Reply(2, reply) = client.recv().await.ok()? {
            return matches!(reply, Ok(Reply::Jobs(jobs)) if jobs.len() == 1).then_some(());
        }
    }
}

/// A restart at any other moment only repeats some tries, so no speed can fail this.
#[tokio::test]
async fn a_leader_that_loops_or_is_blocked_starts_afresh_even_if_it_is_alone() {
    if let Ok(flags) = std::env::var("SCHEDULER_FLAGS") {
        return thread::spawn(move || serve_and_get_stuck(&flags)).join().unwrap();
    }
    let name = "a_leader_that_loops_or_is_blocked_starts_afresh_even_if_it_is_alone";
    let recovers = async |size, how| {
        let cluster = Cluster::laid_out(size);
        let start = |id| Process::start(&cluster, id, name, how);
        let mut processes = Vec::from_iter((1..=size).map(start));
        loop {
            let is_stuck = cluster.folder.path().join("stuck").exists();
            let inventory = || Hello { worker: Some(Inventory::default()), ..hello() };
            let credential = cluster.credential(Role::Worker, "w");
            let _worker = Dialer::new(cluster.addresses.clone(), credential).open(inventory).await;
            if takes_job(&cluster, "once").await.is_some() && is_stuck {
                break;
            }
            sleep(Duration::from_millis(50)).await;
        }
        assert!(processes.iter_mut().all(|process| process.0.try_wait().unwrap().is_none()));
    };
    let both = async { tokio::join!(recovers(1, "LOOPS"), recovers(3, "BLOCKS")) };
    timeout(5 * FOR_EVER, both).await.unwrap();
}

#[tokio::test]
async fn a_job_that_hangs_each_leader_in_turn_fails() {
    if let Ok(flags) = std::env::var("SCHEDULER_FLAGS") {
        return thread::spawn(move || serve_and_get_stuck(&flags)).join().unwrap();
    }
    let name = "a_job_that_hangs_each_leader_in_turn_fails";
    let first_job = async |cluster: &Cluster| {
        let mut client = cluster.operator().await;
        client.uplink().send(ToLeader::Request(1, Request::Jobs));
        loop {
            if let FromLeader::Reply(1, reply) = client.recv().await.ok()? {
                let Ok(Reply::Jobs(jobs)) = reply else { return None };
                return jobs.into_iter().next();
            }
        }
    };
    let fails = async |size| {
        let cluster = Cluster::laid_out(size);
        let _processes =
            Vec::from_iter((1..=size).map(|id| Process::start(&cluster, id, name, "BLOCKS")));
        loop {
            let inventory = || Hello { worker: Some(Inventory::default()), ..hello() };
            let credential = cluster.credential(Role::Worker, "w");
            let _worker = Dialer::new(cluster.addresses.clone(), credential).open(inventory).await;
            takes_job(&cluster, "always").await;
            if let Some(job) = first_job(&cluster).await.filter(|it| it.state == JobState::Failed) {
                break assert!(job.message.unwrap().contains("stuck twice"));
            }
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(5 * FOR_EVER, async { tokio::join!(fails(1), fails(3)) }).await.unwrap();
}

#[tokio::test]
async fn a_panic_in_one_job_fails_that_job_and_stops_no_scheduler() {
    let strategy = |spec: &JobSpec| {
        assert!(spec.token != "once", "an invariant is broken");
        &Installments as _
    };
    for size in [1, 3] {
        let policies = Policies { strategy, ..Policies::default() };
        let mut cluster = Cluster::started_with(size, policies).await;
        let (mut worker, _client) = sessions_with_a_job(&cluster).await;
        timeout(FOR_EVER, end_of(&mut worker)).await.unwrap();
        let reply = ask(&mut cluster.operator().await, Request::Jobs).await;
        let Ok(Reply::Jobs(jobs)) = reply else { panic!("{reply:?}") };
        assert_eq!(jobs[0].state, JobState::Failed);
        assert!(jobs[0].message.as_ref().unwrap().contains("a bug of its own"));
        (1..=size).for_each(|id| cluster.stop(id));
    }
}

/// A log that holds the leader up whenever a worker of the crowd joins.
struct SlowJoins;

impl std::io::Write for SlowJoins {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        let line = String::from_utf8_lossy(bytes);
        if line.contains("worker joined") && line.contains("crowd-") {
            thread::sleep(Duration::from_millis(300));
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[tokio::test]
async fn a_crowd_gets_in_though_its_joins_take_longer_than_a_worker_waits() {
    tracing_subscriber::fmt().with_writer(|| SlowJoins).init();
    let cluster = Cluster::started(1).await;
    let mut crowd = tokio::task::JoinSet::new();
    for number in 0..70 {
        let credential = cluster.credential(Role::Worker, &format!("crowd-{number}"));
        let mut dialer = Dialer::new(cluster.addresses.clone(), credential);
        crowd.spawn(async move {
            loop {
                match dialer.open(|| Hello { worker: Some(Inventory::default()), ..hello() }).await
                {
                    Ok(session) => return session,
                    Err(_) => sleep(Duration::from_millis(20)).await,
                }
            }
        });
    }
    let sessions = timeout(2 * FOR_EVER, crowd.join_all()).await.unwrap();
    let (status, _) = status(&mut cluster.operator().await).await;
    assert_eq!(status.workers.len(), sessions.len());
}
