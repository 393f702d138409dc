//! A sweep's receiver clears one sender at a time, and a sender sends only what the leader has signed: in time,
//! once, and with its port to itself.

mod rig;

use rig::*;
use sluice_exchange::channel::{Channel, Knock, no_deadline};
use sluice_protocol::*;
use sluice_wire::{Security, now};
use std::os::fd::AsRawFd;
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};

const KEY: Ticket = Ticket([9; 32]);

fn sender() -> Node {
    let sender = Node::new();
    sender.exchange.order(TransferOrder::SweepKey(KEY));
    sender
}

/// A turn for the one segment of the map output with this number.
fn turn(number: u64, address: &str, bytes: u32) -> Turn {
    let segment = AskedSegment { map_output: MapOutputId(number), partition: 0, bytes };
    let ask = Ask {
        transfer: TransferId(100 + number),
        until: far_future(),
        pace: None,
        job: JobId(1),
        segments: vec![segment],
    };
    Turn::signed(address.into(), PeerId(number), ask, &KEY)
}

fn begin(receiver: &Node, turns: &[Turn]) {
    let until = far_future() + Duration::from_secs(24 * 3600);
    let sweep = Sweep { id: ID, until, is_patient: true, turns: turns.to_vec() };
    receiver.exchange.order(TransferOrder::Sweep(sweep));
}

/// How the turns ended, without their times.
async fn ends(receiver: &mut Node) -> Vec<TurnEnd> {
    let TransferEvent::Swept(ends) = receiver.event().await else { panic!("no report") };
    let untimed = |end| if let TurnEnd::Stored(_) = end { STORED } else { end };
    ends.into_iter().map(untimed).collect()
}

const STORED: TurnEnd = TurnEnd::Stored(0);

fn items(turns: &[Turn]) -> Vec<Item> {
    turns.iter().flat_map(|turn| turn.ask.items()).collect()
}

/// A sender that the test plays.
async fn listen(number: u64) -> (TcpListener, Turn) {
    let listener = Security::plaintext(false).listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let turn = turn(number, &listener.local_addr().unwrap().to_string(), 1000);
    (listener, turn)
}

async fn say_ready(listener: &TcpListener, turn: &Turn) -> Channel {
    let knock = Knock::read(listener.accept().await.unwrap().0).await.unwrap();
    let (mut channel, ask) = knock.accept_asking(&KEY).unwrap();
    assert_eq!(ask, turn.ask);
    channel.write(b"?", no_deadline).await.unwrap();
    channel
}

async fn read(channel: &mut Channel, bytes: usize) -> std::io::Result<Vec<u8>> {
    let mut buffer = vec![0; bytes];
    let reading = channel.read_exact(&mut buffer, no_deadline);
    tokio::time::timeout(HUNG, reading).await.expect("nothing came").map(|()| buffer)
}

async fn is_silent(channel: &Channel) -> bool {
    tokio::select! { biased; _ = channel.readable() => false, () = a_while() => true }
}

/// Plays a receiver, until the sender is ready.
async fn ask(turn: Turn) -> std::io::Result<Channel> {
    let tcp = TcpStream::connect(&turn.dial).await?;
    let mut channel = Channel::open_asking(tcp, &turn).await?;
    read(&mut channel, 1).await.map(|_| channel)
}

async fn take(mut channel: Channel, turn: &Turn) -> std::io::Result<Vec<u8>> {
    channel.write(b"!", no_deadline).await?;
    let bytes = read(&mut channel, packed(&turn.ask.items()).len()).await?;
    channel.write(b"ok", no_deadline).await.map(|()| bytes)
}

#[tokio::test]
async fn more_senders_than_are_asked_ahead_deliver_and_one_report_tells_of_all() {
    let senders = Vec::from_iter((0..20).map(|_| sender()));
    let size = |number: u64| [0, 1, 1500, 700_000, 5_000_000][number as usize % 5];
    let turns = (0..).zip(&senders).map(|(number, node)| turn(number, &node.address, size(number)));
    let turns = Vec::from_iter(turns);
    let mut receiver = Node::new();
    begin(&receiver, &turns);
    assert_eq!(ends(&mut receiver).await, [STORED; 20]);
    assert!(receiver.has_exactly(&items(&turns)));
    assert!(senders.into_iter().all(|mut sender| sender.ups.try_recv().is_err()));
}

