"""Runs the cohorts' clients while nodes and racks fail. Then it destroys a rack, and has samples erased."""

import itertools
import subprocess
import time
from argparse import Namespace
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from random import Random

from .. import faults
from ..judge import ENDS
from ..lab import Lab
from ..record import Disks, Erasure, Setup
from ..recorder import RACKS, collect, leader
from ..stories import DOOMED_RACK
from . import truth
from .clients import GUEST, SAMPLE_NAME, Cohort, fetch

# Stores are filled, merged and erased only in idle time. So the clients rest for a part of each period, and the faults do not.
PERIOD_S, REST_S = 22, 7
# How long the workers may take to delete what the status no longer shows.
DELETION_S = 45

Step = Callable[[Random], None]


def record(options: Namespace) -> None:
    options.folder.mkdir(parents=True)
    random = Random(options.seed)
    genome, lanes = truth.make_lanes(options.folder / "input", random)
    lab = Lab(options.programs, options.folder, options.workers, 3)
    lab.racks = {worker: f"rack-{number * RACKS // options.workers}" for number, worker in enumerate(lab.workers)}
    lab.note(Setup(options.seed, options.slots, options.port_kbit * 125, 0, 0, racks=lab.racks))
    shape = [f"--workers={options.workers}", f"--threads={options.threads}", f"--racks={RACKS}"]
    switch = [f"--slots={options.slots}", f"--port-rate={options.port_kbit}kbit"]
    others = [f"--clients={5 * options.cohorts + 6}", "--keep-files", "--worker-flag=--allow-stream"]
    lab.command("up", *shape, *switch, *others)
    try:
        cohorts = [Cohort(lab, number, genome, lanes) for number in range(options.cohorts)]
        for user in [GUEST, *(user for cohort in cohorts for user in (cohort.owner, cohort.reader))]:
            issue = ["--cluster=", "credentials", "issue", lab.credentials, "--user", user]
            subprocess.run([options.programs / "sluice", *issue], check=True, capture_output=True)
        lab.insist("share", lab.folder / "input", "group:everyone")
        for number, cohort in enumerate(cohorts):
            cohort.change(random, cohort.new_files(*([cohort.new_sample()] for _ in range(8))), [])
            lab.insist("share", f"data:{cohort.name}", cohort.reader)
            # After a whole VCF the store fills in the background.
            cohort.plain_night(tells_changes=number % 2 == 1)
        load(lab, cohorts, options)
        lose_a_rack(lab, cohorts)
        erase(lab, cohorts, random)
        for dataset in datasets(lab):
            lab.insist("data", "rm", dataset["name"])
        lab.wait_until(lambda: lab.call("nodes").get("busy_slots") == 0 and not any(lab.blobs().values()))
        lab.note(Disks("emptied", lab.blobs()))
        lab.insist("jobs")
        collect(lab)
    finally:
        lab.command("down")


def load(lab: Lab, cohorts: list[Cohort], options: Namespace) -> None:
    began = lab.now()
    deadline = began + options.seconds

    def repeat(step: Step, gap_s: float, rests: bool, random: Random) -> None:
        while lab.now() < deadline:
            if not (rests and (lab.now() - began + REST_S / 2) % PERIOD_S < REST_S):
                step(random)
            time.sleep(min(random.uniform(gap_s / 4, gap_s), max(deadline - lab.now(), 0)))

    def deal(kinds: list[Callable], choose: Callable[[Random], str]) -> Step:
        deck = itertools.cycle(kinds)
        return lambda random: next(deck)(lab, random, choose(random))

    def whole_leader(_: Random) -> str:
        lab.wait_until(lambda: lab.all_up("schedulers"))
        return leader(lab)

    def wipe_after_a_commit(lab: Lab, random: Random, rack: str) -> None:
        cohort = random.choice(cohorts)
        before = len(cohort.nights)
        lab.wait_until(lambda: len(cohort.nights) > before or lab.now() > deadline, every_s=0.02)
        lab.fault("wipe", rack)
        for night in cohort.nights[-1:]:
            fetch(lab, night.job, [])
        lab.fault("restart", rack)

    doomed = [worker for worker, rack in lab.racks.items() if rack == DOOMED_RACK]
    on_the_leader = [faults.pause, restart_schedulers, faults.kill, faults.cut_off, faults.wipe, faults.kill_everything]
    on_workers = [faults.kill, faults.pause, faults.cut_off, drain, faults.cut_pair, faults.fill_disk]
    actors = [
        (deal(on_the_leader, whole_leader), 20, False),
        (deal(on_workers, lambda random: random.choice(lab.workers)), 4, False),
        (deal([faults.wipe, faults.roll_back], lambda random: random.choice(doomed)), 25, False),
        (deal(faults.ON_RACKS, lambda random: f"rack-{random.randrange(RACKS)}"), 30, False),
        (deal([wipe_after_a_commit], lambda _: DOOMED_RACK), 40, False),
    ]
    for cohort in cohorts:
        actors += [(cohort.edit, 3, True), (cohort.prune, 3, True), (cohort.browse, 1.5, True)]
        actors += [(partial(cohort.random_night, user=cohort.owner), 0.5, True)]
        actors += [(partial(cohort.random_night, user=cohort.reader), 2, True)]
    with ThreadPoolExecutor(len(actors)) as pool:
        randoms = (Random(f"{options.seed} {number}") for number in itertools.count())
        for running in [pool.submit(repeat, *actor, next(randoms)) for actor in actors]:
            running.result()


