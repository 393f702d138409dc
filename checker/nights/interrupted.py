"""The parts that a known issue leaves in a trash, and that the search for withdrawn samples therefore passes over.

Only a job's leader and a part's own worker know whose the part is, until the commit. So a part is excused only if
that leader was lost, and the worker could not tell the next one while the job ran. This module should go with the bug,
which is in journal/bugs/interrupted-part-stays-in-the-trash.md.
"""

import math
import re
import time
from contextlib import suppress
from datetime import datetime

from ..lab import Lab
from ..record import Election, Fault, Night, Record, TrashedPart

# A part of a job without a store has this, and waits at most so long for its commit.
PART_MAGIC, COMMIT_S = b"SluiceV1", 20
# Workers go on with the orders of a lost leader for so long.
ORDERS_S = 5
# A new leader waits for the workers a little longer than this.
JOIN_S = 1.8
# No worker is paused or cut off for longer.
FAULT_S = 7
# After these faults a worker may not know its parts. After the first it may not even have them.
EMPTYING = {"wipe", "destroy", "rollback", "lose-disk"}
INTERRUPTING = EMPTYING | {"kill", "restart", "snapshot", "pause", "partition"}


def id_of(path: str) -> str:
    return path.rpartition("/")[2].split("-")[0]


def note_trashed_parts(lab: Lab) -> None:
    """Records the parts that are in a trash, and in no worker's store."""
    now, stored = lab.now(), {blob for names in lab.blobs().values() for blob in names}
    for worker in lab.workers:
        for file in lab.files(worker, "trash"):
            with suppress(FileNotFoundError):
                if id_of(file.name) not in stored and PART_MAGIC in file.read_bytes():
                    lab.note(TrashedPart(id_of(file.name), worker, file.stat().st_mtime - time.time() + lab.now(), now))


def note_elections(lab: Lab) -> None:
    began, elections = time.time() - lab.now(), []
    for scheduler in lab.schedulers:
        log = (lab.node_folder(scheduler) / "log").read_text(errors="replace")
        for stamp, worker in re.findall(r'^(\S+)Z +INFO \S+ (?:leading in term|worker joined worker="(.+?)")', log, re.MULTILINE):
            then = datetime.fromisoformat(f"{stamp}+00:00").timestamp() - began
            if not worker:
                elections.append(Election(then, {}))
            elif elections:
                elections[-1].joined.setdefault(worker, then)
    for election in elections:
        lab.note(election)


def excused(record: Record) -> set[str]:
    """The ids of those parts. Each is judged by where it was first seen."""
    copies: dict[str, list[TrashedPart]] = {}
    for copy in record.all(TrashedPart):
        if copy.seen == copies.get(copy.id, [copy])[0].seen:
            copies.setdefault(copy.id, []).append(copy)
    return {part for part in copies if is_interrupted(record, copies[part])}


def without(parts: set[str], traces: list[str]) -> list[str]:
    return [trace for trace in traces if not ("/trash/" in trace and id_of(trace.split()[0]) in parts)]


def is_interrupted(record: Record, copies: list[TrashedPart]) -> bool:
    written = min(copy.written for copy in copies)
    holders = {copy.worker for copy in copies} | struck(record, EMPTYING, written, copies[0].seen)
    for fault in record.all(Fault):
        is_loss = fault.words[0] in ("kill", "pause", "partition", "wipe") and fault.words[1].startswith("scheduler")
        later = [election for election in record.all(Election) if election.time > fault.time] if is_loss else []
        if later and -COMMIT_S < written - fault.time < ORDERS_S:
            election = min(later, key=lambda one: one.time)
            settled = election.time + JOIN_S
            late = {worker for worker in holders if election.joined.get(worker, math.inf) > settled}
            if late or holders & struck(record, INTERRUPTING, written - FAULT_S, settled):
                return True
            # Nor does the next leader hear of the parts of a job that is cancelled or fails before the workers join.
            failed = [night for night in record.all(Night) if night.job and night.error and not night.tells_changes]
            if any(night.start < written and fault.time - 1 < night.end for night in failed):
                return True
    return False


def struck(record: Record, kinds: set[str], start: float, end: float) -> set[str]:
    """The workers that had such a fault in this span, alone or with their rack."""
    targets = {fault.words[1] for fault in record.all(Fault) if fault.words[0] in kinds and start < fault.time < end}
    return {worker for worker, rack in record.setup.racks.items() if {worker, rack} & targets}
