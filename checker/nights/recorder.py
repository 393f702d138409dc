"""Runs the cohorts' clients while nodes and racks fail. Then it destroys a rack, and has samples erased."""

import itertools
import subprocess
import time
from argparse import Namespace
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random
from threading import Timer

from .. import faults, hardware
from ..judge import ENDS
from ..lab import Lab
from ..record import Disks, Erasure, Setup
from ..recorder import RACKS, collect, leader
from ..stories import DOOMED_RACK
from . import truth
from .archive import Archive
from .clients import GUEST, Cohort, Step, datasets, fetch, pending_erasures, read_all
from .crowd import Crowd
from .mornings import MorningCohort
from .old_cohort import OldCohort
from .registry import REGISTRAR, Registry
from .traces import DELETION_S, packed_references, traces
from .years import Years

# Stores are filled, merged and erased only in idle time. So the clients rest for a part of each period, and the faults do not.
PERIOD_S, REST_S = 22, 7
EXTRAS = ["stacked-sums", "filters", "shared-storage", "late-holders", "handovers", "sweeps"]
EXTRAS += ["old-versions", "mates", "exports", "bad-files", "stops", "maintenance", "compute-only"]
EXTRAS += ["crowd", "stragglers"]


def record(options: Namespace) -> None:
    options.folder.mkdir(parents=True)
    random = Random(options.seed)
    genome, lanes = truth.make_lanes(options.folder / "input", random, "mates" in options.also)
    if {"stacked-sums", "old-versions"} & set(options.also):
        genome = truth.widen(options.folder / "input", genome, random)
    options.workers += RACKS * ("compute-only" in options.also)
    lab = Lab(options.programs, options.folder, options.workers, 3)
    lab.racks = {worker: f"rack-{number * RACKS // options.workers}" for number, worker in enumerate(lab.workers)}
    if "compute-only" in options.also:
        lab.spot_workers = list({rack: worker for worker, rack in lab.racks.items()}.values())
        lab.workers = [worker for worker in lab.workers if worker not in lab.spot_workers]
    lab.counting_flags = ["--count-mates-once"] * ("mates" in options.also)
    also = ["mornings"] * options.mornings + options.years + options.also
    lab.note(Setup(options.seed, options.slots, options.port_kbit * 125, 0, 0, also, lab.racks))
    has_archive = bool({"exports", "bad-files"} & set(options.also))
    has_crowd = "crowd" in options.also
    shape = [f"--workers={options.workers}", f"--threads={options.threads}", f"--racks={RACKS}"]
    switch = [f"--slots={options.slots}", f"--port-rate={options.port_kbit}kbit"]
    others = [f"--clients={(5 + 2 * options.mornings) * options.cohorts + 7 + has_archive + has_crowd}"]
    others += ["--keep-files", "--worker-flag=--allow-stream"]
    others += [f"--speeds={options.read_rates}", "--cache-blobs"] * bool(options.read_rates)
    others += ["--policy=sweeps"] * ("sweeps" in options.also)
    others += [f"--scheduler-flag=--expect-workers={len(lab.workers)}"] * bool(lab.spot_workers)
    others += hardware.prepare(lab, options)
    lab.scheduler_flags = [*switch, f"--expect-workers={len(lab.workers)}"]
    lab.scheduler_flags += [flag for flag in others if flag.startswith("--uplink-slots")]
    lab.command("up", *shape, *switch, *others)
    try:
        cohorts = [Cohort(lab, number, genome, lanes) for number in range(options.cohorts)]
        if options.mornings:
            alt_reads = truth.Truth(truth.count_lanes(options.folder / "input")).alt_reads
            seen = sorted(allele for reads in alt_reads.values() for allele in reads.elements())
            kind = OldCohort if options.years else MorningCohort
            cohorts = [kind(lab, number, genome, lanes, seen) for number in range(options.cohorts)]
        archives = [Archive(lab, len(cohorts), genome, lanes, [])] * has_archive
        archives += [Crowd(lab, len(cohorts) + 1, genome, lanes, [])] * has_crowd
        for cohort in with_mornings(cohorts + archives):
            cohort.also = options.also
        for worker in lab.workers:
            lab.insist("share", lab.node_folder(worker) / "input", "group:everyone")
        for user in [GUEST, REGISTRAR, *(user for cohort in cohorts + archives for user in (cohort.owner, cohort.reader))]:
            issue = ["--cluster=", "credentials", "issue", lab.credentials, "--user", user]
            subprocess.run([options.programs / "sluice", *issue], check=True, capture_output=True)
        lab.insist("share", lab.folder / "input", "group:everyone")
        for number, cohort in enumerate(cohorts):
            cohort.change(random, cohort.new_files(*([cohort.new_sample()] for _ in range(8))), [])
            lab.insist("share", f"data:{cohort.name}", cohort.reader)
            # After a whole VCF the store fills in the background.
            cohort.plain_night(tells_changes=number % 2 == 1)
        for archive in archives:
            archive.open(random)
        load(lab, cohorts, archives, options)
        if options.years:
            Years(lab, cohorts, random).play(options.years)
        lose_a_rack(lab, cohorts)
        if options.mornings:
            lose_another_rack(lab, cohorts)
        erase(lab, cohorts, random)
        for dataset in datasets(lab):
            lab.insist("data", "rm", dataset["name"])
        lab.wait_until(lambda: lab.call("nodes").get("busy_slots") == 0 and not any(lab.blobs().values()))
        lab.note(Disks("emptied", lab.blobs()))
        lab.insist("jobs")
        collect(lab)
    finally:
        lab.command("down")


