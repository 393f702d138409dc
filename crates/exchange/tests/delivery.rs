//! Transfers that go well, and what the leader hears when item store fails.

mod rig;

use rand::{Rng, SeedableRng, rngs::StdRng};
use rig::*;
use sluice_protocol::TransferEvent::*;
use sluice_protocol::*;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const CHUNK: u64 = 256 << 10;

/// Stages a transfer and grants it once it is ready.
async fn start(sender: &Node, receiver: &mut Node, caller: End, items: &[Item]) {
    sender.prepare(ID, End::Sender, (caller == End::Sender).then_some(&receiver.address), items);
    receiver.prepare(
        ID,
        End::Receiver,
        (caller == End::Receiver).then_some(&sender.address),
        items,
    );
    assert_eq!(receiver.event().await, Ready);
    sender.grant(ID, far_future());
    receiver.grant(ID, far_future());
}

#[tokio::test]
async fn a_sender_is_held_to_its_pace() {
    let (mut sender, mut receiver, items) = (Node::new(), Node::new(), [blob(1, 8_000_000)]);
    (sender.pace, receiver.pace) = (Some(8_000_000), Some(8_000_000));
    start(&sender, &mut receiver, End::Sender, &items).await;
    let began = std::time::Instant::now();
    while matches!(receiver.event().await, Progress(_) | WaitingForDisk | Drained) {}
    // The kernel lets a connection's first ten packets go at once, and on loopback those are large.
    assert!(began.elapsed() > Duration::from_millis(850), "{:?}", began.elapsed());
    assert!(receiver.has_exactly(&items));
}

#[tokio::test]
async fn items_of_every_shape_arrive_whole() {
    let mut random = StdRng::seed_from_u64(1);
    let mut shapes = vec![vec![], vec![0], vec![0, 0, 1, 0], vec![15_000], vec![20 * CHUNK + 1, 7]];
    // A chunk's edge falls before, at and after an item's end.
    shapes.extend(
        (CHUNK - 1..=CHUNK + 1).flat_map(|bytes| [vec![bytes], vec![bytes, 0], vec![bytes, 0, 9]]),
    );
    shapes.push((0..700).map(|_| random.random_range(0..3000)).collect());
    for caller in [End::Sender, End::Receiver] {
        for sizes in &shapes {
            let items: Vec<_> =
                (0..).zip(sizes).map(|(number, &bytes)| blob(number, bytes)).collect();
            let (mut sender, mut receiver) = (Node::new(), Node::new());
            start(&sender, &mut receiver, caller, &items).await;
            assert_eq!(
                [receiver.event().await, receiver.event().await],
                [Drained, Stored],
                "{sizes:?}"
            );
            assert!(receiver.has_exactly(&items), "{sizes:?}");
            sender.idle().await;
            receiver.idle().await;
            // A sender reports only on a download, for which the receiver calls.
            let expected = (caller == End::Receiver).then_some(ToLeader::Transfer(ID, Sent));
            assert!(items.is_empty() || sender.ups.try_recv().ok() == expected, "{sizes:?}");
        }
    }
}

