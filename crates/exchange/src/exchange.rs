//! The table of this node's transfers, and the leader's orders that change it.
//!
//! A transfer belongs to the session that prepared it: it reports to no other, and ends with it.
//! Only what it may have left in a port's queue is the next session's business too.

use crate::ItemStore;
use crate::channel::Channel;
use crate::connect;
use crate::hand_off::HandOff;
use crate::interrupted::{Interrupted, OpenRecord, Record};
use crate::lanes::lane_for;
use crate::lease::{Grantor, lease, lease_until};
use crate::packing::packed_bytes;
use crate::pool::{
    ConnectionPool, MAX_INCOMING, MAX_OUTGOING, limit_for_sweeps, within_file_limit,
};
use crate::reports::Reports;
use crate::sending_port::SendingPort;
use crate::socket::{DataSocket, open_window};
use crate::stream::SharedStream;
use crate::transfer::{ConnectMode, Transfer};
use crate::{link_test, sweep, turn};
use sluice_protocol::{
    Ask, End, Item, PeerId, Prepare, SocketLimits, Sweep, Ticket, TransferEvent, TransferId,
    TransferOrder,
};
use sluice_wire::{Security, Uplink};
use socket2::{SockRef, Socket};
use std::collections::HashMap;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::task::{AbortHandle, JoinSet};
use tracing::Instrument;

/// How long an end whose try has broken keeps its stream, unless the leader suspends the transfer.
const SUSPEND_TIMEOUT: Duration = Duration::from_secs(10);

/// A node's end of every transfer. Its methods never block, and can be called from any thread.
/// Dropping it aborts all transfers and closes the data port.
pub struct Exchange {
    security: Security,
    store: Arc<dyn ItemStore>,
    runtime: Handle,
    table: Arc<Table>,
    interrupted: Interrupted,
    /// The data port's socket, for its options.
    port: Option<Socket>,
    _listening: Option<Task>,
}

impl Exchange {
    /// An exchange that runs on the current runtime, but for long transfers. Without a listener it can only call, as
    /// clients do.
    pub fn new(
        security: Security,
        store: Arc<dyn ItemStore>,
        listener: Option<TcpListener>,
    ) -> Exchange {
        let (runtime, table) = (Handle::current(), Arc::<Table>::default());
        let port = listener.as_ref().and_then(|listener| SockRef::from(listener).try_clone().ok());
        let listen = |listener| connect::listen(listener, security.clone(), table.clone());
        let _listening =
            listener.map(|listener| Task(runtime.spawn(listen(listener)).abort_handle()));
        let interrupted = Interrupted::default();
        Exchange { security, store, runtime, table, interrupted, port, _listening }
    }

    /// Starts to take orders from a new session, and ends all transfers and connections of
    /// earlier ones.
    pub fn attach(&self, uplink: Uplink, socket_limits: SocketLimits) {
        if let Some(port) = &self.port {
            open_window(port, &socket_limits);
        }
        let pools = [ConnectionPool::of_a_sender(), ConnectionPool::of_a_receiver()].map(Arc::new);
        let _expiries = pools.clone().map(|pool| {
            Task(self.runtime.spawn(async move { pool.expire().await }).abort_handle())
        });
        let [pool, sweeps_pool] = pools;
        self.detach();
        let reports = Reports::new(uplink);
        self.interrupted.report(&reports);
        *self.table.lock() = Some(Attachment {
            reports,
            socket_limits,
            sending: HandOff::default(),
            receiving: HandOff::default(),
            transfers: HashMap::new(),
            suspended: HashMap::new(),
            pool,
            sweeps_pool,
            _expiries,
            kept: JoinSet::new(),
            sweeps: Vec::new(),
            sweep_key: None,
            turns: JoinSet::new(),
            store: self.store.clone(),
            interrupted: self.interrupted.clone(),
            runtime: self.runtime.clone(),
        });
    }

    /// Aborts all transfers. Orders are ignored until the next [`attach`](Self::attach).
    pub fn detach(&self) {
        *self.table.lock() = None;
    }

