//! Finds the leader.
//!
//! From outside, a paused scheduler looks like a busy leader that is confirming its quorum, so no
//! timeout suits both. The dialer does not choose: it leaves a slow call open and keeps asking the
//! other schedulers, and takes the first welcome. So a paused scheduler delays nobody, and a busy
//! one is called only once.
//!
//! A client that a follower sends to a leader which it cannot reach asks that follower for a
//! [tunnel](Opening::Tunnel). A worker does not: the leader gives way if most workers cannot reach it.

use crate::session::Welcomed;
use crate::{
    MAX_FRAME_BYTES, Role, Security, Sender, Session, Stream, at, compress, framed_with,
    into_socket, now,
};
use serde::{Deserialize, Serialize};
use sluice_protocol::encoding::{Version, Versions, encode};
use sluice_protocol::{FromLeader, Hello, MissingSchedulers, NoLeader, Term, encoded_size};
use std::collections::{HashMap, HashSet};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// How long the likeliest leader is the only one asked.
const HEAD_START: Duration = Duration::from_millis(100);

/// While a call is open, how often the schedulers that have answered are asked again.
const ASK_AGAIN: Duration = Duration::from_millis(400);

/// A leader that has not greeted by then, and is still named by a follower, is called through that one.
/// Followers stop naming a leader that is paused or dead sooner than this.
const TUNNEL_AFTER: Duration = Duration::from_millis(1500);

/// How long one search may take.
const TIMEOUT: Duration = Duration::from_secs(6);

/// A search may take a second longer for each so many bytes of its hello.
const HELLO_BYTES_PER_SECOND: u64 = 1 << 20;

/// The length of an [`Opening::Page`].
const PAGE_BYTES: usize = 8 << 20;

/// The first frame on a scheduler's port.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a connection has only one")]
pub enum Opening {
    /// A worker or a client wants a session.
    Session(Hello),
    /// Another scheduler calls, and consensus traffic follows.
    Peer,
    /// Another scheduler passes on one request of this user, with the certificate that she has
    /// proved to hold. The leader judges whether that still counts. One reply follows.
    Relay(crate::Identity, Option<crate::Certificate>, Box<sluice_protocol::Request>),
    /// The next bytes of an encoded opening that is too large for one frame. An empty page ends them.
    /// Only a worker may send these, so that it can join whatever it holds.
    Page(Vec<u8>),
    /// A client cannot reach the leader. If the follower can, it answers with a redirect. Both ends then
    /// drop their TLS, the client sends one byte, and the follower carries all further ones to the leader
    /// and back. So the client and the leader authenticate each other as on any other connection.
    Tunnel(()),
}

/// Opens sessions with whichever scheduler leads, and never with an earlier leader than the last.
#[derive(Clone)]
pub struct Dialer {
    schedulers: Vec<String>,
    security: Security,
    last_leader: Option<String>,
    /// The cluster and the epoch of the last session, and the highest term seen in them.
    latest: Option<(u128, u64, Term)>,
}

impl Dialer {
    /// A dialer for the schedulers at these addresses. One is enough, while it is up.
    pub fn new(schedulers: Vec<String>, security: Security) -> Dialer {
        Dialer { schedulers, security, last_leader: None, latest: None }
    }

    /// Has later searches ask at these addresses.
    pub fn set_schedulers(&mut self, schedulers: Vec<String>) {
        self.schedulers = schedulers;
    }

    /// Asks the schedulers until one accepts a session. It gives up when all have answered or after
    /// a few seconds. The error's kind is `PermissionDenied` if the node is refused for good;
    /// otherwise pause and try again.
    ///
    /// `hello` is called once, at the start. Whatever changes after that must be reported in the
    /// session.
    pub async fn open(&mut self, hello: impl FnOnce() -> Hello) -> io::Result<Session> {
        let hello = hello();
        let free_bytes = hello.worker.as_ref().map_or(0, |inventory| inventory.free_bytes);
        let time = TIMEOUT + Duration::from_secs(encoded_size(&hello) / HELLO_BYTES_PER_SECOND);
        let mut search = Search::new(self.security.clone(), hello);
        let Some(likeliest) = self.last_leader.as_ref().or(self.schedulers.first()) else {
            return Err(io::Error::new(
                ErrorKind::InvalidInput,
                "no scheduler is named; give --cluster",
            ));
        };
        search.ask(likeliest);
        let deadline = Instant::now() + time;
        let mut next_round = Instant::now() + HEAD_START;
        loop {
            if search.calls.is_empty() {
                self.schedulers.iter().for_each(|address| search.ask(address));
            }
            search.tunnel_if_due();
            let (address, answer) = tokio::select! {
                biased;
                call = search.calls.join_next() => match call {
                    Some(call) => match call? {
                        (_, Ok(Answer::NoTunnel)) => continue,
                        call => call,
                    },
                    None => return Err(search.failure()),
                },
                () = sleep_until(deadline) => return Err(search.failure()),
                () = sleep_until(next_round) => {
                    search.asked.retain(|address| search.open.contains(address));
                    self.schedulers.iter().for_each(|address| search.ask(address));
                    next_round = Instant::now() + ASK_AGAIN;
                    continue;
                }
            };
            search.open.remove(&address);
            search.missing.remove(&address);
            search.redirects.remove(&address);
            match answer {
                Ok(Answer::Welcome(welcomed)) if self.is_stale(&welcomed) => {
                    search.note(&address, "led in an earlier term");
                }
                Ok(Answer::Welcome(welcomed)) => {
                    self.latest = Some((welcomed.cluster, welcomed.epoch, welcomed.term));
                    self.last_leader = Some(address.clone());
                    return Ok(Session::start(address, *welcomed, free_bytes));
                }
                Ok(Answer::Redirect(leader)) => {
                    search.note(&address, &format!("says that {leader} leads"));
                    search.ask(&leader);
                    search.redirects.insert(address, (leader, Instant::now()));
                }
                Ok(Answer::NoLeader(why)) => {
                    search.note(&address, &why.to_string());
                    search.missing.insert(address, why.missing);
                }
                Ok(Answer::Goodbye(why)) => {
                    return Err(at(address, io::Error::new(ErrorKind::PermissionDenied, why)));
                }
                Ok(Answer::Alias | Answer::NoTunnel) => {}
                Err(error) => search.record(address, error),
            }
        }
    }

