//! Whatever comes over a connection, it costs an error and bounded memory.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use sluice_protocol::encoding::{Versions, decode, since};
use sluice_protocol::*;
use sluice_testing::ReportingAllocator;
use sluice_wire::{
    GREETING, MAX_FRAME_BYTES, Opening, Receiver, Security, Stream, compress, framed, framed_with,
};
use std::cell::Cell;
use std::collections::HashSet;
use std::fmt::Debug;
use std::io::ErrorKind;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const NEWEST: u8 = Versions::SUPPORTED.newest;

thread_local! {
    static ALLOCATED_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Adds up what each thread asks for.
#[global_allocator]
static ALLOCATOR: ReportingAllocator = ReportingAllocator(|change| {
    ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + change.max(0) as usize)
});

/// A bare socket, and the stream that it is connected to.
async fn connection() -> (TcpStream, Stream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let bare = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    bare.set_nodelay(true).unwrap();
    let (stream, _) =
        Security::plaintext(false).accept(listener.accept().await.unwrap().0).await.unwrap();
    (bare, stream)
}

/// A bare socket that has sent its greeting, and the receiver at the other end.
async fn greeted() -> (TcpStream, Receiver<String>) {
    let (mut bare, stream) = connection().await;
    bare.write_all(&GREETING).await.unwrap();
    (bare, framed::<String, ()>(stream, MAX_FRAME_BYTES).await.unwrap().0)
}

fn frame(claimed_bytes: usize, body: &[u8]) -> Vec<u8> {
    [&(claimed_bytes as u32).to_le_bytes(), body].concat()
}

fn opening(claimed_bytes: usize, body: &[u8]) -> Vec<u8> {
    [&GREETING[..], &frame(claimed_bytes, body)].concat()
}

#[tokio::test]
async fn a_right_guess_at_a_secret_is_no_shorter_than_a_wrong_one() {
    let [secret, wrong]: [[u8; 32]; 2] = StdRng::seed_from_u64(1).random();
    let [of_eve, of_ada] = [1, 2].map(|job| Subject::Job(JobId(job)));
    for [of_guess, of_secret] in
        [[of_eve, of_ada], [of_eve, Subject::Private], [Subject::Private; 2]]
    {
        let mut sizes = HashSet::new();
        for guess in [secret, wrong] {
            let (mut bare, stream) = connection().await;
            bare.write_all(&GREETING).await.unwrap();
            let (mut receiver, mut sender) = framed::<(), _>(stream, 0).await.unwrap();
            compress(&mut receiver, &mut sender).unwrap();
            for (subject, bytes) in [(of_guess, guess), (of_secret, secret), (of_guess, guess)] {
                sender.turn_to(subject);
                sender.send(&bytes).await.unwrap();
            }
            drop((receiver, sender));
            sizes.insert(bare.read_to_end(&mut Vec::new()).await.unwrap());
        }
        assert_eq!(sizes.len(), 1);
    }
}

#[tokio::test]
async fn a_lost_control_packet_is_resent_at_even_intervals() {
    let (_bare, stream) = connection().await;
    assert!(socket2::SockRef::from(stream.tcp()).tcp_thin_linear_timeouts().unwrap());
}

#[tokio::test]
async fn compressed_messages_arrive_whole_and_cannot_swell_past_the_limit() {
    let (near, far) = connection().await;
    let (near, _) = Security::plaintext(false).accept(near).await.unwrap();
    let ends = tokio::join!(framed::<(), Vec<u8>>(near, 0), framed::<Vec<u8>, ()>(far, 1 << 20));
    let ((mut unused, mut sender), (mut receiver, mut silent)) = (ends.0.unwrap(), ends.1.unwrap());
    let mut random = StdRng::seed_from_u64(1);
    let messages = [0, 1, 5000, 7, 900_000, 3].map(|bytes| {
        Vec::from_iter((0..bytes).map(|at| if at % 5000 < 4000 { random.random() } else { 0 }))
    });
    let send = async {
        // The first compressed bytes arrive together with the last plain ones.
        sender.feed(&vec![1]);
        compress(&mut unused, &mut sender).unwrap();
        for message in &messages {
            sender.send(message).await.unwrap();
            sender.turn_to(Subject::Private);
            sender.feed(message);
        }
        sender.send(&vec![0; 32 << 20]).await.unwrap();
    };
    let receive = async {
        assert_eq!(receiver.recv().await.unwrap(), [1]);
        compress(&mut receiver, &mut silent).unwrap();
        for message in &messages {
            for _ in 0..2 {
                assert!(receiver.recv().await.unwrap() == *message);
            }
        }
        assert!(receiver.recv().await.unwrap_err().to_string().contains("over the limit"));
        assert!(receiver.unfinished_bytes() < 4 << 20);
    };
    tokio::join!(send, receive);
}

