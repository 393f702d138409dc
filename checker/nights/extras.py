"""What shows that a run of nights did what `--also` asked of it."""

import math
from collections.abc import Iterator

from .. import judge
from ..record import Errand, Fault, LookUp, Night, Record


def tried(record: Record) -> Iterator[tuple[str, int]]:
    also, logged = record.setup.also, judge.logged(record)
    answered = [asked for asked in record.all(LookUp) if asked.found]
    if "stacked-sums" in also:
        yield "versions with stacked sums", len(stacked_versions(record))
    if "filters" in also:
        yield "layers of the index", logged.get("layers of the index", 0)
        versions = {job["job"] for _, job in judge.sightings(record) if job.get("is_version")}
        filtered = [asked for asked in answered if asked.question.get("bounds")]
        yield "look-ups with filters", len(filtered)
        yield "of those, in a store", sum(asked.job in versions for asked in filtered)
    if "shared-storage" in also:
        datasets = [dataset for call in record.calls("ls") for dataset in call.get("datasets", [])]
        yield "most shared files of a cohort", max((dataset["on_shared_storage"] for dataset in datasets), default=0)
        recounts = [call for call in record.calls("run") if call.status == 0 and "--reuse=none" in call.words]
        outages = spans(record, "kill", "restart", "rack")
        yield "recounts beside a killed rack", sum(any(call.start < end and start < call.end for start, end in outages) for call in recounts)
    if "late-holders" in also:
        pauses = spans(record, "pause", "resume", "worker")
        within = [asked for asked in answered if any(start < asked.start and asked.end < end for start, end in pauses)]
        yield "look-ups answered within a worker's pause", len(within)
    if "old-versions" in also:
        yield from ((deed, logged.get(deed, 0)) for deed in ("versions that dropped their sums", "sums that were made again"))
    if "mates" in also:
        yield "nights that counted mates once", sum("--count-mates-once" in call.words for call in record.calls("run"))
    errands, faults = record.all(Errand), [one.words for one in record.all(Fault) if one.hit]
    if "exports" in also:
        yield "exports and imports that were read", sum(one.verb.startswith("fetch") and bool(one.found) for one in errands)
        yield "withdrawals of exported samples", sum(one.verb == "withdraw" for one in errands)
    if "bad-files" in also:
        yield "nights that set files aside", sum("set-aside" in (one.found or {}) for one in errands)
    if "crowd" in also:
        crowds = [one for one in errands if one.cohort.startswith("crowd")]
        yield "first counts of a crowd", len({one.cohort for one in crowds if one.found})
        yield "copies that a crowd's night refused", sum(bool(one.bad and one.status) for one in crowds)
    if "stragglers" in also:
        yield "workers that were slowed", sum(words[0] in ("slow-link", "slow-sync", "read-rate") for words in faults) // 2
    if "stops" in also:
        yield "workers that were stopped", sum(words[0] == "terminate" and words[1].startswith("worker") for words in faults)
    if "maintenance" in also:
        yield "spans of maintenance", sum("maintenance" in call.words and "0s" not in call.words for call in record.calls("admin"))
    if "compute-only" in also:
        workers = [worker for call in record.calls("nodes") for worker in call.get("workers", [])]
        yield "compute-only workers", len({worker["name"] for worker in workers if worker.get("compute_only")})
    for extra in {"handovers", "sweeps"} & set(also):
        yield from judge.tried(record, extra)


def spans(record: Record, fault: str, remedy: str, role: str) -> list[tuple[float, float]]:
    """From each such fault of a node of this role until its remedy."""
    faults = [one for one in record.all(Fault) if one.hit]
    found = []
    for one in faults:
        if one.words[0] == fault and one.words[1].startswith(role):
            remedies = (other.time for other in faults if other.words == [remedy, one.words[1]] and other.time > one.time)
            found.append((one.time, min(remedies, default=math.inf)))
    return found


def stacked_versions(record: Record) -> set[int]:
    """Those of all regions and samples that wrote under a tenth of what a night with new wide reads does."""
    nights = {night.job: night for night in record.all(Night) if night.options != "region" and not night.subset}
    written = {
        job["job"]: job["report"]["output_bytes"]
        for _, job in judge.sightings(record)
        if job.get("is_version") and job["job"] in nights and job.get("report")
    }
    usual_bytes = sorted(written.values())[len(written) * 3 // 4] if written else 0
    return {job for job, own_bytes in written.items() if own_bytes < usual_bytes / 10}
