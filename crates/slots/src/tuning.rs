//! Every number that the slot table's decisions depend on, with the reason for it.
//!
//! None of these affects the number of transfers that may run. The terms of a lease do, and are in
//! [`LeaseTerms`](crate::LeaseTerms). See `journal/slot-table.md` and `journal/convoys.md`.

use std::time::Duration;

/// After this many tries in a row that got no further, the owner is told to find another way.
pub(crate) const MAX_TRANSFER_TRIES: u32 = 3;
/// A transfer that must start over has got further than before if it gained one part in so many.
pub(crate) const RESTART_GAIN_DIVISOR: u64 = 16;
/// How much longer a broken transfer keeps its slot if its sender is silent. A socket's buffer
/// holds 20 ms of a port's rate, so this is enough for a link with a 750th of that rate.
pub const SILENT_SENDER_HOLD: Duration = Duration::from_secs(15);
/// If a sender says that its port has packets queued and then says no more, they are taken to leave
/// at this many bytes a second...
pub(crate) const CRAWLING_PORT_RATE: u64 = 500;
/// ...and within this time. A client is not believed for longer, however often it says so.
pub(crate) const QUEUE_HOLD: Duration = Duration::from_secs(30);
/// How many interrupted uploads a new leader remembers for clients that are back before their
/// receivers. Any further one costs a slot for [`SILENT_SENDER_HOLD`].
pub(crate) const MAX_RETURNED_UPLOADS: usize = 1 << 16;
/// A worker is believed for this long. A port that takes longer is stuck, and sends nothing.
pub(crate) const WORKER_QUEUE_HOLD: Duration = Duration::from_secs(120);
/// A pair that could not even connect is left alone for this long.
pub(crate) const CONNECT_BACKOFF: Duration = Duration::from_millis(250);
/// A client's dead route is left alone for this long, so that its tries leave both ports mostly free.
pub(crate) const DEAD_ROUTE_PAUSE: Duration = Duration::from_secs(5);
/// It is avoided for this long, unless a transfer gets through. To find it dead again takes three tries.
pub(crate) const DEAD_ROUTE_LASTS: Duration = Duration::from_secs(600);
/// A disk that holds a transfer still for longer than this is failing, and not merely slow.
pub const DISK_TIMEOUT: Duration = Duration::from_secs(120);
/// A disk holds a transfer up if, for this long, it gives or takes less than one part in so many of
/// the port's rate. Write-back pauses are shorter, and a busy disk that is sound is faster.
pub(crate) const DISK_PATIENCE: Duration = Duration::from_secs(4);
/// The "so many" of that measure.
pub const CRAWL_FACTOR: f64 = 128.0;
/// By that measure a large transfer's sync could take minutes. It gets no more than this, besides
/// the patience and the time that its bytes need at the port's rate.
pub(crate) const LONG_SYNC: Duration = Duration::from_secs(15);
/// A transfer that has given way, and whose disk is still not ready, keeps its ports for this long.
pub(crate) const SHORT_DISK_PATIENCE: Duration = Duration::from_millis(500);
/// After a try that moved less than this, the ends have so many times as long to connect. The
/// queue of a crawling port takes that long to empty.
pub(crate) const CRAWLING_TRY_BYTES: u64 = 64 << 10;
pub(crate) const CRAWLING_CONNECT_FACTOR: u32 = 4;
/// A disk that holds transfers up again within this time has not recovered in between.
pub(crate) const STALL_GAP: Duration = Duration::from_secs(15);
/// More items would make the order that prepares them a large message.
pub(crate) const MAX_ITEMS_PER_TRANSFER: usize = 1024;
/// A copy of output may hold a sender up while so many wait for the average receiver...
pub(crate) const CROWDED_RECEIVER: usize = 4;
/// ...and it is under so many times the bytes that they have for it (`journal/layout.md`).
pub(crate) const SHORT_COPY_BACKLOGS: u64 = 3;
/// The most transfers that are chained at a sender. Each reserves a receiver's port, for which
/// other senders may soon be waiting, and two are enough to hide the leader.
pub(crate) const MAX_CHAINED_AT_SENDER: usize = 2;
/// Transfers are added to a chain while it has less than this queued, which covers a short stall of
/// the leader. Longer transfers gain little from a fast hand-off, and a chained transfer reserves
/// its sender's port while it waits.
pub(crate) const CHAIN_QUEUED_MS: u64 = 150;
/// A download that needs less than this takes longer to connect than to cross.
pub(crate) const SHORT_DOWNLOAD_MS: u64 = 2;
/// So many of those may book one port. Connecting takes up to three times as long as a grant and its
/// report, and each further one would only keep a worker's port idle.
pub(crate) const MAX_SHORT_DOWNLOADS: u64 = 4;
/// One slot in this many is given only to transfers that have shown that they can connect.
pub(crate) const SPARE_SLOT_IN: u32 = 8;
/// After this long a chain gives up its slot, for other receivers and for transfers that cannot be
/// chained.
pub(crate) const CHAIN_TURN_MS: u64 = 500;
/// For how many seconds of the whole switch a user can make up turns that were missed.
pub(crate) const MAX_CREDIT_S: u64 = 2;
/// A job that has only so many copies of output left to make keeps their ports from later jobs'
/// copies. With more, one of them usually finds both of its ports free.
pub(crate) const LAST_COPIES: usize = 3;
/// A flow is starved if its batches have waited this long and none has been taken.
pub(crate) const STARVED_AFTER: Duration = Duration::from_secs(2);
/// How long its ports stay reserved once it is served again.
pub(crate) const RESERVED_FOR: Duration = Duration::from_secs(5);
/// How long the transfers that nobody waits for give way to a user who waits. A longer job hardly notices them.
pub(crate) const YIELD_FOR: Duration = Duration::from_secs(10);
/// How long they then go on at least, which is enough for a full batch.
pub(crate) const UNHURRIED_TURN: Duration = Duration::from_secs(1);
/// For this long, later transfers may take room that is too little for one that is ready. Keeping its
/// place at once left slow ports idle for a fifth of the time (`journal/links.md`).
pub(crate) const READY_PATIENCE: Duration = Duration::from_secs(1);
/// The receivers of an exchange keep the trunks full if their ports could take so many times as much.
pub(crate) const SPARE_INTAKE: f64 = 2.0;
/// How long a loan may keep a slot or a port that another user needs.
pub(crate) const LOAN_TURN: Duration = Duration::from_secs(5);
/// That doubles with each preemption, up to 640 s, in which 100 Mbit/s carry 8 GB.
pub(crate) const MAX_LOAN_TURN_DOUBLINGS: u32 = 7;
/// How long a stand-in or a third copy may keep them. It is more than a batch of small blobs takes.
pub(crate) const COPY_TURN: Duration = Duration::from_secs(2);
/// How long a job's transfers may leave repair without any slot.
pub(crate) const REPAIR_PATIENCE: Duration = Duration::from_secs(5);

