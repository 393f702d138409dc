//! Ada owns a data set whose folder is no longer shared with her. Whatever hands out data is a read, and is refused.

use super::privacy::{OPERATOR, export, scenario};
use super::{CLIENT as ADA, spec};
use sluice_coordinator::{Change, Event};
use sluice_protocol::encoding::{Versions, decode};
use sluice_protocol::*;
use std::sync::Arc;

const NAME: &str = "patients";
const BLOCK: BlobId = BlobId(600);

/// The golden file has each kind of request.
fn every_kind_of_request() -> Vec<Request> {
    let version = Versions::SUPPORTED.newest;
    let golden = format!("{}/../../golden/{version}.txt", env!("CARGO_MANIFEST_DIR"));
    let golden = std::fs::read_to_string(golden).unwrap();
    let request = |line: &str| {
        let hex = line.rsplit('\t').next().unwrap();
        let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
        match decode(version, &Vec::from_iter((0..hex.len()).step_by(2).map(byte))) {
            Ok(ToLeader::Request(_, request)) => Some(request),
            _ => None,
        }
    };
    golden.lines().filter(|line| line.starts_with("ToLeader ")).filter_map(request).collect()
}

/// Requests of this kind for Ada's data. There are none if no such request hands out any reads or counts.
///
/// Neither match may get a catch-all arm: whoever adds a request must decide here what it hands out.
fn for_her_data(kind: &Request) -> Vec<Request> {
    use Request::*;
    let name = String::from(NAME);
    match kind {
        Submit(_) => vec![Submit(JobSpec { inputs: vec![Input::Dataset(name)], ..spec(1) })],
        Fetch(_) => vec![Fetch(vec![BLOCK])],
        Export(_) => {
            vec![Export(sluice_protocol::Export {
                dataset: name,
                ..export(None, vec![ExportStep::Select])
            })]
        }
        Undeclared { .. } => {
            vec![Undeclared { name, file: "adopted".into(), sought: Sought::Header }]
        }
        Backup { .. } => vec![Backup { offset: 0 }],
        Carry { step, .. } => {
            use sluice_protocol::Carry::*;
            let reads = match step {
                Fetch { .. } | MayFetch => vec![Fetch { store: 1, blobs: vec![BLOCK] }, MayFetch],
                Create { .. } | Transcript { .. } | Link { .. } | Open(_) | Put(_) => Vec::new(),
            };
            reads.into_iter().map(|step| Carry { name: name.clone(), step }).collect()
        }
        // These give names, sizes and states.
        Plan(_)
        | Status { .. }
        | Jobs
        | Cluster
        | Datasets
        | Dataset(_)
        | NamedFiles(_)
        | Preview { .. }
        | FilePage { .. }
        | Descendants { .. }
        | Trace(_)
        | Sharings
        | Audit { .. }
        | Revoked
        | FinishedParts { .. }
        | InputPaths(_)
        | Examine(_)
        | Topic(_)
        | Page { .. }
        | Probe => Vec::new(),
        // These only say that they are done.
        Cancel(_)
        | Put { .. }
        | Adopt { .. }
        | RemoveFiles { .. }
        | Consent { .. }
        | Remove(_)
        | Configure(_)
        | EditRoster(_)
        | Purge
        | Share(_)
        | Unshare(_)
        | Revoke(..)
        | RenderAhead { .. }
        | RemoveStore { .. }
        | Delivered { .. }
        | StoreMemos
        | StopJobsOf { .. }
        | Settle(_) => Vec::new(),
    }
}

fn patients() -> Change {
    let copy = PlainFile { path: "/patients/adopted".into(), ..PlainFile::default() };
    let adopted = Location::Adopted(vec![("w".into(), copy)]);
    let block =
        Block { blob: BLOCK, hash: ContentHash::default(), range: 0..9, holders: Vec::new() };
    let files = vec![
        DataFile::new("adopted".into(), 9, Some(ContentHash::of(b"adopted")), adopted),
        DataFile::new("uploaded".into(), 9, None, Location::Blocks(vec![block])),
    ];
    let dataset = Arc::new(Dataset { name: NAME.into(), files, copies: Copies::Exactly(2) });
    Change::Add { dataset, owner: "ada".into(), token: String::new(), absences: [].into() }
}

#[test]
fn no_kind_of_request_hands_out_data_of_a_folder_that_is_closed() {
    let mut requests = Vec::new();
    for request in every_kind_of_request().iter().flat_map(for_her_data) {
        requests.extend((!requests.contains(&request)).then_some(request));
    }
    assert!(requests.len() >= 7, "{requests:?}");
    for request in requests {
        let mut scenario = scenario();
        scenario.happen(Event::Applied(patients()));
        let mut is_forbidden = |session, request| {
            let answer = scenario.ask(session, request);
            answer.is_some_and(|answer| {
                answer.is_err_and(|refusal| refusal.code == RefusalCode::Forbidden)
            })
        };
        assert!(is_forbidden(ADA, request.clone()), "{request:?}");
        let with = vec![Principal::User("ada".into())];
        let sharing = Sharing { resource: Resource::Folder("/patients".into()), with };
        assert!(!is_forbidden(OPERATOR, Request::Share(sharing)));
        let needs_an_operator = matches!(request, Request::Backup { .. });
        assert_eq!(is_forbidden(ADA, request.clone()), needs_an_operator, "{request:?}");
    }
}
