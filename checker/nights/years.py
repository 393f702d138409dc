"""What a site meets over the years: lost and retired machines, dead and late disks, expiries, restores and mix-ups.

Each is a *chapter*, which begins and ends with a whole cluster. Most of it passes under a load that never rests.
"""

import shutil
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from random import Random
from typing import NamedTuple

from .. import faults
from ..history import Restore, Rollback
from ..lab import Lab
from ..record import Expiry, Fault, Restoration
from ..recorder import leader
from .clients import GUEST, Cohort, Step, datasets, pending_erasures, read_all
from .old_cohort import Files, OldCohort
from .registry import Registry


class Backup(NamedTuple):
    name: str
    start: float
    files: dict[str, Files]
    way: Rollback


class PausedRollback(Rollback):
    """Copies the schedulers' folders without a restart.

    A restart skips a random number of job ids, so the lost jobs could have higher ones than those after the rollback.
    The judge takes ids for the order of the jobs.
    """

    def save(self, name: str) -> None:
        self.each("pause")
        for node in self.lab.schedulers:
            shutil.copytree(self.disk(node), self.lab.folder / name / node)
        self.each("resume")


class Years:
    def __init__(self, lab: Lab, cohorts: list[OldCohort], random: Random) -> None:
        self.lab, self.cohorts, self.random = lab, cohorts, random

    def play(self, names: list[str]) -> None:
        self.make_whole()
        for name in self.random.sample(names, len(names)):
            self.lab.note(Fault(["chapter", name], self.lab.now(), True))
            for cohort in self.cohorts:
                cohort.add_adopted(self.random)
                cohort.pinned = {cohort.plain_night(tells_changes=False).job, *(one.job for one in cohort.kept()[:1])}
            CHAPTERS[name](self)
            self.make_whole()
            read_all(self.lab, self.cohorts)

    @contextmanager
    def steady_load(self, edit: Callable[[OldCohort, Random], None] = OldCohort.edit) -> Iterator[None]:
        lab, is_over = self.lab, threading.Event()

        def repeat(step: Step, gap_s: float, random: Random) -> None:
            while not is_over.wait(random.uniform(gap_s / 4, gap_s)):
                step(random)

        def edit_alone(cohort: OldCohort, random: Random) -> None:
            with cohort.editing:
                edit(cohort, random)

        actors: list[tuple[Step, float]] = [
            (lambda random: random.choice([faults.kill, faults.pause])(lab, random, leader(lab)), 40),
            (lambda random: faults.pause(lab, random, random.choice(lab.workers)), 20),
        ]
        for cohort in self.cohorts:
            actors += [(partial(edit_alone, cohort), 3), (cohort.prune, 3), (cohort.browse, 1), *[(cohort.ask, 0.2)] * 2]
            actors += [(partial(cohort.random_night, user=cohort.owner), 0.2)]
            actors += [(partial(cohort.random_night, user=cohort.reader), 2)]
        with ThreadPoolExecutor(len(actors)) as pool:
            running = [pool.submit(repeat, *actor, Random(self.random.random())) for actor in actors]
            try:
                yield
            finally:
                is_over.set()
        for actor in running:
            actor.result()

    def status_of(self, worker: str) -> dict:
        return next((node for node in self.lab.insist("nodes").get("workers", []) if node["name"] == worker), {})

    def outputs(self) -> list[str]:
        return [dataset["name"] for dataset in datasets(self.lab) if dataset["name"].startswith("job-")]

    def short_of_copies(self, of_stores: bool = True) -> list[str]:
        """New outputs keep coming, so only the pinned ones need their third copies. Adopted files are sought on the disks."""
        pinned, lacks = {f"job-{job}" for cohort in self.cohorts for job in cohort.pinned}, []
        for dataset in datasets(self.lab):
            wanted = dataset["wanted_copies"] if dataset["name"] in pinned else 2
            if (copies := min(part["copies"] for part in [dataset, *dataset["stores"] * of_stores])) < wanted:
                lacks.append(f"{dataset['name']} has {copies} of {wanted} copies")
        starts = {worker: file_starts(self.lab.node_folder(worker)) for worker in self.lab.workers}
        for cohort in self.cohorts:
            for file, folder in cohort.own_copies().items():
                mark = start_of(self.lab.folder / "input" / folder / file)[1000:1100]
                if len(racks := {self.lab.racks[worker] for worker in starts if mark in starts[worker]}) < 2:
                    lacks.append(f"{file} of {cohort.name} lies only in {sorted(racks)}")
        return lacks

    def make_whole(self, with_stores: bool = True) -> None:
        self.lab.wait_until(lambda: self.lab.all_up("workers"))
        for cohort in self.cohorts:
            cohort.avoided = set()
            cohort.put_back()
        self.lab.await_recovery("the return of all workers", partial(self.short_of_copies, with_stores))

    def lose_two(self, first_loss: Callable[["Years", str], None]) -> None:
        """Both holders of an adopted file are lost in turn. Then every output and every file is read."""
        lab, cohort = self.lab, self.random.choice(self.cohorts)
        first, second = self.random.sample(cohort.holders[self.random.choice(sorted(cohort.own_copies().items()))], 2)
        for cohort in self.cohorts:
            cohort.avoided = {first, second}
        with self.steady_load():
            time.sleep(self.random.uniform(1, 4))
            first_loss(self, first)
            lab.fault("destroy", second)
            read_all(lab, self.cohorts)
        for cohort in self.cohorts:
            cohort.recount()
        for dead in filter(Path.is_file, lab.node_folder(first).glob("disk/mount-*")):
            dead.unlink()
        for worker in first, second:
            lab.fault("restart", worker)
        lab.wait_until(lambda: lab.all_up("workers"))
        lab.insist("admin", "undrain", first)

    def destroy(self, worker: str) -> None:
        self.lab.fault("destroy", worker)
        self.lab.await_recovery(
            f"the loss of {worker}",
            lambda: ["it is shown as up"] if self.status_of(worker).get("up") else self.short_of_copies(),
        )

    def retire(self, worker: str) -> None:
        """Nothing but the word `drained` is waited for."""
        self.lab.insist("admin", "drain", worker)
        self.lab.await_recovery(f"the drain of {worker}", lambda: ["it is not drained"] * (not self.status_of(worker).get("drained")))
        self.lab.fault("destroy", worker)

    def retire_and_forget(self, worker: str) -> None:
        self.retire(worker)
        self.lab.wait_until(lambda: self.lab.insist("admin", "forget", worker).status == 0)

    def kill_disks(self, worker: str) -> None:
        """Its adopted files vanish under it, and one or all of its own disks."""
        mounts = sorted(self.lab.node_folder(worker).glob("disk/mount-*"))
        inputs = sorted(self.lab.node_folder(worker).glob("input/*"))
        for place in unmount(self.lab, self.random.choice([mounts, mounts[:1], mounts[-1:]]), inputs).values():
            shutil.rmtree(place, ignore_errors=True)
        self.lab.await_recovery(
            f"the death of disks of {worker}",
            lambda: self.short_of_copies() if self.status_of(worker).get("failed_disks") else ["none is shown as failed"],
        )

    def replace_disk(self, worker: str) -> None:
        """It is back at once, without its adopted files and with one disk empty."""
        folder = self.lab.node_folder(worker)
        self.lab.fault("kill", worker)
        for place in [self.random.choice(sorted(folder.glob("disk/mount-*"))), *folder.glob("input/*")]:
            shutil.rmtree(place)
        self.lab.wait_until(lambda: not self.status_of(worker).get("up"), every_s=0.1)
        self.lab.fault("restart", worker)
        self.lab.await_recovery(f"the new disk of {worker}", self.short_of_copies)

    def mount_late(self) -> None:
        """All workers start without one disk, and some without their adopted files. The nights do not wait for the operator."""
        lab, random = self.lab, self.random
        for cohort in self.cohorts:
            cohort.add_adopted(random)
        self.each_worker("kill")
        mounts = [random.choice(sorted(lab.node_folder(worker).glob("disk/mount-*"))) for worker in lab.workers]
        inputs = [place for worker in random.sample(lab.workers, 4) for place in lab.node_folder(worker).glob("input/*")]
        hidden = unmount(lab, mounts, inputs)
        self.each_worker("restart")
        with ThreadPoolExecutor() as pool:
            nights = [pool.submit(cohort.plain_night, random.random() < 0.7) for cohort in self.cohorts]
            # After 30 s a night gives a batch up.
            time.sleep(random.choice([5, 15, 40]))
            self.each_worker("kill")
            for place, away in hidden.items():
                place.unlink(missing_ok=True)
                away.rename(place)
            self.each_worker("restart")
        for night in nights:
            night.result()

    def each_worker(self, fault: str) -> None:
        for rack in sorted(set(self.lab.racks.values())):
            self.lab.fault(fault, rack)

    def back_up(self, way: type[Rollback] = Restore) -> Backup:
        with ExitStack() as editors:
            for cohort in self.cohorts:
                editors.enter_context(cohort.editing)
            files = {one.name: one.files for one in self.cohorts}
            backup = Backup(self.lab.unique("backup"), self.lab.now(), files, way(self.lab))
            backup.way.save(backup.name)
        return backup

    def restore(self, backup: Backup) -> set[int]:
        """Reads each output that it has and that nobody has removed. Returns its committed jobs."""
        lab, start = self.lab, self.lab.now()
        backup.way.go_to(backup.name)
        lab.wait_until(lambda: lab.all_up("workers"))
        jobs = {job["job"] for job in lab.insist("jobs").get("jobs", []) if job["state"] == "committed"}
        files = {cohort.name: cohort.listed_files() for cohort in self.cohorts}
        lab.note(Restoration(backup.start, start, sorted(jobs), self.outputs(), files))
        read_all(lab, self.cohorts, among=jobs)
        return jobs

    def carry_on_from(self, backup: Backup, registry: Registry | None = None) -> None:
        """Restores it, and repeats the removals and the shares that it undoes."""
        lab, jobs = self.lab, self.restore(backup)
        outputs = self.outputs()
        for cohort in self.cohorts:
            for job in sorted(job for job in cohort.removed if f"job-{job}" in outputs):
                cohort.remove(job)
            cohort.removed |= {night.job for night in cohort.nights} - jobs
            for job in sorted(cohort.open_to_the_guest - cohort.removed):
                lab.insist("share", f"job-{job}", GUEST)
            cohort.go_back_to(backup.files[cohort.name], self.random)
        with self.steady_load():
            time.sleep(self.random.uniform(3, 8))
            if registry:
                registry.go_back()
                registry.play(4)
        self.purge()
        if registry:
            registry.close()

    def purge(self) -> None:
        """Until then a store counts the batches that it keeps only for a newer backup, and those may be lost."""
        self.make_whole(with_stores=False)
        self.lab.insist("admin", "purge")
        self.lab.await_recovery("a purge", self.short_of_copies)

    def age_a_backup(self) -> Backup:
        """It is taken under load. Edits, merges, a move of ranges and an erasure follow."""
        with self.steady_load(OldCohort.edit_but_readmit_nobody):
            time.sleep(self.random.uniform(2, 5))
            backup = self.back_up()
            faults.drain(self.lab, self.random, self.random.choice(self.lab.workers))
            time.sleep(self.random.uniform(2, 8))
        for cohort in self.cohorts:
            cohort.erase_a_newcomer(self.random)
        self.lab.await_recovery("a withdrawal", partial(pending_erasures, self.lab, ["files_to_erase"]))
        return backup

    def go_back(self) -> None:
        self.carry_on_from(self.age_a_backup())

    def go_back_and_forth(self) -> None:
        older, newer = self.age_a_backup(), self.back_up()
        self.restore(older)
        # Workers give up the blobs that nobody claims after 30 s.
        time.sleep(self.random.choice([0, 12, 35]))
        self.restore(newer)
        self.purge()

    def expire(self) -> None:
        """Some or all outputs expire, the nights go on, and a backup brings those outputs back."""
        # The expiry of a withdrawn person's last output erases her, and so is final.
        for cohort in self.cohorts:
            cohort.remove_outputs_of(cohort.withdrawn)
            for job in [night.job for night in cohort.kept() if night.job in cohort.with_withdrawn]:
                cohort.remove(job)
        with self.steady_load(Cohort.edit):
            time.sleep(self.random.uniform(3, 8))
            registry = self.new_registry()
            registry.play(6)
            registry.remove_outputs_of_the_withdrawn()
            newcomer = registry.count_a_newcomer()
        lab, before, backup = self.lab, set(self.outputs()), self.back_up()
        registry.note_backup()
        age_s = self.random.choice([1, 10])
        lab.insist("admin", "keep-outputs", f"{age_s}s")
        self.lab.await_recovery("keep-outputs", lambda: ["no output has expired"] * (before <= set(self.outputs())))
        lab.insist("admin", "keep-outputs", "forever")
        expired = before - set(self.outputs())
        lab.note(Expiry(sorted(expired), [], lab.now(), age_s))
        for cohort in self.cohorts:
            cohort.expired = {int(name.removeprefix("job-")) for name in expired}
        with self.steady_load(OldCohort.add_adopted):
            time.sleep(self.random.uniform(5, 15))
            registry.note_expiry(expired)
            registry.erase(newcomer)
            registry.play(2)
        for cohort in self.cohorts:
            cohort.expired = set()
        self.carry_on_from(backup, registry)

    def new_registry(self) -> Registry:
        return Registry(self.lab, self.cohorts[0].genome, self.cohorts[0].lanes, Random(self.random.random()))

    def lose_relabels(self, way: type[Rollback]) -> None:
        """The schedulers go back behind a registry's sheets, relabels and withdrawals."""
        with self.steady_load(OldCohort.edit_but_readmit_nobody):
            registry = self.new_registry()
            registry.play(6)
        # No job runs now, so that a rollback has none to run again.
        backup = self.back_up(way)
        registry.note_backup()
        with self.steady_load(OldCohort.edit_but_readmit_nobody):
            registry.withdraw_after_a_relabel()
            registry.play(5)
        self.carry_on_from(backup, registry)

    def lose_declared_copies(self) -> None:
        with self.steady_load():
            registry = self.new_registry()
            registry.outlive_the_adopted_files()
            registry.close()

    def mix_up(self) -> None:
        for cohort in self.cohorts:
            cohort.withdraw_one_of_a_swapped_pair(self.random)


