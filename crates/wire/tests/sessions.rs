//! Finding the leader and keeping in touch with it, against schedulers that the test plays.

use sluice_protocol::*;
use sluice_wire::{
    Dialer, MAX_FRAME_BYTES, Opening, Receiver, Security, Sender, Session, framed, now,
};
use std::io::{self, ErrorKind};
use std::time::Duration;
use tokio::net::TcpListener;

const SOCKET_LIMITS: SocketLimits = SocketLimits {
    send_buffer_bytes: 1,
    user_timeout: Duration::ZERO,
    progress_every: Duration::ZERO,
    reuse_delay: Duration::ZERO,
};

/// A scheduler that is never asked to `answer` is as good as paused: its kernel takes calls, and it
/// says nothing.
struct Scheduler(TcpListener);

struct Call {
    to_leader: Receiver<ToLeader>,
    from_leader: Sender<FromLeader>,
}

impl Scheduler {
    async fn new() -> Scheduler {
        Scheduler(TcpListener::bind("127.0.0.1:0").await.unwrap())
    }

    fn address(&self) -> String {
        self.0.local_addr().unwrap().to_string()
    }

    async fn pick_up(&self) -> Call {
        let (stream, _) =
            Security::plaintext(false).accept(self.0.accept().await.unwrap().0).await.unwrap();
        let (mut opening, from_leader) =
            framed::<Opening, FromLeader>(stream, MAX_FRAME_BYTES).await.unwrap();
        assert!(matches!(opening.recv().await.unwrap(), Opening::Session(_)));
        Call { to_leader: opening.retype(MAX_FRAME_BYTES), from_leader }
    }

    async fn answer(&self, down: FromLeader) -> Call {
        let mut call = self.pick_up().await;
        call.from_leader.send(&down).await.unwrap();
        call
    }

    async fn always(&self, down: FromLeader) -> io::Result<Session> {
        loop {
            self.answer(down.clone()).await;
        }
    }
}

fn welcome(term: Term) -> FromLeader {
    FromLeader::Welcome { cluster: 7, term, socket_limits: SOCKET_LIMITS, epoch: 0 }
}

fn hello() -> Hello {
    Hello { name: "ada".into(), machine: "m".into(), cluster: None, clock: now(), worker: None }
}

fn dialer(schedulers: &[&Scheduler]) -> Dialer {
    Dialer::new(
        schedulers.iter().map(|scheduler| scheduler.address()).collect(),
        Security::plaintext(false),
    )
}

async fn session() -> (Session, Call) {
    let leader = Scheduler::new().await;
    let mut dialer = dialer(&[&leader]);
    let (session, call) = tokio::join!(dialer.open(hello), leader.answer(welcome(1)));
    (session.unwrap(), call)
}

#[tokio::test]
async fn a_redirect_leads_to_a_scheduler_that_was_not_named() {
    let (follower, leader) = (Scheduler::new().await, Scheduler::new().await);
    let mut dialer = dialer(&[&follower]);
    let redirect = follower.answer(FromLeader::Redirect(leader.address()));
    let (session, ..) = tokio::join!(dialer.open(hello), redirect, leader.answer(welcome(3)));
    assert_eq!(session.unwrap().term, 3);
}

#[tokio::test]
async fn a_paused_leader_is_outlived_within_one_pass() {
    let (paused, heir) = (Scheduler::new().await, Scheduler::new().await);
    let mut dialer = dialer(&[&paused, &heir]);
    let election = async {
        heir.answer(FromLeader::Redirect(paused.address())).await;
        heir.answer(FromLeader::NoLeader(Default::default())).await;
        heir.answer(welcome(2)).await
    };
    let (session, _call) = tokio::join!(dialer.open(hello), election);
    assert_eq!(session.unwrap().leader, heir.address());
}

