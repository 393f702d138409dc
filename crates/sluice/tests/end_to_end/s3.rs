//! Input, the reference and output on S3, against a real server: SeaweedFS, on loopback.

mod adopted;
mod cohorts;
mod dashboard;

use crate::sandbox::{Running, Sandbox, VARIANTS, has_tool, until};
use sluice::local_cluster::Signal;
use sluice_protocol::Purpose;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;
use tokio::net::TcpSocket;

const WEED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/python/bin/weed");
const SECRET: &str = "a-secret-that-must-never-be-logged";
/// A reference, and three samples whose reads have nothing to do with it.
const NOISE: &str = r#"
import random
random.seed(1)
bases = lambda count: "".join(random.choices("ACGT", k=count))
open("reference.fa", "w").write(f">c\n{bases(1_500_000)}\n")
for name in "abc":
    reads = (f"r\t0\tc\t{at}\t60\t100M\t*\t0\t0\t{bases(100)}\t*\n"
             for at in range(1, 1_500_000, 100))
    open(name + ".sam", "w").write("@SQ\tSN:c\tLN:1500000\n" + "".join(reads))
"#;

struct Server {
    process: Child,
    ports: [u16; 8],
    _reserved: [TcpSocket; 8],
}

/// Holds a free port, so that the kernel gives it to nobody else. A server that names it can still listen there.
fn reserve_port() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    socket
}

impl Server {
    /// Starts a server with the bucket `lab`, and gives the sandbox's commands its settings.
    fn start(sandbox: &mut Sandbox) -> Server {
        Server::start_with(sandbox, &["-s3.config=users.json"])
    }

    /// Without a list of users among these options, the server checks no signatures.
    fn start_with(sandbox: &mut Sandbox, options: &[&str]) -> Server {
        let reserved = [(); 8].map(|()| reserve_port());
        let ports = reserved.each_ref().map(|socket| socket.local_addr().unwrap().port());
        let user = |name: &str, actions: &[&str]| {
            let credentials = [serde_json::json!({ "accessKey": name, "secretKey": SECRET })];
            serde_json::json!({ "name": name, "credentials": credentials, "actions": actions })
        };
        let users = [user("analyst", &["Admin"]), user("reader", &["Read", "List"])];
        let config = serde_json::json!({ "identities": users }).to_string();
        sandbox.write("s3/users.json", config);
        let services = ["master", "volume", "filer", "s3"];
        let flags =
            services.iter().flat_map(|it| [format!("{it}.port"), format!("{it}.port.grpc")]);
        let process = Command::new(WEED)
            .args(["server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3"])
            .args(["-master.telemetry=false", "-master.peers=none"])
            .args(options)
            .env_clear()
            .args(["-master.volumeSizeLimitMB=256", "-volume.max=64", "-volume.minFreeSpace=0"])
            .args(["-s3.port.iceberg=0", "-s3.port.lance=0"])
            .args(flags.zip(ports).map(|(flag, port)| format!("-{flag}={port}")))
            .current_dir(sandbox.path("s3"))
            .stderr(File::create(sandbox.path("s3/log")).unwrap())
            .spawn()
            .unwrap();
        let mut server = Server { process, ports, _reserved: reserved };
        sandbox.set("AWS_ENDPOINT_URL", format!("http://127.0.0.1:{}", ports[6]));
        sandbox.set("AWS_ACCESS_KEY_ID", "analyst");
        sandbox.set("AWS_SECRET_ACCESS_KEY", SECRET);
        let cache = sandbox.path("cache");
        sandbox.set("XDG_CACHE_HOME", cache.to_string_lossy());
        until("S3 is up", || {
            let log = || fs::read_to_string(sandbox.path("s3/log")).unwrap();
            assert!(server.process.try_wait().unwrap().is_none(), "S3 has exited: {}", log());
            s3(sandbox, "s3 '' -X PUT >&2 && echo up || true") == "up\n"
        });
        server
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
        // It puts its sockets in /tmp, whatever it is told.
        for path in fs::read_dir("/tmp").into_iter().flatten().flatten().map(|it| it.path()) {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let is_ours = |port: &u16| name.ends_with(&format!("-{port}.sock"));
            if name.starts_with("seaweedfs-") && self.ports.iter().any(is_ours) {
                let _ = fs::remove_file(&path);
            }
        }
    }
}

/// Runs a script in which `s3 PATH [CURL OPTIONS]` makes a request of the bucket.
fn s3(sandbox: &Sandbox, script: &str) -> String {
    sandbox.shell(&format!(
        r#"s3() {{
            curl -sf --aws-sigv4 aws:amz:us-east-1:s3 -u analyst:{SECRET} \
                -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$AWS_ENDPOINT_URL/lab$1" "${{@:2}}"
        }}
        {script}"#
    ))
}

/// The keys of the objects that begin so, and of all unfinished uploads.
fn keys(sandbox: &Sandbox, prefix: &str) -> Vec<String> {
    let listed = s3(sandbox, &format!("s3 '?list-type=2&prefix={prefix}'; s3 '?uploads='"));
    listed.split("<Key>").skip(1).map(|it| it.split('<').next().unwrap().into()).collect()
}

const DENSE: &str = "--min-alt-reads 1";

/// Makes `cohort/`, with so many rows that their upload has several chunks.
fn dense_cohort(sandbox: &Sandbox) {
    sandbox.write("noise.py", NOISE);
    sandbox.shell("mkdir cohort; cd cohort; python3 ../noise.py");
    sandbox.ok(&format!("run {VARIANTS} {DENSE} -o dense cohort/*.sam"));
    let vcf_bytes = sandbox.path("dense/variants.vcf.gz").metadata().unwrap().len();
    assert!(vcf_bytes > 11 << 20, "{vcf_bytes}");
}

/// The VCF under this prefix must give all of that cohort's rows, by way of its index.
fn compare(sandbox: &Sandbox, prefix: &str) {
    s3(sandbox, &format!("s3 /{prefix}/variants.vcf.gz >got.gz"));
    sandbox.shell("bgzip -t got.gz");
    for index in ["tbi", "csi"] {
        s3(
            sandbox,
            &format!("rm -f got.gz.*; s3 /{prefix}/variants.vcf.gz.{index} >got.gz.{index}"),
        );
        sandbox.shell("cmp <(tabix got.gz $(tabix -l got.gz)) <(zgrep -v '^#' dense/*.gz)");
    }
}

fn until_a_chunk_is_uploaded(sandbox: &Sandbox, file: &str) {
    let chunks = format!(
        "id=$(s3 '?uploads=' | grep -oP '(?<=/{file}</Key><UploadId>)[^<]*') || exit 0
        s3 \"/out/{file}?uploadId=$id\""
    );
    until("a chunk is uploaded", || s3(sandbox, &chunks).contains("<ETag>"));
}

/// Starts a job that cannot commit before `worker-3` is undrained, and waits for a chunk of `file`.
fn uploading_before_its_commit(sandbox: &Sandbox, job: &str, file: &str) -> Running {
    sandbox.ok("admin drain worker-3");
    let run = sandbox.start(&format!("run {job} --copies 3 -o s3://lab/out"));
    until_a_chunk_is_uploaded(sandbox, file);
    let objects = s3(sandbox, "s3 '?list-type=2&prefix=out'");
    assert_eq!(objects.matches("<Key>").count(), objects.matches("<Key>out/.sluice-").count());
    run
}

#[test]
fn what_is_uploaded_before_the_commit_is_used_after_it_or_else_discarded() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    dense_cohort(&sandbox);
    sandbox.up("--workers 5 --threads 2 --allow-stream");
    sandbox.set("SLUICE_LOG", "sluice_client=info");
    sandbox.shell("sluice admin drain worker-4; sluice admin drain worker-5");
    sandbox.ok("data put cohort cohort/*.sam");
    let variants = format!("{VARIANTS} {DENSE} --reuse none --stages 1 --reducers 9 data:cohort");

    let run = uploading_before_its_commit(&sandbox, &variants, "variants.vcf.gz");
    assert_eq!(sandbox.ok("cancel 1")["state"], "cancelled");
    run.ends_with(1);
    assert_eq!(keys(&sandbox, "out"), [""; 0]);

    let mut run = uploading_before_its_commit(&sandbox, &variants, "variants.vcf.gz");
    sandbox.ok("admin undrain worker-3");
    run.until_it_says("parts were written before the commit");
    run.ends_with(0);
    compare(&sandbox, "out");
    s3(&sandbox, "for f in _SUCCESS variants.vcf.gz{,.csi,.tbi}; do s3 /out/$f -X DELETE; done");

    // These parts are lost after their upload, and come out differently the second time.
    sandbox.shell("seq 100000 >numbers; echo 'sed s/$/-$(date +%N)/' >stamp");
    let stream = "stream --file stamp --mapper stamp --reducers 4 numbers";
    let run = uploading_before_its_commit(&sandbox, stream, "part-00000.tsv");
    ["worker-1", "worker-2"].into_iter().for_each(|worker| sandbox.signal(worker, Signal::KILL));
    sandbox.shell("for n in 3 4 5; do sluice admin undrain worker-$n; done");
    run.ends_with(0);
    sandbox.ok("fetch 3 -o committed");
    s3(&sandbox, "cd committed; for part in *; do s3 /out/$part | cmp - $part; done");
    assert_eq!(keys(&sandbox, "out").len(), sandbox.names("committed").len() + 1);
}

