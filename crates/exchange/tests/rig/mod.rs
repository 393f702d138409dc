//! Exchanges on loopback, with the test as their leader.

#![allow(dead_code, reason = "each test file uses a part")]

use sluice_exchange::channel::{Channel, no_deadline};
use sluice_exchange::{Exchange, Incoming, ItemStore, Outgoing};
use sluice_protocol::*;
use sluice_wire::{Security, Uplink, now};
use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::mpsc;

pub const TICKET: Ticket = Ticket([7; 32]);
pub const ID: TransferId = TransferId(1);
pub const SOCKET_LIMITS: SocketLimits = SocketLimits {
    send_buffer_bytes: 256 << 10,
    user_timeout: Duration::ZERO,
    progress_every: Duration::from_secs(3600),
    reuse_delay: Duration::ZERO,
};

/// Only a hung test waits this long.
pub const HUNG: Duration = Duration::from_secs(60);

pub fn reporting_every(milliseconds: u64) -> SocketLimits {
    SocketLimits { progress_every: Duration::from_millis(milliseconds), ..SOCKET_LIMITS }
}

pub fn far_future() -> Time {
    now() + Duration::from_secs(3600)
}

pub fn blob(number: u64, bytes: u64) -> Item {
    Item::Blob { blob: BlobId(number), bytes, hash: Default::default() }
}

pub fn number(item: &Item) -> u64 {
    match item {
        Item::Blob { blob, .. } | Item::Upload { blob, .. } | Item::CompressedPart { blob, .. } => {
            blob.0
        }
        Item::Remains((blob, ..)) | Item::StandIn { blob, .. } => blob.0,
        Item::KeptRun(run) => run.serial,
        Item::Segment { map_output, .. } => map_output.0,
        Item::RemoteRange { file, .. } => u64::from(*file),
        Item::Foreign { number, .. } => *number,
        Item::Filler { bytes } | Item::ChunkHashes { file_bytes: bytes, .. } => *bytes,
    }
}

