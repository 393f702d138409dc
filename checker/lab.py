"""Drives a lab through its command line, and records every call and fault."""

import hashlib
import itertools
import json
import shutil
import subprocess
import threading
import time
from contextlib import contextmanager
from dataclasses import asdict
from pathlib import Path

from .record import Answer, Call, Detour, Fault, Recovery, encode

# No call may take longer than this, whatever faults it meets, and nor may a step of the recovery.
TIMEOUT_S = 180
KILLED = (137, -9)
# The part of the client that logs what it writes before the commit.
AHEAD = "sluice_client::output::ahead"


class Lab:
    def __init__(self, programs: Path, folder: Path, workers: int, schedulers: int):
        self.program = programs / "sluice-lab"
        self.folder = folder
        self.workers = [f"worker-{number}" for number in range(workers)]
        # Those that were started with `--compute-only`. They are not among the others.
        self.spot_workers: list[str] = []
        self.schedulers = [f"scheduler-{number}" for number in range(schedulers)]
        # The workload of each job that a client has heard of.
        self.jobs = {}
        # Each worker's rack, if they are told any.
        self.racks = {}
        self.had_total_outage = False
        self.has_gone_back = False
        self.is_on_detour = False
        self.credentials = self.node_folder("cluster")
        self.scheduler_flags = []
        # What every night is given.
        self.counting_flags: list[str] = []
        self._acting = threading.local()
        self._began = time.monotonic()
        self._numbers = itertools.count()
        self._writing = threading.Lock()
        (folder / "contents").mkdir()

    def now(self):
        return time.monotonic() - self._began

    def unique(self, prefix):
        return f"{prefix}-{next(self._numbers)}"

    def node_folder(self, node):
        return self.folder / "lab" / "lab.d" / node

    def had_most_schedulers_down(self):
        """Whether a scheduler started while too few others were up to vouch for the log."""
        logs = [self.node_folder(node) / "log" for node in self.schedulers]
        return any(b"most schedulers were down at once" in log.read_bytes() for log in logs)

    def files(self, worker, kind):
        disks = ["disk", "disk/mount-*/sluice"]
        return [file for disk in disks for file in self.node_folder(worker).glob(f"{disk}/{kind}/*")]

    def blobs(self, kind="blobs"):
        """The ids of the blobs in each worker's store, or in its `trash`."""
        names = {worker: [file.name for file in self.files(worker, kind)] for worker in self.workers}
        if kind == "trash":
            # There a blob's name begins with its id, and the empty file `minute-N` is the trash's clock.
            ids = {worker: [name.split("-")[0] for name in names[worker]] for worker in names}
            return {worker: [id for id in ids[worker] if id != "minute"] for worker in ids}
        return names

    def note(self, event):
        with self._writing, open(self.folder / "events.jsonl", "a") as events:
            events.write(encode(event))
        return event

    def expect(self, subject, content: bytes | None):
        return self.note(Answer(subject, None if content is None else self.keep(content)))

    def command(self, verb, *words, check=True):
        command = [self.program, verb, "--dir", self.folder / "lab", *map(str, words)]
        done = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)
        if check and done.returncode != 0:
            raise RuntimeError(f"`sluice-lab {verb}` failed: {done.stderr}")
        return done

    def fault(self, *words):
        done = self.command("fault", *words, check=False)
        self.note(Fault(list(words), self.now(), hit=done.returncode == 0))

    def terminate(self, node: str) -> None:
        """Sends it SIGTERM, unless another fault has ended it. The lab's processes see only each other."""
        listing = self.command("exec", "--", "ps", "-e", "-ww", "-o", "pid=,args=").stdout.splitlines()
        own = [line for line in listing if f"{self.node_folder(node)}/disk" in line]
        # A worker's executors have no name.
        ids = [line.split()[0] for line in own if node in self.schedulers or f"--name {node} " in line]
        done = self.command("exec", "--", "sh", "-c", 'kill -TERM "$@"', "sh", *ids, check=False)
        self.note(Fault(["terminate", node], self.now(), hit=done.returncode == 0))

    @contextmanager
    def acting_as(self, user):
        """This thread's calls have an analyst's credential, or with None the operator's."""
        before = getattr(self._acting, "user", None)
        self._acting.user = user
        try:
            yield
        finally:
            self._acting.user = before

    def call(self, *words, **options) -> Call:
        """Does what `run` does, and records it."""
        call = self.run(*words, **options)
        self.note(Detour(asdict(call)) if self.is_on_detour else call)
        return call

    def run(self, *words, subject=None, read=None, kill_after_s=None, bucket=None) -> Call:
        """Runs `sluice` as a client. With `read`, it is given `-o`, and the folder is digested.

        With a `bucket`, the output goes there, and is copied to that folder if it is marked whole.
        """
        words = [*map(str, words), "--json"]
        output = self.folder / self.unique("call") / "output"
        if read:
            output.parent.mkdir()
            words += ["-o", bucket.url(output) if bucket else str(output)]
        if user := getattr(self._acting, "user", None):
            words += ["--credential", str(self.credentials / f"client-{user}.pem")]
        limit = [
            "timeout",
            "--foreground",
            "--preserve-status",
            "-sKILL",
            kill_after_s or TIMEOUT_S,
        ]
        start = self.now()
        done = self.command("exec", "--", "env", f"SLUICE_LOG=error,openraft=off,{AHEAD}=info", *limit, "sluice", *words, check=False)
        end = self.now()
        status = None if done.returncode in KILLED else done.returncode
        overdue = status is None and not kill_after_s
        lines = done.stderr.splitlines(keepends=True)
        stderr = "".join(line for line in lines if AHEAD not in line)
        call = Call(words, start, end, status, overdue, parse(done.stdout), stderr[-2000:])
        call.ahead = "".join(line.partition(AHEAD)[2] for line in lines)
        call.subject, call.user = subject, user
        if subject and call.get("job") and "--regions" not in words:
            self.jobs.setdefault(call.get("job"), subject)
        if bucket:
            bucket.take(output)
        if output.exists():
            try:
                call.digest = self.keep(read(output))
            except Exception as error:  # Whatever a wrong output does to its reader is a finding.
                call.digest = f"unreadable: {error!r}"
        if read:
            call.litter = [path.name for path in output.parent.iterdir() if path != output]
            shutil.rmtree(output.parent, ignore_errors=True)
        return call

    def insist(self, *words, is_recorded=True, **options) -> Call:
        """Repeats a call for as long as its exit status says that this may help."""
        deadline, once = self.now() + TIMEOUT_S, self.call if is_recorded else self.run
        while (call := once(*words, **options)).status in (3, 4) and self.now() < deadline:
            time.sleep(1)
        return call

    def wait_until(self, condition, every_s=0.5):
        """Returns whether it came true. If the cluster is to blame, the judge will see that too."""
        deadline = self.now() + TIMEOUT_S
        while not (is_true := condition()) and self.now() < deadline:
            time.sleep(every_s)
        return bool(is_true)

    def await_recovery(self, cause, lacks):
        """Waits until `lacks` names nothing, and records whether that came."""
        start, has_come = self.now(), self.wait_until(lambda: not lacks(), every_s=1)
        self.note(Recovery(cause, start, self.now(), [] if has_come else lacks() or ["it came too late"]))

    def all_up(self, role):
        nodes = self.call("nodes").get(role, [])
        return sum(node["up"] and not node.get("compute_only") for node in nodes) >= len(getattr(self, role))

    def keep(self, content):
        """Stores content under its digest, so that a wrong answer can be compared with `diff`."""
        digest = hashlib.sha256(content).hexdigest()[:16]
        (self.folder / "contents" / digest).write_bytes(content)
        return digest


def parse(stdout):
    try:
        reply = json.loads(stdout)
    except ValueError:
        return None
    return reply if isinstance(reply, dict) else None
