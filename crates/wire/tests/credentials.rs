//! Who gets a connection, and as what.

use sluice_wire::{Authority, Identity, Role, Security, Stream, describe_credential, framed};
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

struct Cluster(TempDir);

impl Cluster {
    fn new() -> Cluster {
        let dir = tempfile::tempdir().unwrap();
        Authority::create(dir.path()).unwrap();
        Cluster(dir)
    }

    fn credential(&self, role: Role, name: &str) -> Security {
        let identity = Identity { role, name: name.into() };
        Security::load(&Authority::open(self.0.path()).unwrap().issue(&identity).unwrap()).unwrap()
    }
}

/// What each end makes of a call in which both send one message: the caller's outcome, and whom the
/// callee saw.
async fn call(
    caller: &Security,
    callee: &Security,
    expect: Role,
) -> (io::Result<()>, io::Result<Option<Identity>>) {
    async fn converse(stream: Stream) -> io::Result<()> {
        let (mut receiver, mut sender) = framed::<u8, u8>(stream, 16).await?;
        let sent = sender.send(&7).await;
        assert_eq!(receiver.recv().await?, 7);
        sent
    }
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::join!(async { converse(caller.connect(&address, expect).await?).await }, async {
        let (stream, identity) = callee.accept(listener.accept().await?.0).await?;
        converse(stream).await.map(|()| identity)
    })
}

#[tokio::test]
async fn the_callee_learns_the_role_and_name_in_the_credential() {
    let cluster = Cluster::new();
    let scheduler = Security::load(&cluster.0.path().join("scheduler.pem")).unwrap();
    for role in [Role::Scheduler, Role::Worker, Role::Operator, Role::Client] {
        // A user who is called "scheduler" is still a user.
        for name in ["ada@lab.example", "scheduler"] {
            let (called, seen) =
                call(&cluster.credential(role, name), &scheduler, Role::Scheduler).await;
            called.unwrap();
            assert_eq!(seen.unwrap(), Some(Identity { role, name: name.into() }));
        }
    }
}

#[tokio::test]
async fn no_credential_can_answer_for_another_role() {
    let cluster = Cluster::new();
    let caller = cluster.credential(Role::Worker, "w");
    for expect in [Role::Scheduler, Role::Worker] {
        for role in [Role::Scheduler, Role::Worker, Role::Operator, Role::Client] {
            let (called, _) = call(&caller, &cluster.credential(role, "worker"), expect).await;
            let wanted = if role == expect { Ok(()) } else { Err(ErrorKind::PermissionDenied) };
            assert_eq!(called.map_err(|error| error.kind()), wanted, "{role:?} as {expect:?}");
        }
    }
}

#[tokio::test]
async fn a_foreign_authority_is_refused_at_either_end() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    let scheduler = ours.credential(Role::Scheduler, "s");
    let (called, seen) =
        call(&theirs.credential(Role::Worker, "w"), &scheduler, Role::Scheduler).await;
    assert_eq!(called.unwrap_err().kind(), ErrorKind::PermissionDenied);
    assert!(seen.is_err());

    // An intruder who trusts our authority gets as far as showing a certificate of its own.
    let read =
        |cluster: &Cluster, file| std::fs::read_to_string(cluster.0.path().join(file)).unwrap();
    let forged =
        read(&theirs, "worker.pem").replace(&read(&theirs, "ca.pem"), &read(&ours, "ca.pem"));
    let path = theirs.0.path().join("forged.pem");
    std::fs::write(&path, forged).unwrap();
    let (called, seen) = call(&Security::load(&path).unwrap(), &scheduler, Role::Scheduler).await;
    assert!(called.is_err());
    assert_eq!(seen.unwrap_err().kind(), ErrorKind::PermissionDenied);
}

