//! Credentials expire, and are renewed and revoked, while the nodes keep running. The lab's
//! `intruders` revoke them in the middle of transfers.

use crate::sandbox::{Sandbox, until};
use sluice::local_cluster::Signal;
use std::fs;

const ADA: &str = "--credential cluster/credentials/client-ada.pem";

#[test]
fn an_expired_credential_ends_its_session_and_a_renewed_one_is_the_same_user() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2");
    sandbox.write("text", "word\n");
    sandbox.signal("worker", Signal::KILL);
    sandbox.ok("credentials issue cluster/credentials --user ada");
    sandbox.ok(&format!("{ADA} submit wordcount text"));

    sandbox.ok("credentials issue cluster/credentials --user ada --valid-for 3s");
    let waited = sandbox.start(&format!("{ADA} wait 1")).ends_with(1);
    assert!(waited["error"].as_str().unwrap().contains("our credential has expired"), "{waited}");
    sandbox.ok("credentials renew cluster/credentials");
    assert_eq!(sandbox.ok(&format!("{ADA} cancel 1"))["state"], "cancelled");
}

#[test]
fn a_revocation_holds_for_every_copy_and_outlasts_all_schedulers() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2");
    sandbox.ok("credentials issue cluster/credentials --user ada");
    fs::copy(sandbox.path("cluster/credentials/client-ada.pem"), sandbox.path("stolen.pem"))
        .unwrap();
    sandbox.ok("credentials issue cluster/credentials --user ada");
    sandbox.ok("--credential stolen.pem jobs");
    let revoke = "credentials revoke cluster/credentials client-ada";
    sandbox.fails(&format!("--credential stolen.pem {revoke}"), "only an operator");

    sandbox.ok(&format!("{revoke} --keep-newest"));
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.restart();
    sandbox.fails("--credential stolen.pem jobs", "our credential is revoked");
    sandbox.ok(&format!("{ADA} jobs"));

    sandbox.ok(revoke);
    sandbox.ok("credentials renew cluster/credentials");
    assert!(!sandbox.path("cluster/credentials/client-ada.pem").exists());
    let listed = sandbox.ok("credentials list cluster/credentials");
    for credential in listed["credentials"].as_array().unwrap() {
        assert_eq!(credential["revoked"], credential["holder"] == "client-ada");
    }
}

#[test]
fn a_revocation_without_an_answer_is_not_undone_by_a_renewal() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2 --schedulers 1");
    sandbox.ok("credentials issue cluster/credentials --operator bob");
    let bob = "--credential cluster/credentials/operator-bob.pem";
    let revoke = "credentials revoke cluster/credentials operator-bob";
    let files = sandbox.names("cluster/credentials");
    sandbox.exits(3, &format!("--cluster 127.0.0.1:1 --timeout 1s {bob} {revoke}"), "nothing was");
    assert_eq!(sandbox.names("cluster/credentials"), files);

    // His own revocation cuts him off before the answer.
    let unanswered = sandbox.start(&format!("--timeout 10m {bob} {revoke}"));
    until("he is revoked", || {
        let listed = sandbox.ok("credentials list cluster/credentials");
        listed["credentials"].as_array().unwrap().iter().any(|it| it["revoked"] == true)
    });
    drop(unanswered);
    sandbox.ok("credentials renew cluster/credentials");
    assert!(!sandbox.path("cluster/credentials/operator-bob.pem").exists());
    sandbox.ok("cluster down --dir cluster");
    assert!(sandbox.names(".").is_empty());
}

#[test]
fn every_nodes_credential_is_replaced_without_a_restart() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2");
    sandbox.write("text", "word\n");
    sandbox.ok("data put text text");
    sandbox.ok("credentials renew cluster/credentials");
    for node in sandbox.cluster().nodes() {
        let log = sandbox.path(&format!("cluster/{}.log", node.name));
        until("it has the new one", || fs::read_to_string(&log).unwrap().contains("is renewed"));
        sandbox.ok(&format!("credentials revoke cluster/credentials {} --keep-newest", node.name));
    }
    sandbox.ok("run wordcount -o counts data:text");
    assert_eq!(sandbox.parts("counts"), b"word\t1\n");
    until("all schedulers are back", || sandbox.nodes().schedulers.iter().all(|it| it.up));
}

#[test]
fn init_overwrites_nothing_and_a_false_key_signs_nothing() {
    let sandbox = Sandbox::new();
    sandbox.shell("sluice credentials init real; sluice credentials init other; mkdir mine");
    sandbox.shell("cp real/operator.pem mine; rm real/authority.pem; cp -a real before");
    sandbox.fails("cluster init mine --schedulers a,b,c", "operator.pem");
    sandbox.fails("credentials init real", "new or empty folder");
    sandbox.shell("diff -r real before; cmp {real,mine}/operator.pem; cp other/authority.pem real");
    sandbox.fails("credentials renew real", "not the key");
}