#[test]
fn a_new_try_takes_over_the_chunks_that_the_store_still_has() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    dense_cohort(&sandbox);
    sandbox.up("--threads 2");
    sandbox.ok("data put cohort cohort/*.sam");
    let job = format!("{VARIANTS} {DENSE} --stages 1 --reducers 9 data:cohort");
    let temporary = sandbox.path("temporary");
    fs::create_dir(&temporary).unwrap();
    sandbox.set("TMPDIR", temporary.to_string_lossy());
    let run = uploading_before_its_commit(&sandbox, &job, "variants.vcf.gz");
    let etags = r#"cat temporary/.sluice-*/*/log | grep -acE '"[0-9a-f]{32}"' || true"#;
    until("the client has heard of a chunk", || sandbox.shell(etags) != "0\n");
    drop(run);
    let fetch = "fetch 1 -o s3://lab/out --overwrite";
    let said = sandbox
        .shell(&format!("sluice admin undrain worker-3; sluice wait 1; sluice {fetch} 2>&1"));
    assert!(said.contains("parts are taken over") && !said.contains("afresh"), "{said}");
    compare(&sandbox, "out");

    let upload = r#"id=$(s3 '?uploads=' | grep -oP '(?<=gz</Key><UploadId>)[^<]*')
        upload=/out/variants.vcf.gz"#;
    let fragments = "s3 '?list-type=2&prefix=out' | grep -oP '(?<=<Key>)[^<]*/[0-9a-f]{64}'";
    for (harm, words) in [
        (r#"s3 "$upload?partNumber=1&uploadId=$id" -T noise.py"#, "9 of 9 parts are taken over"),
        (r#"s3 "$upload?uploadId=$id" -X DELETE"#, "output is in"),
        (
            &format!(
                r#"s3 "$upload?partNumber=1&uploadId=$id" -T noise.py
                for key in $({fragments}); do s3 /$key -T noise.py; done"#
            ),
            "afresh",
        ),
    ] {
        let _never_resumed = held_at(&mut sandbox, &server, fetch, ["PUT", ".csi"]).1;
        let said = s3(&sandbox, &format!("{upload}; {harm}; sluice {fetch} 2>&1"));
        assert!(said.contains(words) && said.contains("afresh") == (words == "afresh"), "{said}");
        s3(&sandbox, "s3 /out/variants.vcf.gz | cmp - got.gz");
        assert_eq!(keys(&sandbox, "out").len(), 4);
    }

    sandbox.fails("fetch 1 -o s3://lab/cut --shard-size 6TB", "5.37 TB at most");
    sandbox.ok("fetch 1 -o s3://lab/cut --shard-size 7MB");
    sandbox.ok("fetch 1 -o cut --shard-size 7MB");
    s3(&sandbox, "cd cut; test -e *1.vcf.gz; for f in *; do s3 /cut/$f | cmp - $f; done");
}

#[test]
fn equal_objects_are_refused_beside_each_other_and_beside_a_file() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    sandbox.write("one.fq", "@r\nACGT\n+\nIIII\n");
    sandbox.write("other.fq", "@r\nACGA\n+\nIIII\n");
    s3(&sandbox, "s3 /a.fq -T one.fq; s3 /b.fq -T one.fq; s3 /c.fq -T other.fq");
    sandbox.up("--workers 2 --schedulers 1 --threads 1");
    for place in ["--cluster=", ""] {
        let run = format!("run kmers -k 3 {place} --overwrite -o out s3://lab/a.fq");
        sandbox.fails(&format!("{run} s3://lab/b.fq"), "equal content");
        sandbox.fails(&format!("{run} one.fq"), "equal content");
        sandbox.ok(&format!("{run} s3://lab/c.fq"));
    }
}

#[test]
fn a_job_reads_and_writes_s3_and_tells_no_secrets() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    dense_cohort(&sandbox);
    s3(&sandbox, "cd cohort; for f in *.sam; do s3 /in/$f -T $f; done; s3 /ref.fa -T reference.fa");
    sandbox.up("--threads 2");

    let run = format!(
        "run variants --reference s3://lab/ref.fa {DENSE} --reuse none --reducers 2 s3://lab/in"
    );
    sandbox.ok(&format!("{run} -o s3://lab/out"));
    let whole = [
        "out/_SUCCESS",
        "out/variants.vcf.gz",
        "out/variants.vcf.gz.csi",
        "out/variants.vcf.gz.tbi",
    ];
    assert_eq!(
        (keys(&sandbox, "out"), sandbox.moved(Purpose::Download)),
        (whole.map(String::from).into(), 0)
    );
    let compare = |prefix| compare(&sandbox, prefix);
    compare("out");
    sandbox.ok("fetch 1 --format bcf -o s3://lab/binary");
    s3(&sandbox, "for end in bcf bcf.csi; do s3 /binary/variants.$end >got.$end; done");
    sandbox.shell("cmp <(bcftools view -H -r $(tabix -l got.gz | paste -sd,) got.bcf) <(zgrep -v '^#' got.gz)");

    // Parts that are too short for a chunk are gathered by later ones.
    sandbox.ok(&format!("{} -o s3://lab/short", run.replace("--reducers 2", "--reducers 9")));
    compare("short");
    assert_eq!(keys(&sandbox, "short").len(), 4);
    // An ETag is a hash of the chunks' hashes, so it shows that they all have one length.
    let etag = sandbox.shell(
        r#"python3 -c 'from hashlib import md5; file = open("got.gz", "rb")
print(md5(b"".join(md5(it).digest() for it in iter(lambda: file.read(5 << 20), b""))).hexdigest())'"#,
    );
    assert!(s3(&sandbox, "s3 /short/variants.vcf.gz -I").contains(etag.trim()));

    // For an analyst who may only read a prefix, the workers write nothing there.
    let ada = "sluice --credential cluster/credentials/client-ada.pem";
    sandbox.ok("credentials issue cluster/credentials --user ada");
    sandbox.shell("sluice share job-1 ada; sluice share s3://lab/ada ada");
    let said = sandbox.shell(&format!("{ada} fetch 1 -o s3://lab/ada/first 2>&1"));
    assert!(said.contains("sluice share write:s3://"), "{said}");
    let downloaded = sandbox.moved(Purpose::Download);
    sandbox
        .shell(&format!("sluice share write:s3://lab/ada ada; {ada} fetch 1 -o s3://lab/ada/next"));
    compare("ada/next");
    assert!(downloaded > 0 && sandbox.moved(Purpose::Download) == downloaded);
    assert!(sandbox.shell("sluice audit").contains("delivery to s3://lab/ada/next"));

    sandbox.fails("fetch 1 -o s3://lab/out", "--overwrite");
    sandbox.fails("fetch 1 -o s3://lab --overwrite", "whole bucket");
    sandbox.fails(&format!("{run} -o s3://lab/in --overwrite"), "holds s3://lab/in");
    for again in ["in/a.sam", "in/"] {
        sandbox.fails(&format!("{run} s3://lab/{again}"), "given twice");
    }
    sandbox.fails(&format!("{run} s3://lab/none.bam"), "s3://lab/none.bam was not found");
    sandbox.fails(&format!("{run} s3://lab/ref.fa -o s3://lab/failed"), "ref.fa");
    assert_eq!(keys(&sandbox, "failed"), [""; 0]);
    let refused = sandbox.shell(
        "! AWS_ACCESS_KEY_ID=reader sluice fetch 1 -o s3://lab/x 2>&1
         ! AWS_SECRET_ACCESS_KEY=wrong sluice fetch 1 -o s3://lab/x 2>&1",
    );
    assert!(
        refused.contains("AccessDenied") && refused.contains("SignatureDoesNotMatch"),
        "{refused}"
    );

    // Another job replaces it, with a file for each part. It has no words, so they are empty.
    sandbox.shell("echo > blank");
    sandbox.ok("run wordcount -o s3://lab/out --overwrite blank");
    assert_eq!(keys(&sandbox, "out"), ["out/_SUCCESS", "out/part-00000.tsv"]);

    // Workers that may not use S3 leave the writing to the client, as does a run without a cluster.
    sandbox.reconfigure_workers(r#"s/^root = .*/root = ["\/"]/"#);
    sandbox.fails(&run, "outside this worker's roots");
    sandbox.ok("fetch 1 -o s3://lab/detour");
    compare("detour");
    sandbox.ok(&format!("{run} --cluster= -o s3://lab/alone"));
    compare("alone");
    assert_eq!(keys(&sandbox, "detour").len() + keys(&sandbox, "alone").len(), 8);

    sandbox.shell(&format!("sluice report 1 --json >cluster/report; ! grep -r {SECRET} cluster"));
}

#[test]
fn overwrite_replaces_only_delivered_objects_and_a_winner_clears_up() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    sandbox.shell("seq 100000 >numbers; echo mine | tee _SUCCESS >_PUBLISHING");
    s3(&sandbox, "s3 /reads/two/part-00000.tsv -T numbers; s3 /reads/empty/ -X PUT");
    let over = |prefix: &str| format!("-o s3://lab/{prefix} --overwrite");
    sandbox.fails(&format!("run wordcount numbers {}", over("reads/two")), "two/part-00000.tsv");
    sandbox.ok("run wordcount s3://lab/reads -o s3://lab/reads/counts");
    sandbox.fails(&format!("run wordcount s3://lab/reads {}", over("reads/counts")), "is input");

    sandbox.up("--threads 1");
    let run =
        uploading_before_its_commit(&sandbox, "wordcount --reducers 4 numbers", "part-00000.tsv");
    drop(run);
    sandbox.shell("sluice cancel 1; sluice admin undrain worker-3");
    sandbox.ok("run wordcount s3://lab/reads/counts -o s3://lab/out");
    assert!(keys(&sandbox, "out").iter().all(|key| !key.contains(".sluice-")));
    assert_eq!(keys(&sandbox, "no-such-object"), [""; 0], "no upload is unfinished");
    sandbox.fails(&format!("fetch 2 {}", over("reads/counts")), "is input");

    for name in ["_SUCCESS", "_PUBLISHING"] {
        sandbox.ok(&format!("data put table{name} numbers {name}"));
        sandbox.fails(&format!("data get table{name} -o s3://lab/copy"), name);
    }
    assert_eq!(keys(&sandbox, "copy"), [""; 0]);
}

