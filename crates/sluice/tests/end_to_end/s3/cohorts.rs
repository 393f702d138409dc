//! A cohort on S3, with no cluster.

use super::{Server, WEED, held_at, keys, s3};
use crate::folders::{carriers, changes, five_people};
use crate::sandbox::{Sandbox, VARIANTS, has_tool};
use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

const URL: &str = "s3://lab/study";

/// Passes each request on after `edit` has seen its head. If that returns `true`, the answer is lost.
fn meddling(
    sandbox: &mut Sandbox,
    server: &Server,
    edit: impl FnMut(&mut String) -> bool + Send + 'static,
) {
    meddling_with(sandbox, server, "503 Lost", edit);
}

/// This status takes the place of a lost answer.
fn meddling_with(
    sandbox: &mut Sandbox,
    server: &Server,
    status: &'static str,
    edit: impl FnMut(&mut String) -> bool + Send + 'static,
) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = server.ports[6];
    sandbox.set("AWS_ENDPOINT_URL", format!("http://{}", listener.local_addr().unwrap()));
    let edit = Arc::new(Mutex::new(edit));
    let serve = move |mut client: TcpStream| {
        let mut reader = BufReader::new(&client);
        let mut head = String::new();
        while reader.read_line(&mut head)? > 2 {}
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
        reader.read_exact(&mut body)?;
        let is_lost = edit.lock().unwrap()(&mut head);
        let mut server = TcpStream::connect(("127.0.0.1", port))?;
        server.write_all(head.replacen("\r\n", "\r\nConnection: close\r\n", 1).as_bytes())?;
        server.write_all(&body)?;
        let mut answer = Vec::new();
        server.read_to_end(&mut answer)?;
        let instead =
            format!("HTTP/1.1 {status}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n");
        client.write_all(if is_lost { instead.as_bytes() } else { &answer })
    };
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let serve = serve.clone();
            std::thread::spawn(move || serve(client));
        }
    });
}

#[test]
fn objects_are_counted_into_a_cohort_whose_nights_and_questions_take_few_requests() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    let expected = sandbox.cohort(3_000_000);
    s3(&sandbox, "cd cohort; for n in 1 2 3; do s3 /reads/S00$n.bam -T S00$n.bam; done");
    sandbox.ok(&format!("cohort init {URL} {}", VARIANTS.trim_start_matches("variants")));
    sandbox.ok(&format!("cohort add {URL} s3://lab/reads/"));
    assert_eq!(changes(&sandbox, URL), "#since none S001 added S002 added S003 added");
    s3(&sandbox, "cd cohort; for n in 4 5; do s3 /reads/S00$n.bam -T S00$n.bam; done");

    let requests = Arc::new(Mutex::new(Vec::new()));
    let log = requests.clone();
    meddling(&mut sandbox, &server, move |head| {
        log.lock().unwrap().push(head.lines().next().unwrap_or_default().to_owned());
        false
    });
    let made = || std::mem::take(&mut *requests.lock().unwrap());
    sandbox.ok(&format!("cohort add {URL} s3://lab/reads/"));
    let reads =
        Vec::from_iter(made().into_iter().filter(|line| line.starts_with("GET /lab/reads/")));
    assert_eq!(reads.len(), 2, "{reads:?}");
    sandbox.ok(&format!("cohort update {URL} -o s3://lab/night"));
    made();
    sandbox.shell(&format!("sluice fetch {URL} --carriers --regions chr1:1-5000"));
    let asked = made();
    assert!(asked.len() <= 10, "{asked:?}");
    sandbox.set("AWS_ACCESS_KEY_ID", "reader");
    sandbox.ok(&format!("fetch {URL} -o all"));
    assert_eq!(sandbox.vcf("all"), expected);
    sandbox.shell("rm -r all");
    // The same objects make a cohort in a folder.
    let copy = keys(&sandbox, "study")
        .iter()
        .map(|key| format!("s3 /{key} --create-dirs -o {key}\n"))
        .collect::<String>();
    s3(&sandbox, &copy);
    sandbox.ok("fetch study -o all");
    assert_eq!(sandbox.vcf("all"), expected);
}

