//! What a sender and a receiver do, step by step.
//!
//! Everything that needs no slot is done before the grant or after the last byte. Only `Drained`
//! and `Sent` say that the switch is clear. After an error, bytes may still cross it until the
//! lease ends.

use crate::channel::Channel;
use crate::disk::Disk;
use crate::exchange::Table;
use crate::hand_off::HandOff;
use crate::lease::{Grant, PendingGrant};
use crate::link_test;
use crate::packing::packed_bytes;
use crate::pool::ConnectionPool;
use crate::port_queue::Watched;
use crate::reports::Reports;
use crate::socket::{DataSocket, max_lag_bytes};
use crate::stream::{Inflow, Outflow, SharedStream, Stream};
use crate::{ItemStore, TransferError};
use sluice_protocol::{Behind, End, Item, PeerId, SocketLimits, Ticket, TransferEvent, TransferId};
use sluice_wire::Security;
use std::io::ErrorKind;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at, sleep, timeout};

/// How long an end that has given up waits for the leader's abort before it closes the connection.
/// Otherwise the other end's report of a broken connection could reach the leader first.
const ABORT_TIMEOUT: Duration = Duration::from_secs(1);

/// How long `Drained` may be delayed so that it can be sent together with `Stored`, if the slot has
/// already passed to a chained transfer.
const REPORT_DELAY: Duration = Duration::from_millis(5);

/// While a chain has this many transfers waiting, the leader need not hear at once that there is room
/// for another. It takes the leader and the ends about three round trips to add one.
const WELL_SUPPLIED: usize = 4;

/// The runtime's timers are no finer.
const MIN_PROGRESS_EVERY: Duration = Duration::from_millis(1);

/// A resumed transfer sends its first bytes in short records, so that even a short try on a slow
/// link moves some that are whole.
const CAUTIOUS_BYTES: u64 = 64 << 10;
const SHORT_RECORD_BYTES: usize = 1 << 10;

/// A sender that has waited this long for its slot reads up to so much ahead.
const READ_AHEAD_AFTER: Duration = Duration::from_millis(500);
const READ_AHEAD_BYTES: u64 = 16 << 20;

/// How this end gets its connection.
pub(crate) enum ConnectMode {
    Dial { security: Security, address: String, ticket: Ticket },
    Await(oneshot::Receiver<Channel>),
}

pub(crate) struct Transfer {
    pub id: TransferId,
    pub end: End,
    /// For a receiver, whether it has a connection on which bytes may still come. For a sender,
    /// whether its receiver might think so.
    pub is_unfinished: Arc<AtomicBool>,
    /// The other end, if the connection may be a kept one and may be kept.
    pub peer: Option<PeerId>,
    /// The transfer that this one is chained behind.
    pub behind: Option<Behind>,
    pub stream: SharedStream,
    /// If an earlier try is resumed: where the receiver is, once the leader has told the sender.
    pub resumes_at: Option<Arc<OnceLock<u64>>>,
    pub hand_off: HandOff,
    pub pool: Arc<ConnectionPool>,
    pub table: Arc<Table>,
    pub reports: Reports,
    pub socket_limits: SocketLimits,
    /// The bytes a second to which a sender is held.
    pub pace: Option<u64>,
    pub store: Arc<dyn ItemStore>,
}

/// If a sender is ended before its first byte, this says that it has stopped. Its grant may have been on the way.
struct NothingSent<'a>(Option<&'a Transfer>);

impl Drop for NothingSent<'_> {
    fn drop(&mut self) {
        if let Some(sender) = self.0 {
            sender.tell(TransferEvent::Stopped);
        }
    }
}

impl Transfer {
    /// Runs one end, and tells the leader how it went. A sender that succeeds reports nothing,
    /// unless its receiver is a client.
    pub async fn run(&self, items: Vec<Item>, mode: ConnectMode, lease: PendingGrant) {
        if items == link_test::ITEMS {
            return self.test_link(mode).await.unwrap_or_else(|error| self.report(error));
        }
        let stream = &mut *self.stream.lock().await;
        stream.carry(&items);
        let outcome = match self.end {
            End::Sender => self.send(stream, items, mode, lease.clone()).await,
            End::Receiver => self.receive(stream, items, mode, lease.clone()).await,
        };
        match outcome {
            Ok(()) => tracing::debug!("this end is done"),
            Err(_) if lease.is_withdrawn() => {}
            Err(error) => self.report(error),
        }
    }

