//! Sending one request, and retrying it across broken sessions and changes of leader until it is
//! answered or times out.
//!
//! A call may be dropped at any point: its session goes with it, and so do its transfers.

use crate::Contact;
use crate::error::{Error, Result};
use crate::session::requests::done;
use sluice_exchange::{Exchange, ItemStore};
use sluice_protocol::{
    Failure, FromLeader, HEARTBEAT_INTERVAL, HashProgress, Hello, Nonce, Proviso, Refusal,
    RefusalCode, Reply, Request, ToLeader, Try,
};
use sluice_wire::{Dialer, Security, Session};
use std::io;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep};

/// What has come of one task of an export.
pub(crate) type TaskResult =
    std::result::Result<sluice_protocol::Exported, sluice_protocol::Failure>;

/// An election takes less than this, so the user is told only of longer waits.
const NOTIFY_AFTER: Duration = Duration::from_secs(2);
/// The user is told when the cause of a wait changes, but no more often than this.
const NOTIFY_AGAIN_AFTER: Duration = Duration::from_secs(10);
const MIN_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_millis(500);

/// An event of a long-running request.
#[derive(Clone, Debug, PartialEq)]
pub enum Notice {
    /// The request is held up, for this reason.
    Waiting(String),
    /// The work goes on by another way than usual, for this reason.
    Detour(String),
    /// The hashing of files, before an upload or for an adoption, has come this far.
    Hashed(HashProgress),
    /// An upload or a download has come this far.
    Moved {
        /// So far.
        bytes: u64,
        /// In all.
        total_bytes: u64,
    },
}

pub(crate) type Observer = Arc<dyn Fn(Notice) + Send + Sync>;

/// A client of one cluster. It connects when it is first used.
pub struct Client {
    /// The analyst. A client's credential overrides it. By default, the user's login name.
    pub user: String,
    /// The machine whose port of the switch this client's transfers use. By default, the host's
    /// name.
    pub machine: String,
    /// How long a request goes on without a leader, or being postponed by one. By default, 30 s.
    pub timeout: Duration,
    pub(crate) observer: Observer,
    dialer: Dialer,
    pub(crate) security: Security,
    /// The id of the only cluster that it talks to. By default, the first that answers. A job's id
    /// means nothing to one founded since at the same address.
    pub cluster: Option<u128>,
    session: Option<Session>,
    requests: u64,
    /// The on-demand files of the job that it last submitted, in case they leave the cache.
    pub(crate) held: Vec<(sluice_protocol::ContentHash, std::fs::File)>,
}

/// What all tries of one request have in common, besides the request. The leader answers each with
/// the outcome of the one that took effect.
#[derive(Clone, Debug)]
pub struct Command {
    nonce: Nonce,
    pub(crate) proviso: Option<Proviso>,
}

impl Command {
    /// A command that has not been sent.
    pub fn new(proviso: Option<Proviso>) -> Command {
        Command { nonce: own_number(), proviso }
    }
}

/// A token for a request whose user has given none. The leader [can tell](sluice_protocol::is_own_token) that it is new.
pub fn own_token() -> String {
    format!("{:032x}", own_number())
}

fn own_number() -> u128 {
    static PROGRAM: LazyLock<u64> = LazyLock::new(rand::random);
    u128::from(*PROGRAM) << 64 | u128::from(rand::random::<u64>())
}

/// When a call that finds no leader gives up.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Deadline {
    /// When the timeout has passed since the call began.
    SinceStart,
    /// When the timeout has passed since a leader was last heard: the work itself may take any
    /// time.
    SinceContact,
    Never,
}

impl Client {
    /// What to tell the user, if her credential has expired or soon will.
    pub fn expiry_warning(&self) -> Option<String> {
        self.security.expiry_warning()
    }

    /// The user's name, unless she gives another.
    pub fn login_name() -> String {
        std::env::var("USER")
            .or_else(|_| std::env::var("LOGNAME"))
            .unwrap_or_else(|_| format!("uid-{}", rustix::process::getuid().as_raw()))
    }

    /// Loads the credential, and contacts nobody yet.
    pub fn new(contact: &Contact) -> Result<Client> {
        let security = contact.security()?;
        Ok(Client {
            user: Client::login_name(),
            machine: rustix::system::uname().nodename().to_string_lossy().into_owned(),
            timeout: Duration::from_secs(30),
            observer: Arc::new(drop),
            dialer: Dialer::new(contact.schedulers.clone(), security.clone()),
            security,
            cluster: None,
            session: None,
            requests: 0,
            held: Vec::new(),
        })
    }

