//! What a client concludes when the leader hangs up, puts it off or lies. The leader here is a
//! script.

use sluice_client::{Client, Contact, Destination, Error, LocalFile};
use sluice_mapreduce::Registry;
use sluice_protocol::*;
use sluice_wire::{MAX_FRAME_BYTES, Opening, Security, framed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::net::TcpListener;

/// Each request, with the nonce and the proviso of one that changes something.
type Heard = Arc<Mutex<Vec<(Request, Option<(Nonce, Option<Proviso>)>)>>>;

/// Gives these answers in turn. At `None`, and after the last, it hears the request and hangs up.
async fn leader(script: Vec<Option<Result<Reply, Refusal>>>) -> (Client, Heard) {
    leader_of(usize::MAX, script).await
}

/// The same, for only so many sessions. A try must say whether it follows an unanswered one.
async fn leader_of(
    sessions: usize,
    script: Vec<Option<Result<Reply, Refusal>>>,
) -> (Client, Heard) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client =
        Client::new(&Contact::parse(&listener.local_addr().unwrap().to_string()).unwrap()).unwrap();
    let heard = Heard::default();
    let (log, mut script) = (heard.clone(), script.into_iter());
    let socket_limits = SocketLimits {
        send_buffer_bytes: 1 << 16,
        user_timeout: HEARTBEAT_INTERVAL,
        progress_every: HEARTBEAT_INTERVAL,
        reuse_delay: std::time::Duration::ZERO,
    };
    tokio::spawn(async move {
        let mut unanswered = Vec::new();
        for _ in 0..sessions {
            let (stream, _) = Security::plaintext(false)
                .accept(listener.accept().await.unwrap().0)
                .await
                .unwrap();
            let (mut opening, mut downs) =
                framed::<Opening, FromLeader>(stream, MAX_FRAME_BYTES).await.unwrap();
            opening.recv().await.unwrap();
            downs
                .send(&FromLeader::Welcome { cluster: 1, term: 1, socket_limits, epoch: 0 })
                .await
                .unwrap();
            let mut ups = opening.retype::<ToLeader>(MAX_FRAME_BYTES);
            while let Ok(up) = ups.recv().await {
                if let ToLeader::Try(sent) = &up {
                    assert_eq!(sent.is_in_doubt, unanswered.contains(&sent.nonce));
                }
                let (number, request) = match up {
                    ToLeader::Request(number, request) => (number, (request, None)),
                    ToLeader::Try(it) => (it.number, (it.request, Some((it.nonce, it.proviso)))),
                    _ => continue,
                };
                let nonce = request.1.as_ref().map(|(nonce, _)| *nonce);
                log.lock().unwrap().push(request);
                let Some(answer) = script.next().flatten() else {
                    unanswered.extend(nonce);
                    break;
                };
                downs.send(&FromLeader::Reply(number, answer)).await.unwrap();
            }
        }
    });
    (client, heard)
}

fn spec() -> JobSpec {
    let (program, text) = (Program::new("wordcount", "{}"), Input::Dataset("text".into()));
    JobSpec { user: "ada".into(), ..JobSpec::new("nightly", program, vec![text]) }
}

fn later() -> Option<Result<Reply, Refusal>> {
    Some(Err(Refusal::unavailable("not now", Duration::from_millis(1))))
}

#[tokio::test]
async fn only_a_change_that_was_sent_has_an_unknown_outcome() {
    let (mut client, heard) = leader(Vec::new()).await;
    client.timeout = Duration::from_secs(2);
    assert!(matches!(client.submit(&spec()).await, Err(Error::Unanswered(_))));
    let requests = heard.lock().unwrap().clone();
    assert!(
        !requests.is_empty()
            && requests.iter().all(|(request, _)| *request == Request::Submit(spec()))
    );
    assert!(matches!(client.jobs().await, Err(Error::Unreachable(_))));

    let file = LocalFile::list(&["Cargo.toml"]).unwrap();
    assert!(matches!(
        client.put("text", &file, Some(1 << 20), Copies::Default, "token", None).await,
        Err(Error::Unanswered(_))
    ));
}

#[tokio::test]
async fn a_request_is_repeated_unchanged_until_it_is_answered() {
    let (mut client, heard) = leader(vec![None, later(), None, Some(Ok(Reply::Done))]).await;
    client.adopt("reads", "/scratch", AdoptOptions::default(), None, "token").await.unwrap();
    let heard = heard.lock().unwrap();
    assert!(heard.len() == 4 && heard.iter().all(|request| *request == heard[0]));
    assert!(heard[0].1.is_some());
}