    /// The connection stays open until the leader ends the call, since a reset would drop the last packet.
    async fn test_link(&self, mode: ConnectMode) -> Result<(), TransferError> {
        let mut channel;
        if let ConnectMode::Dial { security, address, ticket } = mode {
            let tcp = security.dial(&address).await?;
            channel = Channel::open_testing(tcp, self.id, &ticket).await?;
            link_test::call(&mut channel).await?;
        } else {
            channel = self.connect(mode).await?;
            link_test::answer(&mut channel).await?;
            self.tell(TransferEvent::Ready);
        }
        Ok(channel.readable().await?)
    }

    async fn send(
        &self,
        stream: &mut Stream,
        items: Vec<Item>,
        mode: ConnectMode,
        lease: PendingGrant,
    ) -> Result<(), TransferError> {
        // Only a client calls its sender.
        let is_download = matches!(mode, ConnectMode::Await(_));
        let outflow = stream
            .outflow
            .get_or_insert_with(|| Outflow::new(self.store.clone(), items, &self.socket_limits));
        let mut samples = self.report_timer();
        let preparing = async {
            if outflow.recent.new_bytes() == 0 {
                self.report_local_error_first(self.read_on(outflow, &mut samples)).await?;
            }
            let (socket, grant) = tokio::select! {
                biased;
                turn = self.await_turn_to_send(mode, &lease) => turn,
                Err(error) = self.report_local_error_first(self.read_ahead(outflow)) => Err(error),
            }?;
            let port = async { Ok(self.table.port.for_a_grant().await) };
            let port = grant.run_until_expiry(port).await?;
            Ok((socket, grant, port))
        };
        let mut unsent = NothingSent(Some(self));
        let turn = self.unless_skipped(preparing).await;
        unsent.0.take();
        let Some((socket, grant, port)) = turn? else {
            stream.outflow = None;
            return Ok(());
        };
        let first = self.resumes_at.as_ref().map_or(Some(0), |offset| offset.get().copied());
        let Some(first) = first.filter(|offset| outflow.recent.can_go_on_at(*offset)) else {
            stream.outflow = None;
            self.tell(TransferEvent::CannotResume(()));
            sleep(ABORT_TIMEOUT).await;
            return Ok(());
        };
        socket.set_pace(self.pace)?;
        let mut socket =
            Watched::new(socket, port, self.id, self.table.clone(), self.socket_limits);
        let sending = socket.with(async |socket| {
            let (mut offset, lag_bytes) = (first, max_lag_bytes(&self.socket_limits));
            while offset < outflow.recent.end() || self.read_on(outflow, &mut samples).await? {
                let Outflow { disk, recent } = &mut *outflow;
                let mut spare = recent.drop_before(offset.saturating_sub(lag_bytes));
                let mut bytes = recent.offer(offset);
                if self.resumes_at.is_some() && offset - first < CAUTIOUS_BYTES {
                    bytes = &bytes[..bytes.len().min(SHORT_RECORD_BYTES)];
                }
                let read_ahead = async {
                    while disk.wants_more() && disk.has_room() {
                        disk.submit(disk.fit(std::mem::take(&mut spare)))?;
                    }
                    Ok(())
                };
                // The socket gets what it can take first; the disk works while it waits.
                let write = async { Ok::<_, TransferError>(socket.write(&grant, bytes).await?) };
                tokio::try_join!(biased; write, read_ahead)?;
                offset += bytes.len() as u64;
            }
            Ok(())
        });
        grant.run_until_expiry(self.report_local_error_first(sending)).await?;
        // The kernel may still hold bytes, so the lease applies until the receipt comes. If the
        // connection breaks instead, only the receiver knows whether they all came; but if this
        // kernel gives up on them, the receiver is never told.
        let receipt = socket.with(async |socket| Ok(socket.await_receipt().await));
        let receipt = grant.run_until_expiry(receipt).await;
        let has_receipt = match receipt {
            Ok(Err(error)) if error.kind() == ErrorKind::TimedOut => return Err(error.into()),
            receipt => matches!(receipt, Ok(Ok(()))),
        };
        stream.outflow.take_if(|_| has_receipt);
        self.is_unfinished.store(!has_receipt, SeqCst);
        // A client that hangs up early, or lies, leaves bytes in the switch. Its slot then waits
        // for the lease to run out.
        let Some(socket) = socket.if_acknowledged() else { return Ok(()) };
        self.hand_off.pass(self.id);
        if is_download {
            drop(socket);
            self.tell(TransferEvent::Sent);
        } else if let Some(peer) = self.peer.filter(|_| has_receipt) {
            self.pool.put(peer, socket.idle());
        }
        Ok(())
    }

