"""The promises about nights. Each is a function of the record and of samtools' counts, and yields its violations."""

import math
from collections.abc import Callable, Iterator

from .. import capture, judge
from ..record import Call, Delivery, Erasure, Fault, Holding, Night, Record
from .truth import OPTIONS, Truth, samples_of

# The promises of every other run that apply here too.
GENERAL = [
    judge.p2_an_edit_and_its_repeats_succeed_and_an_invalid_one_is_refused,
    judge.p2_an_end_is_final,
    judge.p2_no_job_is_forgotten,
    judge.p2_one_token_is_one_job,
    judge.p4_transfers_never_outnumber_the_slots,
    judge.p4_a_port_has_one_transfer_each_way,
    judge.p4_payload_crosses_only_on_the_data_port,
    judge.p5_nothing_is_answered_without_a_quorum,
    judge.p5_everything_ends,
    judge.an_analyst_gets_nothing_of_anothers,
    judge.removed_data_leaves_no_files_and_holds_no_slots,
    judge.exit_statuses_and_replies_are_the_documented_ones,
    judge.no_node_panics,
]
PROMISES: list[Callable] = []


class Case:
    """A record, and for each job the holdings of its cohort that explain all that was delivered of it."""

    def __init__(self, record: Record, truth: Truth) -> None:
        self.record, self.truth = record, truth
        self.nights = {night.job: night for night in record.all(Night) if night.job}
        self.deliveries = record.all(Delivery)
        self.removed = judge.saved_and_removed(record)[1]
        self.possible: dict[int, list[Holding]] = {}
        self.unexplained: list[Delivery] = []
        for job, night in sorted(self.nights.items()):
            history = [holding for holding in record.all(Holding) if holding.cohort == night.cohort]
            ends = [holding.end for holding in history[1:]] + [math.inf]
            spans = zip(history, ends, strict=True)
            self.possible[job] = [held for held, gone in spans if held.start < night.accepted and night.start < gone]
            for delivery in self.deliveries:
                if delivery.job == job and delivery.found is not None:
                    if fitting := [held for held in self.possible[job] if delivery.found in self.right(delivery, held)]:
                        self.possible[job] = fitting
                    else:
                        self.unexplained.append(delivery)

    def right(self, delivery: Delivery, held: Holding) -> Iterator[dict[str, str]]:
        """What the folder may have, if its job counted these files."""
        night = self.nights[delivery.job]
        samples, options = samples_of(held.files, night.sheet), OPTIONS[night.options]
        if not delivery.of_changes:
            if set(delivery.samples or []) <= set(samples):
                yield {"variants": self.truth.digest(samples, options, delivery.samples, delivery.region)}
            return
        since = named_baseline(delivery)
        befores = [samples_of(old.files, self.nights[since].sheet) for old in self.possible.get(since, [])]
        for before in befores if since else [{}]:
            new = {name: lanes for name, lanes in samples.items() if before.get(name) != lanes}
            changes = {name: "changed" if name in before else "added" for name in new}
            changes |= {name: "withdrawn" for name in before if name not in samples}
            lines = [("#since", f"job-{since}" if since else "none"), ("sample", "change"), *sorted(changes.items())]
            yield {
                "changes": "".join(f"{left}\t{right}\n" for left, right in lines),
                "sites": self.truth.digest(samples, options, columns=[]),
                "new-samples": self.truth.digest(new, options),
            }

    def is_removed(self, job: int | None, by: float) -> bool:
        return self.removed.get(f"job-{job}", math.inf) < by


def promise(check: Callable) -> Callable:
    PROMISES.append(check)
    return check


def violations(case: Case) -> dict[str, list[str]]:
    found = {check.__name__: list(check(case)) for check in PROMISES}
    found |= {check.__name__: list(dict.fromkeys(check(case.record))) for check in GENERAL}
    found["the_run_tested_something"] = [f"the run had no {what}" for what, count in summary(case).items() if not count]
    return {name: lines for name, lines in found.items() if lines}


@promise
def all_that_a_job_delivers_is_of_the_cohort_as_it_was_when_it_was_accepted(case: Case) -> Iterator[str]:
    yield from (f"{describe(delivery)} gave {delivery.found}" for delivery in case.unexplained)


@promise
def changes_are_told_since_the_last_output_that_their_user_got(case: Case) -> Iterator[str]:
    """With the promise above, this means that whoever applies each night's changes loses nobody."""
    for delivery in case.deliveries:
        if not (delivery.of_changes and delivery.found):
            continue
        night, since = case.nights[delivery.job], named_baseline(delivery)
        # A client that was killed after it had published may or may not have told the cluster.
        published, confirmed = {0}, {0}
        for got in case.deliveries:
            earlier = case.nights[got.job]
            is_alike = (earlier.cohort, earlier.user, earlier.options) == (night.cohort, night.user, night.options)
            is_whole = got.found and not got.region and not got.samples
            if is_alike and is_whole and got.user == night.user and got.job < night.job and got.start < night.end:
                published.add(got.job)
                if got.status == 0 and got.end < night.start and not case.is_removed(got.job, night.end):
                    confirmed.add(got.job)
        allowed = {night.since} if night.since else {job for job in published if job >= max(confirmed)}
        if since not in allowed:
            yield f"{describe(delivery)} tells the changes since job {since}, and not one of {sorted(allowed)}"


