"""Cases in which every worker's disk is slow. They run side by side, and mostly wait.

    python3 -m checker.slow_disks FOLDER [--programs DIR] [CASE...]

Each prints its times beside its limit. journal/slow-disks.md says where the cases come from, and
journal/bugs/slow-disks-miss-their-limit.md how their limits are reckoned.
"""

import argparse
import json
import os
import shutil
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from .lab import Lab
from .workloads import read_parts


class Sort:
    """A `sort` of random records, which is submitted at once."""

    def __init__(self, lab, size_bytes, *options):
        self.lab, self.name = lab, lab.unique("records")
        random = Random(self.name)
        records = [random.randbytes(100) for _ in range(size_bytes // 100)]
        file = lab.inputs / self.name
        file.write_bytes(b"".join(records))
        self.answer = lab.expect(self.name, b"".join(sorted(records)))
        self.began = lab.now()
        self.job = lab.insist("submit", "sort", file, *options).get("job")

    def finish(self, limit_s):
        """Waits for the output, for up to twice the limit, so that a miss has a size."""
        times = {"limit_s": limit_s}
        steps = {"committed_s": {}, "downloaded_s": {"read": read_parts}}
        for step, options in steps.items():
            left_s = max(self.began + max(2 * limit_s, 100) - self.lab.now(), 1)
            call = self.lab.call("wait", self.job, kill_after_s=left_s, **options)
            times[step] = round(self.lab.now() - self.began, 1) if call.status == 0 else None
        assert call.digest in (None, self.answer.digest), f"{call} gave a wrong answer"
        return times | {"met": call.status == 0 and times["downloaded_s"] <= limit_s}


def killed_seven_times(lab):
    job = Sort(lab, 60_000)
    for _ in range(7):
        time.sleep(1)
        for worker in lab.workers:
            lab.fault("restart", worker)
    return [job.finish(200)]


def undisturbed(lab):
    """No node fails, so nothing should be mapped twice."""
    job = Sort(lab, 400_000, "--reducers=4")
    times = job.finish(200)
    return [
        times | {"remapped_bytes": lab.insist("status", job.job).get("report")["remapped_bytes"]}
    ]


def overtaking(lab, small_limit_s=3, large_limit_s=150):
    large = Sort(lab, 30_000_000)
    with ThreadPoolExecutor() as pool:
        finishing = pool.submit(large.finish, large_limit_s)
        time.sleep(5)
        return [*(Sort(lab, 60_000).finish(small_limit_s) for _ in range(3)), finishing.result()]


def overtaking_uncached(lab, round_s):
    """Each disk needs a round to map its quarter, one to copy its part and one to deliver it, and
    half a round is allowed for the rest. A port receives one copy at a time, so if two happen to go
    to one worker, that is another round."""
    *small, large = overtaking(lab, large_limit_s=4.5 * round_s)
    if large["met"] and max(large_parts(lab, worker) for worker in lab.workers) <= 2:
        large["limit_s"] -= round_s
        large["met"] = large["downloaded_s"] <= large["limit_s"]
    return [*small, large]


def large_parts(lab, worker):
    files = (lab.node_folder(worker) / "disk" / "blobs").rglob("*")
    return sum(file.stat().st_size > 1_000_000 for file in files)


def loss_while_copying(lab):
    """Wipes a reducer before its part is copied, and follows the blobs that have one copy."""
    large = Sort(lab, 30_000_000)
    lab.wait_until(lambda: len(copies(lab)) >= len(lab.workers) // 2)
    lost = next(w for w, names in lab.blobs().items() if any(copies(lab)[n] == 1 for n in names))
    lab.fault("wipe", lost)
    lab.fault("restart", lost)
    most = set()
    with ThreadPoolExecutor() as pool:
        finishing = pool.submit(large.finish, 270)
        while not finishing.done():
            most = max(most, {blob for blob, count in copies(lab).items() if count == 1}, key=len)
            time.sleep(1)
    report = lab.insist("status", large.job).get("report")
    blobs = {"most_with_one_copy": len(most), "of_them_in_the_output": len(most & set(copies(lab)))}
    return [finishing.result() | blobs | {k: report[k] for k in ("partitions", "remapped_bytes")}]


def copies(lab):
    names = (name for names in lab.blobs().values() for name in names)
    return Counter(name for name in names if not name.startswith("draft"))


# The story, the number of workers, what their disks read in a second, and further options of the lab.
CASES = {
    "killed-10": (killed_seven_times, 4, "10kB/s"),
    "undisturbed-10": (undisturbed, 4, "10kB/s"),
    "overtaking-100": (overtaking, 4, "100kB/s", "--cache-blobs"),
    "overtaking-150": (overtaking, 4, "150kB/s", "--cache-blobs"),
    "uncached-100": (partial(overtaking_uncached, round_s=75), 4, "100kB/s"),
    "uncached-150": (partial(overtaking_uncached, round_s=50), 4, "150kB/s"),
    "overtaking-400": (overtaking, 4, "400kB/s"),
    "loss-100": (loss_while_copying, 12, "100kB/s"),
}


def memory():
    """A folder in memory, if there is one that has room and from which programs may run."""
    if os.path.isdir("/dev/shm"):
        it = os.statvfs("/dev/shm")
        if it.f_bavail * it.f_frsize > 4 << 30 and not it.f_flag & os.ST_NOEXEC:
            return "/dev/shm"


@contextmanager
def lab_for(case, programs, parent):
    """A small job waits for about fifteen syncs in turn. The nodes' files are in memory, so that
    these do not wait for the host's disk, which others use too. The lab still charges for each read
    of a blob. It does not for other files under /dev, so the input stays on the disk."""
    _, workers, rate, *more = CASES[case]
    folder = parent.resolve() / case
    folder.mkdir(parents=True)
    shape = [f"--workers={workers}", "--slots=3", "--port-rate=20Mbit", f"--speeds={rate}"]
    with TemporaryDirectory(dir=memory() or folder) as files:
        lab = Lab(programs.resolve(), Path(files), workers, schedulers=3)
        lab.inputs = folder
        lab.command("up", *shape, *more, "--keep-files")
        try:
            yield lab
        finally:
            lab.command("down")
            for node in lab.schedulers + lab.workers:
                shutil.copy(lab.node_folder(node) / "log", folder / f"{node}.log")
            for record in lab.folder.glob("events.jsonl"):
                shutil.copy(record, folder)


def run(case, options):
    story = CASES[case][0]
    with lab_for(case, options.programs, options.folder) as lab:
        jobs = story(lab)
        logs = "".join((lab.node_folder(node) / "log").read_text() for node in lab.schedulers)
    broken = logs.count("transfer broke")
    print(json.dumps({"case": case, "broken_transfers": broken, "jobs": jobs}), flush=True)
    return all(job["met"] for job in jobs)


if __name__ == "__main__":
    parser = argparse.ArgumentParser("python3 -m checker.slow_disks")
    parser.add_argument("folder", type=Path)
    parser.add_argument("cases", nargs="*", help=f"some of {', '.join(CASES)} [default: all]")
    parser.add_argument("--programs", type=Path, default=Path("target/release"))
    options = parser.parse_intermixed_args()
    # Threads would not do: one that sorts 30 MB stops those that are timing a small job.
    with ProcessPoolExecutor(len(CASES)) as pool:
        sys.exit(not all([*pool.map(partial(run, options=options), options.cases or CASES)]))