#[tokio::test]
async fn bad_frames_are_refused_with_the_reason() {
    let cases = [
        (b"GET / HTTP/1.1\r\n".to_vec(), "not a Sluice node"),
        (vec![b'S', b'L', b'C', NEWEST + 2, NEWEST + 1], "upgrade this program"),
        (b"SLC\x02".to_vec(), "speaks protocol version 2 and this program"),
        (b"SLC\x02\x09\0\0\0".to_vec(), "upgrade the other end"),
        (opening(MAX_FRAME_BYTES + 1, b""), "over the limit"),
        (opening(u32::MAX as usize, b""), "over the limit"),
        (opening(4, b"\x02hi!"), "stray bytes"),
        (opening(3, b"\x09hi"), "garbled"),
        (opening(0, b""), "garbled"),
        (opening(9, b"\x02hi"), "hung up"),
    ];
    for (bytes, reason) in cases {
        let (mut bare, stream) = connection().await;
        bare.write_all(&bytes).await.unwrap();
        bare.shutdown().await.unwrap();
        let received =
            async { framed::<String, ()>(stream, MAX_FRAME_BYTES).await?.0.recv().await };
        let error = received.await.unwrap_err().to_string();
        assert!(error.contains(reason), "{error}");
    }
}

#[tokio::test]
async fn a_caller_learns_our_version_even_if_we_never_answer() {
    let (mut bare, stream) = connection().await;
    bare.write_all(b"SLC\x02").await.unwrap();
    assert!(framed::<(), ()>(stream, 16).await.is_err());
    let mut heard = Vec::new();
    bare.read_to_end(&mut heard).await.unwrap();
    assert_eq!(heard, GREETING);
}

