"""Records a run under faults, unless FOLDER holds one already, and judges the record."""

import argparse
import json
import sys
from pathlib import Path

from . import aimed, hardware, judge, recorder
from .record import Record


def parse(arguments):
    def path(text):
        return Path(text).resolve()

    parser = argparse.ArgumentParser("python3 -m checker", description=__doc__)
    add = parser.add_argument
    add("folder", type=path, metavar="FOLDER", help="for the record, the input and the logs")
    add("--seed", type=int, default=1, help="fixes the input and the choices, but not the timing")
    add("--seconds", type=float, default=120, help="for how long new jobs and faults begin")
    add("--programs", type=path, default=Path(__file__).resolve().parents[1] / "target/release")
    add("--workers", type=int, default=8)
    add("--threads", type=int, default=1, help="of each worker")
    add("--schedulers", type=int, default=3, choices=[3, 5])
    add("--analysts", type=int, default=8)
    add("--slots", type=int, default=3)
    add("--port-kbit", type=int, default=8000, help="each port's rate, in kbit/s")
    add(
        "--read-rate", default="1MB/s", help="the slowest disks' speed; others are 2 and 4 times it"
    )
    add("--scale", type=int, default=1, help="the input's size, in units of about 1 MB a job")
    # Checks reuse under faults; the gain was not measured. It is off, and other jobs reuse nothing,
    # so that faults meet real maps. Give it after a change to reuse. See journal/second-night.md.
    add("--nightly", type=int, default=0, help="further analysts, whose jobs reuse earlier work")
    # Strikes the end of a job, which random faults seldom meet; the gain was not measured. It is
    # off since such a run has only `variants`. Give it after a change to waves or delivery. See
    # journal/independent-check.md.
    add("--aim-at", choices=aimed.MOMENTS, help="strike `variants` jobs only at such moments")
    # These showed five known bugs that the plain runs had missed. They are off since not all go
    # together, and a lasting fault displaces all others. Give them before a release, as
    # checker/all.sh does. See journal/checking-the-promises.md.
    add(
        "--also", nargs="+", default=[], choices=recorder.EXTRAS, help="further requests and faults"
    )
    hardware.add_arguments(parser)
    return parser.parse_args(arguments)


def main():
    options = parse(sys.argv[1:])
    if not options.folder.exists():
        if options.aim_at:
            aimed.record(options)
        else:
            recorder.record(options)
    record = Record.load(options.folder)
    violations = judge.violations(record)
    counts = judge.summary(record) | judge.mechanisms(record) | judge.recount(record)
    print(json.dumps(counts | {"violations": violations}, indent=2))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
