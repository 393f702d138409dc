//! Long transfers on a fast port run on threads of their own, under the same rules as any.

mod rig;

use rig::*;
use sluice_protocol::TransferEvent::{Progress, Ready, Stopped, Stored};
use sluice_protocol::{End, PeerId, SocketLimits, ToLeader, TransferId, TransferOrder};
use sluice_wire::now;
use std::io::ErrorKind;
use std::time::{Duration, Instant};

const FAST: SocketLimits = SocketLimits { send_buffer_bytes: 16 << 20, ..SOCKET_LIMITS };

async fn endless_sender() -> (Node, Caller) {
    let sender = Node::with(SocketLimits { send_buffer_bytes: 1 << 20, ..FAST });
    sender.prepare(ID, End::Sender, None, &[blob(1, 1 << 40)]);
    let mut stream = call(&sender, ID, TICKET).await;
    stream.channel().await.unwrap();
    (sender, stream)
}

#[tokio::test]
async fn a_lease_ends_on_time_though_the_sessions_thread_stands_still() {
    let (mut sender, mut stream) = endless_sender().await;
    assert!(stream.is_silent().await);
    sender.grant(ID, now() + Duration::from_millis(200));
    let began = Instant::now();
    while sender.exchange.transfers() > 0 {
        assert!(began.elapsed() < Duration::from_secs(60), "it waits for this thread");
        std::thread::sleep(Duration::from_millis(1));
    }
    sender.grant(ID, far_future());
    let (arrived, ending) = stream.read_to_end().await;
    assert!(ending == ErrorKind::ConnectionReset && arrived.len() < 200_000);
    assert!(sender.broken().await.contains("lease"));
}

#[tokio::test]
async fn an_abort_or_the_end_of_the_session_stops_a_sender_without_a_report() {
    let endings: [fn(&Node); 2] =
        [|node| node.exchange.order(TransferOrder::Abort(ID)), |node| node.exchange.detach()];
    // Any sender tells a leader, if it has one, when its port is clear after a reset.
    for (end, news) in endings.into_iter().zip([Some(ToLeader::Transfer(ID, Stopped)), None]) {
        let (mut sender, mut stream) = endless_sender().await;
        sender.grant(ID, far_future());
        stream.read_u8().await.unwrap();
        end(&sender);
        assert!(stream.rest().await.len() < 2 << 20);
        assert_eq!(tokio::time::timeout(HUNG, sender.ups.recv()).await, Ok(news));
        assert!(sender.ups.try_recv().is_err());
    }
}

#[tokio::test]
#[allow(clippy::await_holding_lock, reason = "that is how the disk hangs")]
async fn long_and_short_transfers_share_connections_and_each_goes_on_after_a_break() {
    let mut nodes = [
        Node::with(FAST),
        Node::with(SocketLimits { progress_every: Duration::from_millis(1), ..FAST }),
    ];
    (nodes[0].peer, nodes[1].peer) = (Some(PeerId(1)), Some(PeerId(0)));
    let items = [blob(1, 9_000_001), blob(2, 1000), blob(3, 60 << 20), blob(4, 70_000)];
    let mut ids = (1..).map(TransferId);
    for item in &items {
        nodes.iter_mut().for_each(|node| node.resumes = None);
        let mut breaks = 0;
        'tries: loop {
            let ([sender, receiver], id, mut offset) = (&mut nodes, ids.next().unwrap(), 0);
            sender.prepare(id, End::Sender, Some(&receiver.address), std::slice::from_ref(item));
            receiver.prepare(id, End::Receiver, None, std::slice::from_ref(item));
            let mut is_granted = false;
            // The disk holds the first try of the longest up, so that it is sure to be broken off.
            let store = receiver.store.clone();
            let hung = (breaks == 0 && item.bytes() > 50 << 20).then(|| store.stall.lock());
            loop {
                match receiver.next().await {
                    (of, _) if of != id => {}
                    (_, Progress(bytes)) if !is_granted => offset = bytes,
                    (_, Progress(1..)) if hung.is_some() => break,
                    (_, Ready) => {
                        sender.exchange.order(TransferOrder::ResumeAt((id, offset)));
                        [&sender, &receiver].iter().for_each(|node| node.grant(id, far_future()));
                        is_granted = true;
                    }
                    (_, Stored) => break 'tries,
                    _ => {}
                }
            }
            breaks += 1;
            for node in &mut nodes {
                node.exchange.order(TransferOrder::Suspend(id));
                node.resumes = Some(id);
            }
        }
    }
    assert!(nodes[1].has_exactly(&items));
}
