"""Records nights on cohort stores under faults, unless FOLDER holds a record already, and judges the record."""

import argparse
import json
import sys
from pathlib import Path

from .. import hardware
from ..judge import mechanisms, recount
from ..record import Record
from . import judge, ledger_judge, recorder, truth, years


def main() -> int:
    parser = argparse.ArgumentParser("python3 -m checker.nights", description=__doc__)
    add = parser.add_argument
    add("folder", type=Path, metavar="FOLDER", help="for the record, the input and the logs")
    add("--seed", type=int, default=1, help="fixes the reads and the choices, but not the timing")
    add("--seconds", type=float, default=120, help="for how long new nights and faults begin")
    add("--programs", type=Path, default=Path(__file__).parents[2] / "target/release")
    add("--cohorts", type=int, default=2)
    add("--workers", type=int, default=9)
    add("--threads", type=int, default=1, help="of each worker")
    add("--slots", type=int, default=3)
    add("--port-kbit", type=int, default=8000, help="each port's rate, in kbit/s")
    add("--read-rates", help="of the workers' disks in turn, such as 200kB/s,1GB/s")
    add("--mornings", action="store_true", help="also look-ups, withdrawals, and files on the workers' own disks")
    add("--years", nargs="*", choices=list(years.CHAPTERS), help="the mornings, and then these chapters, or all")
    add("--also", nargs="+", default=[], choices=recorder.EXTRAS, help="further requests and faults, with the mornings")
    hardware.add_arguments(parser)
    options = parser.parse_args()
    options.years = list(years.CHAPTERS) if options.years == [] else options.years or []
    options.mornings |= bool(options.also)
    if options.years:
        options.mornings, options.disks = True, max(options.disks, 2)
    options.folder, options.programs = options.folder.resolve(), options.programs.resolve()
    if not options.folder.exists():
        recorder.record(options)
    case = judge.Case(Record.load(options.folder), truth.Truth(truth.count_lanes(options.folder / "input")))
    violations = judge.violations(case)
    counts = judge.summary(case) | judge.chances(case) | ledger_judge.chances(case.record)
    counts |= mechanisms(case.record) | recount(case.record)
    print(json.dumps(counts | {"violations": violations}, indent=2))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