/// A way to S3 that holds up all requests, from the first whose head has these words until the
/// sender that is returned is dropped. The receiver hears when that begins.
fn stalling(port: u16, words: [String; 2]) -> (u16, mpsc::Receiver<()>, mpsc::Sender<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let own_port = listener.local_addr().unwrap().port();
    let ((stalls, stalled), (resume, resumed)) = (mpsc::channel(), mpsc::channel::<()>());
    let gate = Arc::new(Mutex::new((stalls, resumed, words)));
    let pump = move |mut from: TcpStream, mut to: TcpStream| {
        let mut buffer = [0; 1 << 16];
        while let Ok(count @ 1..) = from.read(&mut buffer) {
            let (text, gate) = (String::from_utf8_lossy(&buffer[..count]), gate.lock().unwrap());
            if text.starts_with(&gate.2[0]) && text.contains(&gate.2[1]) {
                let _ = (gate.0.send(()), gate.1.recv());
            }
            drop(gate);
            let _ = to.write_all(&buffer[..count]);
        }
        let _ = to.shutdown(Shutdown::Write);
    };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let server = TcpStream::connect(("127.0.0.1", port)).unwrap();
            let back = (server.try_clone().unwrap(), client.try_clone().unwrap());
            for ((from, to), pump) in [(client, server), back].map(|ends| (ends, pump.clone())) {
                thread::spawn(move || pump(from, to));
            }
        }
    });
    (own_port, stalled, resume)
}

#[test]
fn a_delivery_that_has_lost_its_claim_can_neither_write_nor_delete() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    sandbox.shell("echo winner >winner; echo loser >loser");
    let requests = [
        ("DELETE", "_SUCCESS"),
        ("POST", "part-00000.tsv?uploadId"),
        ("POST", "_SUCCESS?uploadId"),
        ("DELETE", "_PUBLISHING"),
    ];
    for (round, (method, object)) in requests.into_iter().enumerate() {
        let run = |input| format!("run wordcount {input} --overwrite -o s3://lab/out{round}");
        let endpoint = |port| format!("http://127.0.0.1:{port}");
        sandbox.ok(&run("winner"));
        let words = [method.into(), format!("/out{round}/{object}")];
        let (port, stalled, resume) = stalling(server.ports[6], words);
        sandbox.set("AWS_ENDPOINT_URL", endpoint(port));
        let mut loser = sandbox.start(&run("loser"));
        sandbox.set("AWS_ENDPOINT_URL", endpoint(server.ports[6]));
        stalled.recv_timeout(sandbox.timeout).unwrap();
        // Only once does the winner have to wait until it takes the other for dead.
        if round != 1 {
            s3(&sandbox, &format!("s3 /out{round}/_PUBLISHING -X DELETE"));
        }
        sandbox.ok(&run("winner"));
        s3(&sandbox, &format!("s3 /out{round}/_PUBLISHING -T winner"));
        drop(resume);
        assert_eq!(loser.ends()["error"].is_null(), object == "_PUBLISHING", "{method} {object}");
        let left = format!("for f in part-00000.tsv _PUBLISHING; do s3 /out{round}/$f; done");
        let left = s3(&sandbox, &format!("s3 /out{round}/_SUCCESS >&2; {left}"));
        assert_eq!(left, "winner\t1\nwinner\n", "{method} {object}");
    }
}

#[test]
fn a_winner_whose_uploads_a_paused_rival_discards_makes_them_again() {
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    sandbox.shell("echo old >old; echo new >new");
    sandbox.ok("run wordcount old -o s3://lab/out");
    let run = "run wordcount new --overwrite -o s3://lab/out";
    let (winner, resume) = held_at(&mut sandbox, &server, run, ["POST", "_SUCCESS?uploads"]);
    // These are the requests of a rival that had the claim when it was paused.
    s3(
        &sandbox,
        r#"s3 /$(s3 '?list-type=2&prefix=out' | grep -oP '(?<=<Key>)[^<]*/intact') -X DELETE
        id=$(s3 '?uploads=' | grep -oP '(?<=tsv</Key><UploadId>)[^<]*')
        s3 "/out/part-00000.tsv?uploadId=$id" -X DELETE"#,
    );
    drop(resume);
    winner.ends_with(0);
    assert_eq!(keys(&sandbox, "out"), ["out/_SUCCESS", "out/part-00000.tsv"]);
    assert_eq!(s3(&sandbox, "s3 /out/part-00000.tsv"), "new\t1\n");
}

#[test]
fn a_late_deletion_spares_the_winners_object_that_has_the_same_bytes() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    sandbox.shell("echo winner >winner; head -c 1000 /dev/zero >records");
    let endpoint = |port| format!("http://127.0.0.1:{port}");
    let run = |job| format!("run {job} --overwrite -o s3://lab/out");
    sandbox.ok(&run("wordcount winner"));
    let words = ["DELETE".into(), "/out/part-00000.tsv".into()];
    let (port, stalled, resume) = stalling(server.ports[6], words);
    sandbox.set("AWS_ENDPOINT_URL", endpoint(port));
    let loser = sandbox.start(&run("sort records"));
    sandbox.set("AWS_ENDPOINT_URL", endpoint(server.ports[6]));
    stalled.recv_timeout(sandbox.timeout).unwrap();
    // Without its claim the winner comes as early as it ever could.
    s3(&sandbox, "s3 /out/_PUBLISHING -X DELETE");
    sandbox.ok(&run("wordcount winner"));
    drop(resume);
    loser.ends_with(1);
    assert_eq!(keys(&sandbox, "out"), ["out/_SUCCESS", "out/part-00000.tsv"]);
}

#[test]
fn a_store_that_checks_no_signatures_gets_no_object_that_a_late_deletion_could_hit() {
    let mut sandbox = Sandbox::new();
    let server = Server::start_with(&mut sandbox, &[]);
    sandbox.shell("echo same >same; echo other >other; head -c 1000 /dev/zero >records");
    let run = |job| format!("run {job} --overwrite -o s3://lab/out");
    sandbox.ok(&run("wordcount same"));
    let words = ["DELETE", "/out/part-00000.tsv"];
    let (loser, resume) = held_at(&mut sandbox, &server, &run("sort records"), words);
    s3(&sandbox, "s3 /out/_PUBLISHING -X DELETE");
    // The danger outlasts a delivery that it does not concern.
    sandbox.ok(&run("wordcount other"));
    sandbox.fails(&run("wordcount same"), "lets no request expire");
    drop(resume);
    loser.ends_with(1);
    assert_eq!(s3(&sandbox, "s3 /out/_SUCCESS >&2; s3 /out/part-00000.tsv"), "other\t1\n");
    // The request has been answered now.
    sandbox.ok(&run("wordcount same"));
    assert_eq!(keys(&sandbox, "out"), ["out/_SUCCESS", "out/part-00000.tsv"]);
}

#[test]
fn one_busy_answer_does_not_make_a_store_pass_for_one_that_lets_nothing_expire() {
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    sandbox.write("text", "word");
    sandbox.ok("run wordcount text -o s3://lab/out");
    // A client that was killed long ago has announced a deletion of the part.
    s3(
        &sandbox,
        r#"etag=$(s3 /out/part-00000.tsv -I | grep -i ^etag | grep -o '".*"')
        echo "$etag s3://lab/out/part-00000.tsv" >notice
        s3 /out/.sluice-$(printf %032d 0)/deleting-until-1-0 -T notice"#,
    );
    let is_busy = Mutex::new(true);
    gateway(&mut sandbox, &server, move |request, pass_on| {
        match request.contains("/probe?") && std::mem::take(&mut *is_busy.lock().unwrap()) {
            true => bare_answer("503 Slow Down"),
            false => pass_on(),
        }
    });
    sandbox.ok("run wordcount text --overwrite -o s3://lab/out");
    assert_eq!(keys(&sandbox, "out"), ["out/_SUCCESS", "out/part-00000.tsv"]);
}

#[test]
fn a_failed_delivery_keeps_its_objects_gets_no_late_success_and_is_completed_by_its_repeat() {
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    sandbox.shell("echo word >text");
    let (hold, held) = mpsc::channel();
    gateway(&mut sandbox, &server, move |request, pass_on| {
        if !request.starts_with("POST /lab/out/_SUCCESS?uploadId") {
            return pass_on();
        }
        hold.send(request.to_owned()).unwrap();
        bare_answer("403 Forbidden")
    });
    let run = "run wordcount text -o s3://lab/out";
    sandbox.fails(run, "_SUCCESS");
    ask(server.ports[6], &held.try_recv().unwrap());
    sandbox.set("AWS_ENDPOINT_URL", format!("http://127.0.0.1:{}", server.ports[6]));
    assert_eq!(visible_keys(&sandbox, "out"), ["out/part-00000.tsv"]);
    sandbox.fails("run wordcount s3://lab/out -o next", "has not ended");
    sandbox.write("other", "other");
    sandbox.fails("run wordcount other -o s3://lab/out", "is not empty");
    sandbox.ok(run);
    assert_eq!(keys(&sandbox, "out"), ["out/_SUCCESS", "out/part-00000.tsv"]);
    sandbox.fails(run, "is not empty");
}

fn visible_keys(sandbox: &Sandbox, prefix: &str) -> Vec<String> {
    keys(sandbox, prefix).into_iter().filter(|key| !key.contains("/.sluice-")).collect()
}

#[test]
fn a_failed_overwrite_deletes_neither_the_old_objects_nor_its_own() {
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    sandbox.shell("echo old >old; printf '%0100d' 0 >records");
    let scenes = [
        ("a", "POST /lab/a/part-00000.bin?uploadId", ["a/_SUCCESS", "a/part-00000.tsv"]),
        ("b", "PUT /lab/b/_SUCCESS", ["b/part-00000.bin", "b/part-00000.tsv"]),
    ];
    for (prefix, refused, left) in scenes {
        sandbox.ok(&format!("run wordcount old -o s3://lab/{prefix}"));
        let has_refused = AtomicBool::new(false);
        gateway(&mut sandbox, &server, move |request, pass_on| {
            match request.starts_with(refused) && !has_refused.swap(true, SeqCst) {
                true => bare_answer("403 Forbidden"),
                false => pass_on(),
            }
        });
        let run = format!("run sort records --overwrite -o s3://lab/{prefix}");
        sandbox.fails(&run, "S3 refused");
        assert_eq!(visible_keys(&sandbox, prefix), left);
        sandbox.ok(&run);
        let whole = ["_SUCCESS", "part-00000.bin"].map(|name| format!("{prefix}/{name}"));
        assert_eq!(keys(&sandbox, prefix), whole);
    }
}