#[test]
fn writes_whose_answers_are_lost_take_effect_once_and_a_store_without_conditions_is_refused() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let server = Server::start_with(&mut sandbox, &[]);
    let mut seen = std::collections::HashSet::new();
    meddling(&mut sandbox, &server, move |head| {
        head.starts_with("PUT") && seen.insert(head.lines().next().unwrap().to_owned())
    });
    five_people(&sandbox, URL, "");
    sandbox.shell(&format!(
        "sluice cohort add {URL} ann.sam bea.sam & one=$!; sluice cohort add {URL} bea.sam cleo.sam; wait $one"
    ));
    assert_eq!(sandbox.ok(&format!("cohort verify {URL}"))["manifests"], 5);
    assert_eq!(changes(&sandbox, URL), "#since none Ann added Bea added Cleo added");
    assert_eq!(carriers(&sandbox, URL), "Ann@100 Bea@200 Cleo@300");
    assert_eq!(sandbox.ok(&format!("cohort ls {URL}"))["versions"].as_array().unwrap().len(), 1);

    meddling(&mut sandbox, &server, |head| {
        *head = head.replace("if-none-match", "x-ignored");
        false
    });
    sandbox.fails("cohort init s3://lab/other --reference reference.fa", "must heed If-None-Match");
    assert_eq!(keys(&sandbox, "other"), [""; 0]);
}

/// Puts a cohort in which Bea was the last to be withdrawn at [`URL`].
fn copy_from_a_folder(sandbox: &Sandbox) {
    five_people(sandbox, "study", "");
    sandbox.shell(
        "sluice cohort add study ann.sam bea.sam; sluice cohort update study
        mkdir earlier; cp study/confirmed/* earlier || true
        ls study/log | wc -l >manifests; sluice cohort withdraw study Bea; sluice cohort update study",
    );
    s3(sandbox, "for file in study/*/*; do s3 /$file -T $file; done");
}

#[test]
fn a_cohort_that_is_copied_to_a_store_without_conditions_can_only_be_read() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let server = Server::start_with(&mut sandbox, &[]);
    copy_from_a_folder(&sandbox);
    let copied = keys(&sandbox, "study");
    meddling(&mut sandbox, &server, |head| {
        *head = head.replace("if-none-match", "x-ignored");
        false
    });
    for command in [format!("add {URL} cleo.sam"), format!("withdraw {URL} Ann")] {
        sandbox.fails(&format!("cohort {command}"), "must heed If-None-Match");
    }
    assert_eq!(keys(&sandbox, "study"), copied);
    assert_eq!(carriers(&sandbox, URL), "Ann@100");
}

#[test]
fn a_listing_that_lags_serves_no_withdrawn_sample() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let server = Server::start_with(&mut sandbox, &[]);
    copy_from_a_folder(&sandbox);
    s3(&sandbox, "cd earlier; for file in $(ls); do s3 /study/confirmed/$file -T $file; done");
    let listed: u64 = sandbox.shell("cat manifests").trim().parse().unwrap();
    // The listings begin after the newer manifests, and have the older receipt or none.
    let in_log = format!("log%2F&start-after=study/log/{}.x", 9_999_999_999 - listed);
    for in_receipts in [format!("confirmed%2F{}-", listed - 1), "nothing%2F".into()] {
        let in_log = in_log.clone();
        meddling(&mut sandbox, &server, move |head| {
            *head = head.replace("log%2F", &in_log).replace("confirmed%2F", &in_receipts);
            false
        });
        assert_eq!(carriers(&sandbox, URL), "Ann@100");
    }
}