#[tokio::test]
async fn a_revoked_credential_is_refused_at_either_end_also_on_an_open_connection() {
    let cluster = Cluster::new();
    let serial = |file| describe_credential(&cluster.0.path().join(file)).unwrap().serial;
    let (worker, scheduler) =
        (cluster.credential(Role::Worker, "w"), cluster.credential(Role::Scheduler, "s"));
    worker.keep_revocations_in(cluster.0.path()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let answer = async { scheduler.accept(listener.accept().await.unwrap().0).await.unwrap().0 };
    let (near, mut far) = tokio::join!(worker.connect(&address, Role::Scheduler), answer);
    let mut near = near.unwrap();
    near.write_all(b"order").await.unwrap();

    scheduler.revoke([sluice_protocol::Revocation::Serial(serial("worker-w.pem"))]);
    assert_eq!(far.read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionRefused);
    assert_eq!(far.write_u8(0).await.unwrap_err().kind(), ErrorKind::ConnectionRefused);
    let (called, _) = call(&worker, &scheduler, Role::Scheduler).await;
    assert!(called.unwrap_err().to_string().contains("our credential is revoked"));

    worker.revoke([sluice_protocol::Revocation::Serial(serial("scheduler-s.pem"))]);
    assert_eq!(near.write_u8(0).await.unwrap_err().kind(), ErrorKind::ConnectionRefused);
    while !cluster.0.path().join("revoked").exists() {
        tokio::task::yield_now().await;
    }
    let restarted = cluster.credential(Role::Worker, "w");
    call(&restarted, &scheduler, Role::Scheduler).await.0.unwrap();
    restarted.keep_revocations_in(cluster.0.path()).unwrap();
    let (called, _) = call(&restarted, &scheduler, Role::Scheduler).await;
    assert!(called.unwrap_err().to_string().contains("its credential is revoked"));
}

#[tokio::test]
async fn plain_text_and_tls_tell_each_other_apart() {
    let (tls, plain) =
        (Cluster::new().credential(Role::Scheduler, "s"), Security::plaintext(false));
    for (caller, callee) in [(&tls, &plain), (&plain, &tls)] {
        let (called, seen) = call(caller, callee, Role::Scheduler).await;
        assert!(called.unwrap_err().to_string().contains("--credential"));
        assert!(seen.is_err());
    }
}

#[tokio::test]
async fn plain_text_stays_on_loopback_unless_told() {
    let plain = Security::plaintext(false);
    plain.check_listen("127.0.0.1:1".parse().unwrap()).unwrap();
    plain.check_listen("[::1]:1".parse().unwrap()).unwrap();
    let everywhere = "0.0.0.0:0".parse().unwrap();
    assert!(plain.check_listen(everywhere).unwrap_err().to_string().contains("--plaintext"));
    assert!(plain.listen(everywhere).is_err());
    Security::plaintext(true).check_listen(everywhere).unwrap();
    // Were this dialled after all, Linux would deliver it to loopback.
    let refusal = plain.connect("0.0.0.0:1", Role::Worker).await.err().unwrap();
    assert_eq!(refusal.kind(), ErrorKind::PermissionDenied);
}

#[test]
fn keys_are_private_and_an_authority_is_never_overwritten() {
    let cluster = Cluster::new();
    let dir = cluster.0.path();
    cluster.credential(Role::Client, "ada");
    for file in ["authority.pem", "scheduler.pem", "worker.pem", "operator.pem", "client-ada.pem"] {
        assert_eq!(
            dir.join(file).metadata().unwrap().permissions().mode() & 0o777,
            0o600,
            "{file}"
        );
    }
    assert_eq!(Authority::create(dir).err().unwrap().kind(), ErrorKind::AlreadyExists);
    for name in ["", "../ada", "a/b", "é", &"a".repeat(65)] {
        let identity = Identity { role: Role::Client, name: name.into() };
        assert!(Authority::open(dir).unwrap().issue(&identity).is_err(), "{name:?}");
    }
    assert!(Security::load(&dir.join("ca.pem")).is_err());
}

#[tokio::test]
async fn every_flight_of_a_handshake_is_under_1000_bytes() {
    let cluster = Cluster::new();
    let longest = "n".repeat(64);
    let (caller, callee) =
        (cluster.credential(Role::Client, &longest), cluster.credential(Role::Worker, &longest));
    let front = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let back = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let relay = async {
        let mut near = front.accept().await.unwrap().0;
        let mut far = TcpStream::connect(back.local_addr().unwrap()).await.unwrap();
        let mut flights: Vec<(bool, usize)> = Vec::new();
        let (mut out, mut home) = ([0; 4096], [0; 4096]);
        loop {
            let (outward, read) = tokio::select! {
                read = near.read(&mut out) => (true, read.unwrap()),
                read = far.read(&mut home) => (false, read.unwrap()),
            };
            match flights.last_mut() {
                _ if read == 0 => return flights,
                Some((direction, bytes)) if *direction == outward => *bytes += read,
                _ => flights.push((outward, read)),
            }
            let (onward, bytes) = if outward { (&mut far, &out) } else { (&mut near, &home) };
            onward.write_all(&bytes[..read]).await.unwrap();
        }
    };
    let address = front.local_addr().unwrap().to_string();
    let answer = async { drop(callee.accept(back.accept().await.unwrap().0).await.unwrap()) };
    let (flights, called, ()) = tokio::join!(relay, caller.connect(&address, Role::Worker), answer);
    called.unwrap();
    println!("flights (outward, bytes): {flights:?}");
    assert_eq!(flights.len(), 3, "no tickets follow the handshake");
    assert!(flights.iter().all(|&(_, bytes)| bytes < 1000));
}

#[test]
fn a_record_that_was_cut_short_does_not_hide_the_next_credential() {
    let cluster = Cluster::new();
    let (authority, record) =
        (Authority::open(cluster.0.path()).unwrap(), cluster.0.path().join("issued.txt"));
    let issue = |name: &str| {
        let path = authority.issue(&Identity { role: Role::Client, name: name.into() }).unwrap();
        sluice_protocol::Credential::from(describe_credential(&path).unwrap())
    };
    std::fs::remove_file(&record).unwrap();
    let ada = issue("ada");
    let line = std::fs::read_to_string(&record).unwrap();
    let cuts = (0..line.len() - "ada\n".len()).map(|cut| format!("{line}{}", &line[..cut]));
    // An editor may leave out the last newline.
    for text in cuts.chain([line.trim_end().to_owned()]) {
        std::fs::write(&record, &text).unwrap();
        assert_eq!(authority.issued().unwrap(), std::slice::from_ref(&ada), "{text}");
        let eve = issue("eve");
        assert_eq!(authority.issued().unwrap(), [ada.clone(), eve], "{text}");
    }
    std::fs::write(&record, format!("{line}\0\0")).unwrap();
    assert!(authority.issued().is_err(), "zeros may stand where whole lines were");
}