#[test]
fn an_early_upload_spares_an_output_that_a_job_has_come_to_read_meanwhile() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    sandbox.shell("echo old >old; seq 100000 >numbers");
    sandbox.ok("run wordcount old -o s3://lab/out");
    sandbox.up("--schedulers 1 --workers 3 --threads 2 --allow-stream");
    // The job cannot commit before it has a worker for each copy.
    sandbox.ok("admin drain worker-3");
    let mut run =
        sandbox.start("run wordcount --reducers 4 numbers --copies 3 -o s3://lab/out --overwrite");
    until_a_chunk_is_uploaded(&sandbox, "part-00000.tsv");
    sandbox.ok("submit stream --mapper 'sleep 3600' s3://lab/out");
    sandbox.ok("admin undrain worker-3");
    let answer = run.ends();
    assert!(answer["error"].to_string().contains("which is input"), "{answer}");
    assert_eq!(keys(&sandbox, "out"), ["out/_SUCCESS", "out/part-00000.tsv"]);
    assert_eq!(s3(&sandbox, "s3 /out/part-00000.tsv"), "old\t1\n");
}

#[test]
fn overwrite_spares_an_object_that_was_edited_with_its_metadata_kept() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    sandbox.shell("echo word >text; printf 'mine\\t1\\n' >mine");
    let run = "run wordcount text --overwrite -o s3://lab/out";
    sandbox.ok(run);
    s3(
        &sandbox,
        r#"mark=$(s3 /out/part-00000.tsv -I | grep -i ^x-amz-meta | tr -d '\r')
        s3 /out/part-00000.tsv -T mine -H "${mark,,}""#,
    );
    sandbox.fails(run, "holds s3://lab/out/part-00000.tsv");
    assert_eq!(s3(&sandbox, "s3 /out/part-00000.tsv"), "mine\t1\n");
}

/// Starts a command, and returns when its request with these words is held up. The requests go on when
/// the sender is dropped.
fn held_at(
    sandbox: &mut Sandbox,
    server: &Server,
    command: &str,
    words: [&str; 2],
) -> (Running, mpsc::Sender<()>) {
    let (port, stalled, resume) = stalling(server.ports[6], words.map(String::from));
    sandbox.set("AWS_ENDPOINT_URL", format!("http://127.0.0.1:{port}"));
    let running = sandbox.start(command);
    sandbox.set("AWS_ENDPOINT_URL", format!("http://127.0.0.1:{}", server.ports[6]));
    stalled.recv_timeout(sandbox.timeout).unwrap();
    (running, resume)
}

/// Sends the sandbox's requests, which must be text, to `answer`. That can ask the server for its own.
fn gateway(
    sandbox: &mut Sandbox,
    server: &Server,
    answer: impl Fn(&str, &dyn Fn() -> String) -> String + Send + Sync + 'static,
) {
    let (listener, port) = (TcpListener::bind("127.0.0.1:0").unwrap(), server.ports[6]);
    sandbox.set("AWS_ENDPOINT_URL", format!("http://{}", listener.local_addr().unwrap()));
    let serve = Arc::new(move |mut client: TcpStream| {
        let (mut reader, mut request) = (BufReader::new(&client), String::new());
        while reader.read_line(&mut request)? > 2 {}
        let length = request.to_lowercase();
        let length = length.lines().find_map(|it| it.strip_prefix("content-length: "));
        reader.take(length.map_or(0, |it| it.parse().unwrap())).read_to_string(&mut request)?;
        client.write_all(answer(&request, &|| ask(port, &request)).as_bytes())
    });
    thread::spawn(move || {
        for (client, serve) in listener.incoming().flatten().zip(std::iter::repeat(serve)) {
            thread::spawn(move || serve(client));
        }
    });
}

fn ask(port: u16, request: &str) -> String {
    let mut server = TcpStream::connect(("127.0.0.1", port)).unwrap();
    server.write_all(request.replacen("\r\n", "\r\nConnection: close\r\n", 1).as_bytes()).unwrap();
    std::io::read_to_string(server).unwrap()
}