def load(lab: Lab, cohorts: list[Cohort], archives: list[Archive], options: Namespace) -> None:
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

    def owners_night(cohort: Cohort, random: Random) -> None:
        if "shared-storage" not in options.also or random.random() > 0.15:
            return cohort.random_night(random, cohort.owner)
        # Every shared file is read again, while the rack that has hashed a third of them dies.
        loss = Timer(random.uniform(0, 0.2), faults.kill, [lab, Random(random.random()), f"rack-{random.randrange(RACKS)}"])
        loss.start()
        cohort.recount()
        loss.join()

    def keep_a_registry(random: Random) -> None:
        registry = Registry(lab, cohorts[0].genome, cohorts[0].lanes, random, has_lone_copies=True)
        repeat(lambda _: registry.play(1), 0.1, True, random)
        registry.close()

    def keep_an_archive(archive: Archive, random: Random) -> None:
        repeat(archive.play, 0.1, False, random)
        archive.close()

    def read_an_old_version(cohort: Cohort, random: Random) -> None:
        """Some versions are left unread for long enough to drop their sums."""
        versions = [night.job for night in cohort.kept() if night.tells_changes and night.options != "region"]
        cohort.pinned = set(versions[:4])
        if len(versions) > 4:
            fetch(lab, job := random.choice(versions[:3]), [])
            cohort.remove(job)

    doomed = [worker for worker in lab.workers if lab.racks[worker] == DOOMED_RACK]
    on_the_leader = [faults.pause, restart_schedulers, faults.kill, faults.cut_off, faults.wipe, faults.kill_everything]
    on_workers = [faults.kill, faults.pause, faults.cut_off, faults.drain, faults.cut_pair, faults.fill_disk]
    on_the_leader = [faults.lose_a_worker_and_then_the_leader] * 2 * options.mornings + on_the_leader
    if "handovers" in options.also:
        on_the_leader = [fault for other in on_the_leader for fault in (faults.terminate, faults.terminate, other)]
    on_the_doomed = [hardware.lose_a_disk] * 2 * (options.disks > 1) + [faults.wipe, faults.roll_back]
    actors = [
        (deal(on_the_leader, whole_leader), 10 if "handovers" in options.also else 20, False),
        (deal(on_workers, lambda random: random.choice(lab.workers)), 4, False),
        (deal(on_the_doomed, lambda random: random.choice(doomed)), 25, False),
        (deal(faults.ON_RACKS, lambda random: f"rack-{random.randrange(RACKS)}"), 30, False),
        (deal([wipe_after_a_commit], lambda _: DOOMED_RACK), 40, False),
    ]
    if "late-holders" in options.also:
        actors += [(deal([faults.pause, faults.lose_packets], lambda random: random.choice(lab.workers)), 1, False)]
    if "stragglers" in options.also:
        slowly = [faults.slow_link, faults.slow_syncs, faults.slow_reads]
        actors += [(deal(slowly, lambda random: random.choice(lab.workers)), 1, False)]
    if "stops" in options.also:
        actors += [(deal([faults.stop], lambda random: random.choice(lab.workers)), 2, False)]
    if "maintenance" in options.also:
        places = [*lab.workers, *sorted(set(lab.racks.values())) * 2]
        actors += [(deal([faults.maintain], lambda random: random.choice(places)), 15, False)]
    if lab.spot_workers:
        on_spot_workers = [faults.wipe, faults.stop, faults.kill, faults.pause]
        actors += [(deal(on_spot_workers, lambda random: random.choice(lab.spot_workers)), 2, False)]
    if "old-versions" in options.also:
        actors += [(partial(read_an_old_version, cohort), 8, False) for cohort in cohorts]
    for cohort in cohorts:
        actors += [(cohort.edit, 3, True), (cohort.prune, 3, True), (cohort.browse, 1.5, True)]
        actors += [(partial(owners_night, cohort), 0.5, True)]
        actors += [(partial(cohort.random_night, user=cohort.reader), 2, True)]
    actors += [(cohort.ask, 0.5, True) for cohort in with_mornings(cohorts)] * 2
    with ThreadPoolExecutor(len(actors) + 1 + len(archives)) as pool:
        randoms = (Random(f"{options.seed} {number}") for number in itertools.count())
        everyone = [pool.submit(repeat, *actor, next(randoms)) for actor in actors]
        everyone.append(pool.submit(keep_a_registry, next(randoms)))
        everyone += [pool.submit(keep_an_archive, archive, next(randoms)) for archive in archives]
        for running in everyone:
            running.result()