    /// Carries out an order. One about a transfer that has ended here is ignored.
    pub fn order(&self, order: TransferOrder) {
        let Some(attachment) = &mut *self.table.lock() else { return };
        match order {
            TransferOrder::Prepare(prepare) => self.prepare(attachment, prepare),
            TransferOrder::Grant(transfer, until) => {
                if let Some(entry) = attachment.transfers.get(&transfer) {
                    entry.grantor.grant(until);
                }
            }
            TransferOrder::Abort(transfer) => drop(attachment.take_stream(transfer)),
            TransferOrder::Suspend(transfer) => {
                if let Some(stream) = attachment.take_stream(transfer) {
                    attachment.suspended.insert(transfer, Suspended { stream, _expiry: None });
                }
            }
            TransferOrder::Sweep(sweep) => self.sweep(attachment, sweep),
            TransferOrder::SweepKey(key) => {
                attachment.sweep_key = Some(key);
                self.table.prepared.notify_waiters();
            }
            TransferOrder::Forget(transfer) => self.interrupted.forget(transfer),
            TransferOrder::ResumeAt((transfer, offset)) => {
                let entry = attachment.transfers.get(&transfer);
                entry.and_then(|entry| entry.resumes_at.as_ref()?.set(offset).ok());
            }
        }
    }

    /// The transfers that have lately ended before their last byte, with this node's end of each.
    pub fn unfinished(&self) -> Vec<(TransferId, End)> {
        self.interrupted.all()
    }

    /// How many transfers are prepared or under way.
    pub fn transfers(&self) -> usize {
        self.table.lock().as_ref().map_or(0, |attachment| attachment.transfers.len())
    }

    fn sweep(&self, attachment: &mut Attachment, sweep: Sweep) {
        let receiver = sweep::Receiver {
            security: self.security.clone(),
            store: self.store.clone(),
            pool: attachment.sweeps_pool.clone(),
            reports: attachment.reports.clone(),
            interrupted: self.interrupted.clone(),
            socket_limits: attachment.socket_limits,
        };
        let segments = sweep.turns.iter().flat_map(|turn| &turn.ask.segments);
        let bytes = segments.map(|segment| u64::from(segment.bytes)).sum();
        let lane = lane_for(End::Receiver, bytes, &attachment.socket_limits);
        let (grantor, grant) = lease_until(sweep.until);
        let task = lane.as_ref().unwrap_or(&self.runtime).spawn(receiver.run(sweep, grant));
        attachment.hold_lease(Task(task.abort_handle()), grantor);
    }

    fn prepare(&self, attachment: &mut Attachment, mut prepare: Prepare) {
        let id = prepare.transfer;
        if attachment.transfers.contains_key(&id) {
            return;
        }
        let (expected, mode) = match prepare.dial.take() {
            Some(address) => (
                None,
                ConnectMode::Dial {
                    security: self.security.clone(),
                    address,
                    ticket: prepare.ticket,
                },
            ),
            None => {
                let (handover, called) = oneshot::channel();
                let expected = Expected { ticket: prepare.ticket, peer: prepare.peer, handover };
                self.table.prepared.notify_waiters();
                (Some(expected), ConnectMode::Await(called))
            }
        };
        let (grantor, lease) = lease();
        let stream = prepare.resumes.and_then(|it| attachment.take_stream(it)).unwrap_or_default();
        let resumes_at = prepare.resumes.map(|_| Arc::default());
        let is_unfinished = Arc::new(AtomicBool::new(prepare.end == End::Sender));
        let upload =
            matches!(prepare.items[..], [Item::Upload { .. }, ..]).then_some(prepare.ticket);
        // A call without items only tries a link, and takes no slot.
        let _record = (!prepare.items.is_empty() && prepare.items != link_test::ITEMS).then(|| {
            self.interrupted.open(Record { id, end: prepare.end, upload }, is_unfinished.clone())
        });
        let transfer = Transfer {
            id,
            is_unfinished,
            stream: stream.clone(),
            resumes_at: resumes_at.clone(),
            end: prepare.end,
            peer: prepare.peer,
            behind: prepare.behind,
            pool: attachment.pool.clone(),
            table: self.table.clone(),
            hand_off: match prepare.end {
                End::Sender => attachment.sending.clone(),
                End::Receiver => attachment.receiving.clone(),
            },
            reports: attachment.reports.clone(),
            socket_limits: attachment.socket_limits.at_pace(prepare.pace),
            pace: prepare.pace,
            store: self.store.clone(),
        };
        let lane = lane_for(prepare.end, packed_bytes(&prepare.items), &transfer.socket_limits);
        let task = lane.as_ref().unwrap_or(&self.runtime).spawn(async move {
            let span = tracing::debug_span!("transfer", transfer = id.0, end = ?prepare.end);
            transfer.run(prepare.items, mode, lease).instrument(span).await;
            let is_open = transfer.stream.try_lock().is_ok_and(|stream| stream.is_open());
            transfer.table.forget(id, is_open);
        });
        attachment.transfers.insert(
            id,
            Entry {
                task: Task(task.abort_handle()),
                grantor,
                expected,
                stream,
                resumes_at,
                _record,
            },
        );
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        self.detach();
    }
}

