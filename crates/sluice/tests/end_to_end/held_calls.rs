//! A worker keeps its session while a call to its disk is held.

use crate::sandbox::{Sandbox, until};
use sluice_protocol::SESSION_TIMEOUT;

/// Holds each call on a blob for as long as the file `hold-CALL` exists, and makes the file `held-CALL`.
const SHIM: &str = r#"
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hold(const char *call, const char *path) {
    char flag[4096], mark[4096];
    if (!strstr(path, "/blobs")) return;
    sprintf(flag, "%s/hold-%s", FOLDER, call);
    sprintf(mark, "%s/held-%s", FOLDER, call);
    for (; !access(flag, F_OK); usleep(20000)) close(creat(mark, 0600));
}
static void hold_open(const char *call, int file) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0) hold(call, path);
}
int fsync(int file) { hold_open("sync", file); return syscall(SYS_fsync, file); }
int fdatasync(int file) { return fsync(file); }
int unlink(const char *path) { hold("unlink", path); return unlinkat(AT_FDCWD, path, 0); }
ssize_t pread64(int file, void *buffer, size_t length, off64_t offset) {
    hold_open("read", file);
    return syscall(SYS_pread64, file, buffer, length, offset);
}
"#;

#[test]
fn workers_send_heartbeats_while_a_sync_a_read_or_an_unlink_is_held() {
    let sandbox = Sandbox::new();
    sandbox.write("hold.c", SHIM);
    sandbox.write("words", "one two three");
    sandbox.shell(
        r#"cc -shared -fPIC -DFOLDER="\"$PWD\"" -o hold.so hold.c
        LD_PRELOAD=$PWD/hold.so sluice cluster up --dir cluster --schedulers 1 --threads 1"#,
    );
    let commands = [
        ("sync", "data put words words"),
        ("read", "data get words -o back"),
        ("unlink", "data rm words"),
    ];
    for (call, command) in commands {
        sandbox.write(&format!("hold-{call}"), "");
        sandbox.shell(&format!("(sluice {command} && touch done-{call}) >/dev/null 2>&1 &"));
        until("the call is held", || sandbox.path(&format!("held-{call}")).exists());
        // A worker whose session is blocked has been given up by then, and cannot return.
        std::thread::sleep(2 * SESSION_TIMEOUT);
        until("all workers are up", || sandbox.workers_up() == 3);
        sandbox.shell(&format!("rm hold-{call}"));
        until("the command has ended", || sandbox.path(&format!("done-{call}")).exists());
    }
}
