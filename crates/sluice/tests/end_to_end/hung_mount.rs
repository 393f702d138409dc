//! A worker's mount hangs under a delivery.

use crate::sandbox::{Sandbox, has_tool};
use sluice::local_cluster::Signal;

/// The only worker that is left sees a mount that never answers at `bad`. Two fetches hang there, which is as
/// many steps as it runs at once for one user, and are given up.
const SCRIPT: &str = r#"mkdir bad
    unshare --map-root-user --mount bash -ec 'exec 7<>/dev/fuse
        mount -ic -t fuse -o fd=7,rootmode=40000,user_id=0,group_id=0 hung "$PWD/bad"
        exec sluice worker --config cluster/worker-1.toml' >worker.log 2>&1 &
    worker=$!; trap 'kill -9 $worker' EXIT
    until [ "$(sluice nodes | grep -c 'worker-1 .* up')" = 1 ]; do sleep 0.1; done
    for steps in 1 2; do
        sluice fetch 1 -o bad/$steps >/dev/null 2>&1 &
        until [ "$(cat /proc/$worker/task/*/stat | grep -c '(export) D')" -ge $steps ]; do sleep 0.1; done
        sleep 1; kill -9 $!
    done
    sluice fetch 1 -o good"#;

#[test]
fn a_worker_whose_mount_hangs_still_delivers_to_other_folders() {
    if !has_tool("unshare --map-root-user --mount true <>/dev/fuse") {
        return;
    }
    let sandbox = Sandbox::with_cluster("--schedulers 1 --workers 2 --threads 1");
    sandbox.shell("seq 100000 >numbers; sluice run wordcount --reducers 1 numbers -o first");
    ["worker-1", "worker-2"].into_iter().for_each(|worker| sandbox.signal(worker, Signal::KILL));
    sandbox.shell(SCRIPT);
    assert!(sandbox.parts("good") == sandbox.parts("first"));
    assert_eq!(sandbox.downloaded(), 0, "the client had to do without the worker");
}
