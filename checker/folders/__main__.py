"""Records commands on a cohort in a folder or on S3 under faults, unless FOLDER holds a record already, and judges it."""

import argparse
import json
import os
import sys
from pathlib import Path

from ..nights import truth
from . import judge, recorder


def main() -> int:
    parser = argparse.ArgumentParser("python3 -m checker.folders", description=__doc__)
    add = parser.add_argument
    add("folder", type=Path, metavar="FOLDER", help="for the record, the input and the cohort")
    add("--seed", type=int, default=1, help="fixes the reads and the choices, but not the timing")
    add("--seconds", type=float, default=60, help="for how long new commands and faults begin")
    add("--programs", type=Path, default=Path(__file__).parents[2] / "target/release")
    add("--on", choices=["disk", "s3"], default="disk", help="a disk that loses its power, or S3 behind a bad network")
    options = parser.parse_args()
    options.folder, options.programs = options.folder.resolve(), options.programs.resolve()
    if not options.folder.exists():
        if os.getpid() != 1:
            # However this ends, the kernel then ends its processes, and frees its mount and its ports.
            alone = "unshare --mount --net --pid --fork --kill-child --mount-proc".split()
            os.execvp(alone[0], [*alone, sys.executable, "-B", "-m", __package__, *sys.argv[1:]])
        recorder.record(options)
    deeds = [judge.Deed(**json.loads(line)) for line in (options.folder / "deeds.jsonl").read_text().splitlines()]
    counts = judge.summary(deeds)
    violations = judge.violations(deeds, truth.Truth(truth.count_lanes(options.folder / "input")))
    if lacks := [f"the run had no {what}" for what, count in counts.items() if not count]:
        violations["the_run_tested_something"] = lacks
    print(json.dumps(counts | {"violations": violations}, indent=2))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