    /// A client of the same user and cluster, which has a session of its own and gives no notices.
    pub(crate) fn another(&self) -> Client {
        Client {
            user: self.user.clone(),
            machine: self.machine.clone(),
            timeout: self.timeout,
            observer: Arc::new(drop),
            dialer: self.dialer.clone(),
            security: self.security.clone(),
            cluster: self.cluster,
            session: None,
            requests: 0,
            held: Vec::new(),
        }
    }

    /// Sends all further notices to `observer`, which is called from any thread and must not block.
    pub fn observe(&mut self, observer: impl Fn(Notice) + Send + Sync + 'static) {
        self.observer = Arc::new(observer);
    }

    pub(crate) async fn call(&mut self, request: Request, deadline: Deadline) -> Result<Reply> {
        self.call_as(Command::new(None), request, deadline).await
    }

    pub(crate) async fn call_as(
        &mut self,
        command: Command,
        request: Request,
        deadline: Deadline,
    ) -> Result<Reply> {
        self.call_with(command, || request.clone(), deadline, None, &|_, _| ()).await
    }

    /// Makes a request that moves bulk bytes, and takes as long as that does.
    pub(crate) async fn transfer(
        &mut self,
        request: impl Fn() -> Request,
        items: Option<Arc<dyn ItemStore>>,
        abort: &Abort,
        hear: &(dyn Fn(u32, TaskResult) + Sync),
    ) -> Result<()> {
        let call = self.call_with(Command::new(None), request, Deadline::SinceContact, items, hear);
        tokio::select! {
            biased;
            failure = abort.0.wait() => Err(failure.clone().into()),
            reply = call => done(reply?),
        }
    }

    /// Builds the request again for each session. Meanwhile it moves `items` as the leader orders,
    /// and passes the result of each task of an export to `hear`.
    async fn call_with(
        &mut self,
        Command { nonce, proviso }: Command,
        request: impl Fn() -> Request,
        deadline: Deadline,
        items: Option<Arc<dyn ItemStore>>,
        hear: &(dyn Fn(u32, TaskResult) + Sync),
    ) -> Result<Reply> {
        let exchange =
            items.map(|items| Transfers(Exchange::new(self.security.clone(), items, None)));
        let mut retries = Retries::new(self.observer.clone());
        let (mut last_contact, mut postponed_since) = (Instant::now(), None);
        let (mut in_doubt, mut unanswered) = (false, 0u64);
        loop {
            let timeout = if deadline == Deadline::Never { Duration::MAX } else { self.timeout };
            let left = move || timeout.saturating_sub(last_contact.elapsed());
            if left().is_zero() {
                let cause = retries.cause;
                return Err(if in_doubt {
                    Error::Unanswered(cause)
                } else {
                    Error::Unreachable(cause)
                });
            }
            let mut session = match tokio::time::timeout(left(), self.connect()).await {
                Ok(Ok(session)) => session,
                Ok(Err(error)) if error.kind() == io::ErrorKind::PermissionDenied && !in_doubt => {
                    return Err(Error::Denied(error.to_string()));
                }
                Ok(Err(error)) => {
                    retries.pause("a leader", error.to_string()).await;
                    continue;
                }
                Err(_) => continue,
            };

            let (request, asked) = (request(), Instant::now());
            self.requests += 1;
            in_doubt = request.changes_something();
            // A submitter is told of a full queue at once. Other reasons to postpone a request,
            // such as a worker that is restarting, pass quickly.
            let is_submission = matches!(request, Request::Submit(_));
            let may_be_postponed =
                |refusal: &Refusal| !is_submission || refusal.code == RefusalCode::Unavailable;
            // A look-up or a download that its user's others keep out only waits for its turn, and they for their slots.
            let is_in_line = matches!(request, Request::Export(_) | Request::Fetch(_));
            let number = self.requests;
            let message = match in_doubt {
                true => {
                    let (is_in_doubt, proviso) = (unanswered > 0, proviso.clone());
                    ToLeader::Try(Try { number, nonce, is_in_doubt, request, proviso }.into())
                }
                false => ToLeader::Request(number, request),
            };
            unanswered += 1;
            let answer = ask(
                &mut session,
                number,
                message,
                exchange.as_ref().map(|held| &held.0),
                &self.observer,
                hear,
                &mut retries.cause,
            );
            match tokio::time::timeout(
                if deadline == Deadline::SinceStart { left() } else { Duration::MAX },
                answer,
            )
            .await
            {
                Ok(Ok(Err(refusal @ Refusal { retry_after: Some(pause), .. })))
                    if may_be_postponed(&refusal) =>
                {
                    (in_doubt, last_contact) = (false, Instant::now());
                    unanswered -= 1;
                    if is_in_line && refusal.code == RefusalCode::Overloaded {
                        postponed_since = None;
                    } else if postponed_since.get_or_insert(last_contact).elapsed() + pause
                        > timeout
                    {
                        return Err(refusal.into());
                    }
                    retries.pause("the cluster", refusal.reason).await;
                    // A new session for each try would cost a busy leader far more than the refusals do.
                    self.session = (refusal.code == RefusalCode::Overloaded).then_some(session);
                }
                Ok(Ok(answer)) => {
                    // A session that had transfers ends with them.
                    self.session = exchange.is_none().then_some(session);
                    return Ok(answer?);
                }
                Ok(Err(error)) => {
                    // A session that breaks at once is no contact, or it would be retried for ever.
                    if deadline != Deadline::SinceStart && asked.elapsed() >= HEARTBEAT_INTERVAL {
                        (last_contact, retries) =
                            (Instant::now(), Retries::new(self.observer.clone()));
                    }
                    retries.pause("a leader", error.to_string()).await;
                }
                Err(_) => {}
            }
        }
    }