fn bare_answer(status: &str) -> String {
    format!("HTTP/1.1 {status}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
}

/// Writes an object anew, as a tool that mounts a bucket does, with the metadata and tags that it had.
fn edit_object(sandbox: &Sandbox, name: &str) {
    let script = format!(
        r#"mark=$(s3 /{name} -I | grep -i ^x-amz-meta | tr -d '\r') || mark=by:hand
        tags=$(s3 '/{name}?tagging=') || true
        echo mine >mine; s3 /{name} -T mine -H "${{mark,,}}"
        [[ $tags != *'<Tag>'* ]] || s3 '/{name}?tagging=' -X PUT -H content-type:text/xml -d "$tags"
        "#
    );
    s3(sandbox, &script);
}

#[test]
fn overwrite_spares_an_object_that_is_written_after_its_last_look() {
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    sandbox.shell("echo old >old; echo new >new; head -c 1000 /dev/zero >records");
    let scenes = [
        ("replaced", "wordcount new", "POST", "part-00000.tsv", "?uploadId"),
        ("added", "wordcount new", "POST", "part-00000.tsv", "?uploadId"),
        ("deleted", "sort records", "DELETE", "part-00000.tsv", "?"),
        ("success", "wordcount new", "POST", "_SUCCESS", "?uploadId"),
    ];
    for (prefix, job, method, file, query) in scenes {
        let (run, name) = (format!("--overwrite -o s3://lab/{prefix}"), format!("{prefix}/{file}"));
        if prefix != "added" {
            sandbox.ok(&format!("run wordcount old {run}"));
        }
        let words = [method, &format!("/{name}{query}")];
        let (mut held, resume) = held_at(&mut sandbox, &server, &format!("run {job} {run}"), words);
        edit_object(&sandbox, &name);
        drop(resume);
        let answer = held.ends();
        assert!(
            answer["error"].to_string().contains(&format!("holds s3://lab/{name}")),
            "{answer}"
        );
        assert_eq!(s3(&sandbox, &format!("s3 /{name}")), "mine\n");
        s3(&sandbox, &format!("s3 /{name} -X DELETE"));
        sandbox.ok(&format!("run wordcount new {run}"));
        assert_eq!(keys(&sandbox, prefix).len(), 2);
    }
}

#[test]
fn a_store_that_does_not_heed_conditions_is_overwritten_only_if_allowed_or_versioned() {
    let mut sandbox = Sandbox::new();
    // The gateway could not take a header from a signed request.
    let server = Server::start_with(&mut sandbox, &[]);
    sandbox.shell("echo old >old; printf '%0100d' 0 >records");
    let port = server.ports[6];
    let flaws = [("DELETE", true), ("DELETE", false), ("POST", true), ("POST", false)];
    for (round, (method, ignores)) in flaws.into_iter().enumerate() {
        gateway(&mut sandbox, &server, move |request, pass_on| {
            match request.starts_with(method) && request.contains("match:") {
                true if ignores => ask(port, &request.replace("match:", "nothing:")),
                true => bare_answer("501 Not Implemented"),
                false => pass_on(),
            }
        });
        let (prefix, onto) = (format!("out{round}"), format!("--overwrite -o s3://lab/out{round}"));
        let whole = |part| [format!("{prefix}/_SUCCESS"), format!("{prefix}/part-00000.{part}")];
        sandbox.ok(&format!("run wordcount old {onto}"));
        sandbox.fails(&format!("run sort records {onto}"), "--allow-unguarded");
        assert_eq!(keys(&sandbox, &prefix), whole("tsv"), "{method} {ignores}");
        sandbox.ok(&format!("run sort records {onto} --allow-unguarded"));
        assert_eq!(keys(&sandbox, &prefix), whole("bin"), "{method} {ignores}");
    }
    let enable = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    s3(&sandbox, &format!("s3 '?versioning=' -X PUT -H content-type:text/xml -d '{enable}'"));
    sandbox.ok("run wordcount old --overwrite -o s3://lab/out3");
}

/// A user writes an object while its conditional completion, which the store refuses, is on its way.
#[test]
fn a_store_without_conditional_completion_is_asked_just_before_each_object_is_replaced() {
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    sandbox.shell("echo old >old; echo new >new");
    sandbox.ok("run wordcount old -o s3://lab/out");
    let ((stall, stalled), (resume, resumed)) = (mpsc::channel(), mpsc::channel::<()>());
    let resumed = Mutex::new(resumed);
    gateway(&mut sandbox, &server, move |request, pass_on| {
        let (is_post, has_condition) = (request.starts_with("POST"), request.contains("match:"));
        if is_post && request.contains("tsv?uploadId") && has_condition {
            _ = stall.send(());
            _ = resumed.lock().unwrap().recv();
        }
        if is_post && has_condition { bare_answer("501 Not Implemented") } else { pass_on() }
    });
    let mut held = sandbox.start("run wordcount new --overwrite --allow-unguarded -o s3://lab/out");
    sandbox.set("AWS_ENDPOINT_URL", format!("http://127.0.0.1:{}", server.ports[6]));
    stalled.recv_timeout(sandbox.timeout).unwrap();
    edit_object(&sandbox, "out/part-00000.tsv");
    drop(resume);
    held.ends();
    assert_eq!(s3(&sandbox, "s3 /out/part-00000.tsv"), "mine\n", "her write is lost");
}

#[test]
fn without_a_success_only_objects_that_sluice_has_written_are_replaced() {
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    sandbox.shell("echo word >text");
    let run = "run wordcount text --overwrite -o s3://lab/out";
    // A workflow manager removes the object that it looks for, before it runs a step again.
    for _ in 0..2 {
        sandbox.ok(run);
        s3(&sandbox, "s3 /out/_SUCCESS -X DELETE");
    }
    edit_object(&sandbox, "out/part-00000.tsv");
    sandbox.fails(run, "holds s3://lab/out/part-00000.tsv");
    assert_eq!(s3(&sandbox, "s3 /out/part-00000.tsv; s3 /out/part-00000.tsv -X DELETE"), "mine\n");
    sandbox.ok(run);
    edit_object(&sandbox, "out/_SUCCESS");
    sandbox.fails(run, "holds s3://lab/out/_SUCCESS");
}

#[test]
fn an_output_whose_delivery_was_cut_short_is_no_input() {
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    sandbox.shell("echo word >text");
    let run = "run wordcount text --overwrite -o s3://lab/nights/out";
    let (killed, _never_done) = held_at(&mut sandbox, &server, run, ["POST", "_SUCCESS?uploadId"]);
    drop(killed);
    s3(&sandbox, "s3 /nights/out/table/part -T text");
    for prefix in ["nights/out", "nights/", "nights/out/table"] {
        let next = format!("run wordcount s3://lab/{prefix} -o next");
        sandbox.fails(&next, "s3://lab/nights/out holds an output whose delivery has not ended");
    }
    s3(&sandbox, "s3 /nights/out/_PUBLISHING -X DELETE; s3 /nights/out/table/part -X DELETE");
    sandbox.ok(run);
    // Whoever removes this from a whole output may still read it.
    s3(&sandbox, "s3 /nights/out/_SUCCESS -X DELETE");
    sandbox.ok("run wordcount s3://lab/nights/out -o next");
}

#[test]
fn what_killed_deliveries_leave_is_replaced_unless_it_is_edited() {
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    let part = "out/part-00000.tsv";
    let run = |word: &str| format!("run wordcount {word} --overwrite -o s3://lab/out");
    sandbox.shell("for word in a b c d; do echo $word >$word; done");
    sandbox.ok(&run("a"));
    // Two are killed before the old object is replaced, and the third before it has tagged the new one.
    let words = ["POST", "part-00000.tsv?uploadId"];
    let (killed, _never_resumed) = held_at(&mut sandbox, &server, &run("b"), words);
    drop(killed);
    s3(&sandbox, &format!("s3 /out/_PUBLISHING -X DELETE; s3 '/{part}?tagging=' -X DELETE"));
    let (killed, _nor_this) = held_at(&mut sandbox, &server, &run("c"), words);
    drop(killed);
    s3(&sandbox, "s3 /out/_PUBLISHING -X DELETE");
    let (killed, _never_tagged) = held_at(&mut sandbox, &server, &run("d"), ["PUT", "?tagging"]);
    drop(killed);
    assert_eq!(s3(&sandbox, &format!("s3 /out/_PUBLISHING -X DELETE; s3 /{part}")), "d\t1\n");
    sandbox.ok(&run("a"));
    assert_eq!(keys(&sandbox, "out"), ["out/_SUCCESS", part]);

    let (killed, _never_done) =
        held_at(&mut sandbox, &server, &run("b"), ["POST", "_SUCCESS?uploadId"]);
    drop(killed);
    edit_object(&sandbox, part);
    sandbox.fails(&run("a"), "holds s3://lab/out/part-00000.tsv");
}

#[test]
fn the_winner_aborts_uploads_that_were_never_recorded_and_none_of_a_users() {
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    sandbox.shell("echo word >text");
    let run = "run wordcount text -o s3://lab/out";
    let _never_resumed = [["PUT", "/uploads-"], ["DELETE", "uploadId"]]
        .map(|words| held_at(&mut sandbox, &server, run, words).1);
    s3(
        &sandbox,
        r#"s3 '/out/part-00000.tsv.mine?uploads=' -X POST
        id=$(s3 '/out/part-00000.tsv?uploads=' -X POST | grep -oP '(?<=<UploadId>)[^<]*')
        s3 "/out/part-00000.tsv?partNumber=1&uploadId=$id" -T text"#,
    );
    assert_eq!(keys(&sandbox, "no-such-object").len(), 4);
    sandbox.ok(run);
    let mut left = keys(&sandbox, "no-such-object");
    left.sort();
    assert_eq!(left, ["out/part-00000.tsv", "out/part-00000.tsv.mine"]);
}

#[test]
fn a_delivery_whose_answers_are_lost_succeeds_and_leaves_no_upload() {
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    sandbox.shell("echo word >text");
    let requests = ["tsv?uploads", "tsv?uploadId", "_SUCCESS?uploads", "_SUCCESS?uploadId"];
    let lost = Arc::new(requests.map(|words| (words, AtomicBool::new(false))));
    let to_lose = lost.clone();
    gateway(&mut sandbox, &server, move |request, pass_on| {
        let (answer, is_post) = (pass_on(), request.starts_with("POST"));
        match to_lose.iter().any(|it| is_post && request.contains(it.0) && !it.1.swap(true, SeqCst))
        {
            true => bare_answer("504 Gateway Timeout"),
            false => answer,
        }
    });
    sandbox.ok("run wordcount text -o s3://lab/out");
    assert!(lost.iter().all(|it| it.1.load(SeqCst)));
    assert_eq!(keys(&sandbox, "out"), ["out/_SUCCESS", "out/part-00000.tsv"]);
}

#[test]
fn the_upload_of_a_delivery_that_failed_to_learn_its_id_is_aborted_by_the_next() {
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    sandbox.shell("echo word >text");
    gateway(&mut sandbox, &server, |request, pass_on| match pass_on() {
        _ if request.contains("tsv?uploads") => bare_answer("400 Bad Request"),
        answer => answer,
    });
    let run = "run wordcount text -o s3://lab/out";
    sandbox.fails(run, "part-00000.tsv");
    sandbox.set("AWS_ENDPOINT_URL", format!("http://127.0.0.1:{}", server.ports[6]));
    sandbox.ok(run);
    assert_eq!(keys(&sandbox, "out"), ["out/_SUCCESS", "out/part-00000.tsv"]);
}

#[test]
fn overwrite_works_on_a_store_that_lists_etags_without_quotes_and_offers_less() {
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    sandbox.shell("echo old >old; echo new >new; printf '%0100d' 0 >records");
    gateway(&mut sandbox, &server, |request, pass_on| {
        let line = request.lines().next().unwrap_or_default();
        let has_condition = request.contains("if-match:") || request.contains("if-none-match:");
        let lists_uploads = line.starts_with("GET") && line.contains("uploads=&");
        if line.contains("tagging") || lists_uploads || line.starts_with("POST") && has_condition {
            return bare_answer("501 Not Implemented");
        }
        match line.contains("list-type") {
            true => pass_on()
                .replace("<ETag>&#34;", "     <ETag>")
                .replace("&#34;</ETag>", "</ETag>     "),
            false => pass_on(),
        }
    });
    for job in ["sort records", "wordcount old", "wordcount new"] {
        sandbox.ok(&format!("run {job} --overwrite --allow-unguarded -o s3://lab/out"));
    }
    assert!(!s3(&sandbox, "s3 '?list-type=2'").contains("&#34;"));
    assert_eq!(keys(&sandbox, "out"), ["out/_SUCCESS", "out/part-00000.tsv"]);
    assert_eq!(s3(&sandbox, "s3 /out/part-00000.tsv"), "new\t1\n");
}

/// As Amazon does, this store refuses a conditional completion if the name was deleted since the upload began.
fn store_where_a_deletion_spoils_uploads(sandbox: &mut Sandbox) -> Server {
    let server = Server::start(sandbox);
    let deleted = Mutex::new(BTreeSet::new());
    gateway(sandbox, &server, move |request, pass_on| {
        let [method, target] = [0, 1].map(|index| request.split(' ').nth(index).unwrap_or(""));
        let (name, query) = target.split_once('?').unwrap_or((target, ""));
        let mut deleted = deleted.lock().unwrap();
        match method {
            "DELETE" if !query.contains("uploadId") => _ = deleted.insert(name.to_owned()),
            "POST" if query.starts_with("uploads") => _ = deleted.remove(name),
            "POST" if request.contains("match:") && deleted.contains(name) => {
                return bare_answer("409 Conflict");
            }
            _ => {}
        }
        pass_on()
    });
    server
}

#[test]
fn overwrite_works_on_a_store_where_a_deletion_spoils_the_uploads_of_that_name() {
    let mut sandbox = Sandbox::new();
    let _server = store_where_a_deletion_spoils_uploads(&mut sandbox);
    sandbox.shell("echo old >old; echo new >new; printf '%0100d' 0 >records");
    for job in ["sort records", "wordcount old", "wordcount new"] {
        sandbox.ok(&format!("run {job} --overwrite -o s3://lab/out"));
    }
    assert_eq!(keys(&sandbox, "out"), ["out/_SUCCESS", "out/part-00000.tsv"]);
    assert_eq!(s3(&sandbox, "s3 /out/part-00000.tsv"), "new\t1\n");
}

#[test]
fn a_delivery_outlasts_the_deletion_of_an_old_object_during_its_upload() {
    let mut sandbox = Sandbox::new();
    let _server = store_where_a_deletion_spoils_uploads(&mut sandbox);
    sandbox.shell("echo old >old; echo new >new");
    sandbox.up("--schedulers 1 --workers 2 --threads 1");
    for place in ["--cluster=", ""] {
        sandbox.ok("--cluster= run wordcount old --overwrite -o s3://lab/out");
        // Another command's claim holds the delivery back once its uploads have begun.
        s3(&sandbox, "s3 /out/_PUBLISHING -T old");
        let held = sandbox.start(&format!("run wordcount new {place} --overwrite -o s3://lab/out"));
        until_a_chunk_is_uploaded(&sandbox, "part-00000.tsv");
        s3(&sandbox, "s3 /out/part-00000.tsv -X DELETE; s3 /out/_PUBLISHING -X DELETE");
        held.ends_with(0);
        assert_eq!(s3(&sandbox, "s3 /out/_SUCCESS >&2; s3 /out/part-00000.tsv"), "new\t1\n");
    }
}

#[test]
fn overwrite_works_on_a_store_that_completes_an_upload_without_telling_its_etag() {
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    sandbox.shell("echo word >text");
    gateway(&mut sandbox, &server, |request, pass_on| {
        let mut answer = pass_on();
        if request.starts_with("POST")
            && let (Some(from), Some(to)) = (answer.find("<ETag>"), answer.find("</ETag>"))
        {
            answer.replace_range(from..to, &format!("{:>1$}", "<ETag>", to - from));
        }
        answer
    });
    for _ in 0..2 {
        sandbox.ok("run wordcount text --overwrite -o s3://lab/out");
    }
}

/// Starts a store whose ETags do not follow from the chunks. It loses its first answer to a request
/// with these words.
fn store_with_opaque_etags(sandbox: &mut Sandbox, words: &'static str) -> Server {
    let server = Server::start(sandbox);
    let (port, is_lost) = (server.ports[6], AtomicBool::new(false));
    gateway(sandbox, &server, move |request, _| {
        let answer = ask(port, &request.replace("-9\"", "-1\""));
        match request.starts_with("POST") && request.contains(words) && !is_lost.swap(true, SeqCst)
        {
            true => bare_answer("504 Gateway Timeout"),
            false => answer.replace("-1\"", "-9\"").replace("-1&#34;", "-9&#34;"),
        }
    });
    server
}

#[test]
fn overwrite_works_on_a_store_with_opaque_etags_that_loses_its_answer_for_success() {
    let mut sandbox = Sandbox::new();
    let _server = store_with_opaque_etags(&mut sandbox, "_SUCCESS?uploadId");
    sandbox.shell("echo old >old; echo new >new; printf '%0100d' 0 >records");
    for job in ["sort records", "wordcount old", "wordcount new"] {
        sandbox.ok(&format!("run {job} --overwrite -o s3://lab/out"));
    }
    assert_eq!(keys(&sandbox, "out"), ["out/_SUCCESS", "out/part-00000.tsv"]);
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic = "its own object is taken for a stranger's"]
fn a_delivery_can_be_repeated_on_a_store_with_opaque_etags_that_loses_its_answer_for_a_part() {
    let mut sandbox = Sandbox::new();
    let _server = store_with_opaque_etags(&mut sandbox, "tsv?uploadId");
    sandbox.shell("echo word >text");
    let run = "run wordcount text --overwrite -o s3://lab/out";
    sandbox.start(run).ends();
    let error = sandbox.start(run).ends()["error"].to_string();
    assert!(!error.contains("not as Sluice delivered"), "its own object is taken for a stranger's");
}

#[test]
fn a_later_delivery_spares_each_of_many_input_prefixes() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    sandbox.up("--schedulers 1 --workers 2 --threads 1");
    let day = format!("s3://lab/days/{}", "x".repeat(200));
    sandbox.shell(&format!(
        "echo word >text
        for day in $(seq 10 40); do sluice --cluster '' run wordcount -o {day}$day text; done"
    ));
    sandbox.ok("run wordcount s3://lab/days");
    sandbox.fails(&format!("fetch 1 -o {day}40 --overwrite"), "which is input");
}