    /// Uses a long wait for a slot to read on, so that a slow disk holds the slot for less time.
    /// Cancelling loses nothing.
    async fn read_ahead(
        &self,
        Outflow { disk, recent }: &mut Outflow,
    ) -> Result<(), TransferError> {
        sleep(READ_AHEAD_AFTER).await;
        while recent.new_bytes() < READ_AHEAD_BYTES {
            if disk.is_idle() && disk.wants_more() {
                disk.submit(disk.fit(Vec::new()))?;
            }
            let Some(chunk) = disk.collect().await? else { break };
            recent.push(chunk);
        }
        Ok(())
    }

    /// Takes the next bytes from the disk, and returns whether there were any.
    async fn read_on(
        &self,
        Outflow { disk, recent }: &mut Outflow,
        samples: &mut Interval,
    ) -> Result<bool, TransferError> {
        if disk.is_idle() && disk.wants_more() {
            disk.submit(disk.fit(Vec::new()))?;
        }
        Ok(self.wait_for_disk(disk, samples).await?.map(|chunk| recent.push(chunk)).is_some())
    }

    /// Connects, and waits until this sender may use the slot. A kept connection may have died
    /// while it was idle. That shows before any item is written, and costs only a new connection.
    async fn await_turn_to_send(
        &self,
        mode: ConnectMode,
        lease: &PendingGrant,
    ) -> Result<(DataSocket, Grant), TransferError> {
        let kept = self.peer.and_then(|peer| self.pool.take(peer, self.socket_limits.reuse_delay));
        if let Some(Ok(mut socket)) = kept.map(DataSocket::move_to_this_thread)
            && socket.call(self.id).await.is_ok()
        {
            match self.await_clearance(&mut socket, lease).await {
                Ok(grant) => return Ok((socket, grant)),
                Err(error) if lease.has_run_out() => return Err(error),
                Err(error) => {
                    tracing::debug!(?error, "a kept connection died")
                }
            }
        }
        let mut socket = DataSocket::outgoing(self.connect(mode).await?, &self.socket_limits)?;
        socket.answer().await?;
        let grant = self.await_clearance(&mut socket, lease).await?;
        Ok((socket, grant))
    }

    /// Waits for the grant. A chained transfer also waits for the clear-to-send and, if this end
    /// hands the slot on, for the transfer ahead.
    async fn await_clearance(
        &self,
        socket: &mut DataSocket,
        lease: &PendingGrant,
    ) -> Result<Grant, TransferError> {
        let grant = tokio::select! {
            biased;
            grant = lease.granted() => grant?,
            Err(error) = socket.readable() => return Err(error.into()),
        };
        if self.behind.is_some() {
            grant.run_until_expiry(async { Ok(socket.await_clear_to_send(&grant).await?) }).await?;
        }
        if let Some(ahead) = self.ahead() {
            self.hand_off.after(ahead).await;
        }
        Ok(grant)
    }