#[tokio::test]
async fn a_slow_leader_is_waited_for_and_called_once_under_any_name() {
    let (leader, follower) = (Scheduler::new().await, Scheduler::new().await);
    let mut dialer = dialer(&[&leader, &follower]);
    let alias = leader.address().replace("127.0.0.1", "localhost");
    let cluster = async {
        let mut call = leader.pick_up().await;
        for name in [alias, leader.address(), leader.address()] {
            tokio::select! {
                _ = follower.answer(FromLeader::Redirect(name)) => {}
                _ = leader.0.accept() => panic!("called twice"),
            }
        }
        call.from_leader.send(&welcome(1)).await.unwrap();
        call
    };
    tokio::join!(dialer.open(hello), cluster).0.unwrap();
}

#[tokio::test]
async fn a_circle_of_redirects_ends_with_what_each_said() {
    let (one, other, gone) =
        (Scheduler::new().await, Scheduler::new().await, Scheduler::new().await);
    let mut dialer = dialer(&[&gone, &one, &other]);
    let gone = (gone.address(), drop(gone)).0;
    let outcome = tokio::select! {
        outcome = dialer.open(hello) => outcome,
        never = one.always(FromLeader::Redirect(other.address())) => never,
        never = other.always(FromLeader::Redirect(one.address())) => never,
    };
    let error = outcome.err().unwrap();
    assert_eq!(error.kind(), ErrorKind::NotConnected);
    assert!(
        [gone, one.address(), other.address()]
            .iter()
            .all(|address| error.to_string().contains(address))
    );
}

#[tokio::test]
async fn a_node_never_goes_back_to_an_earlier_term() {
    let scheduler = Scheduler::new().await;
    let mut dialer = dialer(&[&scheduler]);
    for (term, is_taken) in [(5, true), (4, false), (5, true), (6, true), (5, false)] {
        let (session, _call) = tokio::join!(dialer.open(hello), scheduler.answer(welcome(term)));
        assert_eq!(session.is_ok(), is_taken, "term {term}");
    }
}

#[tokio::test]
async fn a_goodbye_is_final_and_says_why() {
    let leader = Scheduler::new().await;
    let mut dialer = dialer(&[&leader]);
    let (session, _) = tokio::join!(
        dialer.open(hello),
        leader.answer(FromLeader::Goodbye("wrong cluster".into()))
    );
    let error = session.err().unwrap();
    assert!(
        error.kind() == ErrorKind::PermissionDenied && error.to_string().contains("wrong cluster")
    );
}

#[tokio::test]
async fn messages_from_another_thread_arrive_in_order_between_beats() {
    const COUNT: u64 = 100_000;
    let (session, mut call) = session().await;
    session.set_free_bytes(42);
    let uplink = session.uplink();
    std::thread::spawn(move || {
        (0..COUNT).for_each(|blob| uplink.send(ToLeader::LostBlob(BlobId(blob))))
    });
    let (mut next, mut beats) = (0, 0);
    while next < COUNT || beats < 2 {
        match call.to_leader.recv().await.unwrap() {
            ToLeader::Heartbeat { clock, free_bytes } => {
                beats += u32::from(clock <= now() && free_bytes == 42)
            }
            up => {
                assert_eq!(up, ToLeader::LostBlob(BlobId(next)));
                next += 1;
            }
        }
    }
    let uplink = session.uplink();
    drop(session);
    uplink.send(ToLeader::LostBlob(BlobId(0)));
    while let Ok(up) = call.to_leader.recv().await {
        assert!(matches!(up, ToLeader::Heartbeat { .. }));
    }
}

#[tokio::test]
async fn beats_are_swallowed_and_silence_ends_the_session() {
    let (mut session, mut call) = session().await;
    call.from_leader.feed(&FromLeader::Heartbeat);
    call.from_leader.send(&FromLeader::Close(JobId(1))).await.unwrap();
    assert_eq!(session.recv().await.unwrap(), FromLeader::Close(JobId(1)));
    assert_eq!(session.recv().await.unwrap_err().kind(), ErrorKind::TimedOut);
}

#[tokio::test]
async fn a_full_queue_ends_the_session_and_leaves_no_gap() {
    let (mut session, mut call) = session().await;
    let uplink = session.uplink();
    (0..1_000_000).for_each(|blob| uplink.send(ToLeader::LostBlob(BlobId(blob))));
    assert!(session.recv().await.unwrap_err().to_string().contains("behind"));
    drop(session);
    assert!(call.to_leader.recv().await.is_err());
}