#[test]
fn a_later_delivery_spares_an_object_that_an_option_of_the_job_names() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    sandbox.shell("echo old >old; echo new >new");
    sandbox.ok("run wordcount old -o s3://lab/out");
    sandbox.up("--schedulers 1 --workers 2 --threads 1 --allow-stream");
    sandbox.ok("submit stream --file s3://lab/out/part-00000.tsv --mapper cat new");
    for verb in ["wait", "fetch"] {
        sandbox.fails(&format!("{verb} 1 -o s3://lab/out --overwrite"), "which is input");
        sandbox.ok("wait 1");
    }
    assert_eq!(s3(&sandbox, "s3 /out/part-00000.tsv"), "old\t1\n");
}

#[test]
fn a_damaged_copy_of_an_object_is_downloaded_again_and_a_sound_one_is_not() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    sandbox.write("ref.fa", ">c\nAAAAAAAAAA\n");
    let read = "r\t0\tc\t1\t60\t10M\t*\t0\t0\tAAAAAAAAAG\t*\n";
    sandbox.write("reads.sam", format!("@SQ\tSN:c\tLN:10\n{}", read.repeat(3)));
    s3(&sandbox, "s3 /ref.fa -T ref.fa");
    let count = || {
        sandbox.ok("run variants --reference s3://lab/ref.fa -o out --overwrite reads.sam");
        assert_eq!(sandbox.shell("zgrep -v '^#' out/*.gz | cut -f 2,4,5"), "10\tA\tG\n");
        sandbox.shell("stat -c %i cache/sluice/s3/*/ref.fa")
    };
    assert_eq!(count(), count());
    let damage = "printf C | dd of=$(echo cache/sluice/s3/*/ref.fa) bs=1 seek=5 conv=notrunc";
    for also in ["true", "rm cache/sluice/s3/*.hash"] {
        sandbox.shell(&format!("{damage}; {also}"));
        count();
    }
}

/// Another command may be packing that copy, and fails if it is so much as touched.
#[test]
fn a_slower_download_leaves_alone_the_copy_that_another_command_has_made() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    crate::inputs::write_lane(&sandbox, "reads.sam");
    s3(&sandbox, "s3 /ref.fa -T ref.fa");
    let job = "run variants --reference s3://lab/ref.fa reads.sam --overwrite -o";
    // At first there is no copy, and then a damaged one.
    for _ in 0..2 {
        let (slower, resume) =
            held_at(&mut sandbox, &server, &format!("{job} slower"), ["GET ", "/ref.fa"]);
        sandbox.ok(&format!("{job} faster"));
        let copies = "find cache/sluice/s3/*/ -type f -printf '%f %i %C@\\n'";
        let made = sandbox.shell(&format!("{copies} | grep ^ref.fa"));
        drop(resume);
        slower.ends_with(0);
        assert_eq!(sandbox.shell(copies), made);
        assert_eq!(sandbox.vcf("slower"), sandbox.vcf("faster"));
        sandbox.shell("echo damage >> cache/sluice/s3/*/ref.fa");
    }
}

/// A first run shows which call is the last look at the part before its upload. In later runs
/// that may come a call or two later.
#[test]
fn a_file_that_cannot_be_looked_at_is_not_left_out_of_an_output() {
    if !has_tool(&format!("{WEED} version")) || !has_tool("strace -o /dev/null true") {
        return;
    }
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    sandbox.write("text", "word");
    let script = r#"
        run() {
            strace -f -o trace -e trace=statx "${@:2}" \
                sluice run wordcount --threads 1 -o s3://lab/$1 text >&2
        }
        run whole
        nth=$(awk '/statx\(/ { ++calls[$1] } /output.part-/ { nth = calls[$1] } END { print nth }' trace)
        for try in 0 1 2; do run out$try -e inject=statx:error=EIO:when=$((nth + try)) || true; done"#;
    sandbox.shell(script);
    let keys = keys(&sandbox, "out");
    for folder in keys.iter().filter_map(|key| key.strip_suffix("/_SUCCESS")) {
        assert!(keys.contains(&format!("{folder}/part-00000.tsv")), "{keys:?}");
    }
}

/// The store gives two names to a page. Before the second, it does what an `--overwrite` would have done.
#[test]
fn an_output_that_is_overwritten_between_two_pages_of_its_listing_is_no_input() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let server = Server::start_with(&mut sandbox, &[]);
    let (port, due) = (server.ports[6], Arc::new(Mutex::new(Vec::<String>::new())));
    let change = move |what: &str| {
        let (method, key) = what.split_once(' ').unwrap();
        let head = format!("{method} /lab/{key} HTTP/1.1\r\nHost: 127.0.0.1");
        let answer = ask(port, &format!("{head}\r\nContent-Length: 4\r\n\r\nword"));
        assert!(answer.starts_with("HTTP/1.1 20"), "{answer}");
    };
    let changes = due.clone();
    gateway(&mut sandbox, &server, move |request, _| {
        if request.contains("continuation-token") {
            changes.lock().unwrap().drain(..).for_each(|it| change(&it));
        }
        ask(port, &request.replacen("list-type=2", "list-type=2&max-keys=2", 1))
    });
    sandbox.up("--schedulers 1 --workers 2 --threads 1");
    let job_during = |prefix: &str, changes: &[&str]| {
        for name in ["_SUCCESS", "b", "c", "d"] {
            change(&format!("PUT {prefix}/{name}"));
        }
        let below = |it: &&str| it.replace(' ', &format!(" {prefix}/"));
        *due.lock().unwrap() = changes.iter().map(below).collect();
        format!("run wordcount -o {prefix} s3://lab/{prefix}")
    };
    let vouchers = format!("PUT .sluice-{0}/vouchers-{0}", sluice_client::new_token());
    sandbox.ok(&job_during("uploading", &[&vouchers]));
    assert_eq!(sandbox.parts("uploading"), b"word\t3\n");
    sandbox.fails(&job_during("killed", &[&vouchers, "DELETE _SUCCESS", "DELETE d"]), "not ended");
    sandbox.fails(&job_during("replaced", &["PUT a", "DELETE d"]), "changed while it was listed");
    // The parts have a folder of their own, and `_SUCCESS` lies above it.
    let job = job_during("nested/parts", &[]);
    change("DELETE nested/parts/_SUCCESS");
    *due.lock().unwrap() = ["PUT nested/parts/a", "PUT nested/_SUCCESS"].map(String::from).into();
    sandbox.fails(&job.replace("-o nested/parts", "-o nested"), "changed while it was listed");
}

#[test]
fn a_prefix_gives_what_the_same_folder_gives_and_an_output_must_be_whole() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    crate::inputs::write_untidy_sample(&sandbox, "reads", "A");
    crate::inputs::write_untidy_sample(&sandbox, "reads/batch2", "_B");
    s3(&sandbox, "for file in $(find reads -type f); do s3 /$file -T $file; done");
    for (output, option, expected) in [("all", "", "A _B"), ("top", " --flat", "A")] {
        sandbox.ok(&format!("run variants --reference ref.fa -o {output} s3://lab/reads{option}"));
        assert_eq!(crate::inputs::samples(&sandbox, output), expected);
    }

    sandbox.ok("run wordcount -o s3://lab/words ref.fa");
    sandbox.ok("run wordcount -o whole s3://lab/words");
    s3(&sandbox, "s3 /words/part-00000.tsv -X DELETE");
    sandbox.fails("run wordcount -o short s3://lab/words", "lacks 1 of the objects");
}

