"""Runs all kinds of command at once on one cohort, while they are killed and paused, and its storage fails."""

import os
import time
from argparse import Namespace
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

from .. import cohort
from ..nights import truth
from ..nights.traces import names_in
from .judge import Deed
from .sites import Disk, Site, Store

EDITORS = 3
# Bytes in a tag of each read of some files on S3, so that those are downloaded in several pieces.
PADDING = 25_000


class Study:
    def __init__(self, site: Site, random: Random) -> None:
        self.site, self.input = site, site.folder / "input"
        self.genome, self.lanes = truth.make_lanes(self.input, random)
        self.withdrawn: dict[str, str] = {}

    def call(self, verb: str, *words: str | Path, luck: Random | None, writes: bool = False, **samples: str) -> Deed:
        return self.site.run(verb, *words, samples=samples, writes=writes, luck=luck)

    def insist(self, verb: str, *words: str | Path, **rest) -> Deed:
        while (deed := self.call(verb, *words, **rest)).status is None:
            pass
        return deed

    def write(self, random: Random, lanes: list[str]) -> tuple[str | Path, dict[str, str]]:
        """A file with a new sample for each lane."""
        samples = {f"donor-{next(self.site.numbers)}-z": lane for lane in lanes}
        file = self.input / f"file-{next(self.site.numbers)}.bam"
        reads = [(sample, read) for sample, lane in samples.items() for read in self.lanes[lane]]
        is_large = isinstance(self.site, Store) and random.random() < 0.15
        tags = (lambda: f"\tXP:Z:{random.randbytes(PADDING).hex()}") if is_large else str
        cohort.write_bam(file, self.genome, cohort.in_order(reads, self.genome), tags=tags)
        return self.site.offer(file), samples

    def edit(self, own_lanes: list[str], files: dict[str, dict[str, str]], random: Random) -> None:
        free = sorted(set(own_lanes) - {lane for samples in files.values() for lane in samples.values()})
        if len(free) >= 3:
            lanes = random.sample(free, 3)
            new = dict(self.write(random, part) for part in random.choice([[lanes[:1]], [lanes[:1], lanes[1:]]]))
            samples = {name: lane for one in new.values() for name, lane in one.items()}
            # As when a task of an array is started again, and its first try lives on.
            with ThreadPoolExecutor() as pool:
                lucks = [Random(random.random()) for _ in range(random.randint(1, 2))]
                list(pool.map(lambda luck: self.insist("add", *new, "--threads=2", luck=luck, **samples), lucks))
            files |= {Path(file).name: new[file] for file in new}
            return
        samples = files.pop(file := random.choice(sorted(files)))
        if random.random() < 0.7:
            self.insist("drop", file, luck=random, **samples)
            return
        for name, lane in samples.items():
            self.insist("withdraw", name, luck=random, **{name: lane})
            self.withdrawn = self.withdrawn | {name: lane}
            time.sleep(random.random())

    def deliver(self, random: Random | None) -> None:
        """A sweep may have erased names that the changes need."""
        if self.call("update", "--threads=2", luck=random, writes=True).status and self.withdrawn:
            self.insist("withdraw", *self.withdrawn, luck=None, **self.withdrawn)
            self.call("update", "--threads=2", luck=random, writes=True)

    def count_plainly(self, random: Random) -> None:
        files = dict(self.write(random, [lane]) for lane in random.sample(sorted(self.lanes), 3))
        samples = {name: lane for one in files.values() for name, lane in one.items()}
        words = ["variants", "--threads=2", "--reference", self.input / "reference.fa", *files]
        self.call("run", *words, luck=random, writes=True, **samples)


def record(options: Namespace) -> None:
    options.folder.mkdir(parents=True)
    for name in "SLUICE_CLUSTER", "SLUICE_CREDENTIAL":
        os.environ.pop(name, None)
    os.environ["SLUICE_CACHE"] = str(options.folder / "cache")
    site = (Store if options.on == "s3" else Disk)(options.programs / "sluice", options.folder)
    study = Study(site, random := Random(options.seed))
    study.call("init", "--reference", study.input / "reference.fa", luck=None)
    editors = [partial(study.edit, sorted(study.lanes)[number::EDITORS], {}) for number in range(EDITORS)]
    editors[0](random)
    study.deliver(None)
    actors: list[tuple[Callable[[Random], object], float]] = [(editor, 0.5) for editor in editors]
    actors += [(study.deliver, 0.5), (study.count_plainly, 3), (site.fail, 4)]
    actors += [(lambda random: study.call("update", "--threads=2", luck=random), 2)]
    actors += [(lambda random: study.call("fetch", luck=random, writes=True), 0.5)] * 2
    actors += [(lambda random: study.call("sweep", "--keep=3", luck=random), 3)]
    actors += [(lambda random: study.call("verify", luck=random), 5)]
    deadline = site.now() + options.seconds

    def repeat(step: Callable[[Random], object], gap_s: float, random: Random) -> None:
        while site.now() < deadline:
            step(random)
            time.sleep(random.uniform(gap_s / 4, gap_s))

    with ThreadPoolExecutor(len(actors)) as pool:
        for running in [pool.submit(repeat, *actor, Random(random.random())) for actor in actors]:
            running.result()
    study.deliver(None)
    study.call("sweep", luck=None)
    site.fail(random)
    left = {name for content in site.contents() for name in names_in(content)} & study.withdrawn.keys()
    site.note(Deed("search", site.now(), site.now(), samples={name: study.withdrawn[name] for name in left}))
    study.call("verify", luck=None)
    study.call("fetch", luck=None, writes=True)
