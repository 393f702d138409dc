//! The HTTP API of a real cluster, as curl sees it.

use crate::sandbox::{Sandbox, VARIANTS, until};
use serde_json::Value;
use sluice::local_cluster::Signal;
use std::process::Command;

/// Calls a scheduler, whose certificate curl checks, with a credential if one is named.
fn curl(sandbox: &Sandbox, scheduler: usize, credential: &str, call: &str) -> (u16, String) {
    let address = sandbox.cluster().web_addresses().unwrap()[scheduler].replace("https://", "");
    let mut words = call.split(' ');
    let (method, path) = (words.next().unwrap(), words.next().unwrap());
    let mut curl = Command::new("curl");
    curl.current_dir(sandbox.path("cluster/credentials")).args([
        "-s",
        "--noproxy",
        "*",
        "--cacert",
        "ca.pem",
    ]);
    curl.args(["-w", "%{http_code}", "-X", method, "--connect-to", &format!("::{address}")]);
    curl.args(words.flat_map(|header| ["-H", header])).arg(format!("https://localhost{path}"));
    if !credential.is_empty() {
        curl.args(["--cert", &format!("{credential}.pem")]);
    }
    let mut body = String::from_utf8(curl.output().expect("this test needs curl").stdout).unwrap();
    (body.split_off(body.len() - 3).parse().unwrap(), body)
}

#[track_caller]
fn json(sandbox: &Sandbox, scheduler: usize, credential: &str, call: &str) -> Value {
    let mut answer = (503, String::new());
    until("a leader answers", || {
        answer = curl(sandbox, scheduler, credential, call);
        answer.0 != 503
    });
    assert_eq!(answer.0, 200, "{call}: {}", answer.1);
    serde_json::from_str(&answer.1).unwrap()
}

/// Three schedulers, and the places of the leader and the two others.
fn cluster(sandbox: &Sandbox) -> [usize; 3] {
    sandbox.up("--workers 2 --threads 1");
    sandbox.write("words.txt", "to be or not to be\n".repeat(50_000));
    let leader = sandbox.nodes().schedulers.iter().position(|scheduler| scheduler.leads).unwrap();
    [leader, (leader + 1) % 3, (leader + 2) % 3]
}

