"""The promises about a registry. Each is a function of one event and of the ledger just before it, and yields its violations."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import replace
from enum import Enum

from ..record import Act, Record, Survey
from .ledger import Ledger, State, file_of, header_of
from .truth import OPTIONS, Truth


class Verdict(Enum):
    ACCEPT = "accepted"
    REFUSE = "refused"
    EITHER = "either"


def verdict_on_night(ledger: Ledger, night: Act) -> Verdict:
    counted = ledger.counted()
    if not night.sheet:
        return Verdict.REFUSE if ledger.withdrawn & set(map(header_of, counted)) else Verdict.ACCEPT
    pairs = {(ledger.persons[group], night.sheet[group]) for group in counted if file_of(group) in ledger.named}
    persons = {person for person, _ in pairs}
    new_names = {column for person, column in pairs if column != person}
    if len(pairs) > len(persons) or new_names & (persons | ledger.withdrawn):
        return Verdict.REFUSE
    # The documents do not say whether a sample still counts as another once it has no file.
    is_former = any(name.startswith("donor-") for name in new_names)
    return Verdict.EITHER if is_former else Verdict.ACCEPT


def verdict_on_withdrawal(ledger: Ledger, act: Act) -> Verdict:
    groups = ledger.groups_of(act.samples)
    if "--confirm" in act.flags and groups:
        return Verdict.ACCEPT
    unknown = {group for group in ledger.counted() if file_of(group) in ledger.unknown_files()}
    is_renamed = any(header_of(group) not in act.samples for group in groups)
    if not groups or groups & unknown or (unknown and is_renamed):
        return Verdict.REFUSE
    if len(set(map(header_of, groups & set(ledger.counted())))) > 1:
        return Verdict.REFUSE
    return Verdict.EITHER if len(set(map(header_of, groups))) > 1 else Verdict.ACCEPT


def verdict_on(ledger: Ledger, act: Act) -> Verdict:
    if act.verb == "night":
        return verdict_on_night(ledger, act)
    if act.verb == "withdraw":
        return verdict_on_withdrawal(ledger, act)
    is_gone = act.verb == "fetch" and ledger.outputs[act.jobs[0]].state is not State.KEPT
    return Verdict.EITHER if is_gone else Verdict.ACCEPT


def only_what_contradicts_the_record_or_needs_confirming_is_refused(
    ledger: Ledger, act: Act, _: Truth
) -> Iterator[str]:
    verdict = verdict_on(ledger, act)
    if act.status not in {Verdict.ACCEPT: [0], Verdict.REFUSE: [1], Verdict.EITHER: [0, 1]}[verdict]:
        yield f"should be {verdict.value}, but exited with {act.status}: {act.error}"
    elif act.status and act.verb == "night" and act.sheet and (act.jobs or "relabel" not in (act.error or "")):
        yield f"was not refused with the command that settles it: {act.error}"
    elif not act.status and act.verb == "withdraw":
        dropped = ledger.spared & set(map(file_of, ledger.groups_of(act.samples)))
        if unnamed := ledger.unknown_files() - dropped - set(act.unknown_files):
            yield f"does not warn of {sorted(unnamed)}"


def each_column_has_the_reads_that_its_job_gave_that_name(ledger: Ledger, act: Act, truth: Truth) -> Iterator[str]:
    """Withdrawn reads are in no later one, and an old output keeps its names."""
    if act.status != 0 or act.verb not in ("night", "fetch") or act.since is not None:
        return
    columns = ledger.columns(act) if act.verb == "night" else ledger.outputs[act.jobs[0]].columns
    right = {"variants": truth.digest(ledger.samples(columns), OPTIONS["usual"])}
    if act.found != right:
        yield f"gave {act.found}, and not {right} for {columns}"


def changes_have_every_sample_whose_reads_are_others_now(ledger: Ledger, act: Act, truth: Truth) -> Iterator[str]:
    if act.status != 0 or act.since is None:
        return
    found, now = act.found or {}, ledger.samples(ledger.columns(act))
    before = ledger.samples(ledger.outputs[act.since].columns) if act.since else {}
    listed = dict(line.split("\t") for line in found.get("changes", "").splitlines()[2:])
    kinds = {name: "changed" if name in now else "withdrawn" for name in before}
    kinds |= {name: "added" for name in now if name not in before}
    needed = {name: kind for name, kind in kinds.items() if before.get(name) != now.get(name)}
    if not needed.items() <= listed.items() <= kinds.items():
        yield f"lists {listed}, and should list {needed}"
    new = {name: lanes for name, lanes in now.items() if name in listed}
    right = truth.digest(new, OPTIONS["usual"]), truth.digest(now, OPTIONS["usual"], columns=[])
    if (found.get("new-samples"), found.get("sites")) != right:
        yield f"gave {found}, and not {right}"


def a_withdrawal_finds_outputs_by_their_reads_even_if_they_have_expired(
    ledger: Ledger, act: Act, _: Truth
) -> Iterator[str]:
    if act.status != 0 or act.verb != "withdraw":
        return
    holders, named = ledger.holders(act.samples), {output["job"]: output for output in act.outputs}
    for job in holders:
        is_hidden = ledger.outputs[job].state is State.HIDDEN
        is_removed, said = is_hidden or "--outputs" in act.flags, named.get(job)
        if said is None and is_removed and act.is_repeat:
            continue
        if said is None or said["doubt"] or said["removed"] != is_removed or bool(said.get("expired")) != is_hidden:
            yield f"says of job {job}, which holds {act.samples}: {said}"
    for job in named.keys() & ledger.outputs.keys() - holders - set(ledger.jobs(State.GONE)):
        if named[job]["removed"] or not named[job]["doubt"]:
            yield f"says of job {job}, which has no read of {act.samples}: {named[job]}"


def the_files_and_outputs_are_those_that_nobody_has_taken_out(ledger: Ledger, survey: Survey) -> Iterator[str]:
    if survey.files.keys() != ledger.files:
        yield f"has too many or lacks these files: {sorted(survey.files.keys() ^ ledger.files)}"
    # A restore lists the outputs that were removed since, without copies.
    excused = set(ledger.jobs(State.GONE)) if ledger.awaits_relabel else set()
    if wrong := (set(survey.outputs) - excused) ^ set(ledger.jobs(State.KEPT)):
        yield f"has too many or lacks the outputs of these jobs: {sorted(wrong)}"


def the_list_of_samples_shows_the_record(ledger: Ledger, survey: Survey) -> Iterator[str]:
    if ledger.awaits_relabel:
        return
    files = defaultdict(set)
    for group in ledger.counted():
        files[ledger.persons[group]].add(file_of(group))
    shown = {line["sample"]: set(line["files"]) for line in survey.samples if line["files"] and not line["withdrawn"]}
    if shown != files:
        yield f"shows {shown}, and not {dict(files)}"
    if set(survey.unknown_files) != ledger.unknown_files():
        yield f"does not know {survey.unknown_files}, and should not know {sorted(ledger.unknown_files())}"
    outputs = {line["sample"]: set(line["outputs"]) for line in survey.samples}
    # Of any other sample the cluster keeps only a hash, so it cannot show the name.
    columns = {name for job in ledger.jobs(State.KEPT) for name in ledger.outputs[job].columns.values()}
    excused = {*ledger.jobs(State.HIDDEN), *survey.out_of_reach}
    for name in files.keys() | columns:
        if missed := ledger.holders([name]) - excused - outputs.get(name, set()):
            yield f"does not show that the jobs {sorted(missed)} hold {name}"


def a_file_keeps_its_declared_copies(ledger: Ledger, survey: Survey) -> Iterator[str]:
    for file in survey.files.keys() & ledger.copies.keys():
        if survey.files[file] != ledger.copies[file]:
            yield f"wants {survey.files[file]} copies of {file}, and not {ledger.copies[file]}"


OF_ACTS: list[Callable[[Ledger, Act, Truth], Iterator[str]]] = [
    only_what_contradicts_the_record_or_needs_confirming_is_refused,
    each_column_has_the_reads_that_its_job_gave_that_name,
    changes_have_every_sample_whose_reads_are_others_now,
    a_withdrawal_finds_outputs_by_their_reads_even_if_they_have_expired,
]
OF_SURVEYS: list[Callable[[Ledger, Survey], Iterator[str]]] = [
    the_files_and_outputs_are_those_that_nobody_has_taken_out,
    the_list_of_samples_shows_the_record,
    a_file_keeps_its_declared_copies,
]


def is_repeated(survey: Survey, later: list[Act | Survey]) -> bool:
    """Only then does a warning excuse a listing. So the last one after each act must be whole."""
    return isinstance(next((event for event in later if event.registry == survey.registry), None), Survey)


def violations(record: Record, truth: Truth) -> dict[str, list[str]]:
    ledgers: dict[str, Ledger] = defaultdict(Ledger)
    found = defaultdict(list)
    events = [event for event in record.events if isinstance(event, Act | Survey)]
    for place, event in enumerate(events):
        if isinstance(event, Act):
            title = f"the {event.verb} of {event.registry} at {event.time:.1f} s"
            for rule in OF_ACTS:
                found[rule.__name__] += [f"{title} {line}" for line in rule(ledgers[event.registry], event, truth)]
            ledgers[event.registry].follow(event)
        elif isinstance(event, Survey):
            if not is_repeated(event, events[place + 1 :]):
                event = replace(event, out_of_reach=[])
            title = f"the listing of {event.registry} at {event.time:.1f} s"
            for check in OF_SURVEYS:
                found[check.__name__] += [f"{title} {line}" for line in check(ledgers[event.registry], event)]
    return {name: lines for name, lines in found.items() if lines}


def chances(record: Record) -> dict[str, int]:
    acts = [act for act in record.events if isinstance(act, Act)]
    counts = Counter(f"registrar: {act.verb}{', refused' * bool(act.status)}" for act in acts)
    counts.update(f"registrar: {act.verb} {flag}" for act in acts if not act.status for flag in act.flags)
    counts["registrar: expired outputs withdrawn"] = sum(
        bool(output.get("expired")) for act in acts for output in act.outputs
    )
    return dict(sorted(counts.items()))
