"""The table of jobs. Suites, runs of the checker and tests of deployments are found, and need no entry."""

import math
import shlex
import subprocess
from dataclasses import replace
from pathlib import Path

from . import suites
from .schedule import Job, Kind

FOR_TESTS = ("build", "setup/test")
WITH_PROGRAMS = 'PATH="$PWD/target/release:$PATH"'

# The tests that take longest, in the order in which they start, with the cores that each needs.
# Those down to `known-issues` fit on 32 cores together. All other tests come after them, and fill in.
LONGEST = {
    "checker/slow-disks": 1,
    "lab/benchmarks": 2,
    "lab/benchmarks/faults-and-rivals": 2,
    "lab/spark": 3,
    "lab/survival": 6,
    "sluice/end_to_end": 6,
    "sluice/model": 6,
    "checker/disk": 1,
    "checker/partition": 1,
    "lab/operating": 1,
    "known-issues": 2,
    "variants/variants": 3,
    "checker/rules": 1,
    "checker/mornings": 1,
    "checker/nights": 1,
    "checker/owners": 1,
    "checker/faults": 1,
    "checker/paused-reader": 1,
    "consensus/cluster": 1,
    "worker/scripted": 1,
    "sluice/worker_death": 2,
    # It can use every core that the others leave, so none idles once it has started.
    "sim/randomized": 1,
    "sim/randomized/variations": 1,
}
CORES_OF_A_SUITE = 2

# How many of a suite's tests run at once, if the host has as many cores. Most wait for links, leases and disks.
THREADS = 4
THREADS_OF = {"lab/survival": 32, "sluice/end_to_end": 16, "variants/variants": 6}

# Its small jobs have 3 s each, and come at its start.
HEAD_STARTS_S = {"checker/slow-disks": 30}

LARGEST_CLUSTER = "the_largest_cluster"
# The benchmarks' suite runs one lab at a time. So its tests that have any of these in their names are a second job.
FAULTS_AND_RIVALS = ("only_time", "reducer", "leader", "rival", "beside")
# The simulator's tests that have this in their names are a job of their own, which takes over two hours of a core.
# `all` has it only on a host with so many cores.
VARIATIONS, VARIATIONS_JOB = "every_promise_holds_when", "sim/randomized/variations"
CORES_FOR_VARIATIONS = 16


def groups(host_cores: int) -> dict[str, list[Job]]:
    """The jobs of each group. Unless in LONGEST, background jobs start in this order, so those that others wait for come first."""
    deployments = sorted(Path("deploy").glob("*/test*.sh"))
    return {
        "preparation": [
            Job("build", "python3 -B -m scripts.runner.suites", Kind.PREPARATION),
            *(
                Job(f"setup/{purpose}", f"scripts/setup.sh {purpose}", Kind.PREPARATION)
                for purpose in ("lint", "dist", "test", "deploy")
            ),
        ],
        "packages": [
            Job("dist", "make dist", Kind.BACKGROUND, needs=("setup/dist",)),
            Job("dist/use", "scripts/installs/from-packages.sh", cores=2, needs=("build", "setup/deploy", "dist")),
            Job("git-install", "scripts/installs/from-git.sh install", Kind.BACKGROUND),
            Job("git-install/use", "scripts/installs/from-git.sh use", cores=2, needs=("build", "setup/dist", "git-install")),
        ],
        "lint": [Job("lint", "make lint", Kind.BACKGROUND, needs=("setup/lint",))],
        "tests": [
            Job("next-release", "scripts/next-release.sh", Kind.BACKGROUND, needs=("build",)),
            *(job for name, folder in suites.discover().items() for job in of_suite(name, folder, host_cores)),
            Job("doctests", "cargo test --release --locked --workspace --doc", Kind.BACKGROUND, needs=("build",)),
            *(
                Job(f"checker/{run}", f"checker/test.sh {run}", needs=FOR_TESTS)
                for run in subprocess.check_output(["checker/test.sh", "--list"], text=True).split()
            ),
            Job("runner", "python3 -B -m unittest scripts.runner.test_schedule"),
            Job("links", "python3 -B -m unittest scripts.test_check_links && scripts/check_links.py"),
        ],
        "deploy": [
            Job(str(script.with_suffix("")), f"{WITH_PROGRAMS} {script}", cores=2, needs=("build", "setup/deploy"))
            for script in deployments
        ],
        "known-issues": [Job("known-issues", "known-issues/run", needs=FOR_TESTS)],
    }


def of_suite(name: str, folder: Path, host_cores: int) -> list[Job]:
    command = f'cd {shlex.quote(str(folder))} && CARGO_MANIFEST_DIR="$PWD" {shlex.quote(str(suites.LINKS / name))}'
    if name.startswith("sim/"):
        # The simulator's time is virtual.
        job = Job(name, command, Kind.BACKGROUND, needs=("build",))
        if name != "sim/randomized":
            return [job]
        variations = replace(job, name=VARIATIONS_JOB, command=f"{command} {VARIATIONS}")
        return [replace(job, command=f"{command} --skip {VARIATIONS}"), variations]
    threads = min(host_cores, THREADS_OF.get(name, THREADS))
    job = Job(name, f"{command} --test-threads={threads}", cores=CORES_OF_A_SUITE, needs=FOR_TESTS)
    if name == "sluice/upgrade":
        return [replace(job, needs=(*FOR_TESTS, "next-release"))]
    if name == "lab/benchmarks":
        alone = Job("lab/largest-cluster", f"{command} {LARGEST_CLUSTER}", Kind.ALONE, needs=FOR_TESTS)
        second = replace(job, name=f"{name}/faults-and-rivals", command=" ".join([job.command, *FAULTS_AND_RIVALS]))
        rest = replace(job, command=" --skip ".join([job.command, LARGEST_CLUSTER, *FAULTS_AND_RIVALS]))
        return [rest, second, alone]
    return [job]


def cores_of(job: Job, host_cores: int) -> int:
    """A suite that runs fewer tests at once on a small host needs fewer cores there, and takes longer."""
    threads = THREADS_OF.get(job.name, 1)
    return math.ceil(LONGEST.get(job.name, job.cores) * min(host_cores, threads) / threads)


def select(words: list[str], host_cores: int) -> list[Job]:
    """The jobs that these words name, and those that they need, in the order in which to start them.

    A word is `all`, a group, a job's name, or a part of one between slashes.
    """
    table = groups(host_cores)
    jobs = {job.name: job for group in table.values() for job in group}
    wanted: list[str] = []
    for word in words:
        named = [name for name in jobs if word == "all" or f"/{word}/" in f"/{name}/"]
        if not named and word not in table:
            raise SystemExit(f"There is no job or group `{word}`. `make test JOBS=--list` shows them.")
        wanted += [job.name for job in table[word]] if word in table else named
    if "all" in words and host_cores < CORES_FOR_VARIATIONS:
        print(f"{VARIATIONS_JOB} is left out on {host_cores} cores. Run it with `make test JOBS=variations`.")
        wanted = [name for name in wanted if name != VARIATIONS_JOB]
    for name in wanted:
        wanted += [needed for needed in jobs[name].needs if needed not in wanted]

    return [
        replace(jobs[name], cores=cores_of(jobs[name], host_cores), head_start_s=HEAD_STARTS_S.get(name, 0))
        for name in [*LONGEST, *(name for name in jobs if name not in LONGEST)]
        if name in wanted
    ]