def restart_schedulers(lab: Lab, _random: Random, _leader: str) -> None:
    with faults.outage(lab, "no quorum", killed=lab.schedulers):
        pass


def drain(lab: Lab, random: Random, worker: str) -> None:
    """Makes the worker's ranges move."""
    lab.insist("admin", "drain", worker)
    time.sleep(random.uniform(1, 6))
    lab.insist("admin", "undrain", worker)


def datasets(lab: Lab) -> list[dict]:
    return lab.insist("data", "ls").get("datasets", [])


def read_all(lab: Lab, cohorts: list[Cohort]) -> None:
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda night: fetch(lab, night.job, []), [night for one in cohorts for night in one.kept()]))


def lose_a_rack(lab: Lab, cohorts: list[Cohort]) -> None:
    lab.wait_until(lambda: lab.all_up("workers"))
    lab.wait_until(lambda: all(job["state"] in ENDS for job in lab.insist("jobs").get("jobs", [])))
    # Three copies are in two racks at least. The count for a data set is no use, since some of its files are adopted.
    lab.wait_until(lambda: not any(map(lacks_copies, datasets(lab))), every_s=1)
    lab.fault("destroy", "rack-1")
    read_all(lab, cohorts)
    lab.fault("restart", "rack-1")
    lab.wait_until(lambda: lab.all_up("workers"))


def lacks_copies(dataset: dict) -> bool:
    parts = [dataset] if dataset["name"].startswith("job-") else dataset["stores"]
    return dataset["lacks_second_rack"] or any(part["copies"] < part["wanted_copies"] for part in parts)


def erase(lab: Lab, cohorts: list[Cohort], random: Random) -> None:
    """First a version stays, which must outlive the rewriting of its batches. Then everyone is withdrawn."""

    def withdrawn() -> set[str]:
        return {name for cohort in cohorts for name in cohort.ever_had - set(truth.samples_of(cohort.files, {}))}

    def pending() -> list[str]:
        stores = [store for dataset in datasets(lab) for store in dataset["stores"]]
        keys = ["former_files", "files_to_erase", "summary_to_erase", "workers_to_catch_up"]
        return [f"store {store['id']} has {key}: {store[key]}" for store in stores for key in keys if store[key]]

    def remove_outputs(spared: set[int], blobs: set[str]) -> None:
        before, away = len(traces(lab, withdrawn(), blobs)), random.choice(lab.workers)
        lab.fault("kill", away)
        for dataset in datasets(lab):
            if dataset["name"].startswith("job-") and int(dataset["name"][4:]) not in spared:
                lab.insist("data", "rm", dataset["name"])
        for cohort in cohorts:
            cohort.removed |= {night.job for night in cohort.nights} - spared
        time.sleep(random.uniform(1, 3))
        faults.kill(lab, random, leader(lab))
        lab.fault("restart", away)
        lab.wait_until(lambda: lab.all_up("workers") and not pending(), every_s=1)
        limit = lab.now() + DELETION_S
        while (left := traces(lab, withdrawn(), blobs)) and lab.now() < limit:
            time.sleep(2)
        lab.note(Erasure(sorted(withdrawn()), traces(lab, withdrawn(), blobs), pending(), before))

    for cohort in cohorts:
        # The first of these may name somebody as withdrawn.
        cohort.plain_night(tells_changes=True)
        cohort.plain_night(tells_changes=True)
    remove_outputs({night.job for cohort in cohorts for night in cohort.nights[-1:]}, set())
    read_all(lab, cohorts)

    # Not every blob has its samples' names in it. But all of these are made of samples that are now withdrawn.
    blobs = {blob for kind in ("blobs", "trash") for names in lab.blobs(kind).values() for blob in names}
    for cohort in cohorts:
        cohort.change(random, cohort.new_files([cohort.new_sample()]), list(cohort.files))
    remove_outputs(set(), blobs)


def traces(lab: Lab, samples: set[str], blobs: set[str]) -> list[str]:
    """The workers' files that name one of these samples, or are one of these blobs."""
    found = []
    for worker in lab.workers:
        disk = lab.node_folder(worker) / "disk"
        listing = subprocess.run(["find", disk, "-type", "f", "-printf", "%P\n"], capture_output=True, text=True)
        for name in listing.stdout.splitlines():
            with suppress(FileNotFoundError):
                named = samples & {match.decode() for match in SAMPLE_NAME.findall((disk / name).read_bytes())}
                if named or (disk / name).name.split("-")[0] in blobs:
                    found.append(" ".join([f"{worker}/{name}", *sorted(named)]))
    return found
