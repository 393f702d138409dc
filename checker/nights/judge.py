"""The promises about nights. Each is a function of the record and of samtools' counts, and yields its violations."""

import itertools
import math
import re
from collections import Counter
from collections.abc import Callable, Iterator

from .. import capture, judge
from ..record import (
    Act,
    Call,
    Delivery,
    Erasure,
    Errand,
    Expiry,
    Fault,
    Holding,
    LookUp,
    Night,
    Record,
    Recovery,
    Withdrawal,
)
from . import extras, ledger_judge, questions
from .questions import Question
from .truth import OPTIONS, Allele, Samples, Truth, digest_of, files_of, samples_of

# The promises of every other run that apply here too.
GENERAL = [
    judge.p2_an_edit_and_its_repeats_succeed_and_an_invalid_one_is_refused,
    judge.p2_an_end_is_final,
    judge.p2_no_job_is_forgotten,
    judge.p2_one_token_is_one_job,
    judge.p4_transfers_never_outnumber_the_slots,
    judge.p4_the_meter_shows_no_less_than_the_packets,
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
FILE_NAME = re.compile(r"file-\d+\.bam")


class Case:
    """A record, and for each job the holdings of its cohort that explain all that was delivered of it."""

    def __init__(self, record: Record, truth: Truth) -> None:
        self.record, self.truth = record, truth
        self.nights = {night.job: night for night in record.all(Night) if night.job}
        self.deliveries = record.all(Delivery)
        self.versions = {job["job"] for _, job in judge.sightings(record) if job.get("is_version")}
        self.removed = judge.saved_and_removed(record)[1]
        for one in record.all(Withdrawal):
            for name in (f"job-{output['job']}" for output in one.outputs if output["removed"] and one.removes_them):
                self.removed[name] = min(one.start, self.removed.get(name, math.inf))
        self.expiries, self.all_holdings = record.all(Expiry), record.all(Holding)
        self.possible: dict[int, list[Holding]] = {}
        self.unexplained: list[Delivery] = []
        for job, night in sorted(self.nights.items()):
            self.possible[job] = self.holdings(night.cohort, night.start, night.accepted)
            for delivery in self.deliveries:
                if delivery.job == job and delivery.found is not None:
                    if fitting := [held for held in self.possible[job] if delivery.found in self.right(delivery, held)]:
                        self.possible[job] = fitting
                    else:
                        self.unexplained.append(delivery)
        self.look_ups = record.all(LookUp)
        self.wrong: list[LookUp] = []
        for asked in self.look_ups:
            if asked.found:
                if fitting := [held for held in self.possible[asked.job] if asked.found in self.answers(asked, held)]:
                    self.possible[asked.job] = fitting
                else:
                    self.wrong.append(asked)

    def holdings(self, cohort: str, start: float, end: float) -> list[Holding]:
        """Those that the cohort may have had at some time in this span."""
        history = [holding for holding in self.all_holdings if holding.cohort == cohort]
        ends = [holding.end for holding in history[1:]] + [math.inf]
        return [held for held, gone in zip(history, ends, strict=True) if held.start < end and start < gone]

    def rows(self, job: int) -> list[set[Allele]]:
        """For each holding that the job may have counted."""
        night = self.nights[job]
        options = OPTIONS[night.options]
        return [self.truth.rows(counted_by(night, held), options) for held in self.possible[job]]

    def answers(self, asked: LookUp, held: Holding) -> Iterator[str | None]:
        """The digests that a look-up may give if its job counted these files, or None for a refusal."""
        night, question = self.nights[asked.job], Question(**asked.question)
        samples, options = counted_by(night, held), OPTIONS[night.options]
        olds = self.rows(question.new_since) if question.new_since else [set()]
        # The store of an ordinary output may have filled, or moved on.
        reaches = [False] if asked.user == "guest" else [True] if asked.job in self.versions else [False, True]
        for old, has_pileups in itertools.product(olds, reaches):
            text = questions.answer(question, self.truth, samples, options, old, has_pileups)
            yield None if text is None else digest_of(text)

    def needs_pileups(self, asked: LookUp) -> list[bool]:
        return [Question(**asked.question).needs_pileups(rows) for rows in self.rows(asked.job or 0)]

    def right(self, delivery: Delivery, held: Holding) -> Iterator[dict[str, str]]:
        """What the folder may have, if its job counted these files."""
        night = self.nights[delivery.job]
        samples, options = counted_by(night, held), OPTIONS[night.options]
        if not delivery.of_changes:
            if set(delivery.samples or []) <= set(samples) and has_subset(night, held):
                yield {"variants": self.truth.digest(samples, options, delivery.samples, delivery.region)}
            return
        since = named_baseline(delivery)
        befores = [files_of(old.files, self.nights[since].sheet) for old in self.possible.get(since, [])]
        now = files_of(held.files, night.sheet)
        for before in befores if since else [{}]:
            new = {name: lanes for name, lanes in samples.items() if before.get(name) != now[name]}
            changes = {name: "changed" if name in before else "added" for name in new}
            changes |= {name: "withdrawn" for name in before if name not in samples}
            # One who was otherwise in a later output that the user may have is listed too.
            for name, change in listed(delivery).items():
                if self.may_have_had_otherwise(night, since, name, now.get(name)):
                    if (change == "withdrawn") == (name not in samples):
                        changes[name] = change
                elif change == "changed" and name in samples and since and self.was_put_back(night, since, now[name]):
                    changes.setdefault(name, change)
            new = {name: lanes for name, lanes in samples.items() if name in changes}
            lines = [("#since", f"job-{since}" if since else "none"), ("sample", "change"), *sorted(changes.items())]
            yield {
                "changes": "".join(f"{left}\t{right}\n" for left, right in lines),
                "sites": self.truth.digest(samples, options, columns=[]),
                "new-samples": self.truth.digest(new, options),
            }

    def was_put_back(self, night: Night, since: int, files: set[tuple]) -> bool:
        """Whether one of her files was replaced after that job, and has been added again."""
        between = self.holdings(night.cohort, self.nights[since].start, night.accepted)
        return any(held.files.get(file) and not hers & held.files[file].items() for file, hers in files for held in between)

    def may_have_had_otherwise(self, night: Night, since: int, sample: str, files: object) -> bool:
        """Whether its user has tried to get an output after that job in which the sample had other files."""
        tried = [one.job for one in self.own_deliveries(night) if since < one.job < night.job and night.since is None]
        had = (files_of(held.files, self.nights[job].sheet) for job in tried for held in self.possible[job])
        return any(then.get(sample) != files for then in had)

    def own_deliveries(self, night: Night) -> list[Delivery]:
        """Its user's tries to get all of an output of her own over its cohort, in the order of their jobs."""
        own = [one for one in self.deliveries if one.user == night.user and not one.region and not one.samples]
        nights = {job for job, other in self.nights.items() if (other.cohort, other.user) == (night.cohort, night.user)}
        return sorted((one for one in own if one.job in nights), key=lambda one: one.job)

    def is_removed(self, job: int | None, by: float) -> bool:
        """Whether a user has removed its output, a restore has lost it, or it has expired since the last restore."""
        restored = max((one.time for one in self.record.restorations if one.time < by), default=0)
        has_expired = any(restored < one.time < by and f"job-{job}" in one.outputs for one in self.expiries)
        return self.removed.get(f"job-{job}", math.inf) < by or has_expired or self.is_lost(job, by)

    def is_lost(self, job: int | None, by: float) -> bool:
        """Whether the backup that was last restored lacks its commit."""
        last = [one for one in self.record.restorations if one.time < by][-1:]
        return any(job in self.nights and self.nights[job].start < one.time and job not in one.jobs for one in last)

    def has_forgotten(self, time: float, by: float) -> bool:
        """Whether restores have taken the schedulers back behind what they were told at this time."""
        last = [one for one in self.record.restorations if time < one.time < by][-1:]
        return any(one.backup < time or self.has_forgotten(time, one.backup) for one in last)


def counted_by(night: Night, held: Holding) -> Samples:
    samples = samples_of(held.files, night.sheet)
    return {name: lanes for name, lanes in samples.items() if name in (night.subset or samples)}


def has_subset(night: Night, held: Holding) -> bool:
    return set(night.subset or []) <= counted_by(night, held).keys()


def promise(check: Callable) -> Callable:
    PROMISES.append(check)
    return check


def violations(case: Case) -> dict[str, list[str]]:
    found = {check.__name__: list(check(case)) for check in PROMISES}
    found |= {check.__name__: list(dict.fromkeys(check(case.record))) for check in GENERAL}
    found |= ledger_judge.violations(case.record, case.truth)
    found["the_run_tested_something"] = [f"the run had no {what}" for what, count in summary(case).items() if not count]
    return {name: lines for name, lines in found.items() if lines}


@promise
def all_that_a_job_delivers_is_of_the_cohort_as_it_was_when_it_was_accepted(case: Case) -> Iterator[str]:
    yield from (f"{describe(delivery)} gave {delivery.found}" for delivery in case.unexplained)


@promise
def changes_are_told_since_the_last_output_that_their_user_got(case: Case) -> Iterator[str]:
    """A whole output counts only until she has had changes."""
    for delivery in case.deliveries:
        if not (delivery.of_changes and delivery.found):
            continue
        night, since = case.nights[delivery.job], named_baseline(delivery)
        allowed = starts(case, night) if night.since is None else {night.since}
        if since not in allowed:
            yield f"{describe(delivery)} tells the changes since job {since}, and not one of {sorted(allowed)}"


@promise
def whoever_applies_her_changes_in_order_has_the_cohort(case: Case) -> Iterator[str]:
    """She applies every folder that appears, whatever its options. With `--since` she says herself what she has.

    But if that goes back behind her last changes, the next night must make up for what it hides.
    """
    for any_night in {(night.cohort, night.user): night for night in case.nights.values()}.values():
        # What she may have, since a job that raced an edit may have counted either holding.
        states: list[Samples] = []
        folders = {one.job: one for one in case.own_deliveries(any_night) if one.of_changes and one.found}
        for job, delivery in folders.items():
            night, changes = case.nights[job], listed(delivery)
            cohorts = [counted_by(night, held) for held in case.possible[job]]
            if not states:
                # Her first changes may follow a whole output.
                first = named_baseline(delivery)
                states = [counted_by(case.nights[first], held) for held in case.possible.get(first, [])] or [{}]
            outcomes = [(applied(has, changes, cohort), cohort) for has in states for cohort in cohorts]
            states = [cohort for cohort in cohorts if (cohort, cohort) in outcomes]
            if not states:
                has, cohort = outcomes[-1]
                if night.since is None:
                    yield f"after {describe(delivery)} she is wrong about {sorted(dict(has.items() ^ cohort.items()))}"
                last = max((other for other in folders if other < job), default=0)
                states = [has for has, _ in outcomes] if goes_back_behind(case, night, last) else cohorts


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
            if all(asked <= set(counted_by(night, held)) for held in case.possible[delivery.job]):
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
        # Or it may take away a sample that was chosen.
        lacks_one = not all(has_subset(night, held) for held in case.holdings(night.cohort, night.start, night.accepted))
        is_overtaken |= lacks_one and any(name in night.error for name in night.subset)
        if "give --since" in night.error and night.since is None and has_cause_to_ask(case, night):
            continue
        if not is_readers and not is_overtaken and not (is_repeat and "token" in night.error):
            yield f"the night of {night.user} at {night.start:.1f} s, job {night.job}, failed: {night.error}"


@promise
def a_look_up_gives_what_samtools_counts(case: Case) -> Iterator[str]:
    yield from (f"{asked} is wrong" for asked in case.wrong)
    for asked in case.look_ups:
        if (asked.status == 0) != bool(asked.found):
            yield f"{asked} has a status that belies its folder"


@promise
def no_look_up_fails_without_a_cause(case: Case) -> Iterator[str]:
    for asked in case.look_ups:
        if not (asked.status and asked.job):
            continue
        question, region = Question(**asked.question), OPTIONS[case.nights[asked.job].options].region
        is_gone = case.is_removed(asked.job, asked.end) or case.is_removed(question.new_since, asked.end)
        is_invalid = any(None in case.answers(asked, held) for held in case.possible[asked.job])
        has_pileups = asked.job in case.versions and asked.user != "guest" and not question.leaves(region)
        if not is_gone and not is_invalid and (has_pileups or not any(case.needs_pileups(asked))):
            yield f"{asked} failed"


@promise
def a_share_of_an_output_gives_only_its_rows(case: Case) -> Iterator[str]:
    for asked in case.look_ups:
        if asked.user == "guest" and asked.found and all(case.needs_pileups(asked)):
            yield f"{asked} was answered from the pileups"


@promise
def a_data_sets_name_stands_for_its_owners_newest_whole_output_that_the_caller_may_read(case: Case) -> Iterator[str]:
    shares = [call for call in case.record.calls("share") if call.words[2] == "guest"]
    for asked in case.look_ups:
        if not asked.by_name:
            continue
        allowed, newest = {0}, 0
        for job, night in case.nights.items():
            is_whole = night.cohort == asked.cohort and not OPTIONS[night.options].region and not night.error
            own = [call for call in shares if call.words[1] == f"job-{job}"]
            may_read = asked.user != "guest" or any(call.start < asked.end for call in own)
            can_read = asked.user != "guest" or any(call.status == 0 and call.end < asked.start for call in own)
            if is_whole and not night.subset and night.user.startswith("owner") and may_read:
                allowed.add(job)
                if can_read and night.end < asked.start and not case.is_removed(job, asked.end):
                    newest = max(newest, job)
        if (asked.job or 0) not in allowed or (asked.job or 0) < newest:
            yield f"{asked} should have been about job {newest}, or a later one of {sorted(allowed)}"
        elif asked.found and not asked.warns_of_an_edit:
            counted = [held.files for held in case.possible[asked.job]]
            if all(held.files not in counted for held in case.holdings(asked.cohort, asked.start, asked.end)):
                yield f"{asked} does not warn that the data set has changed"


def may_have_a_file_of(case: Case, night: Night, withdrawal: Withdrawal) -> bool:
    """The others' lanes of a shared file count only before her first withdrawal, since they are then stored with hers."""
    chosen = set(withdrawal.samples)
    first = min(one.end for one in case.record.all(Withdrawal) if chosen & set(one.samples))
    holdings = [held for held in case.all_holdings if held.cohort == withdrawal.cohort]
    files = [lanes for held in holdings for lanes in held.files.values() if chosen & lanes.keys()]
    hers = {pair for lanes in files for pair in lanes.items() if pair[0] in chosen or night.start < first}
    counted = {pair for held in case.possible[night.job] for lanes in held.files.values() for pair in lanes.items()}
    names_her = any(chosen & counted_by(night, held).keys() for held in case.possible[night.job])
    return night.cohort == withdrawal.cohort and (names_her or bool(hers & counted))


@promise
def a_withdrawal_drops_her_own_files_and_names_every_output_that_has_her(case: Case) -> Iterator[str]:
    gone: set[int] = set()
    for one in case.record.all(Withdrawal):
        title, named = f"the withdrawal of {one.samples} at {one.start:.1f} s", {out["job"]: out for out in one.outputs}
        if set(one.files) != set(case.holdings(one.cohort, one.start, one.end)[-1].files):
            yield f"{title} left the files {one.files}"
        for job, night in case.nights.items():
            is_its_doing = case.removed.get(f"job-{job}") == one.start
            is_kept = not night.error and job not in gone and (is_its_doing or not case.is_removed(job, one.end))
            if night.cohort == one.cohort and night.accepted < one.start and is_kept:
                chosen = set(one.samples) & set(night.subset or one.samples)
                has_her = all(samples_of(held.files, {}).keys() & chosen for held in case.possible[job])
                if has_her and (job not in named or named[job]["removed"] != one.removes_them):
                    yield f"{title} says of job {job}, which has her: {named.get(job)}"
            if named.get(job, {}).get("removed") and not may_have_a_file_of(case, night, one):
                yield f"{title} removed job {job}, which has no file of hers"
        gone |= {job for job in named if named[job]["removed"]}


@promise
def a_withdrawn_sample_is_erased_once_no_output_has_her(case: Case) -> Iterator[str]:
    for erasure in case.record.all(Erasure):
        yield from erasure.pending
        yield from (f"{trace} is left" for trace in erasure.traces)


@promise
def a_restore_brings_back_all_that_its_backup_knew(case: Case) -> Iterator[str]:
    """But for the files of those who have withdrawn since. That the outputs can be read is a promise above."""
    for one in case.record.restorations:
        title = f"the restore at {one.time:.1f} s"
        for job, night in case.nights.items():
            if not night.error and night.end < one.backup and not case.is_lost(job, one.backup):
                is_gone = case.is_removed(job, one.backup) or case.removed.get(f"job-{job}", math.inf) < one.time
                if job not in one.jobs or not (is_gone or f"job-{job}" in one.outputs):
                    yield f"{title} lacks job {job} or its output"
        since = [left for left in case.record.all(Withdrawal) if one.backup < left.start < one.time]
        withdrawn = {sample for left in since for sample in left.samples}
        for cohort, files in one.files.items():
            had = case.holdings(cohort, one.backup, one.backup)[-1].files
            if not {file for file in had if had[file].keys() - withdrawn} <= set(files) <= set(had):
                yield f"{title} gave {cohort} the files {files}, and not {sorted(had)}"


@promise
def only_outputs_that_are_too_old_expire(case: Case) -> Iterator[str]:
    for expiry in case.expiries:
        for job, night in case.nights.items():
            if f"job-{job}" in expiry.outputs and expiry.time - night.start < expiry.age_s:
                yield f"job {job} expired before it was {expiry.age_s} s old"


@promise
def copies_return_and_drains_end_under_any_load(case: Case) -> Iterator[str]:
    for one in case.record.all(Recovery):
        yield from (f"{one.end - one.start:.0f} s after {one.cause} at {one.start:.1f} s, {lack}" for lack in one.lacks)


def is_the_archive(case: Case, errand: Errand) -> bool:
    """Whether its folder has the whole table of the sound files, or changes since nothing."""
    samples = samples_of(case.holdings(errand.cohort, errand.time, errand.time)[-1].files, {})
    table, found = case.truth.digest(samples, OPTIONS["usual"]), errand.found or {}
    changes = {
        "changes": "#since\tnone\nsample\tchange\n" + "".join(f"{name}\tadded\n" for name in sorted(samples)),
        "sites": case.truth.digest(samples, OPTIONS["usual"], columns=[]),
        "new-samples": table,
    }
    return {name: found[name] for name in found if name != "set-aside"} in [{"variants": table}, changes]


@promise
def bad_files_fail_a_night_or_are_set_aside_and_all_are_named(case: Case) -> Iterator[str]:
    for one in case.record.all(Errand):
        if one.verb == "strict-night" and one.bad:
            if one.status != 1 or one.found or set(FILE_NAME.findall(one.error or "")) != set(one.bad):
                yield f"{one} should have failed, naming its bad files"
        elif one.verb in ("night", "strict-night"):
            if one.status != 0 or not is_the_archive(case, one):
                yield f"{one} is not the table of the sound files"
            elif set(FILE_NAME.findall(one.found.get("set-aside", ""))) != set(one.bad):
                yield f"{one} does not list its bad files"


@promise
def an_export_and_its_import_are_the_cohort_without_the_withdrawn(case: Case) -> Iterator[str]:
    for one in case.record.all(Errand):
        if one.verb in ("night", "strict-night"):
            continue
        if one.status != 0 or one.traces:
            yield f"{one} failed, or has left a withdrawn name"
        elif one.verb.startswith("fetch") and not is_the_archive(case, one):
            yield f"{one} is not the cohort's table"
        elif one.verb == "withdraw" and not one.named:
            yield f"{one} does not name the export that has her"


def tries_before(case: Case, night: Night) -> list[Delivery]:
    """Its user's tries to get what her earlier jobs over the whole cohort were run for."""
    tries = [one for one in case.own_deliveries(night) if one.job < (night.job or math.inf) and one.start < night.end]
    tries = [one for one in tries if not case.is_lost(one.job, night.start)]
    return [one for one in tries if one.of_changes == case.nights[one.job].tells_changes and not case.nights[one.job].subset]


def settles(case: Case, got: Delivery, night: Night) -> bool:
    """Whether the night must know of this delivery, and may not skip it for what its `--since` hides."""
    if got.status != 0 or got.end >= night.start or case.has_forgotten(got.end, night.start):
        return False
    earlier = case.nights[got.job]
    if not earlier.since:
        return True
    # To carry on from a job with the same options is to say that changes with others were not applied.
    switches = case.nights[earlier.since].options != earlier.options
    passed = [one for one in tries_before(case, night) if one.of_changes and one.found and earlier.since < one.job < got.job]
    return not any(may_hide(case, got, one.job) for one in passed if switches or case.nights[one.job].options == earlier.options)


def may_hide(case: Case, got: Delivery, passed: int) -> bool:
    """Whether these changes undo some of a job that they went back behind, or the cluster cannot tell."""
    last = case.nights[got.job]
    first, _, _ = nights = [case.nights[last.since], case.nights[passed], last]
    if any(night.sheet for night in nights):
        return True
    history = [contents(held) for held in case.holdings(last.cohort, first.start, got.end)]
    if all(before < after for before, after in itertools.pairwise(history)):
        return False
    # After each of these, a store may hold the same file as another member, or has forgotten which it had.
    calls = [call for call in case.record.all(Call) if first.start < call.end and call.start < got.end]
    own = [call for call in calls if {last.cohort, f"data:{last.cohort}"} & set(call.words)]
    if any(call.verb in ("withdraw", "readmit") or "--reuse=none" in call.words for call in own):
        return True
    if any(case.is_removed(night.job, got.end) for night in nights):
        return True
    changed = {file for held in case.holdings(last.cohort, first.start, nights[1].accepted) for file in contents(held) ^ history[0]}
    later = [contents(held) for held in case.holdings(last.cohort, nights[1].start, last.accepted)]
    # An ordinary output's files cannot be compared with a store's, so any later edit may have undone a change.
    if changed and first.job not in case.versions:
        return any(files != later[0] for files in later)
    return any(changed & (files ^ later[0]) for files in later)


def contents(held: Holding) -> set[tuple]:
    return {(file, *lanes.items()) for file, lanes in held.files.items()}


def last_outputs(case: Case, night: Night) -> set[tuple[bool, int]]:
    """Each job that may be the last with its options that its user got, after whether that was changes."""
    # A client that was killed after it had published may or may not have told the cluster.
    alike = [one for one in tries_before(case, night) if one.found and case.nights[one.job].options == night.options]
    sure = max(((one.of_changes, one.job) for one in alike if settles(case, one, night)), default=(False, 0))
    return {sure} | {(one.of_changes, one.job) for one in alike if (one.of_changes, one.job) > sure}


def starts(case: Case, night: Night) -> set[int]:
    """The jobs that it may count from unasked, with 0 for none. Changes before a whole output may take its place."""
    lasts, others = last_outputs(case, night), [one for one in tries_before(case, night) if one.of_changes]
    whole = max((job for of_changes, job in lasts if not of_changes), default=0)
    sure = max((one.job for one in others if settles(case, one, night)), default=0)
    found = {job for _, job in lasts} | {one.job for one in others if sure <= one.job < whole}
    return found | {one.since for one in choices(case, night)} if 0 in found else found


def choices(case: Case, night: Night) -> list[Night]:
    """Its user's nights with its options that were given a `--since`. The last one holds until they settle."""
    own = [one for one in case.nights.values() if (one.cohort, one.user) == (night.cohort, night.user)]
    alike = [one for one in own if one.options == night.options and one.start < night.end]
    return [one for one in alike if one.since is not None and not case.is_lost(one.job, night.start)]


def has_cause_to_ask(case: Case, night: Night) -> bool:
    """No fault is a cause, except a restore that has lost a delivery. Its user's new options are one."""
    tried = [one for one in case.own_deliveries(night) if one.of_changes and one.start < night.end]
    last = max((one.job for one in tried if one.status == 0 and one.end < night.start), default=0)
    if any(one.job >= last and case.is_lost(one.job, night.start) for one in tried):
        return True
    for start in starts(case, night):
        later = [one for one in tries_before(case, night) if one.job > start]
        has_new_options = not start and not any(one.accepted < night.start for one in choices(case, night))
        if has_new_options and any(one.of_changes and one.found for one in later):
            return True
    return False


def goes_back_behind(case: Case, night: Night, last: int) -> bool:
    """Whether its `--since` is older than her last changes, which the cluster must take her to have."""
    if not night.since or night.since >= last:
        return False
    counts = night.options == case.nights[last].options or night.options != case.nights[night.since].options
    return counts and any(one.job == last and settles(case, one, night) for one in tries_before(case, night))


def applied(has: Samples, changes: dict[str, str], cohort: Samples) -> Samples:
    """She takes each listed sample's reads from the cohort, as `new-samples` has them."""
    taken = {name: cohort.get(name, frozenset()) for name in changes}
    return {name: lanes for name, lanes in (has | taken).items() if changes.get(name) != "withdrawn"}


def listed(delivery: Delivery) -> dict[str, str]:
    """What `changes.tsv` says of each sample."""
    rows = (line.partition("\t") for line in delivery.found.get("changes", "").splitlines()[2:])
    return {name: change for name, _, change in rows}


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
    mornings = {
        "look-ups answered": sum(bool(asked.found) for asked in case.look_ups),
        "withdrawals": len(record.all(Withdrawal)),
    }
    return (mornings if "mornings" in record.setup.also else {}) | dict(extras.tried(record)) | {
        "faults": len(faults),
        "faults in a night": sum(any(one.start < time < one.end for one in case.nights.values()) for time in faults),
        "calls": len(record.all(Call)),
        "edits": len(record.all(Holding)),
        "commits": len({job["job"] for job in commits}),
        "versions": len({job["job"] for job in commits if job.get("is_version")}),
        "folders": len(folders),
        "folders of changes since a job": sum(bool(named_baseline(delivery)) for delivery in folders),
        "files of withdrawn samples": sum(erasure.traces_before for erasure in record.all(Erasure)),
        "acts of a registrar": len(record.all(Act)),
        "peak": capture.peak(record.transfers()),
    }


def chances(case: Case) -> dict[str, int]:
    """What a short run may happen to miss."""
    folders = [delivery for delivery in case.deliveries if delivery.found]
    torn = {(one.job, one.user) for one in case.deliveries if one.status is None and one.litter and not one.found}
    answered = [asked for asked in case.look_ups if asked.found]
    of_alleles = [asked for asked in answered if asked.question["alleles"]]
    of_guests = [asked for asked in case.look_ups if asked.user == "guest" and asked.job]
    moved = [call.get("bytes", {}) for call in case.record.calls("nodes")]
    datasets = [dataset for call in case.record.calls("ls") for dataset in call.get("datasets", [])]

    def follows_a_kill(job: int) -> bool:
        tries = [one for one in tries_before(case, case.nights[job]) if one.of_changes]
        return bool(tries) and all(one.status is None for one in tries if one.job == tries[-1].job)

    return dict(Counter(f"look-ups of {asked.question['kind']}" for asked in answered)) | {
        "look-ups of alleles without a row": sum(all(case.needs_pileups(asked)) for asked in of_alleles),
        "look-ups of what is new": sum(bool(asked.question["new_since"]) for asked in answered),
        "look-ups of frequencies": sum(asked.question["frequencies"] for asked in answered),
        "look-ups in Parquet": sum(asked.question["format"] == "parquet" for asked in answered),
        "look-ups of subsets": sum(bool(case.nights[asked.job].subset) for asked in answered),
        "look-ups by a data set's name": sum(asked.by_name for asked in answered),
        "look-ups of guests": sum(bool(asked.found) for asked in of_guests),
        "guests who asked for pileups": sum(all(case.needs_pileups(asked)) for asked in of_guests),
        "most bytes of spare runs in a term": max((sent.get("spare_run", 0) for sent in moved), default=0),
        "most stand-ins of a cohort": max((dataset.get("stand_ins", 0) for dataset in datasets), default=0),
        "restores": len(case.record.restorations),
        "expired outputs": sum(len(expiry.outputs) for expiry in case.expiries),
        "longest recovery in seconds": round(max((one.end - one.start for one in case.record.all(Recovery)), default=0)),
        "lost disks": sum(fault.words[0] == "lose-disk" for fault in case.record.all(Fault)),
        "pieces": sum(bool(delivery.region or delivery.samples) for delivery in folders),
        "folders of guests": sum(delivery.user == "guest" for delivery in folders),
        "changes of readers": sum(one.of_changes and (one.user or "").startswith("reader") for one in folders),
        "nights with a sheet": sum(bool(night.sheet) and not night.error for night in case.nights.values()),
        "subsets": sum(bool(night.subset) and not night.error for night in case.nights.values()),
        "deliveries killed half-way": len(torn),
        "changes that follow a killed client's unconfirmed ones": sum(map(follows_a_kill, {one.job for one in folders if one.of_changes})),
        "nights that asked for --since": sum("give --since" in (night.error or "") for night in case.record.all(Night)),
    }