#[test]
fn another_authoritys_credentials_are_neither_revoked_nor_taken_up() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2 --schedulers 1");
    sandbox.ok("credentials init other");
    sandbox.ok("credentials issue other --user ada --worker worker-1");
    sandbox.fails("credentials revoke other client-ada", "nothing is revoked");
    sandbox
        .fails("credentials revoke cluster/credentials other/client-ada.pem", "another authority");
    assert!(sandbox.ok("credentials list other")["credentials"][0]["revoked"].is_null());

    sandbox.shell("mv other/worker-1.pem cluster/credentials");
    let log = || fs::read_to_string(sandbox.path("cluster/worker-1.log")).unwrap();
    until("it is read", || log().contains("another authority") || log().contains("is renewed"));
    assert!(!log().contains("is renewed"));
}

#[test]
fn an_installer_is_private_and_lets_no_revoked_machine_back_in() {
    let sandbox = Sandbox::new();
    sandbox.ok("cluster init secrets --schedulers a,b,c");
    let mode =
        sandbox.shell("umask 022; sluice cluster installer secrets b >b.sh; stat -c %a b.sh");
    assert_eq!(mode, "600\n");
    // As a revocation does.
    fs::remove_file(sandbox.path("secrets/worker-b.pem")).unwrap();
    sandbox.fails("cluster installer secrets b", "revoked");
}

#[test]
fn an_installer_states_the_ports_rate_and_the_folder_remembers_it() {
    let sandbox = Sandbox::new();
    sandbox.ok("cluster init secrets --schedulers a,b,c");
    let refusal = sandbox.shell("! sluice cluster installer secrets d --port-rate 10 2>&1");
    assert!(refusal.contains("with a unit"), "{refusal}");
    let stated = sandbox.shell(
        r"sluice cluster installer secrets d --port-rate 100Mbit >d.sh
        sed '1,/>worker.toml$/d; /^END\./,$d' d.sh | base64 -d | gzip -d | grep ^port-rate
        grep ^d secrets/ports.toml",
    );
    assert_eq!(stated, "port-rate = \"100Mbit\"\nd = \"100Mbit\"\n");
}

#[test]
fn unshare_tells_of_a_share_that_still_covers_the_place() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2 --schedulers 1");
    let said = sandbox.shell("sluice share s3://b/co ada >&2; sluice unshare s3://b/co/x ada");
    assert_eq!(said, "s3://b/co is still shared with ada\n");
}

#[test]
fn credentials_can_be_made_below_a_folder_that_may_not_be_searched() {
    if !crate::sandbox::has_tool("unshare --user true") {
        return;
    }
    // In a namespace of its own, even root has no more than its owner's rights.
    Sandbox::new().shell(
        r#"closed=$PWD/closed; mkdir -p closed/open; cd closed/open
        trap 'chmod 700 "$closed"' EXIT; chmod 0 "$closed"
        unshare --user sluice cluster init secrets --schedulers a,b,c"#,
    );
}

#[test]
fn a_holders_present_credential_is_revoked_though_the_record_has_lost_its_end() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    (0..2).for_each(|_| _ = sandbox.ok("credentials issue cluster/credentials --user zed"));
    sandbox.shell("truncate -s -15 cluster/credentials/issued.txt");
    let answer = sandbox.ok("credentials revoke cluster/credentials client-zed");
    assert_eq!(answer["revoked"].as_array().unwrap().len(), 2);
}

#[test]
fn a_credential_that_no_record_has_is_revoked_with_its_holder_and_a_later_one_is_not() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    let issue = "credentials issue cluster/credentials --user ada";
    let revoke = "credentials revoke cluster/credentials client-ada";
    for revoke in [&format!("{revoke} --keep-newest"), revoke] {
        sandbox.ok(issue);
        sandbox.shell(
            "cd cluster/credentials; cp client-ada.pem ../../lost.pem; sed -i '$d' issued.txt",
        );
        sandbox.ok(issue);
        sandbox.ok("--credential lost.pem jobs");
        sandbox.ok(revoke);
        sandbox.fails("--credential lost.pem jobs", "our credential is revoked");
        if revoke.ends_with("--keep-newest") {
            sandbox.ok(&format!("{ADA} jobs"));
        }
    }
    sandbox.ok(issue);
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.restart();
    sandbox.fails("--credential lost.pem jobs", "our credential is revoked");
    sandbox.ok(&format!("{ADA} jobs"));
}

#[test]
fn a_scheduler_whose_own_credential_has_expired_counts_as_down() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2");
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.ok("credentials issue cluster/credentials --scheduler old --valid-for 20s");
    sandbox.shell(
        r#"sed -i '/^credential/s|/[^/]*\.pem|/scheduler-old.pem|' cluster/scheduler-1.toml"#,
    );
    sandbox.cluster().start_node("scheduler-1").unwrap();
    until("it has expired", || {
        sandbox.shell("sluice jobs --timeout 1s 2>&1 || true").contains("has expired")
    });
    sandbox.exits(3, "jobs --timeout 10s", "its credential has expired");
}