#[tokio::test]
async fn a_submission_waits_for_what_the_leader_lacks() {
    let refusal = Refusal::invalid("at last");
    let (mut client, _) = leader(vec![later(), Some(Err(refusal.clone()))]).await;
    assert!(matches!(client.submit(&spec()).await, Err(Error::Refused(it)) if it == refusal));
}

#[tokio::test]
async fn a_busy_leader_is_asked_again_in_the_same_session() {
    let busy = Some(Err(Refusal::overloaded("too many requests", Duration::from_millis(1))));
    let (mut client, heard) = leader_of(1, vec![busy.clone(), busy, Some(Ok(Reply::Done))]).await;
    client.adopt("reads", "/scratch", AdoptOptions::default(), None, "token").await.unwrap();
    assert_eq!(heard.lock().unwrap().len(), 3);
}

#[tokio::test]
async fn a_full_queue_is_reported_at_once() {
    let full = Refusal::overloaded("the queue is full", Duration::from_millis(1));
    let (mut client, heard) = leader(vec![Some(Err(full))]).await;
    assert!(matches!(
        client.submit(&spec()).await,
        Err(Error::Refused(Refusal { retry_after: Some(_), .. }))
    ));
    assert_eq!(heard.lock().unwrap().len(), 1);
}

#[tokio::test]
async fn a_removal_whose_answer_was_lost_is_repeated_for_the_same_data_set() {
    let listed = DatasetSummary {
        name: "reads".into(),
        owner: "ada".into(),
        files: 1,
        bytes: 1,
        copies: 2,
        wanted_copies: 2,
        id: "first".into(),
        ..DatasetSummary::default()
    };
    let catalog = |datasets| Some(Ok(Reply::Datasets(datasets)));
    let gone = || Some(Err(Refusal::not_found("there is no data set reads")));
    let script = vec![catalog(vec![listed]), None, Some(Ok(Reply::Done)), catalog(vec![]), gone()];
    let (mut client, heard) = leader(script).await;
    client.remove("reads").await.unwrap();
    let tries = heard.lock().unwrap()[1..].to_vec();
    assert_eq!(tries[0], tries[1]);
    assert!(matches!(&tries[0].1, Some((_, Some(Proviso::Removing(id)))) if id == "first"));
    assert!(matches!(client.remove("reads").await, Err(Error::Refused(_))));
    let last = heard.lock().unwrap().pop().unwrap().1;
    assert!(matches!(last, Some((_, Some(Proviso::Removing(id)))) if id.is_empty()));
}

#[tokio::test]
async fn nothing_is_published_on_the_leaders_word_alone() {
    for (name, complaint) in
        [("reads.bam", "never delivered"), ("../../escaped", "outside the folder")]
    {
        let location = Location::Blocks(vec![Block {
            blob: BlobId(1),
            hash: ContentHash::default(),
            range: 0..10,
            holders: Vec::new(),
        }]);
        let dataset = Dataset {
            copies: Copies::Default,
            name: "reads".into(),
            files: vec![DataFile::new(name.into(), 10, None, location)],
        };
        let (mut client, _) =
            leader(vec![Some(Ok(Reply::Dataset(dataset, None))), Some(Ok(Reply::Done))]).await;
        let parent = tempfile::tempdir().unwrap();
        let destination = Destination::new(&parent.path().join("out"), false).await.unwrap();
        let error = client.fetch("reads", &destination, &Registry::default()).await.unwrap_err();
        assert!(error.to_string().contains(complaint), "{error}");
        assert_eq!(parent.path().read_dir().unwrap().count(), 0);
    }
}

#[tokio::test]
async fn a_download_waits_for_its_turn_beyond_the_timeout() {
    let (blob, hash) = (BlobId(1), ContentHash::default());
    let location = Location::Blocks(vec![Block { blob, hash, range: 0..10, holders: Vec::new() }]);
    let files = vec![DataFile::new("reads.bam".into(), 10, None, location)];
    let dataset = Dataset { copies: Copies::Default, name: "reads".into(), files };
    let busy = Refusal::overloaded("too many requests", Duration::from_secs(3600));
    let last = Refusal::invalid("its turn has come");
    let script = [Ok(Reply::Dataset(dataset, None)), Err(busy), Err(last.clone())];
    let (mut client, _) = leader(script.map(Some).into()).await;
    let parent = tempfile::tempdir().unwrap();
    let destination = Destination::new(&parent.path().join("out"), false).await.unwrap();
    let error = client.fetch("reads", &destination, &Registry::default()).await.unwrap_err();
    assert!(error.to_string().contains(&last.reason), "{error}");
}