@promise
def a_folder_and_status_0_come_together_and_nothing_else_stays(case: Case) -> Iterator[str]:
    killed = {name for delivery in case.deliveries if delivery.status is None for name in delivery.litter}
    for delivery in case.deliveries:
        if delivery.status is not None and (delivery.status == 0) != (delivery.found is not None):
            yield f"{describe(delivery)} exited with {delivery.status}, and its folder has {delivery.found}"
        if set(delivery.litter) - killed:
            yield f"{describe(delivery)} was not killed, and left {delivery.litter}"


@promise
def an_output_can_be_fetched_until_it_is_removed(case: Case) -> Iterator[str]:
    for delivery in case.deliveries:
        night, asked = case.nights[delivery.job], set(delivery.samples or [])
        # A `run` that fails is judged as a night.
        if delivery.status and not night.error and not case.is_removed(delivery.job, delivery.end):
            if all(asked <= set(samples_of(held.files, night.sheet)) for held in case.possible[delivery.job]):
                yield f"{describe(delivery)} failed: {delivery.error}"


@promise
def no_night_fails_without_a_cause(case: Case) -> Iterator[str]:
    cancelled = {int(call.words[1]) for call in case.record.calls("cancel")}
    unsure = [call for call in case.record.calls("run", "submit") if call.status == 4]
    for night in case.record.all(Night):
        if night.error is None or night.job in cancelled or case.is_removed(night.since, night.end):
            continue
        # A reader may not add files to a store, and a token is refused if the data set was edited since its first use.
        is_readers = night.user.startswith("reader") and night.tells_changes and "owner" in night.error
        is_repeat = any(call.user == night.user and night.start <= call.start < night.end for call in unsure)
        # An edit may add a file after the sheet was written.
        is_overtaken = len(case.possible.get(night.job, [])) > 1 and "the sample sheet" in night.error
        if not is_readers and not is_overtaken and not (is_repeat and "token" in night.error):
            yield f"the night of {night.user} at {night.start:.1f} s, job {night.job}, failed: {night.error}"


@promise
def a_withdrawn_sample_is_erased_once_no_output_has_her(case: Case) -> Iterator[str]:
    for erasure in case.record.all(Erasure):
        yield from erasure.pending
        yield from (f"{trace} is left" for trace in erasure.traces)


def named_baseline(delivery: Delivery) -> int:
    """The job that `changes.tsv` names, or 0."""
    number = delivery.found.get("changes", "").partition("\n")[0].removeprefix("#since\tjob-")
    return int(number) if number.isdigit() else 0


def describe(delivery: Delivery) -> str:
    return f"the delivery of job {delivery.job} to {delivery.user or 'the operator'} at {delivery.start:.1f} s"


def summary(case: Case) -> dict[str, int]:
    """A run must have some of each."""
    record, folders = case.record, [delivery for delivery in case.deliveries if delivery.found]
    commits = [job for _, job in judge.sightings(record) if job["state"] == "committed"]
    faults = [fault.time for fault in record.all(Fault) if fault.hit]
    return {
        "faults": len(faults),
        "faults in a night": sum(any(one.start < time < one.end for one in case.nights.values()) for time in faults),
        "calls": len(record.all(Call)),
        "edits": len(record.all(Holding)),
        "commits": len({job["job"] for job in commits}),
        "versions": len({job["job"] for job in commits if job.get("is_version")}),
        "folders": len(folders),
        "folders of changes since a job": sum(bool(named_baseline(delivery)) for delivery in folders),
        "files of withdrawn samples": sum(erasure.traces_before for erasure in record.all(Erasure)),
        "peak": capture.peak(record.transfers()),
    }


def chances(case: Case) -> dict[str, int]:
    """What a short run may happen to miss."""
    folders = [delivery for delivery in case.deliveries if delivery.found]
    torn = {(one.job, one.user) for one in case.deliveries if one.status is None and one.litter and not one.found}
    return {
        "pieces": sum(bool(delivery.region or delivery.samples) for delivery in folders),
        "folders of guests": sum(delivery.user == "guest" for delivery in folders),
        "changes of readers": sum(one.of_changes and (one.user or "").startswith("reader") for one in folders),
        "nights with a sheet": sum(bool(night.sheet) and not night.error for night in case.nights.values()),
        "deliveries killed half-way": len(torn),
    }