def with_mornings(cohorts: list[Cohort]) -> list[MorningCohort]:
    return [cohort for cohort in cohorts if isinstance(cohort, MorningCohort)]


def restart_schedulers(lab: Lab, _random: Random, _leader: str) -> None:
    with faults.outage(lab, "no quorum", killed=lab.schedulers):
        pass


def lose_a_rack(lab: Lab, cohorts: list[Cohort]) -> None:
    lab.wait_until(lambda: lab.all_up("workers"))
    lab.wait_until(lambda: all(job["state"] in ENDS for job in lab.insist("jobs").get("jobs", [])))
    for cohort in with_mornings(cohorts):
        cohort.adopt_again(list(cohort.own_copies()))
    # Three copies are in two racks at least. The count for a data set is no use, since some of its files are adopted.
    await_copies(lab, "the last fault", lacks_copies)
    lab.fault("destroy", "rack-1")
    read_all(lab, cohorts)
    lab.fault("restart", "rack-1")
    lab.wait_until(lambda: lab.all_up("workers"))


def lose_another_rack(lab: Lab, cohorts: list[Cohort]) -> None:
    """Every file is read again, though some have now lost both of their own copies and have only a stand-in."""
    await_copies(lab, "the loss of a rack", lambda dataset: dataset["copies"] < 2 or lacks_copies(dataset))
    lab.fault("kill", "rack-2")
    for cohort in cohorts:
        cohort.recount()
    lab.fault("restart", "rack-2")
    lab.wait_until(lambda: lab.all_up("workers"))


def await_copies(lab: Lab, cause: str, is_short: Callable[[dict], bool]) -> None:
    lab.await_recovery(cause, lambda: [f"{dataset['name']} lacks copies" for dataset in filter(is_short, datasets(lab))])


def lacks_copies(dataset: dict) -> bool:
    parts = [dataset] if dataset["name"].startswith("job-") else dataset["stores"]
    return dataset["lacks_second_rack"] or any(part["copies"] < part["wanted_copies"] for part in parts)


def erase(lab: Lab, cohorts: list[Cohort], random: Random) -> None:
    """First a version stays, which must outlive the rewriting of its batches. Then everyone is withdrawn."""

    def withdrawn() -> set[str]:
        gone = {name for cohort in cohorts for name in cohort.ever_had - set(truth.samples_of(cohort.counted(), {}))}
        if lab.has_gone_back:
            # For a newer backup's sake, pileups of a file that was merely dropped may stay in the trash.
            gone &= {name for cohort in cohorts for name in cohort.withdrawn}
        return gone.difference(*(cohort.lent for cohort in cohorts))

    pending = partial(pending_erasures, lab, ["former_files", "files_to_erase", "summary_to_erase", "workers_to_catch_up"])

    def remove_outputs(spared: set[int], blobs: set[str]) -> None:
        in_files = {name for cohort in cohorts for name in truth.samples_of(cohort.files, {})}
        samples = withdrawn()

        def left() -> list[str]:
            return traces(lab, samples, blobs, in_files)

        before, away = len(left()), random.choice(lab.workers)
        lab.fault("kill", away)
        for one in with_mornings(cohorts):
            one.remove_outputs_of(one.withdrawn)
        for dataset in datasets(lab):
            if dataset["name"].startswith("job-") and int(dataset["name"][4:]) not in spared:
                lab.insist("data", "rm", dataset["name"])
        for cohort in cohorts:
            cohort.removed |= {night.job for night in cohort.nights} - spared
        time.sleep(random.uniform(1, 3))
        faults.kill(lab, random, leader(lab))
        lab.fault("restart", away)
        lab.wait_until(lambda: lab.all_up("workers") and not pending(), every_s=1)
        if lab.has_gone_back and not spared:
            lab.insist("admin", "purge")
        limit = lab.now() + DELETION_S
        while left() and lab.now() < limit:
            time.sleep(2)
        lab.note(Erasure(sorted(withdrawn()), traces(lab, samples, blobs, in_files), pending(), before))

    hers: set[str] = set()
    for one in with_mornings(cohorts):
        for sample in one.last_to_withdraw(random):
            # Those of a file that stays are made anew, without her pileups. One from an earlier absence of hers has
            # only her read group, and may be used again.
            hers |= {Path(trace.split()[0]).name for trace in traces(lab, {sample}, set(), {sample})}
            one.withdraw(sample)
    for cohort in cohorts:
        # The first of these may name somebody as withdrawn.
        cohort.plain_night(tells_changes=True)
        cohort.plain_night(tells_changes=True)
    remove_outputs({night.job for cohort in cohorts for night in cohort.nights[-1:]}, hers)
    read_all(lab, cohorts)

    # Not every blob has its samples' names in it. But all of these are made of samples that are now withdrawn.
    blobs = {blob for kind in ("blobs", "trash") for names in lab.blobs(kind).values() for blob in names}
    blobs -= packed_references(lab)
    blobs |= {run for names in lab.blobs("kept").values() for run in names} - {"in-use"}
    for cohort in cohorts:
        cohort.change(random, cohort.new_files([cohort.new_sample()]), list(cohort.files))
    remove_outputs(set(), blobs)
