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