    fn is_stale(&self, welcomed: &Welcomed) -> bool {
        self.latest.is_some_and(|(cluster, epoch, term)| {
            (cluster, epoch) == (welcomed.cluster, welcomed.epoch) && welcomed.term < term
        })
    }
}

enum Answer {
    Welcome(Box<Welcomed>),
    Redirect(String),
    NoLeader(NoLeader),
    Goodbye(String),
    /// Not called: a call to the same scheduler is open under another name.
    Alias,
    /// A tunnel was not needed, or did not help.
    NoTunnel,
}

/// The calls of one [`Dialer::open`]. Dropping it hangs them up.
struct Search {
    caller: Arc<Caller>,
    calls: JoinSet<(String, io::Result<Answer>)>,
    /// The addresses that have been called in this round, so that redirects cannot go round in a
    /// circle.
    asked: HashSet<String>,
    /// Those that have yet to answer.
    open: HashSet<String>,
    /// What last went wrong at each address.
    problems: Vec<(String, io::Error)>,
    /// Whom the scheduler at each address last said that it cannot reach.
    missing: HashMap<String, MissingSchedulers>,
    began: Instant,
    /// The leader that each follower named in its latest answer, and when.
    redirects: HashMap<String, (String, Instant)>,
    /// The followers through which a leader has been called.
    tunnelled: HashSet<String>,
}

impl Search {
    fn new(security: Security, hello: Hello) -> Search {
        let (connected, greeted) = Default::default();
        let (caller, began) =
            (Arc::new(Caller { security, hello, connected, greeted }), Instant::now());
        let (calls, asked, open, problems, missing, redirects, tunnelled) = Default::default();
        Search { caller, calls, asked, open, problems, missing, began, redirects, tunnelled }
    }

    /// Calls the leader through one more follower, if the direct call has failed or is overdue.
    fn tunnel_if_due(&mut self) {
        let is_due = |(follower, (_, named)): &(&String, &(String, Instant))| {
            (self.calls.is_empty() || *named > self.began + TUNNEL_AFTER)
                && !self.tunnelled.contains(*follower)
        };
        let due = self.redirects.iter().find(is_due).filter(|_| self.caller.hello.worker.is_none());
        let Some((follower, (leader, _))) = due else { return };
        let (caller, follower, leader) = (self.caller.clone(), follower.clone(), leader.clone());
        self.tunnelled.insert(follower.clone());
        self.calls.spawn(async move {
            let answer = caller.call_through(&follower, &leader).await;
            let is_final = |it: &Answer| matches!(it, Answer::Welcome(_) | Answer::Goodbye(_));
            (leader, Ok(answer.ok().filter(is_final).unwrap_or(Answer::NoTunnel)))
        });
    }

    fn ask(&mut self, address: &str) {
        if self.asked.insert(address.to_owned()) {
            self.open.insert(address.to_owned());
            let (caller, address) = (self.caller.clone(), address.to_owned());
            self.calls.spawn(async move {
                let answer = caller.call_once(&address).await;
                (address, answer)
            });
        }
    }

    fn note(&mut self, address: &str, problem: &str) {
        self.record(address.to_owned(), io::Error::other(format!("{address} {problem}")));
    }

    fn record(&mut self, address: String, error: io::Error) {
        self.problems.retain(|(other, _)| *other != address);
        self.problems.push((address, error));
    }