CHAPTERS: dict[str, Callable[[Years], None]] = {
    "second-loss": lambda years: years.lose_two(Years.destroy),
    "retirement": lambda years: years.lose_two(years.random.choice([Years.retire, Years.retire_and_forget])),
    "dead-disk": lambda years: years.lose_two(Years.kill_disks),
    "new-disk": lambda years: years.lose_two(Years.replace_disk),
    "late-disks": Years.mount_late,
    "restore": Years.go_back,
    "two-restores": Years.go_back_and_forth,
    "expiry": Years.expire,
    "mix-up": Years.mix_up,
    "relabels-restored": lambda years: years.lose_relabels(Restore),
    "relabels-rolled-back": lambda years: years.lose_relabels(PausedRollback),
    "declared-copies": Years.lose_declared_copies,
}


def unmount(lab: Lab, mounts: list[Path], inputs: list[Path]) -> dict[Path, Path]:
    """Moves these folders away, and returns where each has gone."""
    hidden = {place: place.rename(lab.folder / lab.unique("unmounted")) for place in inputs}
    for mount in mounts:
        hidden[mount] = mount.rename(lab.folder / lab.unique("unmounted"))
        # Nothing can be made below a file.
        mount.touch()
    return hidden


def start_of(file: Path) -> bytes:
    with suppress(OSError), file.open("rb") as opened:
        return opened.read(4096)
    return b""


def file_starts(node: Path) -> bytes:
    """Of a worker's adopted files and blobs."""
    places = [*node.glob("input/*"), *node.glob("disk/mount-*/sluice/blobs")]
    return b"".join(start_of(file) for place in places for file in place.glob("*"))
