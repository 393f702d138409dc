//! A transfer that is suspended goes on where its receiver is, with the same reader and writer.

mod rig;

use rig::*;
use sluice_protocol::TransferEvent::*;
use sluice_protocol::*;
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

/// Prepares and grants a try as the leader would, and returns where it begins.
async fn begin([sender, receiver]: &mut [Node; 2], id: TransferId, items: &[Item]) -> u64 {
    sender.prepare(id, End::Sender, Some(&receiver.address), items);
    receiver.prepare(id, End::Receiver, None, items);
    let mut offset = 0;
    loop {
        match receiver.next().await {
            (of, Progress(bytes)) if of == id => offset = bytes,
            (of, Ready) if of == id => break,
            _ => {}
        }
    }
    sender.exchange.order(TransferOrder::ResumeAt((id, offset)));
    [sender, receiver].into_iter().for_each(|node| node.grant(id, far_future()));
    offset
}

fn suspend(nodes: &mut [Node; 2], id: TransferId) {
    for node in nodes {
        node.exchange.order(TransferOrder::Suspend(id));
        node.resumes = Some(id);
    }
}

/// Two nodes whose first try has broken, because the receiver's disk hung.
#[allow(clippy::await_holding_lock, reason = "that is how the disk hangs")]
async fn broken_by_a_pause(items: &[Item]) -> [Node; 2] {
    let impatient = SocketLimits { user_timeout: Duration::from_millis(200), ..SOCKET_LIMITS };
    let mut nodes = [Node::with(impatient), Node::with(reporting_every(2))];
    let store = nodes[1].store.clone();
    let _hung = store.stall.lock();
    begin(&mut nodes, ID, items).await;
    while nodes[1].event().await != WaitingForDisk {}
    assert!(nodes[0].broken().await.contains("timed out"));
    suspend(&mut nodes, ID);
    nodes
}

#[tokio::test]
async fn a_transfer_that_a_pause_in_writing_broke_goes_on_where_it_was() {
    let items = [blob(1, 2_500_000), blob(2, 0), blob(3, 1_000_000)];
    let mut nodes = broken_by_a_pause(&items).await;
    assert!(begin(&mut nodes, TransferId(2), &items).await >= 2 << 20);
    while nodes[1].event().await != Stored {}
    assert!(nodes[1].has_exactly(&items));
    assert_eq!(nodes.map(|node| node.store.opened.load(SeqCst)), [3, 3]);
}

#[tokio::test]
#[allow(clippy::await_holding_lock, reason = "that is how the disk hangs")]
async fn a_transfer_that_is_suspended_again_and_again_arrives_whole() {
    let items = Vec::from_iter((0..12).map(|number| blob(number, 333_333 * number)));
    let mut nodes = [Node::new(), Node::with(reporting_every(1))];
    // The later tries end wherever chance has it, which on a busy machine may be before any byte or
    // after all. So the disk holds the first ones up, until two have begun at different places.
    let (store, mut ids) = (nodes[1].store.clone(), (2..).map(TransferId));
    let mut offsets = vec![begin(&mut nodes, ID, &items).await];
    suspend(&mut nodes, ID);
    while BTreeSet::from_iter(&offsets).len() < 3 {
        let id = ids.next().unwrap();
        let offset = begin(&mut nodes, id, &items).await;
        let _hung = store.stall.lock();
        loop {
            match nodes[1].next().await {
                (of, Progress(bytes)) if of == id && bytes > offset => break,
                (of, WaitingForDisk) if of == id => break,
                _ => {}
            }
        }
        suspend(&mut nodes, id);
        offsets.push(offset);
        assert!(offsets.len() < 10_000, "the tries get no further than {offset}");
    }
    for (yields, id) in (1..).zip(ids) {
        offsets.push(begin(&mut nodes, id, &items).await);
        for _ in 0..yields {
            tokio::task::yield_now().await;
        }
        let mut events = std::iter::from_fn(|| nodes[1].ups.try_recv().ok());
        if events.any(|it| it == ToLeader::Transfer(id, Drained)) {
            break;
        }
        // With the last megabytes under way, the receiver could be done before it hears of it.
        if offsets.last() > Some(&12_000_000) {
            break;
        }
        suspend(&mut nodes, id);
    }
    until(|| nodes[1].store.kept.lock().unwrap().len() == items.len()).await;
    assert!(nodes[1].has_exactly(&items));
    assert!(offsets.is_sorted() && offsets.last() > Some(&0), "{offsets:?}");
}

#[tokio::test]
async fn bytes_from_two_readings_are_never_joined() {
    let items = [blob(1, 8_000_000)];
    let mut nodes = broken_by_a_pause(&items).await;
    nodes[0].exchange.order(TransferOrder::Abort(ID));
    begin(&mut nodes, TransferId(2), &items).await;
    assert_eq!(nodes[0].event().await, CannotResume(()));
    assert!(nodes[1].has_exactly(&[]));
}

#[tokio::test]
async fn an_abort_closes_the_items_of_a_suspended_transfer() {
    let nodes = broken_by_a_pause(&[blob(1, 8_000_000)]).await;
    // The test, the exchange and the open item each refer to the store.
    let referrers = || std::sync::Arc::strong_count(&nodes[1].store);
    until(|| referrers() == 3).await;
    nodes[1].exchange.order(TransferOrder::Abort(ID));
    until(|| referrers() == 2).await;
}

#[tokio::test]
async fn part_of_a_record_counts_as_progress() {
    let (mut receiver, items) = (Node::with(reporting_every(2)), [blob(1, 50_000)]);
    let mut stream = receiver.expect(&items).await;
    receiver.grant(ID, far_future());
    let tcp = stream.channel().await.unwrap().tcp();
    tcp.writable().await.unwrap();
    tcp.try_write(&[[0x40, 0]; 500].concat()).unwrap();
    let progress = async { while receiver.event().await != Progress(1000) {} };
    tokio::time::timeout(Duration::from_secs(60), progress).await.unwrap();
}