#[derive(Default)]
pub(crate) struct Table {
    attachment: Mutex<Option<Attachment>>,
    /// Wakes the calls that came before their transfer was prepared.
    prepared: Notify,
    pub port: SendingPort,
}

struct Attachment {
    reports: Reports,
    socket_limits: SocketLimits,
    sending: HandOff,
    receiving: HandOff,
    transfers: HashMap<TransferId, Entry>,
    suspended: HashMap<TransferId, Suspended>,
    /// The idle connections that this node opened.
    pool: Arc<ConnectionPool>,
    /// The same, of those on which it receives in sweeps.
    sweeps_pool: Arc<ConnectionPool>,
    _expiries: [Task; 2],
    /// A task for each idle connection that another node opened.
    kept: JoinSet<io::Result<()>>,
    /// The sweeps in which this node receives, and its turns in those of others, with their leases.
    sweeps: Vec<(Task, Grantor)>,
    sweep_key: Option<Ticket>,
    /// A task for each idle connection on which it has had a turn.
    turns: JoinSet<io::Result<()>>,
    store: Arc<dyn ItemStore>,
    interrupted: Interrupted,
    runtime: Handle,
}

impl Attachment {
    /// Has an end of a sweep, and its lease, last no longer than the session.
    fn hold_lease(&mut self, task: Task, grantor: Grantor) {
        self.sweeps.retain(|(task, _)| !task.0.is_finished());
        self.sweeps.push((task, grantor));
    }

    /// Ends a transfer, and returns what another could go on with.
    fn take_stream(&mut self, transfer: TransferId) -> Option<SharedStream> {
        let running = self.transfers.remove(&transfer).map(|entry| entry.stream);
        running.or_else(|| Some(self.suspended.remove(&transfer)?.stream))
    }
}

/// A transfer between two tries.
struct Suspended {
    stream: SharedStream,
    /// Until the leader has said that there will be another.
    _expiry: Option<Task>,
}

/// Dropping it ends the transfer, without a report.
struct Entry {
    task: Task,
    grantor: Grantor,
    stream: SharedStream,
    resumes_at: Option<Arc<OnceLock<u64>>>,
    /// Until the other end has called.
    expected: Option<Expected>,
    _record: Option<OpenRecord>,
}

/// A prepared transfer that waits to be called.
struct Expected {
    ticket: Ticket,
    peer: Option<PeerId>,
    handover: oneshot::Sender<Channel>,
}

impl Table {
    /// Waits until the transfer is prepared, and says who may call for it: whoever holds the
    /// ticket, or this peer on a kept connection.
    pub async fn expected(&self, transfer: TransferId) -> io::Result<(Ticket, Option<PeerId>)> {
        loop {
            let prepared = self.prepared.notified();
            if let Some(entry) = self.lock().as_ref().and_then(|it| it.transfers.get(&transfer)) {
                let expected = entry.expected.as_ref().ok_or_else(|| takes_no_call(transfer))?;
                return Ok((expected.ticket, expected.peer));
            }
            prepared.await;
        }
    }

    /// Gives the transfer its connection, unless it has one.
    pub fn hand_over(&self, transfer: TransferId, channel: Channel) -> io::Result<()> {
        let expected =
            self.lock().as_mut().and_then(|it| it.transfers.get_mut(&transfer)?.expected.take());
        let handed_over = expected.and_then(|expected| expected.handover.send(channel).ok());
        handed_over.ok_or_else(|| takes_no_call(transfer))
    }