/// Holds a sync for as long as the link `STALLED` names a part of its file's path.
const STALLING_DISK: &str = r#"
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void stall(int fd) {
    char link[40], path[4096] = "", part[99] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 4095) < 0) return;
    while (readlink(STALLED, part, 98) > 0 && strstr(path, part)) usleep(50000);
}
int fsync(int fd) { stall(fd); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { stall(fd); return syscall(SYS_fdatasync, fd); }
"#;

#[test]
fn a_follower_whose_disk_stalls_passes_nothing_on_for_a_revoked_credential() {
    let sandbox = Sandbox::new();
    sandbox.write("stall.c", STALLING_DISK);
    sandbox.shell(
        r#"cc -shared -fPIC -DSTALLED="\"$PWD/stalled\"" -o stall.so stall.c
        export LD_PRELOAD=$PWD/stall.so
        sluice cluster up --dir cluster --schedulers 3 --workers 2 --threads 1"#,
    );
    sandbox.ok("credentials issue cluster/credentials --user eve");
    sandbox.shell("cp cluster/credentials/client-eve.pem stolen.pem");
    let follower = sandbox.nodes().schedulers.iter().position(|it| !it.leads).unwrap();
    let call = "GET /api/v1/jobs";
    json(&sandbox, follower, "../../stolen", call);

    sandbox.shell(&format!("ln -s /scheduler-{}/ stalled", follower + 1));
    for slots in 1..=3 {
        sandbox.ok(&format!("--cluster cluster admin slots {slots}"));
    }
    sandbox.ok("--cluster cluster credentials revoke cluster/credentials client-eve");
    // If it has heard, it refuses her connection. If not, the leader refuses her request.
    let (status, _) = curl(&sandbox, follower, "../../stolen", call);
    assert!([0, 403].contains(&status), "she was answered with {status}");
    json(&sandbox, follower, "operator", call);
    sandbox.shell("rm stalled");
}

#[test]
fn only_health_is_open_and_each_caller_has_the_rights_of_its_credential() {
    let sandbox = Sandbox::new();
    let [leader, follower, _] = cluster(&sandbox);
    sandbox.ok("credentials issue cluster/credentials --user ada");
    sandbox.ok("credentials issue cluster/credentials --user bob");
    sandbox.ok("credentials init foreign");
    sandbox.signal("worker", Signal::KILL);
    sandbox.ok("submit wordcount --credential cluster/credentials/client-ada.pem words.txt");

    let reads = [
        "/",
        "/metrics",
        "/api/v1/jobs",
        "/api/v1/jobs/1/trace",
        "/api/v1/nodes",
        "/api/v1/datasets",
        "/api/v1/jobs/1/report",
        "/api/v1/audit",
    ];
    let cancel = "POST /api/v1/jobs/1/cancel";
    for scheduler in [leader, follower] {
        let code = |credential, call: &str| curl(&sandbox, scheduler, credential, call).0;
        assert_eq!(curl(&sandbox, scheduler, "", "GET /healthz"), (200, "ok\n".into()));
        until("it is ready", || {
            curl(&sandbox, scheduler, "", "GET /readyz") == (200, "ready\n".into())
        });
        for call in reads.map(|path| format!("GET {path}")) {
            let codes =
                ["", "worker", "../../foreign/operator", "client-bob"].map(|who| code(who, &call));
            let for_bob = if call.contains("/jobs/1") { 403 } else { 200 };
            assert_eq!(codes, [401, 403, 0, for_bob], "{call}");
            assert_eq!(code("client-ada", &call), 200, "{call}");
        }
        assert_eq!(["", "worker", "client-bob"].map(|who| code(who, cancel)), [401, 403, 403]);
        assert_eq!(code("client-ada", &format!("{cancel} Origin:https://elsewhere.test")), 403);
        assert_eq!(code("client-ada", "POST /api/v1/jobs/2/cancel"), 404);
        assert_eq!(code("client-ada", "GET /api/v1/jobs/one"), 400);
    }
    assert!(curl(&sandbox, follower, "client-bob", cancel).1.contains(r#""forbidden""#));
    assert_eq!(sandbox.start("status 2").ends_with(1)["error_code"], "not_found");
    assert_eq!(json(&sandbox, follower, "client-bob", "GET /api/v1/jobs")["jobs"][0], Value::Null);
    sandbox.ok("share job-1 bob");
    assert_eq!(json(&sandbox, follower, "client-bob", "GET /api/v1/jobs/1")["state"], "running");
    assert_eq!(json(&sandbox, follower, "client-ada", cancel)["state"], "cancelled");
}

#[test]
fn a_data_sets_newest_output_is_named_only_to_those_who_may_read_it() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.cohort(500_000);
    sandbox.ok("credentials issue cluster/credentials --user eve");
    sandbox.ok("data put reads cohort/*.bam");
    sandbox.ok(&format!("run {VARIANTS} data:reads"));
    let call = "GET /api/v1/datasets/reads/output";
    assert_eq!(curl(&sandbox, 0, "client-eve", call).0, 403);
    sandbox.ok("share job-1 eve");
    let newest = json(&sandbox, 0, "client-eve", call);
    assert!(newest["status"]["job"] == 1 && newest["is_outdated"] == false, "{newest}");
}

#[test]
fn a_leader_that_waits_for_its_first_worker_gives_an_analyst_its_own_metrics() {
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1 --schedulers 1");
    sandbox.ok("credentials issue cluster/credentials --user prometheus");
    sandbox.ok("data ls");
    sandbox.signal("worker", Signal::KILL);
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.cluster().start_node("scheduler-1").unwrap();
    sandbox.ok("nodes");
    let (code, text) = curl(&sandbox, 0, "client-prometheus", "GET /metrics");
    assert!(code == 200 && text.contains("sluice_scheduler_leads 1"), "{code}: {text}");
    assert!(text.contains("\nsluice_credential_expiry_timestamp_seconds "), "{text}");
    assert!(!text.contains("sluice_slots"), "{text}");
}

#[test]
fn the_verdict_outlives_the_leader_and_a_lone_scheduler_is_healthy_but_not_ready() {
    let sandbox = Sandbox::new();
    let [leader, follower, last] = cluster(&sandbox);
    sandbox.ok("run wordcount -o counts words.txt");
    let before = json(&sandbox, follower, "operator", "GET /api/v1/jobs/1/trace");
    let lanes = before["trace"]["workers"].as_array().unwrap();
    assert!(
        lanes.iter().map(|lane| lane["mapped_bytes"].as_u64().unwrap()).sum::<u64>() >= 950_000
    );
    assert!(before["verdict"][0].as_str().unwrap().starts_with("Limited by"));

    let metrics = |scheduler| curl(&sandbox, scheduler, "operator", "GET /metrics").1;
    let (of_leader, of_follower) = (metrics(leader), metrics(follower));
    for line in
        ["sluice_jobs{state=\"committed\"} 1", "sluice_workers{state=\"up\"} 2", "sluice_slots 4"]
    {
        assert!(of_leader.lines().any(|other| other == line), "{line} is not in {of_leader}");
    }
    assert!(
        of_follower.contains("sluice_scheduler_leads 0") && !of_follower.contains("sluice_jobs")
    );
    let documented = include_str!("../../../../docs/reference/http-api.md");
    for name in of_leader.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next())
    {
        assert!(documented.contains(&format!("`{name}`")), "{name} is not documented");
    }

    sandbox.signal(&format!("scheduler-{}", leader + 1), Signal::KILL);
    let after = json(&sandbox, follower, "operator", "GET /api/v1/jobs/1/trace");
    assert_eq!((&after["verdict"], &after["trace"]), (&before["verdict"], &Value::Null));
    assert_eq!(sandbox.ok("report 1")["verdict"], before["verdict"]);

    sandbox.signal(&format!("scheduler-{}", last + 1), Signal::KILL);
    until("it is not ready", || curl(&sandbox, follower, "", "GET /readyz").0 == 503);
    assert_eq!(curl(&sandbox, follower, "", "GET /healthz").0, 200);
    assert_eq!(curl(&sandbox, follower, "operator", "GET /api/v1/jobs").0, 503);
}

#[test]
fn an_analysts_flood_of_requests_is_slowed_down() {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --workers 2 --threads 1");
    sandbox.ok("credentials issue cluster/credentials --user ada");
    // Each counts for a millisecond. She has 700 of those at once, and then 200 a second.
    let began = std::time::Instant::now();
    assert_eq!(curl(&sandbox, 0, "client-ada", "GET /nowhere?[1-1700]").0, 404);
    assert!(began.elapsed().as_secs() >= 4, "{:?}", began.elapsed());
}