#[tokio::test]
async fn a_pair_uses_its_connection_again_until_the_senders_session_ends() {
    let (mut sender, mut receiver) = (sender(), Node::new());
    let first = turn(1, &sender.address, 1000);
    let unreachable = |number| Turn { peer: first.peer, ..turn(number, "127.0.0.1:1", 1000) };
    for turn in [first.clone(), unreachable(2)] {
        begin(&receiver, &[turn]);
        assert_eq!(ends(&mut receiver).await, [STORED]);
    }
    sender.new_session(SOCKET_LIMITS);
    sender.exchange.order(TransferOrder::SweepKey(Ticket([8; 32])));
    for turn in [unreachable(3), turn(4, &sender.address, 1000)] {
        begin(&receiver, &[turn]);
        assert_eq!(ends(&mut receiver).await, [TurnEnd::Failed]);
    }
}

#[tokio::test]
async fn a_sender_is_cleared_when_the_last_byte_ahead_has_come_and_never_if_that_breaks() {
    for breaks in [false, true] {
        let [(one, first), (other, second)] = [listen(1).await, listen(2).await];
        let mut receiver = Node::new();
        begin(&receiver, &[first.clone(), second.clone()]);
        // Whichever is ready goes first.
        let mut ahead = say_ready(&other, &second).await;
        assert_eq!(read(&mut ahead, 1).await.unwrap(), b"!");
        let mut behind = say_ready(&one, &first).await;
        let bytes = packed(&second.ask.items());
        ahead.write(&bytes[..999], no_deadline).await.unwrap();
        assert!(is_silent(&behind).await);
        if breaks {
            drop(ahead);
            assert_eq!(ends(&mut receiver).await[1], TurnEnd::Broken);
            read(&mut behind, 1).await.unwrap_err();
        } else {
            ahead.write(&bytes[999..], no_deadline).await.unwrap();
            assert_eq!(read(&mut behind, 1).await.unwrap(), b"!");
            behind.write(&packed(&first.ask.items()), no_deadline).await.unwrap();
            assert_eq!(ends(&mut receiver).await, [STORED; 2]);
        }
    }
}

#[tokio::test]
async fn a_sender_that_does_not_answer_or_lacks_its_segment_breaks_nothing() {
    let ((_silent, unanswered), lacking) = (listen(1).await, sender());
    let mut receiver = Node::with(reporting_every(50));
    begin(&receiver, &[unanswered]);
    assert_eq!(ends(&mut receiver).await, [TurnEnd::Unanswered]);

    *lacking.store.faulty.lock().unwrap() = Some(2);
    let mut receiver = Node::new();
    begin(&receiver, &[turn(2, &lacking.address, 10), turn(3, &lacking.address, 10)]);
    assert_eq!(ends(&mut receiver).await, [TurnEnd::Failed, STORED]);
}

#[tokio::test]
async fn an_ask_that_is_changed_late_or_repeated_moves_nothing() {
    let sender = sender();
    let good = turn(1, &sender.address, 1000);
    let later = Ask { until: good.ask.until + Duration::from_secs(1), ..good.ask.clone() };
    for changed in [later, Ask { job: JobId(2), ..good.ask.clone() }] {
        assert!(ask(Turn { ask: changed, ..good.clone() }).await.is_err());
    }

    let late = Ask { transfer: TransferId(7), until: now(), ..good.ask.clone() };
    let late = Turn::signed(good.dial.clone(), good.peer, late, &KEY);
    assert!(async { take(ask(late.clone()).await?, &late).await }.await.is_err());

    let channel = ask(good.clone()).await.unwrap();
    assert!(is_silent(&channel).await, "it has not been cleared");
    assert_eq!(take(channel, &good).await.unwrap(), packed(&good.ask.items()));
    assert!(take(ask(good.clone()).await.unwrap(), &good).await.is_err());
}