// Repair beside short transfers (`journal/sharing-time-with-repair.md`).

/// A transfer is short if it needs less than this. A longer one loses little by waiting for a copy's turn to end.
pub(crate) const SHORT_TRANSFER_MS: u64 = 500;
/// Repair is owed time once it is so many seconds behind its half. Others then have had twice as long to use
/// the ports that it has given up, which must be well over [`STOPPING_TIME`].
pub(crate) const MAX_REPAIR_DEBT_S: f64 = 0.5;
/// It can be so many seconds ahead, and then stands back for twice as long. That is about the end of a job.
pub(crate) const MAX_REPAIR_LEAD_S: f64 = 2.0;
/// It goes first for this long at a time at most.
pub(crate) const MAX_MAKING_UP: Duration = Duration::from_secs(3);
/// About how long a copy keeps its slot and its ports after it has been told to stop.
pub(crate) const STOPPING_TIME: Duration = Duration::from_millis(150);
/// Repair then leaves that port alone for this long, since a job's next step will probably need it too.
pub(crate) const GIVEN_UP_FOR: Duration = Duration::from_millis(500);
/// Repair leaves one slot in this many free, until no short transfer has come for so long.
pub(crate) const LANE_SLOT_IN: u64 = 8;
pub(crate) const LANE_LASTS: Duration = Duration::from_secs(2);

// Sweeps (`journal/sweeps.md`).

/// A job begins to sweep when so many pairs of ports wait, which a small job never has...
pub(crate) const SWEEPS_FROM: usize = 1000;
/// ...and the switch could carry more of its transfers than this, each with so many bytes besides its items.
pub(crate) const UNSWEPT_TRANSFERS_A_SECOND: u64 = 8000;
pub(crate) const TURN_OVERHEAD_BYTES: u64 = 400;
/// It goes on without a backlog while it has so many. After so many in all, it needs none to begin either.
pub(crate) const BUSY_TRANSFERS_A_SECOND: f64 = 2000.0;
pub(crate) const LARGE_SHUFFLE: u64 = 20_000;
/// How long a flow goes on sweeping after it last had so many. Its waves come in bursts.
pub(crate) const SWEEPING_LASTS: Duration = Duration::from_secs(2);
/// A transfer that needs this long gains little from a sweep, and other sweeps would wait for its sender.
pub(crate) const MAX_TURN_MS: u64 = 20;
/// A sweep takes no more turns once they need this long, or are so many. A small job may have to wait for its port.
pub(crate) const SWEEP_MS: u64 = 150;
pub(crate) const MAX_TURNS: usize = 256;
/// After a sweep of fewer short turns, its receiver's segments gather until the next tick.
pub(crate) const FEW_TURNS: usize = 32;
/// A batch whose sender was too late for so many sweeps gets a transfer of its own.
pub(crate) const MAX_MISSED_TURNS: u32 = 2;
/// How long a port joins no sweep after another process has had to wait for it.
pub(crate) const WANTED_PORT_REST: Duration = Duration::from_secs(2);

// Slow ports (`journal/sick-machines.md`).

/// A port is slow if its transfers take this many times as long as is usual.
pub const SLOW_PORT_FACTOR: f64 = 3.0;
/// A port is judged each time that its transfers have taken this long together.
pub(crate) const PORT_WINDOW_S: f64 = 0.25;
/// It must be slow in this many windows in a row, and with this many peers.
pub(crate) const MIN_SLOW_WINDOWS: u32 = 3;
pub(crate) const MIN_SLOW_PEERS: usize = 3;
/// How long a verdict stands without new evidence. After that the port is given work again.
pub const VERDICT_LASTS: Duration = Duration::from_secs(60);
/// The usual pace is the median over this many groups of ports, which one port cannot move.
pub(crate) const PACE_GROUPS: usize = 16;
pub(crate) const MIN_PACE_GROUPS: usize = 2;
/// A group's pace is a moving average in which each transfer has this weight.
pub(crate) const NEW_PACE_WEIGHT: f64 = 0.125;
/// A pace that is older than this says nothing about the present.
pub(crate) const PACE_LASTS: Duration = Duration::from_secs(20);
/// Latency matters little to transfers that need this long, so they are all of one size class.
pub(crate) const LONG_TRANSFER_MS: u64 = 50;
