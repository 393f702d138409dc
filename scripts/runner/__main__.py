"""Starts each job as a process with a log of its own, and reports how each ended and how long it took."""

import argparse
import os
import re
import signal
import subprocess
import sys
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from . import jobs
from .schedule import Job, Kind, Schedule

LOGS = Path("target/logs")
POLL_S = 0.1
# A host with less memory than this for each core is treated as one with fewer cores.
BYTES_FOR_EACH_CORE = 2 << 30

# What is shown of a job that passes: the closing lines of libtest and unittest, and our scripts' verdicts.
VERDICT = re.compile(r"test result: |Ran \d+ test|OK\b|ok: |SKIPPED|NO SCENE|\{\"case\"")
# What is left out of a job that fails.
NOISE = re.compile(r"test .* \.\.\. ok$| *(Compiling|Checking|Downloaded|Downloading|Documenting) |fails as expected: ")

# Where the kernel groups processes by session, a priority counts only within one, unless the session has it too.
AT_IDLE_PRIORITY = """
    { echo 19 >/proc/self/autogroup || { sleep 0.2; echo 19 >/proc/self/autogroup; }; } 2>/dev/null
    chrt --idle --pid 0 $$; ionice --class idle --pid $$
"""


@dataclass(frozen=True)
class Outcome:
    job: Job
    has_passed: bool
    began_s: float
    ended_s: float
    # This lacks the processes that outlive their parents, as the nodes of a cluster do.
    cpu_s: float


def host_cores() -> int:
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return max(1, min(len(os.sched_getaffinity(0)), memory_bytes // BYTES_FOR_EACH_CORE))


def log_of(job: Job) -> Path:
    return LOGS / f"{job.name.replace('/', '-')}.log"


def lines_of(job: Job) -> list[str]:
    return log_of(job).read_text(errors="replace").splitlines()


def minutes(seconds: float) -> str:
    return f"{int(seconds) // 60}:{int(seconds) % 60:02}"


class Runner:
    def __init__(self, schedule: Schedule) -> None:
        self.schedule = schedule
        self.processes: dict[int, tuple[Job, subprocess.Popen[bytes]]] = {}
        self.outcomes: list[Outcome] = []
        self.origin_s = time.monotonic()

    def now_s(self) -> float:
        return time.monotonic() - self.origin_s

    def run(self) -> None:
        while True:
            while job := self.schedule.start_next(self.now_s()):
                self.start(job)
            if not self.processes:
                return
            time.sleep(POLL_S)
            self.collect_those_that_ended()

    def start(self, job: Job) -> None:
        print(f"[{minutes(self.now_s())}] started {job.name}")
        script = (AT_IDLE_PRIORITY if job.kind is Kind.BACKGROUND else "") + job.command
        if job.kind is Kind.PREPARATION:
            # Otherwise the kernel writes all this back while tests wait for their own syncs.
            script += " && sync --file-system target"
        # A preparation keeps the terminal, on which sudo may ask for a password.
        with log_of(job).open("w") as log:
            process = subprocess.Popen(
                ["bash", "-c", script],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=job.kind is not Kind.PREPARATION,
            )
        self.processes[process.pid] = (job, process)

    def collect_those_that_ended(self) -> None:
        for pid, (job, process) in list(self.processes.items()):
            ended, status, usage = os.wait4(pid, os.WNOHANG)
            if not ended:
                continue
            del self.processes[pid]
            process.returncode = os.waitstatus_to_exitcode(status)
            began_s, cpu_s = self.schedule.running[job], usage.ru_utime + usage.ru_stime
            outcome = Outcome(job, process.returncode == 0, began_s, self.now_s(), cpu_s)
            self.schedule.end(job, outcome.has_passed)
            self.outcomes.append(outcome)
            verdict = "passed" if outcome.has_passed else f"FAILED (see {log_of(job)})"
            print(f"[{minutes(outcome.ended_s)}] {job.name} {verdict} after {minutes(outcome.ended_s - began_s)}")
            if outcome.has_passed:
                sys.stdout.writelines(f"{line}\n" for line in lines_of(job) if VERDICT.match(line))

    def interrupt(self) -> None:
        """Does to each job what Ctrl-C would, so that it takes its clusters down. It counts as failed."""
        for pid, (job, _) in self.processes.items():
            with suppress(ProcessLookupError):
                (os.kill if job.kind is Kind.PREPARATION else os.killpg)(pid, signal.SIGINT)
            self.outcomes.append(Outcome(job, False, self.schedule.running[job], self.now_s(), 0))

    def print_times(self) -> None:
        print(f"\n{'':36} began   took  CPU s")
        for kind in Kind:
            phase = [outcome for outcome in self.outcomes if outcome.job.kind is kind]
            if not phase:
                continue
            began_s, ended_s = min(each.began_s for each in phase), max(each.ended_s for each in phase)
            rows = [(kind.value, began_s, ended_s - began_s, sum(each.cpu_s for each in phase))]
            for each in sorted(phase, key=lambda each: each.began_s - each.ended_s):
                rows.append((f"  {each.job.name}", each.began_s, each.ended_s - each.began_s, each.cpu_s))
            for name, began_s, took_s, cpu_s in rows:
                print(f"{name:36}{minutes(began_s):>6}{minutes(took_s):>7}{cpu_s:7.0f}")
        print(f"{'in all':42}{minutes(self.now_s()):>7}\n")

    def print_failures(self) -> bool:
        """Returns whether there were any. They come last, where a reader looks first."""
        failed = [outcome.job for outcome in self.outcomes if not outcome.has_passed]
        for job in failed:
            print(f"======== {job.name} FAILED: {job.command}")
            sys.stdout.writelines(f"{line}\n" for line in lines_of(job) if not NOISE.match(line))
        not_run = [*self.schedule.abandoned, *self.schedule.waiting]
        if not_run:
            print(f"NOT RUN: {' '.join(job.name for job in not_run)}")
        for job in failed:
            print(f"FAILED: make test JOBS={job.name}    (its log is {log_of(job)})")
        print(f"jobs: {len(self.schedule.passed)} passed, {len(failed)} failed, {len(not_run)} skipped")
        return bool(failed or not_run)


def main() -> None:
    parser = argparse.ArgumentParser("python3 -m scripts.runner", description="Runs tests side by side.")
    parser.add_argument("words", nargs="*", default=["tests"], help="`all`, groups, jobs or parts of their names")
    parser.add_argument("--list", action="store_true", help="show the groups and their jobs")
    options = parser.parse_args()
    cores = host_cores()
    if options.list:
        for group, members in jobs.groups(cores).items():
            print(f"{group}: {' '.join(job.name for job in members)}")
        return

    LOGS.mkdir(parents=True, exist_ok=True)
    # No test may ask a cloud's metadata service for keys.
    os.environ["AWS_METADATA_ENDPOINT"] = "http://127.0.0.1:1"
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    runner = Runner(Schedule(cores, jobs.select(options.words, cores)))
    try:
        runner.run()
    except KeyboardInterrupt:
        runner.interrupt()
    runner.print_times()
    sys.exit(runner.print_failures())


if __name__ == "__main__":
    main()