    async fn connect(&mut self) -> io::Result<Session> {
        if let Some(session) = self.session.take() {
            return Ok(session);
        }
        let hello = || Hello {
            name: self.user.clone(),
            machine: self.machine.clone(),
            cluster: None,
            clock: sluice_wire::now(),
            worker: None,
        };
        let session = self.dialer.open(hello).await?;
        if *self.cluster.get_or_insert(session.cluster) != session.cluster {
            let problem = "another cluster has been made at its address, and has none of its jobs";
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, problem));
        }
        Ok(session)
    }
}

async fn ask(
    session: &mut Session,
    number: u64,
    message: ToLeader,
    exchange: Option<&Exchange>,
    observer: &Observer,
    hear: &(dyn Fn(u32, TaskResult) + Sync),
    cause: &mut String,
) -> io::Result<std::result::Result<Reply, Refusal>> {
    if let Some(exchange) = exchange {
        exchange.attach(session.uplink(), session.socket_limits);
    }
    session.uplink().send(message);
    loop {
        match (session.recv().await?, exchange) {
            (FromLeader::Reply(answered, answer), _) if answered == number => return Ok(answer),
            (FromLeader::Transfer(order), Some(exchange)) => exchange.order(order),
            (FromLeader::Hashed(_, progress), _) => observer(Notice::Hashed(progress)),
            (FromLeader::Exported(task, result), _) => hear(task, result),
            (FromLeader::SlowCommit(why), _) => {
                observer(Notice::Waiting(format!("waiting for the schedulers: {why}")));
                *cause = why;
            }
            (FromLeader::Waiting(why), _) => {
                observer(Notice::Waiting(format!("waiting, since {why}")))
            }
            (FromLeader::Goodbye(reason), _) => return Err(io::Error::other(reason)),
            _ => {}
        }
    }
}

/// Ends a [`Client::transfer`] when this machine's own files fail, since no other worker would help.
#[derive(Clone, Default)]
pub(crate) struct Abort(pub Arc<SetOnce<Failure>>);

impl Abort {
    pub fn with(&self, failure: Failure) -> Failure {
        let _ = self.0.set(failure.clone());
        failure
    }
}

/// A call's transfers, which end when it does.
struct Transfers(Exchange);

impl Drop for Transfers {
    fn drop(&mut self) {
        self.0.detach();
    }
}

/// The back-off between tries, and the notice that tells the user about it.
struct Retries {
    since: Instant,
    cause: String,
    backoff: Duration,
    /// What the user was last told, and when.
    notified: Option<(String, Instant)>,
    observer: Observer,
}

impl Retries {
    fn new(observer: Observer) -> Retries {
        let cause = "no leader answered in time".into();
        Retries { since: Instant::now(), cause, backoff: MIN_BACKOFF, notified: None, observer }
    }

    async fn pause(&mut self, awaited: &str, cause: String) {
        let is_due = match &self.notified {
            None => self.since.elapsed() >= NOTIFY_AFTER,
            Some((notified, at)) => *notified != cause && at.elapsed() >= NOTIFY_AGAIN_AFTER,
        };
        if is_due {
            self.notified = Some((cause.clone(), Instant::now()));
            (self.observer)(Notice::Waiting(format!("waiting for {awaited}: {cause}")));
        }
        self.cause = cause;
        sleep(self.backoff).await;
        self.backoff = MAX_BACKOFF.min(self.backoff * 2);
    }
}

#[cfg(test)]
#[test]
fn a_token_that_a_program_makes_up_is_known_as_its_own() {
    let is_own = |token: String| sluice_protocol::is_own_token(&token, Command::new(None).nonce);
    assert!(is_own(own_token()) && !is_own(crate::new_token()));
}