#[tokio::test]
async fn an_ask_of_an_earlier_session_moves_nothing() {
    let mut sender = sender();
    let old = turn(1, &sender.address, 1000);
    let ready = ask(old.clone()).await.unwrap();
    sender.new_session(SOCKET_LIMITS);
    sender.exchange.order(TransferOrder::SweepKey(Ticket([8; 32])));
    assert!(take(ready, &old).await.is_err());
    assert!(ask(old).await.is_err());
}

#[tokio::test]
async fn the_network_cannot_read_what_is_asked_for() {
    const MAP_OUTPUT: u64 = 0x0123_4567_89ab_cdef;
    let (listener, plain) = listen(1).await;
    let segments =
        vec![AskedSegment { map_output: MapOutputId(MAP_OUTPUT), ..plain.ask.segments[0] }];
    let turn = Turn::signed(plain.dial, plain.peer, Ask { segments, ..plain.ask }, &KEY);
    let receiver = Node::new();
    begin(&receiver, std::slice::from_ref(&turn));
    // The lab's meter knows it by this size.
    let mut knock = [0; 119 + 16];
    listener.accept().await.unwrap().0.read_exact(&mut knock).await.unwrap();
    for secret in [&MAP_OUTPUT.to_le_bytes()[..], &turn.signature.0, &turn.ticket.0] {
        assert!(!knock.windows(secret.len()).any(|bytes| bytes == secret));
    }
}

#[tokio::test]
async fn a_turn_has_its_senders_port_to_itself() {
    let sender = sender();
    let [first, second] = [1, 2].map(|number| turn(number, &sender.address, 1000));
    let ready = ask(first.clone()).await.unwrap();
    let waiting = tokio::spawn(ask(second.clone()));
    a_while().await;
    assert!(!waiting.is_finished(), "two turns have the port");
    take(ready, &first).await.unwrap();
    let ready = waiting.await.unwrap().unwrap();

    let mut receiver = Node::new();
    receiver.prepare(ID, End::Receiver, None, &[blob(5, 1000)]);
    sender.prepare(ID, End::Sender, Some(&receiver.address), &[blob(5, 1000)]);
    assert_eq!(receiver.event().await, TransferEvent::Ready);
    [&sender, &receiver].iter().for_each(|end| end.grant(ID, far_future()));
    a_while().await;
    assert!(receiver.has_exactly(&[]), "a transfer shares the port with a turn");
    take(ready, &second).await.unwrap();
    until(|| receiver.has_exactly(&[blob(5, 1000)])).await;
}

/// The window that the other end of this connection has offered.
fn offered_window(tcp: &TcpStream) -> u32 {
    /// The place of `tcpi_snd_wnd` in the kernel's `tcp_info`, in words.
    const SEND_WINDOW: usize = 57;
    let mut info = [0_u32; SEND_WINDOW + 1];
    let mut length = size_of_val(&info) as libc::socklen_t;
    let (socket, buffer) = (tcp.as_raw_fd(), info.as_mut_ptr().cast());
    // SAFETY: the socket is open, and the kernel writes at most `length` bytes to the buffer.
    let status = unsafe {
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, buffer, &raw mut length)
    };
    assert_eq!(status, 0);
    info[SEND_WINDOW]
}

#[tokio::test]
async fn a_new_connections_window_is_open_when_its_turn_begins() {
    let (receiver, (listener, turn)) = (Node::new(), listen(1).await);
    // Kernels differ in what they offer for such a buffer.
    let plain = tokio::net::TcpSocket::new_v4().unwrap();
    plain.set_recv_buffer_size(SOCKET_LIMITS.send_buffer_bytes).unwrap();
    let _plain = plain.connect(listener.local_addr().unwrap()).await.unwrap();
    let widest = offered_window(&listener.accept().await.unwrap().0);

    begin(&receiver, std::slice::from_ref(&turn));
    let mut sender = say_ready(&listener, &turn).await;
    read(&mut sender, 1).await.unwrap();
    let window = offered_window(sender.tcp());
    assert!(window >= widest / 2, "it offers {window} bytes, and could offer {widest}");
}