    /// Keeps a connection for its caller's next transfer, if there is room.
    pub fn keep(self: &Arc<Self>, peer: PeerId, channel: Channel) {
        let Some(Attachment { kept, .. }) = &mut *self.lock() else { return };
        while kept.try_join_next().is_some() {}
        if kept.len() < within_file_limit(MAX_INCOMING) {
            let table = self.clone();
            kept.spawn(async move { connect::answer_kept(channel, peer, &table).await });
        }
    }

    /// Waits until the leader has told this node the key to its turns.
    pub async fn sweep_key(&self) -> Ticket {
        loop {
            let told = self.prepared.notified();
            if let Some(key) = self.lock().as_ref().and_then(|attachment| attachment.sweep_key) {
                return key;
            }
            told.await;
        }
    }

    /// Sends what was asked under this key, unless the key's session has ended.
    pub fn take_turn(self: &Arc<Self>, key: Ticket, channel: Channel, ask: Ask) {
        let attachment = &mut *self.lock();
        let Some(attachment) = attachment.as_mut().filter(|it| it.sweep_key == Some(key)) else {
            return;
        };
        let sender = turn::Sender {
            table: self.clone(),
            store: attachment.store.clone(),
            interrupted: attachment.interrupted.clone(),
            socket_limits: attachment.socket_limits,
        };
        let lane = lane_for(End::Sender, packed_bytes(&ask.items()), &attachment.socket_limits);
        let (grantor, grant) = lease_until(ask.until);
        let task = lane.as_ref().unwrap_or(&attachment.runtime).spawn(async move {
            match sender.send(channel, &ask, grant).await {
                Ok(Some(socket)) => sender.table.keep_for_turns(key, socket),
                Ok(None) => {}
                Err(error) => {
                    tracing::debug!(transfer = ask.transfer.0, ?error, "a turn ended early")
                }
            }
        });
        attachment.hold_lease(Task(task.abort_handle()), grantor);
    }

    /// Keeps a connection for its caller's next ask, if there is room.
    fn keep_for_turns(self: &Arc<Self>, key: Ticket, mut socket: DataSocket) {
        let Some(Attachment { turns, .. }) = &mut *self.lock() else { return };
        while turns.try_join_next().is_some() {}
        if turns.len() < limit_for_sweeps(MAX_OUTGOING) {
            let table = self.clone();
            turns.spawn(async move {
                let ask = turn::await_ask(&mut socket, &key).await?;
                table.take_turn(key, socket.into_channel(), ask);
                Ok(())
            });
        }
    }

    /// Reports to the present session, whichever one prepared the transfer.
    pub fn tell_any_leader(&self, transfer: TransferId, event: TransferEvent) {
        if let Some(attachment) = &*self.lock() {
            attachment.reports.send(transfer, event);
        }
    }

    /// Called by a transfer's own task. By now another session may have prepared the same id.
    fn forget(self: &Arc<Self>, transfer: TransferId, keeps_stream: bool) {
        let Some(Attachment { transfers, suspended, .. }) = &mut *self.lock() else { return };
        if transfers.get(&transfer).is_some_and(|entry| entry.task.0.id() == tokio::task::id())
            && let Some(Entry { stream, .. }) = transfers.remove(&transfer)
            && keeps_stream
        {
            let table = self.clone();
            let expiry = tokio::spawn(async move {
                tokio::time::sleep(SUSPEND_TIMEOUT).await;
                table.lock().as_mut().map(|it| it.suspended.remove(&transfer));
            });
            let _expiry = Some(Task(expiry.abort_handle()));
            suspended.insert(transfer, Suspended { stream, _expiry });
        }
    }

    fn lock(&self) -> MutexGuard<'_, Option<Attachment>> {
        self.attachment.lock().expect("nothing panics under this lock")
    }
}

fn takes_no_call(transfer: TransferId) -> io::Error {
    io::Error::other(format!("transfer {transfer} takes no further call"))
}

/// A task that is aborted when this is dropped.
struct Task(AbortHandle);

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}
