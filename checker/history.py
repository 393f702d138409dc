"""Takes all schedulers back to an earlier time, and then forward again.

Their state is remembered in the middle of the load, as a backup or as copies of their folders. Once
the load has ended they go back to it for a *detour*, in which clients read what it knows, cancel
the jobs that it takes for unfinished, and make new data. Then they get their latest state again,
and the audit shows whether the detour has destroyed anything.
"""

import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from . import clients
from .judge import ENDS
from .record import Expiry, Fault, Memory

# Workers delete the blobs that nobody claims after 30 s.
SWEEP_S = 40


class Rollback:
    def __init__(self, lab):
        self.lab = lab

    def remember(self):
        self.lab.had_total_outage = True
        start = self.lab.now()
        self.save("earlier")
        self.lab.note(Memory(start))

    def save(self, name):
        self.each("kill")
        for node in self.lab.schedulers:
            shutil.copytree(self.disk(node), self.lab.folder / name / node)
        self.each("restart")

    def go_to(self, name):
        self.lab.has_gone_back = True
        self.each("wipe")
        for node in self.lab.schedulers:
            shutil.copytree(self.lab.folder / name / node, self.disk(node), dirs_exist_ok=True)
        self.each("restart")

    def each(self, fault):
        for node in self.lab.schedulers:
            self.lab.fault(fault, node)

    def disk(self, node):
        return self.lab.node_folder(node) / "disk"


class Restore(Rollback):
    def save(self, name):
        self.lab.insist("admin", "backup", self.lab.folder / name)

    def go_to(self, name):
        """The lab cannot give a scheduler `--restore` only once, so this starts them by hand."""
        lab = self.lab
        lab.has_gone_back = True
        self.each("wipe")
        ids = range(1, len(lab.schedulers) + 1)
        flags = ["--peers=" + ",".join(f"{id}=10.1.0.{id}:7400" for id in ids)]
        flags += [f"--restore={lab.folder / name}", *lab.scheduler_flags]
        started = []
        for id, node in zip(ids, lab.schedulers):
            own = [
                f"--id={id}",
                f"--dir={self.disk(node)}",
                f"--credential={lab.credentials / node}.pem",
            ]
            on_node = [lab.program, "exec", "--dir", lab.folder / "lab", "--node", node, "--"]
            with open(lab.node_folder(node) / "log", "a") as log:
                command = [*on_node, "sluice", "scheduler", *own, *flags]
                started.append(subprocess.Popen(command, stdout=log, stderr=log))
        lab.wait_until(lambda: lab.all_up("schedulers"))
        lab.note(Fault(["restore", name], lab.now(), hit=True))
        self.each("kill")
        for process in started:
            process.wait()
        self.each("restart")


def detour(lab, way, random, jobs, grant):
    """The `grant`, if any, is older than the state that they go back to, and is withdrawn only now."""
    is_withdrawn = grant and grant.withdraw()
    way.save("latest")
    kept = {dataset["name"] for dataset in lab.insist("data", "ls").get("datasets", [])}
    lab.is_on_detour = True
    way.go_to("earlier")
    if is_withdrawn:
        grant.try_to_read()
    for job in lab.insist("jobs").get("jobs", []):
        if job["state"] not in ENDS and random.random() < 0.7:
            time.sleep(random.uniform(0, 2))
            lab.insist("cancel", job["job"])
    lab.wait_until(lambda: lab.all_up("workers"))
    began = lab.now()
    workload = next(it for it in jobs if it.name == "wordcount")
    if name := clients.upload(lab, random, workload):
        job = ["wordcount", f"data:{name}", "--token", lab.unique("token")]
        lab.insist("run", *job, **workload.fetching)
    time.sleep(max(began + SWEEP_S - lab.now(), 0))
    # The others were removed since, and have no copies.
    known = [
        it["name"] for it in lab.insist("data", "ls").get("datasets", []) if it["name"] in kept
    ]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda name: clients.read_back(lab, jobs, name), known))
    way.go_to("latest")
    lab.is_on_detour = False


def expire_and_restore(lab, random, workload):
    """Lets every output expire, and restores a backup that has them. The audit reads them back."""

    def outputs():
        listing = lab.insist("data", "ls", is_recorded=False).get("datasets", [])
        return {dataset["name"] for dataset in listing if dataset["name"].startswith("job-")}

    def stored(kind):
        return {name for names in lab.blobs(kind).values() for name in names}

    # The load may have left no output.
    lab.insist("run", *workload.job, "data:cohort", "--token", lab.unique("token"), **workload.fetching)
    way, before, blobs = Restore(lab), outputs(), stored("blobs") - stored("trash")
    way.save("before-expiry")
    lab.insist("admin", "keep-outputs", "1s")
    lab.wait_until(lambda: not before or (not outputs() and blobs & stored("trash")))
    lab.note(Expiry(sorted(before - outputs()), sorted(blobs & stored("trash"))))
    # The other workers need a moment, and a trash must outlast its worker.
    time.sleep(2)
    for worker in random.sample(lab.workers, len(lab.workers) // 2):
        lab.fault("restart", worker)
    way.go_to("before-expiry")


WAYS = {"rollback": Rollback, "restore": Restore}
