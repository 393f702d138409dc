//! A chained transfer uses the slot of the transfer ahead of it, as soon as that has drained and
//! never otherwise.

mod rig;

use rig::*;
use sluice_protocol::TransferEvent::*;
use sluice_protocol::*;
use sluice_wire::now;
use std::time::Duration;

const CHAINED: TransferId = TransferId(2);

/// A receiver that has all but the last byte of one transfer, the test's end of that, and its end
/// of a chained transfer.
async fn chain(until: Time) -> (Node, Caller, Caller) {
    let mut receiver = Node::new();
    let mut ahead = receiver.expect(&[blob(1, 1000)]).await;
    receiver.grant(ID, until);
    say(&mut ahead, packed(&[blob(1, 1000)]).split_last().unwrap().1).await;
    receiver.prepare_behind(Some(ID), CHAINED, End::Receiver, None, &[blob(2, 1000)]);
    receiver.grant(CHAINED, far_future());
    let chained = call(&receiver, CHAINED, TICKET).await;
    (receiver, ahead, chained)
}

async fn say(stream: &mut Caller, bytes: &[u8]) {
    stream.write_all(bytes).await.unwrap();
}

fn last_byte() -> [u8; 1] {
    [*packed(&[blob(1, 1000)]).last().unwrap()]
}

#[tokio::test]
async fn the_clear_to_send_comes_with_the_last_byte_ahead_and_not_before() {
    let (receiver, mut ahead, mut chained) = chain(far_future()).await;
    assert!(chained.is_silent().await);
    say(&mut ahead, &last_byte()).await;
    chained.read_u8().await.expect("the clear-to-send");
    say(&mut chained, &packed(&[blob(2, 1000)])).await;
    receiver.idle().await;
    assert!(receiver.has_exactly(&[blob(1, 1000), blob(2, 1000)]));
}

#[tokio::test]
async fn a_transfer_that_ends_badly_passes_nothing_on() {
    let (mut receiver, ahead, mut chained) = chain(far_future()).await;
    drop(ahead);
    receiver.broken().await;
    assert!(chained.is_silent().await);

    let (receiver, _ahead, mut chained) = chain(far_future()).await;
    receiver.exchange.order(TransferOrder::Abort(ID));
    assert!(chained.is_silent().await);

    let (mut receiver, _ahead, mut chained) = chain(now() + Duration::from_millis(200)).await;
    assert!(receiver.broken().await.contains("lease"));
    assert!(chained.is_silent().await);
}

#[tokio::test]
async fn a_hanging_disk_does_not_hold_back_the_news_that_the_switch_is_clear() {
    let (mut receiver, mut ahead, mut chained) = chain(far_future()).await;
    let store = receiver.store.clone();
    #[expect(clippy::await_holding_lock, reason = "it is what hangs the disk")]
    async {
        let _stall = store.stall.lock().unwrap();
        say(&mut ahead, &last_byte()).await;
        chained.read_u8().await.expect("the clear-to-send");
        assert_eq!(receiver.next().await, (ID, Drained));
    }
    .await;
    assert_eq!(receiver.next().await, (ID, Stored));
}

#[tokio::test]
async fn a_following_sender_needs_both_its_grant_and_its_clear_to_send() {
    for grant_first in [true, false] {
        let sender = Node::new();
        sender.prepare_behind(Some(ID), CHAINED, End::Sender, None, &[blob(2, 1000)]);
        let mut stream = call(&sender, CHAINED, TICKET).await;
        for is_grant in [grant_first, !grant_first] {
            assert!(stream.is_silent().await);
            match is_grant {
                true => sender.grant(CHAINED, far_future()),
                false => say(&mut stream, b"!").await,
            }
        }
        stream.read_u8().await.expect("it has both");
    }
}

#[tokio::test]
async fn a_clear_to_send_does_not_outlast_the_lease() {
    let mut sender = Node::new();
    sender.prepare_behind(Some(ID), CHAINED, End::Sender, None, &[blob(2, 1000)]);
    let mut stream = call(&sender, CHAINED, TICKET).await;
    say(&mut stream, b"!").await;
    sender.grant(CHAINED, now());
    assert_eq!(stream.rest().await, []);
    assert!(sender.broken().await.contains("lease"));
}

#[tokio::test]
async fn a_chained_transfer_that_is_prepared_after_the_one_ahead_has_drained_starts_at_once() {
    let (sender, mut receiver) = (Node::new(), Node::new());
    let items = [blob(1, 1000), blob(2, 100_000), blob(3, 0)];
    let mut ahead = None;
    for (id, item) in (1..).map(TransferId).zip(items.chunks(1)) {
        receiver.prepare_behind(ahead, id, End::Receiver, None, item);
        sender.prepare_behind(ahead, id, End::Sender, Some(&receiver.address), item);
        [&sender, &receiver].iter().for_each(|node| node.grant(id, far_future()));
        while receiver.event().await != Stored {}
        ahead = Some(id);
    }
    assert!(receiver.has_exactly(&items));
}