    async fn receive(
        &self,
        stream: &mut Stream,
        items: Vec<Item>,
        mode: ConnectMode,
        lease: PendingGrant,
    ) -> Result<(), TransferError> {
        let bytes = packed_bytes(&items);
        let item_bytes = items.iter().map(Item::bytes).fold(0, u64::saturating_add);
        let inflow = stream
            .inflow
            .get_or_insert_with(|| Inflow::new(self.store.clone(), items, &self.socket_limits));
        if self.resumes_at.is_some() {
            // The disk may be what broke the last try, and then another would be of no use yet.
            let mut samples = self.report_timer();
            self.report_local_error_first(self.make_room(inflow, &mut samples)).await?;
            self.tell(TransferEvent::Progress(inflow.received_bytes));
        }
        let slot = self.unless_skipped(self.await_slot(mode, lease)).await?;
        let Some((mut socket, grant)) = slot else {
            stream.inflow = None;
            return Ok(());
        };
        let receiving = async {
            if self.behind.is_some() {
                socket.clear_to_send(&grant).await?;
            }
            socket.gather(bytes - inflow.received_bytes).await?;
            self.drain(&mut socket, &grant, inflow, item_bytes).await
        };
        grant.run_until_expiry(self.report_local_error_first(receiving)).await?;
        self.is_unfinished.store(false, SeqCst);
        let Some(inflow) = stream.inflow.take() else { return Ok(()) };
        let has_successor = self.hand_off.pass(self.id);
        if !has_successor {
            self.tell(TransferEvent::Drained);
        }
        // If the next transfer or the session runs on this thread, let it refill the slot first.
        tokio::task::yield_now().await;
        // The bytes are here, whatever becomes of the connection.
        match (socket.send_receipt().await, self.peer) {
            (Ok(()), Some(peer)) => self.table.keep(peer, socket.idle().into_channel()),
            _ => drop(socket),
        }
        let mut keeping = pin!(inflow.finish());
        let mut kept = None;
        if has_successor {
            // No slot waits for this report, so it may as well go with the next.
            kept = timeout(REPORT_DELAY, &mut keeping).await.ok();
            if kept == Some(Ok(())) && self.hand_off.waiting() >= WELL_SUPPLIED {
                let events = [TransferEvent::Drained, TransferEvent::Stored];
                self.reports.send_soon(self.id, events).await;
                return Ok(());
            }
            self.tell(TransferEvent::Drained);
        }
        match kept {
            Some(kept) => kept?,
            None => keeping.await?,
        }
        self.tell(TransferEvent::Stored);
        Ok(())
    }

    /// Connects, and waits until this receiver may use the slot.
    async fn await_slot(
        &self,
        mode: ConnectMode,
        lease: PendingGrant,
    ) -> Result<(DataSocket, Grant), TransferError> {
        let turn = self.ahead().map(|ahead| self.hand_off.after(ahead));
        let mut socket = DataSocket::incoming(self.connect(mode).await?, &self.socket_limits)?;
        self.is_unfinished.store(true, SeqCst);
        if self.behind.is_none() {
            socket.answer().await?;
            self.tell(TransferEvent::Ready);
        }
        let slot = async {
            if let Some(turn) = turn {
                turn.await;
            }
            lease.granted().await
        };
        let grant = tokio::select! {
            biased;
            grant = slot => grant?,
            // Bytes may overtake this end's grant, and wait in the kernel. A dead connection needs
            // no slot.
            Err(error) = socket.readable() => return Err(error.into()),
        };
        Ok((socket, grant))
    }

    /// The transfer from which this end hands the slot on to this one.
    fn ahead(&self) -> Option<TransferId> {
        self.behind.filter(|behind| behind.at == self.end)?.ahead
    }