    /// One scheduler with the wrong credential or version must not turn a node away for good, so a
    /// refusal counts only if no other scheduler talked to us.
    fn failure(mut self) -> io::Error {
        let any = |kind| self.problems.iter().any(|(_, error)| error.kind() == kind);
        let any_answered = any(ErrorKind::Other);
        let refused =
            (any(ErrorKind::PermissionDenied) || any(ErrorKind::Unsupported)) && !any_answered;
        for address in std::mem::take(&mut self.open) {
            if !self.problems.iter().any(|(other, _)| *other == address) {
                self.note(&address, "does not answer");
            }
        }
        self.problems.sort_by(|(a, _), (b, _)| a.cmp(b));
        let problems: Vec<_> = self.problems.iter().map(|(_, error)| error.to_string()).collect();
        let kind = if refused { ErrorKind::PermissionDenied } else { ErrorKind::NotConnected };
        let missing = MissingSchedulers(self.missing.into_values().flat_map(|of| of.0).collect());
        let mut text = missing.explain(&format!("found no leader: {}", problems.join("; ")));
        if !refused && !any_answered {
            text += ". No scheduler answers: check the addresses, and start those that are down";
        }
        io::Error::new(kind, text)
    }
}

struct Caller {
    security: Security,
    hello: Hello,
    /// Where calls are open. A leader that got two from one worker would drop the one that we took.
    connected: Mutex<HashSet<SocketAddr>>,
    /// Where a scheduler has been reached.
    greeted: Mutex<HashSet<SocketAddr>>,
}

impl Caller {
    async fn call_once(&self, address: &str) -> io::Result<Answer> {
        let sockets: Vec<_> =
            lookup_host(address).await.map_err(|error| at(address, error))?.collect();
        let connected = || self.connected.lock().expect("nothing panics under this lock");
        {
            let mut connected = connected();
            if sockets.iter().any(|socket| connected.contains(socket)) {
                return Ok(Answer::Alias);
            }
            connected.extend(&sockets);
        }
        let answer = async {
            let stream = self.security.connect(address, Role::Scheduler).await?;
            self.call(stream, address, &sockets).await
        }
        .await;
        connected().retain(|socket| !sockets.contains(socket));
        answer
    }

    async fn call_through(&self, follower: &str, leader: &str) -> io::Result<Answer> {
        let mut sockets = lookup_host(leader).await.into_iter().flatten();
        if sockets.any(|socket| self.greeted().contains(&socket)) {
            return Ok(Answer::NoTunnel);
        }
        let stream = self.security.connect_over(self.tunnel(follower), leader, Role::Scheduler);
        self.call(stream.await?, leader, &[]).await
    }

    async fn tunnel(&self, follower: &str) -> io::Result<TcpStream> {
        let stream = self.security.connect(follower, Role::Scheduler).await?;
        let (mut receiver, mut sender) =
            framed_with::<FromLeader, _>(Versions::SUPPORTED, stream, MAX_FRAME_BYTES).await?;
        sender.send(&Opening::Tunnel(())).await?;
        receiver.recv().await?;
        // A plain scheduler greets unasked, so the follower sends nothing on until this byte.
        let mut socket = into_socket(receiver, sender);
        socket.write_u8(0).await?;
        Ok(socket)
    }

    fn greeted(&self) -> MutexGuard<'_, HashSet<SocketAddr>> {
        self.greeted.lock().expect("nothing panics under this lock")
    }

    async fn call(
        &self,
        stream: Stream,
        address: &str,
        sockets: &[SocketAddr],
    ) -> io::Result<Answer> {
        let (mut from_leader, mut to_leader) =
            framed_with(Versions::SUPPORTED, stream, MAX_FRAME_BYTES)
                .await
                .map_err(|error| at(address, error))?;
        self.greeted().extend(sockets);
        // If this fails, the read below says why: a refusal may be waiting there.
        let _ = send_hello(&mut to_leader, from_leader.version(), &self.hello).await;
        if self.hello.worker.is_some() {
            compress(&mut from_leader, &mut to_leader)?;
        }
        match from_leader.recv().await.map_err(|error| at(address, error))? {
            FromLeader::Welcome { cluster, term, socket_limits, epoch } => {
                Ok(Answer::Welcome(Box::new(Welcomed {
                    epoch,
                    cluster,
                    term,
                    socket_limits,
                    from_leader,
                    to_leader: to_leader.retype(),
                })))
            }
            FromLeader::Redirect(leader) => Ok(Answer::Redirect(leader)),
            FromLeader::NoLeader(why) => Ok(Answer::NoLeader(why)),
            FromLeader::Goodbye(why) => Ok(Answer::Goodbye(why)),
            _ => Err(io::Error::new(
                ErrorKind::InvalidData,
                format!("{address} spoke before its welcome"),
            )),
        }
    }
}

async fn send_hello(to: &mut Sender<Opening>, version: Version, hello: &Hello) -> io::Result<()> {
    let opening = Opening::Session(Hello { clock: now(), ..hello.clone() });
    if encoded_size(&opening) <= PAGE_BYTES as u64 {
        return to.send(&opening).await;
    }
    for page in encode(version, &opening)?.chunks(PAGE_BYTES).chain([&[][..]]) {
        to.send(&Opening::Page(page.to_vec())).await?;
    }
    Ok(())
}