fn byte(number: u64, offset: u64) -> u8 {
    ((number << 32 ^ offset).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
}

/// What every sender has for this item.
pub fn content(item: &Item) -> Vec<u8> {
    (0..item.bytes()).map(|offset| byte(number(item), offset)).collect()
}

/// What an honest sender writes.
pub fn packed(items: &[Item]) -> Vec<u8> {
    items.iter().flat_map(content).collect()
}

/// An item store in memory.
#[derive(Default)]
pub struct MemoryStore {
    pub kept: Mutex<BTreeMap<u64, Vec<u8>>>,
    pub opened: AtomicUsize,
    /// The item that can be neither read nor written.
    pub faulty: Mutex<Option<u64>>,
    /// While a test holds this, the disk hangs.
    pub stall: Mutex<()>,
}

struct SharedStore(Arc<MemoryStore>);
struct Reading(u64, u64);
struct Writing(Arc<MemoryStore>, u64, Vec<u8>);

impl SharedStore {
    fn open(&self, item: &Item) -> Result<u64, Failure> {
        drop(self.0.stall.lock());
        self.0.opened.fetch_add(1, SeqCst);
        let number = number(item);
        if *self.0.faulty.lock().unwrap() == Some(number) {
            Err(Failure::LostBlob(BlobId(number)))
        } else {
            Ok(number)
        }
    }
}

impl ItemStore for SharedStore {
    fn read(&self, item: &Item) -> Result<Box<dyn Outgoing>, Failure> {
        Ok(Box::new(Reading(self.open(item)?, 0)))
    }

    fn write(&self, item: &Item) -> Result<Box<dyn Incoming>, Failure> {
        Ok(Box::new(Writing(self.0.clone(), self.open(item)?, Vec::new())))
    }
}

impl Outgoing for Reading {
    fn fill(&mut self, buffer: &mut [u8]) -> Result<(), Failure> {
        (self.1..).zip(&mut *buffer).for_each(|(offset, to)| *to = byte(self.0, offset));
        self.1 += buffer.len() as u64;
        Ok(())
    }
}

impl Incoming for Writing {
    fn take(&mut self, bytes: &[u8]) -> Result<(), Failure> {
        self.2.extend(bytes);
        Ok(())
    }

    fn keep(self: Box<Self>) -> Result<(), Failure> {
        assert!(self.0.kept.lock().unwrap().insert(self.1, self.2).is_none(), "kept twice");
        Ok(())
    }
}

/// The data port is encrypted in the same way with or without credentials.
fn security() -> Security {
    Security::plaintext(false)
}

pub struct Node {
    pub exchange: Exchange,
    pub store: Arc<MemoryStore>,
    pub address: String,
    pub ups: mpsc::Receiver<ToLeader>,
    /// Whom this node is told that the other end of its transfers is.
    pub peer: Option<PeerId>,
    /// The end that its chained transfers share.
    pub chains_at: End,
    /// The transfer that its next ones go on with.
    pub resumes: Option<TransferId>,
    pub pace: Option<u64>,
}

impl Node {
    pub fn new() -> Node {
        let security = security();
        let listener = security.listen("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let store = Arc::<MemoryStore>::default();
        let exchange =
            Exchange::new(security, Arc::new(SharedStore(store.clone())), Some(listener));
        let (uplink, ups) = Uplink::channel();
        exchange.attach(uplink, SOCKET_LIMITS);
        Node {
            exchange,
            store,
            address,
            ups,
            peer: None,
            chains_at: End::Receiver,
            resumes: None,
            pace: None,
        }
    }

    /// A node whose session has other limits.
    pub fn with(socket_limits: SocketLimits) -> Node {
        let mut node = Node::new();
        node.new_session(socket_limits);
        node
    }

    /// Prepares to receive `items`, and returns the test's connection once the node is ready.
    pub async fn expect(&mut self, items: &[Item]) -> Caller {
        self.prepare(ID, End::Receiver, None, items);
        let caller = call(self, ID, TICKET).await;
        assert_eq!(self.event().await, TransferEvent::Ready);
        caller
    }

    pub fn new_session(&mut self, socket_limits: SocketLimits) {
        let (uplink, ups) = Uplink::channel();
        self.exchange.attach(uplink, socket_limits);
        self.ups = ups;
    }

    pub fn prepare(&self, transfer: TransferId, end: End, dial: Option<&str>, items: &[Item]) {
        self.prepare_behind(None, transfer, end, dial, items);
    }

    pub fn prepare_behind(
        &self,
        behind: Option<TransferId>,
        transfer: TransferId,
        end: End,
        dial: Option<&str>,
        items: &[Item],
    ) {
        self.prepare_in_chain(behind.map(Some), transfer, end, dial, items);
    }

    /// `place` is the transfer ahead, if this one is in a chain and is not its first.
    pub fn prepare_in_chain(
        &self,
        place: Option<Option<TransferId>>,
        transfer: TransferId,
        end: End,
        dial: Option<&str>,
        items: &[Item],
    ) {
        let prepare = Prepare {
            transfer,
            end,
            dial: dial.map(Into::into),
            ticket: TICKET,
            peer: self.peer,
            items: items.to_vec(),
            behind: place.map(|ahead| Behind { ahead, at: self.chains_at }),
            resumes: self.resumes,
            pace: self.pace,
        };
        self.exchange.order(TransferOrder::Prepare(prepare));
    }

    pub fn grant(&self, transfer: TransferId, until: Time) {
        self.exchange.order(TransferOrder::Grant(transfer, until));
    }

    pub async fn next(&mut self) -> (TransferId, TransferEvent) {
        match tokio::time::timeout(HUNG, self.ups.recv()).await.expect("no event") {
            Some(ToLeader::Transfer(transfer, event)) => (transfer, event),
            other => panic!("{other:?}"),
        }
    }

    pub async fn event(&mut self) -> TransferEvent {
        self.next().await.1
    }

    pub async fn broken(&mut self) -> String {
        match self.event().await {
            TransferEvent::Broken(why) => why,
            other => panic!("{other:?}"),
        }
    }

    pub async fn idle(&self) {
        until(|| self.exchange.transfers() == 0).await;
    }

    pub fn has_exactly(&self, items: &[Item]) -> bool {
        *self.store.kept.lock().unwrap()
            == items.iter().map(|item| (number(item), content(item))).collect()
    }
}

pub async fn until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(HUNG, poll).await.expect("it never happened");
}

/// Time in which something that must not happen could.
pub async fn a_while() {
    tokio::time::sleep(Duration::from_millis(100)).await;
}

/// Calls a node by hand, so that the test can be the other end.
pub async fn call(node: &Node, transfer: TransferId, ticket: Ticket) -> Caller {
    let tcp = security().dial(&node.address).await.unwrap();
    let handshake = Box::pin(async move { Channel::open(tcp, transfer, &ticket).await });
    let mut caller = Caller { handshake: Some(handshake), channel: None };
    // This sends the first half of the handshake. The answer may be long in coming.
    tokio::select! { biased; _ = caller.channel() => {}, () = async {} => {} }
    caller
}

/// The test's end of a connection.
pub struct Caller {
    handshake: Option<Pin<Box<dyn Future<Output = io::Result<Channel>>>>>,
    channel: Option<Channel>,
}

impl Caller {
    /// Waits for the end of the handshake.
    pub async fn channel(&mut self) -> io::Result<&mut Channel> {
        if let Some(handshake) = &mut self.handshake {
            self.channel = handshake.await.ok();
            self.handshake = None;
        }
        self.channel.as_mut().ok_or(io::ErrorKind::ConnectionRefused.into())
    }

    pub async fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.channel().await?.write(bytes, no_deadline).await
    }

    pub async fn read_exact(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        self.channel().await?.read_exact(buffer, no_deadline).await
    }

    pub async fn read_u8(&mut self) -> io::Result<u8> {
        let mut byte = [0];
        self.read_exact(&mut byte).await.map(|()| byte[0])
    }

    /// All that comes before the connection ends, and how it ends.
    pub async fn read_to_end(&mut self) -> (Vec<u8>, io::ErrorKind) {
        let mut bytes = Vec::new();
        let reading = async {
            loop {
                match self.read_u8().await {
                    Ok(byte) => bytes.push(byte),
                    Err(error) => return error.kind(),
                }
            }
        };
        let ending = tokio::time::timeout(HUNG, reading).await.expect("it stays open");
        (bytes, ending)
    }

    pub async fn rest(&mut self) -> Vec<u8> {
        self.read_to_end().await.0
    }

    /// Whether the connection stays open for a while, and nothing but the handshake comes.
    pub async fn is_silent(&mut self) -> bool {
        tokio::select! {
            biased;
            _ = async { self.channel().await?.readable().await } => false,
            () = a_while() => true,
        }
    }
}