    /// Runs `waiting` to its end. But the end that hands the slot on skips a chained transfer if
    /// that takes too long, or if the one ahead of it was skipped.
    async fn unless_skipped<T>(
        &self,
        waiting: impl Future<Output = Result<T, TransferError>>,
    ) -> Result<Option<T>, TransferError> {
        let mut waiting = pin!(waiting);
        let Some(Behind { ahead, .. }) = self.behind.filter(|behind| behind.at == self.end) else {
            return waiting.await.map(Some);
        };
        tokio::select! {
            biased;
            outcome = &mut waiting => outcome.map(Some),
            _ = timeout(self.socket_limits.skip_after(), self.hand_off.stranded_by(ahead)) => {
                self.is_unfinished.store(false, SeqCst);
                self.tell(TransferEvent::Skipped);
                self.hand_off.skip(self.id);
                sleep(ABORT_TIMEOUT).await;
                Ok(None)
            }
        }
    }

    /// Reads the rest of the stream. The disk has room for its last chunk, but has not seen it.
    async fn drain(
        &self,
        socket: &mut DataSocket,
        grant: &Grant,
        inflow: &mut Inflow,
        item_bytes: u64,
    ) -> Result<(), TransferError> {
        let (mut reports, mut samples) = (self.report_timer(), self.report_timer());
        loop {
            let reading = async {
                loop {
                    self.make_room(inflow, &mut samples).await?;
                    let count = socket.read(grant, inflow.room()).await?;
                    if inflow.advance(count)? {
                        return Ok(());
                    }
                }
            };
            tokio::select! {
                biased;
                _ = reports.tick() => {}
                outcome = reading => return outcome,
            }
            let received_bytes = inflow.received_bytes + socket.partial_bytes();
            self.tell(TransferEvent::Progress(received_bytes.min(item_bytes)));
        }
    }

    /// Waits until a receiver has somewhere to put its next bytes. Cancelling loses nothing.
    async fn make_room(
        &self,
        Inflow { disk, chunk, .. }: &mut Inflow,
        samples: &mut Interval,
    ) -> Result<(), TransferError> {
        if chunk.is_empty() {
            let spare =
                if disk.has_room() { None } else { self.wait_for_disk(disk, samples).await? };
            *chunk = disk.fit(spare.unwrap_or_default());
        }
        Ok(())
    }

    /// Collects the next chunk. If that is not ready when `samples` ticks, the leader is told that
    /// the disk is holding the transfer up, and not the link.
    async fn wait_for_disk(
        &self,
        disk: &mut Disk,
        samples: &mut Interval,
    ) -> Result<Option<Vec<u8>>, TransferError> {
        loop {
            tokio::select! {
                biased;
                chunk = disk.collect() => return chunk,
                _ = samples.tick() => self.tell(TransferEvent::WaitingForDisk),
            }
        }
    }

    fn report_timer(&self) -> Interval {
        let every = self.socket_limits.progress_every.max(MIN_PROGRESS_EVERY);
        let mut timer = interval_at(Instant::now() + every, every);
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        timer
    }

    async fn connect(&self, mode: ConnectMode) -> Result<Channel, TransferError> {
        match mode {
            ConnectMode::Dial { security, address, ticket } => {
                Ok(Channel::open(security.dial(&address).await?, self.id, &ticket).await?)
            }
            ConnectMode::Await(called) => {
                let channel = called.await.map_err(|_| TransferError::Broken("aborted".into()))?;
                Ok(channel.move_to_this_thread()?)
            }
        }
    }

    /// Reports a failure of the item store while the connection is still open. If the connection
    /// were reset first, the other end's `Broken` could reach the leader sooner, and a full disk
    /// would look like a bad network.
    async fn report_local_error_first<T>(
        &self,
        work: impl Future<Output = Result<T, TransferError>>,
    ) -> Result<T, TransferError> {
        match work.await {
            Err(failed @ TransferError::Failed(_)) => {
                self.report(failed);
                sleep(ABORT_TIMEOUT).await;
                Err(TransferError::Broken("this end could not read or write an item".into()))
            }
            outcome => outcome,
        }
    }

    fn report(&self, error: TransferError) {
        tracing::debug!(?error, "a transfer ended early");
        self.tell(match error {
            TransferError::Broken(why) => TransferEvent::Broken(why),
            TransferError::Failed(failure) => TransferEvent::Failed(failure),
        });
    }

    fn tell(&self, event: TransferEvent) {
        self.reports.send(self.id, event);
    }
}