#[tokio::test]
async fn a_chained_transfer_whose_turn_is_too_long_in_coming_is_skipped_and_never_cleared_to_send()
{
    let mut receiver = Node::with(reporting_every(50));
    for (ahead, id) in [(None, ID), (Some(ID), CHAINED)] {
        receiver.prepare_behind(ahead, id, End::Receiver, None, &[blob(id.0, 1000)]);
        receiver.grant(id, far_future());
    }
    let mut chained = call(&receiver, CHAINED, TICKET).await;
    assert_eq!(receiver.next().await, (CHAINED, Skipped));
    let mut ahead = call(&receiver, ID, TICKET).await;
    say(&mut ahead, &packed(&[blob(1, 1000)])).await;
    while receiver.next().await != (ID, Stored) {}
    receiver.exchange.order(TransferOrder::Abort(CHAINED));
    assert_eq!(chained.rest().await, []);
}

#[tokio::test]
async fn those_behind_a_skipped_chained_transfer_do_not_wait_out_their_own_time() {
    let mut receiver = Node::with(reporting_every(100));
    receiver.prepare_behind(Some(ID), CHAINED, End::Receiver, None, &[blob(2, 1000)]);
    assert_eq!(receiver.next().await, (CHAINED, Skipped));
    // The time of one that is prepared before them would run out before theirs.
    let [unrelated, third, fourth] = [3, 4, 5].map(TransferId);
    for (ahead, id) in [(ID, unrelated), (CHAINED, third), (third, fourth)] {
        receiver.prepare_behind(Some(ahead), id, End::Receiver, None, &[blob(id.0, 1000)]);
    }
    for id in [third, fourth, unrelated] {
        assert_eq!(receiver.next().await, (id, Skipped));
    }
}

/// A sender with two transfers in a chain of its own. The test has read all of the first, and has
/// sent the second its clear-to-send.
async fn chain_at_the_sender(socket_limits: SocketLimits) -> (Node, Caller, Caller) {
    let mut sender = Node { chains_at: End::Sender, ..Node::new() };
    sender.new_session(socket_limits);
    for (ahead, id) in [(None, ID), (Some(ID), CHAINED)] {
        sender.prepare_behind(ahead, id, End::Sender, None, &[blob(id.0, 1000)]);
        sender.grant(id, far_future());
    }
    let (mut ahead, mut chained) =
        (call(&sender, ID, TICKET).await, call(&sender, CHAINED, TICKET).await);
    ahead.read_exact(&mut [0; 1000]).await.unwrap();
    say(&mut chained, b"!").await;
    (sender, ahead, chained)
}

#[tokio::test]
async fn a_sender_starts_its_next_transfer_with_the_receipt_for_the_last_and_not_before() {
    let (_sender, mut ahead, mut chained) = chain_at_the_sender(SOCKET_LIMITS).await;
    assert!(chained.is_silent().await);
    say(&mut ahead, b"ok").await;
    chained.read_exact(&mut [0; 1000]).await.unwrap();
}

#[tokio::test]
async fn a_sender_skips_a_transfer_whose_turn_is_too_long_in_coming() {
    let limits = reporting_every(200);
    let (mut sender, mut ahead, mut chained) = chain_at_the_sender(limits).await;
    while sender.next().await != (CHAINED, Skipped) {}
    say(&mut ahead, b"ok").await;
    assert_eq!(chained.rest().await, []);
}

#[tokio::test]
async fn a_transfer_that_is_chained_behind_nothing_needs_no_further_word_from_the_leader() {
    let (sender, mut receiver, items) = (Node::new(), Node::new(), [blob(1, 1000)]);
    receiver.prepare_in_chain(Some(None), ID, End::Receiver, None, &items);
    sender.prepare_in_chain(Some(None), ID, End::Sender, Some(&receiver.address), &items);
    [&sender, &receiver].iter().for_each(|node| node.grant(ID, far_future()));
    assert_eq!([receiver.event().await, receiver.event().await], [Drained, Stored]);
    assert!(receiver.has_exactly(&items));
}

#[tokio::test]
async fn a_transfer_that_is_chained_behind_nothing_is_skipped_if_its_sender_does_not_call() {
    let mut receiver = Node::with(reporting_every(50));
    receiver.prepare_in_chain(Some(None), ID, End::Receiver, None, &[blob(1, 1000)]);
    receiver.grant(ID, far_future());
    assert_eq!(receiver.event().await, Skipped);
    assert_eq!(call(&receiver, ID, TICKET).await.rest().await, []);
}

#[tokio::test]
async fn a_report_that_was_held_back_is_sent_even_if_its_chain_goes_no_further() {
    let (mut receiver, mut ahead, _chained) = chain(far_future()).await;
    for id in 3..9 {
        let items = [blob(id, 1000)];
        receiver.prepare_behind(
            Some(TransferId(id - 1)),
            TransferId(id),
            End::Receiver,
            None,
            &items,
        );
    }
    say(&mut ahead, &last_byte()).await;
    assert_eq!([receiver.next().await, receiver.next().await], [(ID, Drained), (ID, Stored)]);
}