/// Amazon may answer so to the repeats of a write whose first try is still under way.
#[test]
fn a_write_that_is_refused_for_a_conflict_loses_nothing_whether_its_first_try_arrives_or_not() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let server = Server::start_with(&mut sandbox, &[]);
    five_people(&sandbox, URL, "");
    for (file, first_try_arrives) in [("ann.sam", true), ("bea.sam", false)] {
        // The first is the manifest that names Ann's batch.
        let object = if first_try_arrives { ".2.json" } else { ".pack" };
        // An object's writes are refused until somebody has looked for it in vain.
        let mut is_refused = std::collections::HashMap::new();
        meddling_with(&mut sandbox, &server, "409 Conflict", move |head| {
            let path = head.split(' ').nth(1).unwrap_or_default().to_owned();
            if head.starts_with("PUT") && path.ends_with(object) {
                let is_refused = *is_refused.entry(path).or_insert(true);
                if is_refused && !first_try_arrives {
                    *head = head.replacen("/study/", "/lost/", 1);
                }
                return is_refused;
            }
            if is_refused.get_mut(&path).is_some_and(std::mem::take) {
                *head = head.replacen("/study/", "/not-yet/", 1);
            }
            false
        });
        sandbox.ok(&format!("cohort add {URL} {file}"));
        meddling(&mut sandbox, &server, |_| false);
        sandbox.ok(&format!("cohort verify {URL}"));
    }
    sandbox.ok(&format!("cohort update {URL}"));
    assert_eq!(carriers(&sandbox, URL), "Ann@100 Bea@200");
}

#[test]
fn an_erasure_leaves_no_old_version_and_no_upload_and_a_delayed_commit_does_not_undo_it() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    let enable = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    s3(&sandbox, &format!("s3 '?versioning=' -X PUT -H content-type:text/xml -d '{enable}'"));
    five_people(&sandbox, URL, "");
    sandbox.shell("sed -i s/Ann/Wilhelmina/g ann.sam; sed -i s/Cleo/Wilhelmina/g cleo.sam");
    sandbox.ok(&format!("cohort add {URL} ann.sam bea.sam"));
    sandbox.ok(&format!("cohort update {URL}"));
    // The next manifest opens its ticket, and the one after that would name its batch.
    let ticket = sandbox.ok(&format!("cohort verify {URL}"))["manifests"].as_u64().unwrap();
    let (paused, resume) = held_at(
        &mut sandbox,
        &server,
        &format!("cohort add {URL} cleo.sam dora.sam"),
        ["PUT", &format!(".{}.json", ticket + 1)],
    );
    s3(
        &sandbox,
        "s3 '/study/data/1-0123456789abcdef.pack?uploads=' -X POST; s3 '/study/notes?uploads=' -X POST",
    );
    let versions_with_the_name = || {
        let listed = s3(&sandbox, "s3 '?prefix=study%2F&versions='");
        let field = |entry: &str, tag: &str| {
            entry.split(&format!("<{tag}>")).nth(1).unwrap().split('<').next().unwrap().to_owned()
        };
        let has_it = |entry: &&str| {
            s3(
                &sandbox,
                &format!(
                    "s3 '/{}?versionId={}' -o got",
                    field(entry, "Key"),
                    field(entry, "VersionId")
                ),
            );
            sluice_testing::pack_has_name(
                &std::fs::read(sandbox.path("got")).unwrap(),
                "Wilhelmina",
            )
        };
        listed.split("<Version>").skip(1).filter(has_it).count()
    };
    assert!(versions_with_the_name() >= 4);
    sandbox.shell(&format!("sluice cohort withdraw {URL} Wilhelmina; sluice cohort update {URL}; sluice cohort sweep {URL}"));
    assert_eq!(versions_with_the_name(), 0);
    assert_eq!(keys(&sandbox, "none"), ["study/notes"]);
    drop(resume);
    assert_eq!(paused.ends_with(0)["new_files"], 1);
    sandbox.shell(&format!("sluice cohort update {URL}; sluice cohort sweep {URL}"));
    assert_eq!(versions_with_the_name(), 0);
    assert_eq!(carriers(&sandbox, URL), "Bea@200 Dora@400");
}