#[tokio::test]
async fn two_ends_use_the_newest_version_that_both_speak() {
    #[derive(Serialize, Deserialize)]
    struct Old(u64);
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct New(#[serde(with = "since::Field::<5>")] u64, u64);

    let (caller, callee) = connection().await;
    let (caller, _) = Security::plaintext(false).accept(caller).await.unwrap();
    let ((mut old_in, mut old_out), (mut new_in, mut new_out)) = tokio::try_join!(
        framed_with::<Old, Old>(Versions { oldest: 3, newest: 4 }, caller, 16),
        framed_with::<New, New>(Versions { oldest: 4, newest: 5 }, callee, 16),
    )
    .unwrap();
    assert_eq!((old_in.version(), new_in.version()), (4, 4));
    old_out.send(&Old(7)).await.unwrap();
    assert_eq!(new_in.recv().await.unwrap(), New(0, 7));
    new_out.send(&New(0, 8)).await.unwrap();
    assert_eq!(old_in.recv().await.unwrap().0, 8);
    let refusal = new_out.send(&New(1, 8)).await.unwrap_err().to_string();
    assert!(refusal.contains("needs protocol version 5"), "{refusal}");
}

#[tokio::test]
async fn a_huge_length_costs_only_the_bytes_that_come() {
    let (mut bare, mut receiver) = greeted().await;
    bare.write_all(&frame(MAX_FRAME_BYTES, &[1; 10_000])).await.unwrap();
    bare.shutdown().await.unwrap();
    let before = ALLOCATED_BYTES.get();
    assert_eq!(receiver.recv().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
    assert!(ALLOCATED_BYTES.get() - before < 100_000);
}

#[tokio::test]
async fn a_cancelled_recv_loses_nothing() {
    let (mut bare, mut receiver) = greeted().await;
    let bytes = frame(6, b"\x05hello");
    let (last, others) = bytes.split_last().unwrap();
    for &byte in others {
        bare.write_u8(byte).await.unwrap();
        tokio::time::timeout(Duration::from_millis(2), receiver.recv()).await.unwrap_err();
    }
    bare.write_u8(*last).await.unwrap();
    assert_eq!(receiver.recv().await.unwrap(), "hello");
}

/// Changes a few bytes, favouring those that make lengths huge and enums take other arms.
fn mutate(bytes: &mut Vec<u8>, random: &mut StdRng) {
    for _ in 0..random.random_range(1..=3) {
        let at = random.random_range(0..=bytes.len());
        let end = bytes.len().min(at + random.random_range(0..3));
        let new = match random.random_range(0..6) {
            0 => vec![random.random()],
            1 => [vec![0xff; random.random_range(1..10)], vec![1]].concat(),
            2 => bytes[random.random_range(0..=at)..at].to_vec(),
            3 => Vec::new(),
            _ => (0..random.random_range(1..4)).map(|_| random.random_range(0..16)).collect(),
        };
        bytes.splice(at..end, new);
    }
}

/// Mutants that decode breed too, so the search reaches messages that no seed resembles. Returns
/// how many of the first byte's values, which is the message's kind, it met among mutants that
/// decoded.
fn fuzz<T: Serialize + DeserializeOwned + Debug>(seeds: &[T]) -> usize {
    const ROUNDS: usize = 400_000;
    const MAX_POOL: usize = 20_000;
    let mut random = StdRng::seed_from_u64(1);
    let mut pool: Vec<_> = seeds.iter().map(|seed| postcard::to_stdvec(seed).unwrap()).collect();
    // Runs of zeros or ones spell the plainest message of each kind, also of kinds that are added
    // later.
    for (kind, filler, length) in
        (0..64).flat_map(|kind| (0..80).map(move |n| (kind, n % 2, n as usize / 2)))
    {
        let bytes = [vec![kind], vec![filler; length]].concat();
        pool.extend(decode::<T>(NEWEST, &bytes).is_ok().then_some(bytes));
    }
    let (mut seen, mut kinds) = (HashSet::new(), HashSet::new());
    for _ in 0..ROUNDS {
        let mut bytes = pool.choose(&mut random).unwrap().clone();
        mutate(&mut bytes, &mut random);
        let before = ALLOCATED_BYTES.get();
        let message = decode::<T>(NEWEST, &bytes);
        let cost = ALLOCATED_BYTES.get() - before;
        assert!(cost <= 1024 + 512 * bytes.len(), "{cost} bytes were allocated for {bytes:?}");
        let Ok(message) = message else { continue };
        let again = postcard::to_stdvec(&message).unwrap();
        kinds.insert(again[0]);
        assert_eq!(
            postcard::to_stdvec(&decode::<T>(NEWEST, &again).unwrap()).unwrap(),
            again,
            "{message:?}"
        );
        if pool.len() < MAX_POOL
            && seen.insert((again[0], again.get(2).map(|byte| byte % 16), again.len()))
        {
            pool.push(again);
        }
    }
    kinds.len()
}

#[test]
fn mutants_of_an_opening_never_panic_or_balloon() {
    let blobs = vec![BlobId(1), BlobId(300)];
    let worker = Some(Inventory {
        is_compute_only: false,
        lately_kept: Vec::new(),
        failed_disks: 0,
        labels: Vec::new(),
        rack: None,
        port_rate: None,
        unfinished: Vec::new(),
        kernel: None,
        damaged: Vec::new(),
        memos: Vec::new(),
        trash: Vec::new(),
        epochs: Vec::new(),
        revisions: Default::default(),
        address: "a:1".into(),
        threads: 2,
        speed: 1e8,
        free_bytes: 9,
        blobs,
        jobs: vec![],
        kept: vec![],
    });
    let hello =
        Hello { name: "w".into(), machine: "m".into(), cluster: Some(7), clock: Time(5), worker };
    let spec = JobSpec::new("t", Program::new("sort", ""), vec![Input::Dataset("d".into())]);
    let relay = Opening::Relay(
        sluice_wire::Identity { role: Role::Client, name: "ada".into() },
        None,
        Request::Submit(spec).into(),
    );
    assert_eq!(fuzz(&[Opening::Session(hello), Opening::Peer, relay]), 5);
}

#[test]
fn mutants_of_an_up_never_panic_or_balloon() {
    let kinds = fuzz(&[
        ToLeader::Heartbeat { clock: Time(1 << 40), free_bytes: 3 },
        ToLeader::Transfer(TransferId(9), TransferEvent::Failed(Failure::Disk("full".into()))),
        ToLeader::Listed(1, Ok(vec![])),
    ]);
    assert!(kinds >= 11, "only {kinds} kinds of message were reached");
}

#[test]
fn mutants_of_a_down_never_panic_or_balloon() {
    let items = vec![
        Item::Segment { job: JobId(1), map_output: MapOutputId(2), partition: 3, bytes: 4 },
        Item::Upload {
            file: 0,
            extents: vec![0..5, 9..11],
            blob: BlobId(1),
            hash: Default::default(),
        },
    ];
    let stage = Prepare {
        transfer: TransferId(1),
        end: End::Sender,
        dial: Some("a:1".into()),
        ticket: Ticket([77; 32]),
        peer: None,
        items,
        behind: None,
        resumes: None,
        pace: None,
    };
    let socket_limits = SocketLimits {
        send_buffer_bytes: 1,
        user_timeout: Duration::MAX,
        progress_every: Duration::ZERO,
        reuse_delay: Duration::ZERO,
    };
    let kinds = fuzz(&[
        FromLeader::Welcome { cluster: 7, term: 2, socket_limits, epoch: 0 },
        FromLeader::Transfer(TransferOrder::Prepare(stage)),
        FromLeader::Flush(JobId(1), MapOutputId(1), vec![AttemptId(1), AttemptId(2)]),
    ]);
    assert!(kinds >= 16, "only {kinds} kinds of message were reached");
}