#[test]
fn a_copy_of_an_output_is_read_only_if_it_is_shown_to_be_whole() {
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    // Each part has several chunks, so its copy's ETag shows nothing. Both have one length.
    s3(
        &sandbox,
        "for night in 1 2; do
            seq ${night}000000 ${night}600000 >text; sluice run wordcount --threads 1 text -o s3://lab/n$night
        done",
    );
    let copy = |from: &str, to: &str| {
        s3(&sandbox, &format!("s3 /{from} >object; s3 /copy/{to} -T object"))
    };
    let run = "run wordcount s3://lab/copy -o out --overwrite";
    let copy_all = |night| keys(&sandbox, night).iter().for_each(|key| _ = copy(key, &key[3..]));
    copy_all("n1");
    s3(&sandbox, "echo mirror >README; s3 /copy/README -T README");
    sandbox.ok(run);
    copy("n2/_SUCCESS", "_SUCCESS");
    sandbox.fails(run, "of the objects that were delivered");
    copy_all("n2");
    sandbox.ok(run);
    copy("n1/part-00000.tsv", "part-00099.tsv");
    sandbox.fails(run, "without part-00099.tsv");
}

#[test]
fn an_output_with_a_hidden_file_is_whole_and_no_local_folder_stands_for_its_prefix() {
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    sandbox.up("--schedulers 1 --workers 2 --threads 1");
    sandbox.shell("for name in a b .c; do echo $name >$name; done; sluice data put texts a b .c");
    sandbox.ok("data get texts -o s3://lab/texts");
    for scene in ["true", "mkdir -p s3://lab/texts; cp a s3://lab/texts"] {
        sandbox.shell(scene);
        sandbox.ok("run wordcount s3://lab/texts -o out --overwrite");
        assert_eq!(sandbox.parts("out"), b"a\t1\nb\t1\n");
    }
}

#[test]
fn a_listing_that_may_be_cut_short_is_not_believed() {
    let mut sandbox = Sandbox::new();
    let server = Server::start_with(&mut sandbox, &[]);
    s3(&sandbox, "echo word >text; for name in a b c; do s3 /in/$name -T text; done");
    let port = server.ports[6];
    let run = "run wordcount s3://lab/in -o out";
    for (page, refusal) in [
        (
            "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
            "cuts its listing short",
        ),
        ("<html></html>", "no listing"),
        ("<Error><Code>AccessDenied</Code></Error>", "AccessDenied"),
        ("<Error><Code>InternalError</Code></Error>", ""),
    ] {
        let is_due = AtomicBool::new(true);
        gateway(&mut sandbox, &server, move |request, _| {
            if request.contains("continuation-token") && is_due.fetch_not(SeqCst) {
                return format!("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{page}");
            }
            ask(port, &request.replacen("list-type=2", "list-type=2&max-keys=2", 1))
        });
        if refusal.is_empty() {
            sandbox.ok(run)
        } else {
            sandbox.fails(run, refusal)
        };
    }
    assert_eq!(sandbox.parts("out"), b"word\t3\n");
}

#[test]
fn a_name_that_is_both_an_object_and_a_prefix_is_refused() {
    let mut sandbox = Sandbox::new();
    let server = Server::start_with(&mut sandbox, &[]);
    s3(&sandbox, "echo word >text; s3 /in/a -T text; s3 /flat -T text");
    let port = server.ports[6];
    // This store cannot hold both, as Amazon's can.
    gateway(&mut sandbox, &server, move |request, _| {
        ask(port, &request.replacen("/lab/in ", "/lab/flat ", 1))
    });
    sandbox.fails("run wordcount s3://lab/in -o out", "both an object and the prefix");
    sandbox.ok("run wordcount s3://lab/in/ s3://lab/flat -o out");
}

#[test]
fn a_write_of_over_two_minutes_behind_the_switch_is_finished() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    sandbox.timeout = Duration::from_secs(600);
    let server = Server::start(&mut sandbox);
    // Each chunk that a worker sends is answered after 130 s.
    let (listener, port) = (TcpListener::bind("127.0.0.1:0").unwrap(), server.ports[6]);
    sandbox.set("AWS_ENDPOINT_URL", format!("http://{}", listener.local_addr().unwrap()));
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            thread::spawn(move || {
                let mut head = [0; 3];
                client.read_exact(&mut head)?;
                let mut server = TcpStream::connect(("127.0.0.1", port))?;
                let mut back = (server.try_clone()?, client.try_clone()?);
                thread::spawn(move || {
                    thread::sleep(Duration::from_secs(if &head == b"PUT" { 130 } else { 0 }));
                    std::io::copy(&mut back.0, &mut back.1)
                });
                std::io::copy(&mut head.chain(client), &mut server)
            });
        }
    });
    // The library's own wait for an answer is shortened, so that the test need not sit it out too.
    sandbox.set("AWS_READ_TIMEOUT", "5s");
    sandbox.up("--schedulers 1 --workers 2 --threads 1");
    sandbox.reconfigure_workers("$a storage-behind-switch = true");
    sandbox.set("AWS_ENDPOINT_URL", format!("http://127.0.0.1:{port}"));
    sandbox.set("AWS_READ_TIMEOUT", "2m");
    sandbox.shell("seq 100000 >text");
    sandbox.ok("run wordcount --reducers 1 text");
    sandbox.ok("fetch 1 -o s3://lab/out");
    assert_eq!(sandbox.moved(Purpose::Download), 0, "the client had to write it");
    assert!(sandbox.moved(Purpose::Storage) > 0);
    assert_eq!(s3(&sandbox, "s3 /out/part-00000.tsv | wc -l"), "100000\n");
}

#[test]
fn an_object_has_its_whole_name_on_one_machine_too() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    crate::inputs::write_lane(&sandbox, "lane1.sam");
    s3(&sandbox, "s3 /run8/lane1.sam -T lane1.sam");
    sandbox.write("sheet", "sample,file,read_group\nmother,,x\nchild,run8/lane1.sam,y\n");
    sandbox.ok("run variants --reference ref.fa --sample-sheet sheet -o out s3://lab/run8/");
    assert!(String::from_utf8_lossy(&sandbox.vcf("out")).contains("\tchild\tmother\n"));
}

#[test]
fn a_key_that_s3_does_not_take_for_reading_fails_the_job_at_once() {
    // A session's token has expired, or the key may look at an object but not decrypt it.
    for (refused, status) in [("", "400 Bad Request"), ("GET", "403 Forbidden")] {
        let mut sandbox = Sandbox::new();
        let server = Server::start(&mut sandbox);
        s3(&sandbox, "seq 1000 >text; s3 /a -T text; s3 /b -T text; s3 /c -T text");
        let (listener, port) = (TcpListener::bind("127.0.0.1:0").unwrap(), server.ports[6]);
        sandbox.set("AWS_ENDPOINT_URL", format!("http://{}", listener.local_addr().unwrap()));
        thread::spawn(move || {
            for mut client in listener.incoming().flatten() {
                let mut server = TcpStream::connect(("127.0.0.1", port)).unwrap();
                let mut back = (server.try_clone().unwrap(), client.try_clone().unwrap());
                thread::spawn(move || std::io::copy(&mut back.0, &mut back.1));
                thread::spawn(move || {
                    let mut request = [0; 1 << 16];
                    while let Ok(bytes @ 1..) = client.read(&mut request) {
                        let _ = match request.starts_with(refused.as_bytes()) {
                            true => {
                                write!(client, "HTTP/1.1 {status}\r\nContent-Length: 0\r\n\r\n")
                            }
                            false => server.write_all(&request[..bytes]),
                        };
                    }
                });
            }
        });
        sandbox.up("--schedulers 1 --workers 2 --threads 1");
        sandbox.set("AWS_ENDPOINT_URL", format!("http://127.0.0.1:{port}"));
        sandbox.ok("submit wordcount s3://lab/a s3://lab/b s3://lab/c");
        until("the job has failed", || sandbox.status(1).state.is_final());
        sandbox.fails("wait 1", "check the AWS");
    }
}

#[test]
fn a_job_waits_while_its_input_on_s3_is_out_of_reach() {
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    s3(&sandbox, "seq 1000 | sed s,.*,word, >text; s3 /text -T text");
    // The workers' way to S3 answers 503 until it is opened.
    let (listener, port) = (TcpListener::bind("127.0.0.1:0").unwrap(), server.ports[6]);
    sandbox.set("AWS_ENDPOINT_URL", format!("http://{}", listener.local_addr().unwrap()));
    let (closed, opened) = mpsc::channel::<()>();
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            if opened.try_recv() == Err(mpsc::TryRecvError::Empty) {
                let _ = client.read(&mut [0; 1 << 16]);
                let _ = client.write_all(b"HTTP/1.1 503 Slow Down\r\nConnection: close\r\n\r\n");
                continue;
            }
            let server = TcpStream::connect(("127.0.0.1", port)).unwrap();
            let back = (server.try_clone().unwrap(), client.try_clone().unwrap());
            for (mut from, mut to) in [(client, server), back] {
                thread::spawn(move || std::io::copy(&mut from, &mut to));
            }
        }
    });
    sandbox.up("--schedulers 1 --workers 2 --threads 1");
    sandbox.set("AWS_ENDPOINT_URL", format!("http://127.0.0.1:{port}"));
    sandbox.ok("submit wordcount s3://lab/text");
    crate::faults::until_it_waits_for(&sandbox, "input that cannot be read");
    drop(closed);
    sandbox.ok("wait 1 -o out");
    assert_eq!(sandbox.parts("out"), b"word\t1000\n");
}

#[test]
fn workers_take_up_rotated_keys_and_a_mistyped_profile_is_an_error() {
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    s3(&sandbox, "echo word >text; s3 /in/text -T text");
    sandbox.write("keys", "[lab]\naws_access_key_id = reader\naws_secret_access_key = expired\n");
    let by_profile = "env -u AWS_ACCESS_KEY_ID -u AWS_SECRET_ACCESS_KEY \
                      AWS_SHARED_CREDENTIALS_FILE=$PWD/keys AWS_CONFIG_FILE=$PWD/none";
    let run = "sluice run wordcount s3://lab/in -o out";
    let said = sandbox.shell(&format!("! {by_profile} AWS_PROFILE=lap {run} 2>&1"));
    assert!(said.contains("AWS_PROFILE is lap, but no such profile"), "{said}");

    sandbox.shell(&format!(
        "trap 'sluice cluster down --dir inner' EXIT
        {by_profile} AWS_PROFILE=lab sluice cluster up --dir inner --schedulers 1 --workers 2 --threads 1
        if {run} --cluster inner; then exit 1; fi
        sed -i s/expired/{SECRET}/ keys; {run} --cluster inner"
    ));
    assert_eq!(sandbox.parts("out"), b"word\t1\n");
}