#[test]
fn an_import_records_no_erasure_while_an_old_version_may_have_the_sample() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    let server = Server::start(&mut sandbox);
    let enable = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    s3(&sandbox, &format!("s3 '?versioning=' -X PUT -H content-type:text/xml -d '{enable}'"));
    five_people(&sandbox, URL, "");
    sandbox.shell(&format!(
        "sluice cohort add {URL} ann.sam bea.sam; sluice data import cohort {URL}
         sluice cohort withdraw {URL} Ann; sluice cohort update {URL}"
    ));
    meddling_with(&mut sandbox, &server, "403 Forbidden", |head| head.contains("versions="));
    sandbox.fails(&format!("cohort sweep {URL}"), "");
    meddling(&mut sandbox, &server, |_| false);
    sandbox.ok(&format!("data import cohort {URL}"));
    assert_eq!(sandbox.ok("data withdraw cohort Ann")["exports"], serde_json::json!([]));
    let versions = s3(&sandbox, "s3 '?prefix=study%2Fdata%2F&versions='");
    let objects = sandbox.ok(&format!("cohort verify {URL}"))["objects"].clone();
    assert_eq!(versions.matches("<Version>").count(), objects);
}

#[test]
fn keys_that_can_only_read_import_a_cohort_that_has_had_a_withdrawal() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    let server = Server::start(&mut sandbox);
    five_people(&sandbox, URL, "");
    sandbox.shell(&format!(
        "sluice cohort add {URL} ann.sam bea.sam; sluice cohort withdraw {URL} Ann
         sluice cohort update {URL}; sluice cohort sweep {URL}"
    ));
    meddling_with(&mut sandbox, &server, "403 Forbidden", |head| {
        let is_read = head.starts_with("GET") || head.starts_with("HEAD");
        !is_read || head.contains("versions=") || head.contains("uploads=")
    });
    let warnings = sandbox.ok(&format!("data import cohort {URL}"))["warnings"].to_string();
    assert_eq!(warnings.matches("old object versions").count(), 1, "{warnings}");
    assert_eq!(carriers(&sandbox, "data:cohort"), "Bea@200");
    assert_eq!(sandbox.ok("data withdraw cohort Ann")["exports"], serde_json::json!([URL]));
}

/// The names in `data/` of which the bucket has any version or delete marker.
fn names_ever(sandbox: &Sandbox) -> BTreeSet<String> {
    let listed = s3(sandbox, "s3 '?prefix=study%2Fdata%2F&versions='");
    listed.split("<Key>").skip(1).map(|entry| entry.split('<').next().unwrap().into()).collect()
}

fn versioned_cohort(sandbox: &mut Sandbox) -> Server {
    let server = Server::start_with(sandbox, &[]);
    let enable = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    s3(sandbox, &format!("s3 '?versioning=' -X PUT -H content-type:text/xml -d '{enable}'"));
    five_people(sandbox, URL, "");
    sandbox.shell(&format!("sluice cohort add {URL} ann.sam bea.sam; sluice cohort update {URL}"));
    server
}

#[test]
fn a_pack_that_arrives_after_an_erasure_leaves_no_old_version() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let server = versioned_cohort(&mut sandbox);
    sandbox.shell("sed -i s/Cleo/Ann/g cleo.sam");
    let add = format!("cohort add {URL} cleo.sam");
    let (paused, resume) = held_at(&mut sandbox, &server, &add, ["PUT", ".pack"]);
    sandbox.shell(&format!(
        "sluice cohort withdraw {URL} Ann; sluice cohort update {URL}; sluice cohort sweep {URL}"
    ));
    drop(resume);
    paused.ends_with(0);
    assert_eq!(names_ever(&sandbox), BTreeSet::from_iter(keys(&sandbox, "study/data")));
}

