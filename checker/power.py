"""Cuts the power of a whole cluster and its client, on one machine, and sees what is left.

    python3 -m checker.power [--programs DIR] [--cuts N] [--seed N] [--cohorts]

Each node has a file system of its own on a loop device. What a node has written but not synced is
in the kernel's memory, and has not reached the device's file. So a copy of that file, made while
every process is stopped, is the disk as a cut would leave it. The nodes then start from the copies,
and must have all that any client was told. This needs root.

It cannot show a disk that reorders or tears writes. And since ext4 commits all changes to folders
with any one sync, it may miss a folder that was not synced.
"""

import argparse
import filecmp
import gzip
import itertools
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from random import Random

from . import cohort, pileup
from .lab import TIMEOUT_S, parse
from .nights import truth
from .owners import count_words
from .workloads import read_files, read_parts

NODES = [f"{role}-{number}" for role in ("scheduler", "worker") for number in (1, 2, 3)]
# The client's disk holds its output folders.
DISKS = [*NODES, "client"]


class PowerIsOff(Exception):
    pass


class Machines:
    """The nodes and the clients, which all lose their power at once."""

    def __init__(self, program, folder):
        self.program, self.folder = program, folder
        self.processes, self.is_on, self.switching = [], False, threading.Lock()
        shape = "--schedulers 3 --workers 3 --threads 1 --memory 128MiB".split()
        run(program, "cluster", "up", "--dir", folder / "cluster", *shape)
        # Only the settings and the credentials are wanted.
        for node in json.loads((folder / "cluster/sluice-cluster.json").read_text())["nodes"]:
            os.kill(node["process"]["pid"], signal.SIGKILL)
            wait_for(lambda: states(node["process"]["pid"]) <= {"Z"}, "a node is dead")
        for disk in DISKS:
            run("rm", "-rf", self.disk(disk))
            (folder / disk).mkdir()
            self.disk(disk).symlink_to(folder / disk / "data")
            make_image(self.image(disk))

    def disk(self, name):
        return self.folder / "cluster" / name

    def image(self, name):
        return self.folder / f"{name}.img"

    def switch_on(self):
        for disk in DISKS:
            # The journal is committed only when someone syncs.
            run("mount", "-o", "loop,commit=3600", self.image(disk), self.folder / disk)
            (self.folder / disk / "data").mkdir(exist_ok=True)
            run("sync", "--file-system", self.folder / disk)
        self.is_on = True
        for node in NODES:
            with open(self.folder / "cluster" / f"{node}.log", "a") as log:
                settings = self.folder / "cluster" / f"{node}.toml"
                self.start(node.split("-")[0], "--config", settings, stdout=log, stderr=log)

    def start(self, *words, **streams):
        with self.switching:
            if not self.is_on:
                raise PowerIsOff
            command = [self.program, *map(str, words)]
            self.processes.append(subprocess.Popen(command, stdin=subprocess.DEVNULL, **streams))
            return self.processes[-1]

    def sluice(self, *words):
        """Returns the reply of a command, which must succeed unless the power fails first."""
        words = [
            *words,
            "--json",
            f"--cluster={self.folder / 'cluster'}",
            f"--timeout={TIMEOUT_S}s",
        ]
        process = self.start(*words, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        printed, said = process.communicate(timeout=2 * TIMEOUT_S)
        if process.returncode != 0 and not self.is_on:
            raise PowerIsOff
        assert process.returncode == 0, f"{words} exited with {process.returncode}: {said.decode()}"
        return parse(printed)

    def cut(self):
        with self.switching:
            self.is_on = False
        stopped = [pid for it in self.processes if it.poll() is None for pid in stop(it.pid)]
        for disk in DISKS:
            (self.folder / disk / "unsynced").write_text("this must be lost")
            keep_what_was_synced(self.image(disk))
        for pid in stopped:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        for process in self.processes:
            process.wait()
        self.processes = []
        for disk in DISKS:
            run("umount", "--lazy", self.folder / disk)

    def lost_what_was_not_synced(self):
        files = [self.folder / disk / "unsynced" for disk in DISKS]
        return any(not file.exists() or not file.read_bytes() for file in files)


def run(*command):
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def make_image(image: Path) -> None:
    run("truncate", "--size=96M", image)
    run("mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0", image)


def keep_what_was_synced(image: Path) -> None:
    """Puts a copy in the place of a mounted image, which its next mount will use."""
    copy = image.with_suffix(".copy")
    # If the kernel wrote back meanwhile, the copy is of no single moment.
    while True:
        run("cp", "--sparse=always", image, copy)
        filecmp.clear_cache()
        if filecmp.cmp(image, copy, shallow=False):
            break
    copy.replace(image)


def wait_for(condition, what):
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"waited in vain until {what}"
        time.sleep(0.002)


def of_each_thread(pid, name):
    found = []
    with suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with suppress(OSError):
                found.append(Path(f"/proc/{pid}/task/{thread}/{name}").read_text())
    return found


def states(pid):
    return {stat.rpartition(")")[2].split()[0] for stat in of_each_thread(pid, "stat")}


def stop(pid):
    """Stops a process and its descendants, and returns them once none is in the middle of a write."""
    with suppress(ProcessLookupError):
        os.kill(pid, signal.SIGSTOP)
    wait_for(lambda: states(pid) <= {"T", "Z"}, "a process has stopped")
    children = " ".join(of_each_thread(pid, "children")).split()
    return [pid, *(descendant for child in children for descendant in stop(int(child)))]


class Client:
    """Uploads, edits, counts and removes. Whatever it was told is checked after each cut."""

    def __init__(self, machines, name, random, confirmed):
        self.machines, self.name, self.random, self.confirmed = machines, name, random, confirmed
        # The contents that each data set may have, where None is that it does not exist.
        self.datasets, self.outputs, self.folders, self.unfinished = {}, {}, {}, {}
        self.names = (f"{name}-{number}" for number in itertools.count())

    def work(self):
        with suppress(PowerIsOff):
            while True:
                self.tell_one_story()

    def tell_one_story(self):
        name, sluice = next(self.names), self.machines.sluice
        files = [self.text(name, letter) for letter in "abc"]
        self.change(name, files[:2], "put", name, *files[:2], "--block-size=64kB")
        self.change(name, files[1:], "add", name, files[2], "--remove=a")
        job = sluice("submit", "wordcount", f"data:{name}", "--reducers=2")["job"]
        self.unfinished[job] = count_words(files[1:])
        self.confirmed("submit")
        sluice("wait", job)
        self.outputs[job] = self.unfinished.pop(job)
        self.confirmed("commit")
        folder = self.machines.disk("client") / name
        self.folders[folder] = [None, self.outputs[job]]
        sluice("fetch", job, "-o", folder, *["--download"] * (self.random.random() < 0.5))
        self.folders[folder] = [self.outputs[job]]
        self.confirmed("fetch")
        if self.random.random() < 0.5:
            self.change(name, None, "rm", name)

    def change(self, name, files, *words):
        content = files and read_files(files)
        self.datasets[name] = [*self.datasets.get(name, [None]), content]
        self.machines.sluice("data", *words)
        self.datasets[name] = [content]
        self.confirmed(words[0])

    def text(self, name, letter):
        file = self.machines.folder / "input" / name / letter
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text("".join(self.random.choices("abcd \n", k=50_000)) + "\n")
        return file

    def check(self):
        sluice = self.machines.sluice
        for folder, allowed in self.folders.items():
            found = read_parts(folder) if folder.exists() else None
            assert found in allowed, f"the folder {folder.name} is lost, or is not whole"
            self.folders[folder] = [found]
        listed = {dataset["name"] for dataset in sluice("data", "ls")["datasets"]}
        for name, allowed in self.datasets.items():
            found = None
            if name in listed:
                found = self.read(lambda it: read_files(it.iterdir()), "data", "get", name)
            assert found in allowed, f"data:{name} is not as its client was told"
            self.datasets[name] = [found]
        for job, answer in self.outputs.items():
            assert f"job-{job}" in listed, f"the commit of job {job} is forgotten"
            assert self.read(read_parts, "fetch", job) == answer, f"job {job} has another output"
        for job, answer in self.unfinished.items():
            assert self.read(read_parts, "wait", job) == answer, f"job {job} gave a wrong answer"
        self.outputs, self.unfinished = self.outputs | self.unfinished, {}

    def read(self, reader, *words):
        with tempfile.TemporaryDirectory(dir=self.machines.folder) as scratch:
            self.machines.sluice(*words, "-o", Path(scratch) / "out")
            return reader(Path(scratch) / "out")


class Biobank(Client):
    """Keeps one data set of reads, and counts it on a cohort store after each edit."""

    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self.input = self.machines.folder / "input" / self.name
        self.genome, self.lanes = truth.make_lanes(self.input, self.random)
        self.truth = truth.Truth(truth.count_lanes(self.input))
        # The lane of each sample, which has one file. There are two such lists while an edit's outcome is unknown.
        self.allowed: list[dict[str, str]] = [{}]

    def tell_one_story(self) -> None:
        (had,), sample, sluice = self.allowed, next(self.names), self.machines.sluice
        lane, file = self.random.choice(sorted(self.lanes.keys() - set(had.values()))), self.input / f"{sample}.bam"
        cohort.write_bam(file, self.genome, cohort.in_order([(sample, read) for read in self.lanes[lane]], self.genome))
        gone = self.random.sample(sorted(had), len(had) > 5)
        has = {name: had[name] for name in had if name not in gone} | {sample: lane}
        self.allowed = [had, has]
        sluice("data", "add" if had else "put", self.name, file, *(f"--remove={name}.bam" for name in gone))
        self.allowed = [has]
        self.confirmed("edit")
        words = ["--reference", self.input / "reference.fa", "--deliver=changes", "--since=none", f"data:{self.name}"]
        job = sluice("submit", "variants", *words)["job"]
        self.unfinished[job] = self.truth.digest({name: frozenset([has[name]]) for name in has}, truth.Options())
        sluice("wait", job)
        self.outputs[job] = self.unfinished.pop(job)
        self.confirmed("version")
        while len(self.outputs) > 4:
            del self.outputs[oldest := min(self.outputs)]
            sluice("data", "rm", f"job-{oldest}")

    def check(self) -> None:
        def digest(folder: Path) -> str:
            text = gzip.decompress((folder / "variants.vcf.gz").read_bytes()).decode()
            return truth.digest_of(pileup.table_of_vcf(text))

        sluice = self.machines.sluice
        is_listed = self.name in {dataset["name"] for dataset in sluice("data", "ls")["datasets"]}
        files = sluice("data", "ls", self.name)["files"] if is_listed else []
        self.allowed = [has for has in self.allowed if has.keys() == {Path(file["name"]).stem for file in files}]
        assert self.allowed, f"data:{self.name} is not as its client was told"
        for job in self.unfinished:
            sluice("wait", job)
        self.outputs, self.unfinished = self.outputs | self.unfinished, {}
        for job, answer in self.outputs.items():
            assert self.read(digest, "fetch", job) == answer, f"the version of job {job} is not what samtools counts"


def check(options, folder):
    machines = Machines(options.programs.resolve() / "sluice", folder)
    told, is_due, moment, losses = [], threading.Event(), None, 0

    def confirmed(what):
        told.append(what)
        if what == moment:
            is_due.set()

    names = [f"client{number}" for number in range(3)]
    clients = [Client(machines, it, Random(f"{options.seed} {it}"), confirmed) for it in names]
    # Each cut comes just after a client was told one of these, and at any point of the others' work.
    moments = ["fetch", "put", "commit", "add", "submit", "rm"]
    if options.cohorts:
        clients += [Biobank(machines, it, Random(f"{options.seed} {it}"), confirmed) for it in ("bank0", "bank1")]
        moments += ["version", "edit", "version"]
    machines.switch_on()
    with ThreadPoolExecutor(len(clients)) as pool:
        try:
            for moment in itertools.islice(itertools.cycle(moments), options.cuts):
                is_due.clear()
                working = [pool.submit(client.work) for client in clients]
                wait_for(lambda: is_due.is_set() or any(it.done() for it in working), moment)
                machines.cut()
                for work in working:
                    work.result()
                machines.switch_on()
                losses += machines.lost_what_was_not_synced()
                list(pool.map(lambda client: client.check(), clients))
        finally:
            if machines.is_on:
                machines.cut()
    for node in NODES:
        assert (
            "panicked" not in (folder / "cluster" / f"{node}.log").read_text()
        ), f"{node} panicked"
    assert losses, "no cut lost even a file that was not synced, so they show nothing"
    print(json.dumps({"cuts": options.cuts, "confirmations": len(told)}))


def main():
    parser = argparse.ArgumentParser("python3 -m checker.power")
    parser.add_argument("--programs", type=Path, default=Path("target/release"))
    parser.add_argument("--cuts", type=int, default=6)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cohorts", action="store_true", help="also nights on two cohort stores")
    options = parser.parse_args()
    if os.getpid() != 1:
        # However this ends, the kernel then ends its processes, and frees its mounts and devices.
        alone = "unshare --mount --pid --fork --kill-child --mount-proc".split()
        os.execvp(alone[0], [*alone, sys.executable, "-m", __spec__.name, *sys.argv[1:]])
    for name in "SLUICE_CLUSTER", "SLUICE_CREDENTIAL":
        os.environ.pop(name, None)
    folder = Path(tempfile.mkdtemp(prefix="power-"))
    try:
        check(options, folder)
    except BaseException:
        print(f"The disks and the nodes' logs are in {folder}", file=sys.stderr)
        raise
    run("rm", "-r", folder)


if __name__ == "__main__":
    main()
