"""The shape of a site beyond one switch and one disk a worker: uplinks, mixed ports and several disks."""

import shlex
import shutil
import time
from argparse import ArgumentParser, Namespace
from contextlib import suppress
from itertools import cycle
from random import Random

from .lab import Lab
from .record import Fault, Links

# The lab gives a worker one `--dir`. This stands in for `sluice`, and makes several of it.
# The lab also gives all workers the same flags.
WRAPPER = """#!/bin/bash
[[ $1 != worker || " {spot_workers} " != *" $5 "* ]] || set -- "$@" --compute-only
[[ $1 != worker || {disks} == 1 ]] || set -- worker --dir="$3"/mount-{{1..{disks}}}/sluice "${{@:4}}"
exec {program} "$@"
"""


def add_arguments(parser: ArgumentParser) -> None:
    add = parser.add_argument
    add("--uplink-slots", type=int, help="of each rack")
    add("--worker-kbit", type=int, nargs="+", default=[], help="other rates of ports, dealt to the workers in turn")
    add("--disks", type=int, default=1, help="of each worker")


def prepare(lab: Lab, options: Namespace) -> list[str]:
    """Returns further flags for `sluice-lab up`."""
    if options.disks > 1 or lab.spot_workers:
        folder = lab.folder / "programs"
        folder.mkdir()
        lab.program = shutil.copy2(lab.program, folder)
        program = shlex.quote(str(options.programs / "sluice"))
        wrapper = WRAPPER.format(disks=options.disks, spot_workers=" ".join(lab.spot_workers), program=program)
        (folder / "sluice").write_text(wrapper)
        (folder / "sluice").chmod(0o755)
    addresses = [f"10.2.{number // 250}.{number % 250 + 1}" for number in range(options.workers)]
    rates = {address: kbit * 125 for address, kbit in zip(addresses, cycle(options.worker_kbit))}
    racks = dict(zip(addresses, lab.racks.values(), strict=True)) if options.uplink_slots else {}
    lab.note(Links(rates, racks, options.uplink_slots or 0))
    flags = [f"--port-rates={','.join(f'{kbit}kbit' for kbit in options.worker_kbit)}"] * bool(rates)
    return flags + [f"--uplink-slots={options.uplink_slots}"] * bool(racks)


def lose_a_disk(lab: Lab, random: Random, worker: str) -> None:
    """One of its disks vanishes under a running worker, and comes back with what it had."""
    folder = lab.node_folder(worker)
    # Another fault may wipe the worker at any time.
    with suppress(OSError, IndexError):
        mount = random.choice(sorted(folder.glob("disk/mount-*")))
        mount.rename(folder / "unmounted")
        # Nothing can be made below a file.
        mount.touch()
        lab.note(Fault(["lose-disk", worker], lab.now(), True))
        time.sleep(random.uniform(0.3, 8))
        lab.call("nodes")
        mount.unlink()
        (folder / "unmounted").rename(mount)
    shutil.rmtree(folder / "unmounted", ignore_errors=True)

    def lacks_it() -> bool:
        return any(node["name"] == worker and node["failed_disks"] for node in lab.insist("nodes").get("workers", []))

    # A worker that has started without a disk needs another start.
    limit = lab.now() + 10
    lab.wait_until(lambda: not lacks_it() or lab.now() > limit, every_s=1)
    if lacks_it():
        lab.fault("restart", worker)