#[test]
fn a_sweep_fails_if_its_listing_of_old_versions_is_an_error_with_status_200() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let server = versioned_cohort(&mut sandbox);
    sandbox.shell(&format!("sluice cohort withdraw {URL} Ann; sluice cohort update {URL}"));
    meddling_with(
        &mut sandbox,
        &server,
        "200 OK\r\nContent-Length: 41\r\n\r\n<Error><Code>InternalError</Code></Error>",
        |head| head.contains("versions"),
    );
    sandbox.fails(&format!("cohort sweep {URL}"), "no listing");
    meddling(&mut sandbox, &server, |_| false);
    sandbox.ok(&format!("cohort sweep {URL}"));
    assert_eq!(names_ever(&sandbox), BTreeSet::from_iter(keys(&sandbox, "study/data")));
}

#[test]
fn a_question_that_a_withdrawal_overtakes_gives_nothing_of_that_sample() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    five_people(&sandbox, URL, "");
    sandbox.shell(&format!("sluice cohort add {URL} ann.sam bea.sam; sluice cohort update {URL}"));
    let fetch = format!("fetch {URL} -o late");
    let (paused, resume) = held_at(&mut sandbox, &server, &fetch, ["GET", ".pack"]);
    sandbox.shell(&format!("sluice cohort withdraw {URL} Ann; sluice cohort update {URL}"));
    drop(resume);
    assert_eq!(paused.ends_with(0)["version"], 2);
    assert_eq!(sandbox.shell("bcftools query -l late/variants.vcf.gz"), "Bea\n");
}

#[test]
fn changes_that_appear_after_an_erasure_have_the_next_ask_for_the_withdrawals_since_their_version()
{
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    five_people(&sandbox, "study", "");
    sandbox.ok("cohort add study ann.sam bea.sam");
    let update = "cohort update study -o s3://lab/late";
    let (paused, resume) = held_at(&mut sandbox, &server, update, ["PUT", "late/_SUCCESS"]);
    sandbox.ok("cohort withdraw study Ann");
    changes(&sandbox, "study");
    sandbox.ok("cohort sweep study");
    drop(resume);
    assert_eq!(paused.ends_with(0)["version"], 1);
    sandbox.fails("cohort update study -o refused", "withdrawn since version 1,");
    sandbox.ok("cohort withdraw study Ann");
    assert_eq!(changes(&sandbox, "study"), "#since job-2 Ann withdrawn");
}

#[test]
fn objects_are_mapped_while_they_arrive_and_one_that_is_replaced_meanwhile_is_refused() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    five_people(&sandbox, "study", "");
    // Unmapped reads make three pieces of Ann's file, and her other reads lie in the middle one.
    let script = r#"pad() { printf 'u%d\t4\t*\t0\t0\t*\t*\t0\t0\tC\tI\n' $(seq $1 $2); }
        { grep ^@ ann.sam; pad 1 200000; grep -v ^@ ann.sam; pad 200001 400000; } >long
        s3 /reads/ann.sam -T long; s3 /reads/bea.sam -T bea.sam"#;
    s3(&sandbox, script);
    assert!((9 << 20..12 << 20).contains(&sandbox.path("long").metadata().unwrap().len()));
    let add = "cohort add study s3://lab/reads/";
    let middle = ["GET", "bytes=4194304-"];
    let replace = |sandbox: &Sandbox, old: u32, new: u32| {
        s3(
            sandbox,
            &format!(r"sed -i 's/\tc\t{old}\t/\tc\t{new}\t/' long; s3 /reads/ann.sam -T long"),
        )
    };

    let run =
        "run variants --reference reference.fa --set-aside-bad-files -o counts s3://lab/reads/";
    for (command, old, new) in [(add, 100, 120), (run, 120, 150)] {
        let (paused, resume) = held_at(&mut sandbox, &server, command, middle);
        replace(&sandbox, old, new);
        drop(resume);
        let failure = paused.ends_with(1).to_string();
        assert!(failure.contains("ann.sam has changed"), "{failure}");
    }
    sandbox.ok(run);
    assert_eq!(sandbox.shell(r"bcftools query -f '%POS ' counts/variants.vcf.gz"), "150 200 ");

    let (paused, resume) = held_at(&mut sandbox, &server, add, middle);
    drop(resume);
    assert_eq!(paused.ends_with(0)["new_files"], 2);
    changes(&sandbox, "study");
    assert_eq!(carriers(&sandbox, "study"), "Ann@150 Bea@200");
    // The cohort has the true hashes.
    assert_eq!(sandbox.ok("cohort add study bea.sam")["known_files"], 1);
}