#[test]
fn a_profile_that_gets_its_keys_elsewhere_is_not_replaced_by_another_identity() {
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    s3(&sandbox, "echo word >text; s3 /in/text -T text");
    let run = "AWS_SHARED_CREDENTIALS_FILE=$PWD/none AWS_CONFIG_FILE=$PWD/config \
               sluice run wordcount s3://lab/in --overwrite -o out";
    let by_profile = format!("env -u AWS_ACCESS_KEY_ID -u AWS_SECRET_ACCESS_KEY {run}");
    let keys = format!("aws_access_key_id = reader\naws_secret_access_key = {SECRET}");
    for (setting, other_lines) in [
        ("role_arn", ""),
        ("role_arn", &*keys),
        ("sso_session", ""),
        ("credential_process", ""),
        ("aws_access_key_id", ""),
    ] {
        sandbox.write("config", format!("[default]\n{setting} = made-up\n{other_lines}\n"));
        let said = sandbox.shell(&format!("! {by_profile} 2>&1"));
        assert!(said.contains(&format!("the AWS profile default has {setting}")), "{said}");
        // Keys in the variables come before any profile.
        sandbox.shell(run);
    }
    sandbox.write("config", format!("[default]\n{keys}\n[profile other]\nrole_arn = made-up\n"));
    sandbox.shell(&by_profile);
}

#[test]
fn a_public_bucket_is_read_whatever_the_profile_says() {
    let mut sandbox = Sandbox::new();
    let _server = Server::start_with(&mut sandbox, &[]);
    s3(&sandbox, "echo word >text; s3 /in/text -T text");
    sandbox.write("config", "[default]\nsso_session = made-up\n");
    sandbox.shell(
        "env -u AWS_ACCESS_KEY_ID -u AWS_SECRET_ACCESS_KEY AWS_SKIP_SIGNATURE=true \
         AWS_SHARED_CREDENTIALS_FILE=$PWD/none AWS_CONFIG_FILE=$PWD/config \
         sluice run wordcount s3://lab/in -o out",
    );
    assert_eq!(sandbox.parts("out"), b"word\t1\n");
}

#[test]
fn a_bucket_that_takes_only_conditional_writes_is_delivered_to() {
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    gateway(&mut sandbox, &server, |request, pass_on| {
        let target = request.lines().next().unwrap_or_default();
        let makes_an_object = target.starts_with("PUT") && !target.contains('?')
            || target.starts_with("POST") && target.contains("uploadId=");
        match makes_an_object && !request.contains("match:") {
            true => bare_answer("403 Forbidden"),
            false => pass_on(),
        }
    });
    sandbox.shell("echo old >old; printf '%0100d' 0 >records");
    sandbox.ok("run wordcount old -o s3://lab/out");
    sandbox.ok("run sort records --overwrite -o s3://lab/out");
    assert_eq!(keys(&sandbox, "out"), ["out/_SUCCESS", "out/part-00000.bin"]);
}

#[test]
fn a_restarted_node_keeps_its_settings_for_s3_and_asks_no_cloud_for_keys() {
    let mut sandbox = Sandbox::new();
    sandbox.set("AWS_ACCESS_KEY_ID", "first");
    sandbox.up("--schedulers 1 --workers 2 --threads 1");
    sandbox.set("AWS_ACCESS_KEY_ID", "second");
    sandbox.reconfigure_workers("");
    let record = fs::read(sandbox.path("cluster/sluice-cluster.json")).unwrap();
    let record: serde_json::Value = serde_json::from_slice(&record).unwrap();
    for node in record["nodes"].as_array().unwrap() {
        let variables = fs::read(format!("/proc/{}/environ", node["process"]["pid"])).unwrap();
        for due in ["AWS_ACCESS_KEY_ID=first", "AWS_METADATA_ENDPOINT=http://127.0.0.1:1"] {
            assert!(variables.split(|it| *it == 0).any(|it| it == due.as_bytes()), "{due}");
        }
    }
}

#[test]
fn a_delivery_waits_out_an_outage_at_any_step_and_can_be_interrupted() {
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    sandbox.shell("echo word >text");
    // An outage begins at the request that has the first words, which is still carried out.
    let outage = Arc::new(Mutex::new((None::<(&str, String)>, false)));
    let seen = outage.clone();
    gateway(&mut sandbox, &server, move |request, pass_on| {
        let (Some((words, answer)), has_begun) = &mut *seen.lock().unwrap() else {
            return pass_on();
        };
        if !*has_begun {
            let passed = pass_on();
            *has_begun = request.lines().next().is_some_and(|it| it.contains(*words));
            return if *has_begun { answer.clone() } else { passed };
        }
        answer.clone()
    });
    let (busy, dropped) = (bare_answer("503 Slow Down"), String::new());
    let steps = [
        ("GET /lab?", &busy),
        ("tsv?uploads", &dropped),
        ("PUT /lab/out2/_PUBLISHING", &busy),
        ("_SUCCESS?uploadId", &dropped),
    ];
    for (at, (words, answer)) in steps.into_iter().enumerate() {
        *outage.lock().unwrap() = (Some((words, answer.clone())), false);
        let mut run = sandbox.start(&format!("run wordcount text -o s3://lab/out{at}"));
        run.until_it_says("waiting for S3");
        *outage.lock().unwrap() = (None, false);
        run.ends_with(0);
        let whole = ["_SUCCESS", "part-00000.tsv"].map(|name| format!("out{at}/{name}"));
        assert_eq!(keys(&sandbox, &format!("out{at}")), whole);
        assert_eq!(s3(&sandbox, &format!("s3 /{}", whole[1])), "word\t1\n");
    }

    for (signal, status) in [(Signal::INT, 130), (Signal::USR1, 128 + libc::SIGUSR1)] {
        *outage.lock().unwrap() = (Some(("tsv?uploads", busy.clone())), false);
        let mut run = sandbox.start(&format!("run wordcount text -o s3://lab/late{status}"));
        run.until_it_says("waiting for S3");
        run.signal(signal);
        run.ends_with(status);
    }

    *outage.lock().unwrap() = (None, false);
    sandbox.set("AWS_SECRET_ACCESS_KEY", "wrong");
    sandbox.fails("run wordcount text -o s3://lab/other", "SignatureDoesNotMatch");
    sandbox.set("AWS_ENDPOINT_URL", "http://127.0.0.1:1");
    sandbox.fails("run wordcount text -o s3://lab/other", "check the AWS settings");
}

#[test]
fn wait_outlasts_an_outage_that_has_begun_before_it() {
    let mut sandbox = Sandbox::new();
    let server = Server::start(&mut sandbox);
    sandbox.shell("echo word >text");
    sandbox.up("--schedulers 1 --workers 2 --threads 1");
    sandbox.ok("submit wordcount text");
    let is_down = Arc::new(Mutex::new(true));
    let seen = is_down.clone();
    gateway(
        &mut sandbox,
        &server,
        move |_, pass_on| {
            if *seen.lock().unwrap() { String::new() } else { pass_on() }
        },
    );
    let mut wait = sandbox.start("wait 1 -o s3://lab/out");
    wait.until_it_says("waiting for S3");
    *is_down.lock().unwrap() = false;
    wait.ends_with(0);
    assert_eq!(s3(&sandbox, "s3 /out/part-00000.tsv"), "word\t1\n");
}

#[test]
fn wait_does_not_take_the_lack_of_a_key_for_an_outage() {
    let mut sandbox = Sandbox::with_cluster("--schedulers 1 --workers 2 --threads 1");
    sandbox.shell("echo word >text");
    sandbox.ok("submit wordcount text");
    sandbox.set("AWS_ENDPOINT_URL", "http://127.0.0.1:1");
    sandbox.fails("wait 1 -o s3://lab/out", "check the AWS settings");
}

#[test]
fn wait_does_not_take_an_untrusted_certificate_for_an_outage() {
    const SERVER: &str = r#"
import contextlib, socket, ssl, subprocess, os, sys, threading
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain("cluster/credentials/worker.pem")
listener = socket.create_server(("127.0.0.1", 0))
def serve():
    while True:
        with contextlib.suppress(OSError):
            context.wrap_socket(listener.accept()[0], server_side=True)
threading.Thread(target=serve, daemon=True).start()
os.environ["AWS_ENDPOINT_URL"] = f"https://127.0.0.1:{listener.getsockname()[1]}"
os.environ["AWS_ACCESS_KEY_ID"] = os.environ["AWS_SECRET_ACCESS_KEY"] = "made-up"
subprocess.run(sys.argv[1:], stderr=subprocess.STDOUT)
"#;
    let sandbox = Sandbox::with_cluster("--schedulers 1 --workers 2 --threads 1");
    sandbox.write("serve.py", SERVER);
    sandbox.ok("submit wordcount serve.py");
    let said = sandbox.shell("python3 serve.py timeout 150 sluice wait 1 -o s3://lab/out");
    assert!(said.contains("check the AWS settings") && !said.contains("waiting for S3"), "{said}");
}

#[test]
fn a_first_delivery_is_completed_on_a_store_that_does_not_heed_conditions() {
    let mut sandbox = Sandbox::new();
    let server = Server::start_with(&mut sandbox, &[]);
    sandbox.shell("echo word >text");
    let (port, run) = (server.ports[6], "run wordcount text -o s3://lab/out");
    for is_faulty in [true, false] {
        gateway(&mut sandbox, &server, move |request, _| {
            match is_faulty && request.starts_with("POST /lab/out/_SUCCESS?uploadId") {
                true => bare_answer("403 Forbidden"),
                false => ask(port, &request.replace("match:", "nothing:")),
            }
        });
        if is_faulty {
            sandbox.fails(run, "_SUCCESS");
            assert!(keys(&sandbox, "out").contains(&"out/part-00000.tsv".into()));
        }
    }
    sandbox.ok(run);
    assert_eq!(keys(&sandbox, "out"), ["out/_SUCCESS", "out/part-00000.tsv"]);
}