#[tokio::test]
async fn a_small_send_buffer_loses_nothing() {
    let (mut sender, mut receiver) = (Node::new(), Node::new());
    sender.new_session(SocketLimits { send_buffer_bytes: 16 << 10, ..SOCKET_LIMITS });
    let items = [blob(1, CHUNK + 12_345), blob(2, 1)];
    start(&sender, &mut receiver, End::Sender, &items).await;
    assert_eq!([receiver.event().await, receiver.event().await], [Drained, Stored]);
    assert!(receiver.has_exactly(&items));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hundreds_of_transfers_run_at_once() {
    let (sender, mut receiver) = (Node::new(), Node::new());
    let items: Vec<_> = (0..200).map(|number| blob(number, 2_000 * number)).collect();
    for item in items.chunks(1) {
        let id = TransferId(number(&item[0]));
        sender.prepare(id, End::Sender, Some(&receiver.address), item);
        receiver.prepare(id, End::Receiver, None, item);
    }
    for _ in &items {
        assert_eq!(receiver.event().await, Ready);
    }
    for id in items.iter().map(number).map(TransferId) {
        sender.grant(id, far_future());
        receiver.grant(id, far_future());
    }
    for _ in 0..2 * items.len() {
        assert!(matches!(receiver.event().await, Drained | Stored));
    }
    assert!(receiver.has_exactly(&items));
}

#[tokio::test]
async fn a_call_may_come_before_its_transfer_is_prepared() {
    let (sender, mut receiver, items) = (Node::new(), Node::new(), [blob(1, 100)]);
    sender.prepare(ID, End::Sender, Some(&receiver.address), &items);
    a_while().await;
    receiver.prepare(TransferId(99), End::Receiver, None, &items);
    a_while().await;
    receiver.prepare(ID, End::Receiver, None, &items);
    assert_eq!(receiver.next().await, (ID, Ready));
}

#[tokio::test]
#[allow(clippy::await_holding_lock, reason = "that is the hung disk")]
async fn the_slot_is_freed_while_the_disk_hangs() {
    for bytes in [15_000, 3 * CHUNK] {
        let (sender, mut receiver, items) = (Node::new(), Node::new(), [blob(1, bytes)]);
        let store = receiver.store.clone();
        let hung = store.stall.lock().unwrap();
        start(&sender, &mut receiver, End::Sender, &items).await;
        assert_eq!(receiver.event().await, Drained);
        sender.idle().await;
        assert!(receiver.ups.try_recv().is_err());
        drop(hung);
        assert_eq!(receiver.event().await, Stored);
    }
}

#[tokio::test]
async fn progress_counts_the_bytes_so_far() {
    let (mut receiver, items) = (Node::new(), [blob(1, 5000)]);
    receiver.new_session(reporting_every(2));
    let mut stream = receiver.expect(&items).await;
    receiver.grant(ID, far_future());
    assert_eq!(receiver.event().await, Progress(0));
    stream.write_all(&packed(&items)[..1234]).await.unwrap();
    while receiver.event().await == Progress(0) {}
    assert_eq!(receiver.event().await, Progress(1234));
}

#[tokio::test]
#[allow(clippy::await_holding_lock, reason = "that is how the disk hangs")]
async fn an_end_that_waits_for_its_disk_keeps_saying_so() {
    for slow in [End::Sender, End::Receiver] {
        let (mut sender, mut receiver) = (Node::new(), Node::new());
        let node = if slow == End::Sender { &mut sender } else { &mut receiver };
        node.new_session(reporting_every(2));
        let (store, items) = (node.store.clone(), [blob(1, 20 * CHUNK)]);
        let _hung = store.stall.lock();
        sender.prepare(ID, End::Sender, Some(&receiver.address), &items);
        receiver.prepare(ID, End::Receiver, None, &items);
        [&sender, &receiver].into_iter().for_each(|node| node.grant(ID, far_future()));
        let node = if slow == End::Sender { &mut sender } else { &mut receiver };
        let hear_it_twice = async {
            for _ in 0..2 {
                while node.event().await != WaitingForDisk {}
            }
        };
        tokio::time::timeout(Duration::from_secs(60), hear_it_twice).await.unwrap();
    }
}

#[tokio::test]
async fn only_the_receipt_follows_the_last_byte() {
    let (mut node, items) = (Node::new(), [blob(1, 15_000)]);
    let mut stream = node.expect(&items).await;
    node.grant(ID, far_future());
    stream.write_all(&packed(&items)).await.unwrap();
    assert_eq!(stream.read_to_end().await, (b"ok".into(), std::io::ErrorKind::ConnectionReset));

    let other = TransferId(2);
    node.prepare(other, End::Sender, None, &items);
    let mut stream = call(&node, other, TICKET).await;
    node.grant(other, far_future());
    let mut bytes = packed(&items);
    stream.read_exact(&mut bytes).await.unwrap();
    assert_eq!(bytes, packed(&items));
    node.exchange.order(TransferOrder::Abort(other));
    assert_eq!(stream.read_to_end().await, (vec![], std::io::ErrorKind::ConnectionReset));
}

#[tokio::test]
async fn a_sender_reads_its_first_chunk_and_no_more_while_prepared() {
    let (sender, items) = (Node::new(), [blob(1, CHUNK), blob(2, CHUNK)]);
    sender.prepare(ID, End::Sender, None, &items);
    until(|| sender.store.opened.load(SeqCst) > 0).await;
    a_while().await;
    assert_eq!(sender.store.opened.load(SeqCst), 1);
}

#[tokio::test]
async fn the_end_whose_store_fails_says_so() {
    let lost = Failed(Failure::LostBlob(BlobId(2)));
    let items = [blob(1, 2 * CHUNK), blob(2, 40 * CHUNK)];
    for faulty in [End::Sender, End::Receiver] {
        let (mut sender, mut receiver) = (Node::new(), Node::new());
        *(if faulty == End::Sender { &sender } else { &receiver }).store.faulty.lock().unwrap() =
            Some(2);
        start(&sender, &mut receiver, End::Sender, &items).await;
        let (culprit, other) = if faulty == End::Sender {
            (&mut sender, &mut receiver)
        } else {
            (&mut receiver, &mut sender)
        };
        assert_eq!(culprit.event().await, lost);
        culprit.exchange.order(TransferOrder::Abort(ID));
        other.broken().await;
        assert!(receiver.has_exactly(&[]));
    }

    let mut sender = Node::new();
    *sender.store.faulty.lock().unwrap() = Some(2);
    sender.prepare(ID, End::Sender, None, &items[1..]);
    assert_eq!(sender.event().await, lost, "no grant is needed to find out");
}

#[tokio::test]
async fn every_flipped_bit_is_caught_and_nothing_damaged_is_kept() {
    let items = [blob(1, 5), blob(2, 0), blob(3, 6)];
    // One record: a length, the items and a tag.
    let mut record = [0; 2 + 11 + 16];
    for bit in 0..8 * record.len() {
        let (sender, mut receiver) = (Node::new(), Node::new());
        let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
        sender.prepare(ID, End::Sender, Some(&relay.local_addr().unwrap().to_string()), &items);
        receiver.prepare(ID, End::Receiver, None, &items);
        [&sender, &receiver].iter().for_each(|node| node.grant(ID, far_future()));
        let (mut near, _) = relay.accept().await.unwrap();
        let mut far = TcpStream::connect(&receiver.address).await.unwrap();
        tokio::io::copy(&mut (&mut near).take(60), &mut far).await.unwrap();
        tokio::io::copy(&mut (&mut far).take(48), &mut near).await.unwrap();
        near.read_exact(&mut record).await.unwrap();
        assert!(!record.windows(6).any(|bytes| bytes == content(&items[2])), "in plain text");
        record[bit / 8] ^= 1 << (bit % 8);
        // If the length has grown, these bytes complete the record.
        far.write_all(&[&record[..], &[0; 20_000]].concat()).await.unwrap();
        assert_eq!(receiver.event().await, Ready);
        assert!(receiver.broken().await.contains("damaged"));
        assert!(receiver.has_exactly(&[]));
    }
}

#[tokio::test]
async fn a_transfer_that_is_cut_short_keeps_nothing() {
    let (mut receiver, items) = (Node::new(), [blob(1, 2 * CHUNK)]);
    let mut stream = receiver.expect(&items).await;
    receiver.grant(ID, far_future());
    stream.write_all(packed(&items).split_last().unwrap().1).await.unwrap();
    drop(stream);
    receiver.broken().await;
    assert!(receiver.has_exactly(&[]));
}

#[tokio::test]
async fn a_sender_reads_ahead_while_it_waits_for_a_slot_but_only_so_far() {
    let items = Vec::from_iter((0..20).map(|number| blob(number, 1 << 20)));
    let sender = Node::new();
    sender.prepare(ID, End::Sender, None, &items);
    let mut stream = call(&sender, ID, TICKET).await;
    until(|| sender.store.opened.load(SeqCst) >= 16).await;
    assert!(stream.is_silent().await && sender.store.opened.load(SeqCst) <= 17);
    sender.grant(ID, far_future());
    let mut bytes = vec![0; packed(&items).len()];
    stream.read_exact(&mut bytes).await.unwrap();
    assert!(bytes == packed(&items));
}