#[test]
fn an_object_whose_hash_shows_it_to_be_withdrawn_stays_out_though_it_was_mapped_before_that() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    five_people(&sandbox, "study", "");
    sandbox.write("sheet.csv", "file,sample\nann.sam,Zoe\nbea.sam,Bea\n");
    sandbox.ok("cohort add study --sample-sheet sheet.csv ann.sam bea.sam");
    sandbox.ok("cohort withdraw study Zoe");
    s3(&sandbox, "s3 /reads/a-copy.sam -T ann.sam; s3 /reads/cleo.sam -T cleo.sam");
    let added = sandbox.ok("cohort add study s3://lab/reads/");
    assert_eq!(added["withdrawn_files"][0], "s3://lab/reads/a-copy.sam");
    changes(&sandbox, "study");
    assert_eq!(carriers(&sandbox, "study"), "Bea@200 Cleo@300");
}

#[test]
fn a_large_batch_is_uploaded_in_chunks() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    super::dense_cohort(&sandbox);
    let has_chunks =
        |entry: &str| entry.split_once("</ETag>").is_some_and(|(etag, _)| etag.contains('-'));
    sandbox.ok(&format!("cohort init {URL} --reference cohort/reference.fa {}", super::DENSE));
    sandbox.shell(&format!(
        "sluice cohort add {URL} cohort; sluice cohort update {URL}; sluice cohort verify {URL}"
    ));
    assert!(
        s3(&sandbox, "s3 '?list-type=2&prefix=study'").split("<ETag>").any(has_chunks),
        "no object has several chunks"
    );
    sandbox.ok(&format!("fetch {URL} -o all"));
    assert!(sandbox.vcf("all") == sandbox.vcf("dense"));
}

#[test]
fn workers_fetch_little_more_than_their_splits() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    s3(
        &sandbox,
        "seq 1000 | awk '{ for (n = 0; n < 3000; n++) print $1, \"and more\" }' >words; s3 /words -T words",
    );
    let ranges = Arc::new(Mutex::new(Vec::new()));
    let log = ranges.clone();
    meddling(&mut sandbox, &server, move |head| {
        let range =
            head.lines().find_map(|line| line.strip_prefix("range: bytes=")?.split_once('-'));
        log.lock().unwrap().extend(
            range.map(|(first, last)| [first, last].map(|end| end.parse::<u64>().unwrap())),
        );
        false
    });
    sandbox.up("--schedulers 1 --workers 2 --threads 1");
    sandbox.ok("run wordcount --split-size 8MB -o counted s3://lab/words");
    sandbox.ok("run wordcount --cluster= -o expected words");
    sandbox.shell("cmp <(cat counted/*) <(cat expected/*)");
    let fetched: u64 = ranges.lock().unwrap().iter().map(|[first, last]| last + 1 - first).sum();
    let bytes = sandbox.path("words").metadata().unwrap().len();
    // Each split costs a margin of 96 KiB, which is much here: the leader makes about 66, half of them to sample.
    assert!(fetched * 100 < bytes * 130, "{fetched} for {bytes}: {ranges:?}");
}
