"""The promises. Each is a function of the record alone, which yields a line for each violation."""

import math
from collections import Counter, defaultdict

from . import capture
from .record import AUDIT, Answer, Call, Disks, Doubt, Edit, Fault, Intrusion, Lasting, Logged, Memory, Meter
from .record import Absence, Expiry, Outage, Panic, Record, Refusal, Replacement, Restoration, Spared, Version

PROMISES = []
ENDS = ("committed", "failed", "cancelled")
ERROR_KINDS = {
    0: [None],
    1: ["failed", "refused", "denied"],
    3: ["busy", "unreachable"],
    4: ["unknown_outcome"],
}
# PROMISES.md, L2: without a quorum, nobody leads after about 2 s.
STEP_DOWN_S = 2.5
# Several times what the slowest call takes without a fault, queue and all.
STALL_S = 90


def promise(check):
    PROMISES.append(check)
    return check


def violations(record: Record) -> dict[str, list[str]]:
    found = {check.__name__: list(dict.fromkeys(check(record))) for check in PROMISES}
    return {name: lines for name, lines in found.items() if lines}


@promise
def p1_every_folder_is_whole_and_right(record):
    answers = {answer.subject: answer.digest for answer in record.all(Answer)}
    # These have rules of their own.
    others = doubts(record).keys() | {version.subject for version in record.all(Version)}
    for call in record.all(Call) + record.detour():
        if call.digest and call.subject not in others:
            if call.digest != (right := answers[call.subject]):
                yield f"{call} gave {call.digest} for {call.subject}, and not {right}"


@promise
def p1_a_doubtful_request_fails_or_gives_a_right_answer(record):
    doubtful = doubts(record)
    for call in record.all(Call):
        if doubt := doubtful.get(call.subject):
            unread = call.status == 0 and "-o" in call.words and not call.digest
            if unread or (call.digest and call.digest not in doubt.digests):
                yield f"{call} delivered {call.digest or 'its output'} despite {doubt.reason}"


@promise
def p1_a_reader_sees_one_version_of_a_data_set_and_no_old_one(record):
    versions, accepted = defaultdict(list), {}
    for version in record.all(Version):
        versions[version.subject].append(version)
    for call in record.calls("submit"):
        accepted.setdefault(call.get("job"), call.end)
    for call in record.all(Call):
        if call.digest and (history := versions.get(call.subject)):
            start, end = call.start, call.end
            if call.verb != "get":
                # The job has the version of its acceptance, which any try may have brought about.
                start, end = first_try(record, call.get("job")), accepted[call.get("job")]
            ends = [version.end for version in history[1:]] + [math.inf]
            possible = [it for it, gone in zip(history, ends) if it.start < end and start < gone]
            if not any(call.digest in version.digests for version in possible):
                yield f"{call} gave {call.digest}, which {call.subject} did not hold at the time"


@promise
def p2_an_edit_and_its_repeats_succeed_and_an_invalid_one_is_refused(record):
    for edit in record.all(Edit):
        if edit.status != (0 if edit.is_valid else 1):
            kind = "a valid" if edit.is_valid else "an invalid"
            yield f"{edit.call}, {kind} edit, exited with {edit.status}: {edit.error}"


@promise
def p3_a_users_own_files_are_never_changed(record):
    for files in record.all(Spared):
        if files.after != files.before:
            yield f"the files of {files.subject} were {files.before}, and are {files.after}"


@promise
def p1_bad_input_fails_its_job_and_is_named(record):
    bad = bad_inputs(record)
    for call, job in sightings(record):
        if call.subject in bad:
            unnamed = job["state"] == "failed" and call.subject not in job["message"]
            if job["state"] == "committed" or unnamed:
                yield f"job {job['job']} read {call.subject}: {job['state']}, {job['message']}"


@promise
def p1_what_must_be_refused_is_refused_by_name(record):
    for refusal in record.all(Refusal):
        if refusal.status != 1 or not all(name in refusal.error for name in refusal.names):
            yield f"{refusal.call} exited with {refusal.status}, and must name {refusal.names}: {refusal.error}"


@promise
def p1_an_adoption_does_without_only_the_workers_that_it_is_told_to(record):
    for absence in record.all(Absence):
        if absence.status == 0 and absence.named != absence.left_out:
            yield f"{absence.call} was to leave out {absence.left_out}, and names {absence.named}"


@promise
def p2_an_overwrite_is_whole_and_keeps_what_it_replaces(record):
    for it in record.all(Replacement):
        allowed = {0: [it.wanted], None: [it.wanted, it.before]}.get(it.status, [])
        if it.after not in allowed:
            yield f"{it.call} exited with {it.status}, and left {it.after} for {it.wanted}: {it.stderr}"
        previous = {name: held for name, held in it.beside.items() if name.startswith("out.previous")}
        if it.before not in (None, it.after, *previous.values()):
            yield f"{it.call} replaced {it.before}, and left only {it.beside}"
        is_silent = it.status == 0 and it.before and "warning" not in it.stderr
        if is_silent and previous != {"out.previous": it.before}:
            yield f"{it.call} replaced {it.before}, and left {previous} without a warning"


@promise
def p2_an_end_is_final(record):
    ends = {}
    for call, job in sightings(record):
        if job["job"] in ends and is_undone(record, ends[job["job"]][0].end, call):
            del ends[job["job"]]
        if job["job"] in ends:
            earlier, state = ends[job["job"]]
            if job["state"] != state and (job["state"] in ENDS or call.start > earlier.end):
                yield f"job {job['job']} was {state} for {earlier}, but {job['state']} for {call}"
        elif job["state"] in ENDS:
            ends[job["job"]] = call, job["state"]


@promise
def p2_no_job_is_forgotten(record):
    accepted = {}
    for call in record.calls("submit", "run"):
        if call.get("job"):
            accepted.setdefault(call.get("job"), call.end)
    for call in answered(record.calls("jobs")):
        listed = {job["job"] for job in call.get("jobs")}
        for job, time in accepted.items():
            if time < call.start and job not in listed and not is_undone(record, time, call):
                yield f"job {job}, accepted at {time:.1f} s, was later not listed"


@promise
def p2_a_folder_and_status_0_come_only_with_a_commit(record):
    committed = {job["job"] for _, job in sightings(record) if job["state"] == "committed"}
    for call in record.calls("run", "wait", "fetch", "get"):
        is_told = call.status is not None and (call.verb != "wait" or "-o" in call.words)
        if is_told and (call.status == 0) != bool(call.digest):
            yield f"{call} exited with {call.status}, and its folder is {call.digest}"
        if call.status == 0 and call.verb != "get" and call.get("job") not in committed:
            yield f"{call} succeeded, but its job was never seen committed"


@promise
def p2_a_delivery_leaves_nothing_but_its_folder(record):
    for call in record.all(Call):
        if call.litter and call.status is not None:
            yield f"{call} was not killed, and left {call.litter}"


@promise
def p2_one_token_is_one_job(record):
    calls = record.calls("submit", "run")
    pairs = {(token(call), call.get("job")) for call in calls if call.get("job")}
    for key, count in Counter(key for pair in pairs for key in pair).items():
        if count > 1:
            yield f"these tokens and jobs go together: {sorted(p for p in pairs if key in p)}"


@promise
def p3_what_was_saved_is_listed_and_readable_until_it_is_removed(record):
    saved, removed = saved_and_removed(record)

    def kept_during(call):
        return {n for n in saved if saved[n] < call.start and call.end < removed.get(n, math.inf)}

    for call in filter(lists_all_data_sets, record.all(Call)):
        for name in kept_during(call) - {dataset["name"] for dataset in call.get("datasets")}:
            yield f"{name}, saved at {saved[name]:.1f} s, was later not listed"
    reads, doubtful = record.calls("get", "fetch"), doubts(record)
    last_tries = {data_set_read_by(call): call for call in reads}
    for call in reads:
        name = data_set_read_by(call)
        # A download that an edit overtakes may fail, and so may a fetch onto the job's own input.
        edits = [edit for edit in record.all(Version) if edit.subject == name]
        is_excused = call.subject in doubtful or any(edit.start < call.end and call.start < edit.end for edit in edits)
        has_failed = call.status == 1 or (call.status != 0 and call is last_tries[name])
        if has_failed and name in kept_during(call) and not is_excused:
            yield f"{call} could not read {name}: {call.get('error')}"


@promise
def p3_lost_copies_are_made_anew(record):
    for disks in record.all(Disks):
        copies = Counter(blob for blobs in disks.blobs.values() for blob in blobs)
        if disks.when == "repaired":
            wanted = 3 if len(disks.blobs) >= 3 else 2
            yield from (f"blob {blob} lacks a copy" for blob in copies if copies[blob] < wanted)


@promise
def p3_no_blob_has_all_its_copies_in_one_rack(record):
    for disks in record.all(Disks):
        racks = defaultdict(set)
        for worker, rack in record.setup.racks.items():
            for blob in disks.blobs.get(worker, []):
                racks[blob].add(rack)
        if disks.when == "repaired":
            yield from (f"blob {blob} is only in {racks[blob]}" for blob in racks if len(racks[blob]) < 2)


@promise
def p4_transfers_never_outnumber_the_slots(record):
    """Each counts as its slower port's share of the full rate."""
    for link, peak in weighed_peaks(record, record.transfers()).items():
        slots = record.setup.slots if link == "core" else record.links.uplink_slots
        if peak > slots:
            yield f"{link}: {peak:g} transfers were in {slots} slots"


@promise
def p4_the_meter_shows_no_less_than_the_packets(record):
    for meter in record.all(Meter):
        for link, peak in weighed_peaks(record, record.transfers()).items():
            if peak > (shown := meter.core if link == "core" else meter.uplink):
                yield f"{link}: the packets show {peak:g} transfers, and the meter {shown}"


@promise
def p4_a_port_has_one_transfer_each_way(record):
    """Or several with slower ports, which together have no more than its rate."""
    ports = defaultdict(list)
    for transfer in record.transfers():
        ports["out of", transfer.sender].append(transfer)
        ports["into", transfer.receiver].append(transfer)
    for (way, port), transfers in ports.items():
        rate = record.links.bytes_per_s.get(port, record.setup.port_bytes_per_s)
        if (peak := capture.peak_rate(transfers) / rate) > 1:
            yield f"{peak:g} transfers went {way} {port} at once"


@promise
def p4_payload_crosses_only_on_the_data_port(record):
    for packet in record.packets:
        if packet.payload_bytes and capture.DATA_PORT not in packet.ports:
            yield f"{packet.sender} sent payload to {packet.receiver} on ports {packet.ports}"


@promise
def p5_jobs_beyond_the_limits_are_queued_or_refused(record):
    limits = record.setup.max_running, record.setup.max_queued
    if any(call.user for call in record.all(Call)):
        # An eighth as many places again are kept for analysts who hold few.
        limits = [limit + math.ceil(limit / 8) for limit in limits]
    for call in answered(record.calls("jobs")):
        states = Counter(job["state"] for job in call.get("jobs"))
        unfinished = states["running"] + states["queued"]
        if states["running"] > limits[0] or unfinished > sum(limits):
            yield f"{call} saw {states['running']} jobs running and {states['queued']} queued"


@promise
def p5_a_refusal_makes_no_job(record):
    # A client gives up on a submission only when it is refused, so every job has a client.
    known = {call.get("job") for call in record.calls("submit", "run")}
    for job in {job["job"] for _, job in sightings(record)} - known:
        yield f"job {job} exists, but no client was told of it"


@promise
def p5_nothing_is_answered_without_a_quorum(record):
    yield from answers_in_outages(record, "no quorum")


@promise
def p5_nothing_fails_without_a_cause(record):
    doubtful = doubts(record)
    bad = bad_inputs(record) | doubtful.keys()
    doomed = {call.get("job") for call in record.all(Call) if call.subject in bad}
    cancelled = {int(call.words[1]) for call in record.calls("cancel")}
    for _, job in sightings(record):
        excused = {"failed": doomed, "cancelled": cancelled}.get(job["state"])
        if excused is not None and job["job"] not in excused:
            yield f"job {job['job']} ended as {job['state']}: {job['message']}"
    for call in record.calls("put", "adopt", "submit", "run", "wait"):
        is_excused = call.get("state") in ("failed", "cancelled") or call.subject in doubtful
        if call.status == 1 and not is_excused:
            yield f"{call} failed: {call.get('error')}"


@promise
def p5_everything_ends(record):
    yield from (f"{call} did not end" for call in record.all(Call) if call.overdue)
    for job in record.calls("jobs")[-1].get("jobs", [{"job": "list", "state": "missing"}]):
        if job["state"] not in ENDS:
            yield f"at the end, job {job['job']} is {job['state']}"


@promise
def p6_a_scheduler_that_has_forgotten_makes_no_quorum(record):
    yield from answers_in_outages(record, "forgotten")


@promise
def p6_schedulers_with_empty_folders_make_no_quorum(record):
    yield from answers_in_outages(record, "empty folders")


@promise
def p5_work_goes_round_a_lasting_fault(record):
    for fault in record.all(Lasting):
        for call in record.all(Call):
            if (stalled := min(call.end, fault.end) - max(call.start, fault.start)) > STALL_S:
                yield f"{call} stood for {stalled:.0f} s of a {fault.cause}"


@promise
def p6_schedulers_that_went_back_have_all_that_they_then_knew(record):
    saved, removed = saved_and_removed(record)
    for memory in record.all(Memory):
        known = {name for name in saved if saved[name] < memory.time}
        listings = list(filter(lists_all_data_sets, record.detour()))
        if not listings:
            yield "the schedulers never served again after they went back"
        for call in listings:
            # The audit removes everything, but only later.
            kept = {name for name in known if call.end < removed.get(name, math.inf)}
            for name in kept - {dataset["name"] for dataset in call.get("datasets")}:
                yield f"{name}, saved at {saved[name]:.1f} s, was not listed by {call}"
    reads = [call for call in record.detour() if call.verb in ("get", "fetch")]
    for name, call in {data_set_read_by(call): call for call in reads}.items():
        if call.status != 0:
            yield f"{call} could not read {name}: {call.get('error')}"


@promise
def p6_schedulers_that_went_back_take_new_work_under_new_ids(record):
    used = {job["job"] for _, job in sightings(record)}
    for call in record.detour():
        if call.verb == "run" and call.get("job") in used:
            yield f"{call} was given the id of another job, {call.get('job')}"
        if call.overdue or (call.verb in ("run", "put") and call.status == 1):
            yield f"{call} failed or did not end: {call.get('error')}"


@promise
def an_analyst_gets_nothing_of_anothers(record):
    yield from (f"{it.call} was served" for it in record.all(Intrusion) if it.status == 0)


@promise
def removed_data_leaves_no_files_and_holds_no_slots(record):
    removed = set()
    for disks in record.all(Disks):
        if disks.when == "repaired":
            removed.update(*disks.blobs.values())
            continue
        yield from (f"{worker} still has {blobs}" for worker, blobs in disks.blobs.items() if blobs)
        for worker, trash in disks.trash.items():
            if left := [blob for blob in trash if blob in removed or disks.when == "purged"]:
                yield f"once {disks.when}, {worker} has {left} in its trash"
    if busy := record.calls("nodes")[-1].get("busy_slots"):
        yield f"{busy} slots are still held"


@promise
def exit_statuses_and_replies_are_the_documented_ones(record):
    # Only a doubtful request may have wrong arguments.
    doubtful = doubts(record)
    for call in record.all(Call) + record.detour():
        kinds = ERROR_KINDS | ({2: ["usage"]} if call.subject in doubtful else {})
        documented = call.get("error_kind") in kinds.get(call.status, [])
        if call.status is not None and (call.reply is None or not documented):
            yield f"{call} exited with {call.status}: {call.reply or call.stderr}"


@promise
def no_node_panics(record):
    yield from (f"{panic.node}: {panic.line}" for panic in record.all(Panic))


@promise
def the_run_tested_something(record):
    for what, count in summary(record).items():
        # In a short run the owners' jobs, which have one stage, may take most of the places.
        if not count and not (what == "commits in stages" and record.setup.also):
            yield f"the run had no {what}"


def summary(record):
    jobs = {job["job"]: job for _, job in sightings(record)}.values()
    transfers = record.transfers()
    faults = [fault.time for fault in record.all(Fault) if fault.hit]
    # The audit alone has a job, a commit, a folder and faults, so these leave it out.
    load = [it for it in record.calls("put", "submit", "run", "wait") if AUDIT not in it.words]
    return {
        "faults": len(faults),
        "faults under load": sum(any(it.start < at < it.end for it in load) for at in faults),
        "outages": len(record.all(Outage)),
        "calls": len(record.all(Call)),
        "jobs": len(jobs),
        "commits": sum(job["state"] == "committed" for job in jobs),
        "commits in stages": len(staged_commits(record)),
        "folders": sum(bool(call.digest) for call in record.all(Call)),
        "folders of the load": sum(bool(call.digest) for call in load),
        "folders written by workers": sum(map(is_written_by_workers, record.all(Call))),
        "transfers": len(transfers),
        "peak": capture.peak(transfers),
    } | {what: count for extra in record.setup.also for what, count in tried(record, extra)}


def weighed_peaks(record, transfers):
    links = {"core": transfers} | capture.by_uplink(transfers, record.links.racks)
    return {link: capture.peak_rate(own) / record.setup.port_bytes_per_s for link, own in sorted(links.items())}


def recount(record):
    """The peaks by the packets beside the meter's, and those around the faults of schedulers."""
    transfers, found = record.transfers(), {}
    blows = [it for it in record.all(Fault) if it.hit and it.words[0] in ("kill", "pause", "partition", "wipe")]
    for meter in record.all(Meter):
        times = [(meter.began_unix_s + it.time) * 1e9 for it in blows if it.words[1].startswith("scheduler")]
        near = [it for it in transfers if any(at - 1e9 < it.end_ns and it.start_ns < at + 10e9 for at in times)]
        found = {
            "meter": {"core": meter.core, "uplink": meter.uplink},
            "weighed peaks": weighed_peaks(record, transfers),
            "transfers around failovers": len(near),
            "weighed peaks around failovers": weighed_peaks(record, near),
        }
    return found


def tried(record, extra):
    """What shows that a run did what `--also` asked of it."""
    calls, reasons = record.all(Call), [doubt.reason for doubt in record.all(Doubt)]
    if extra == "edits":
        yield "edits", len(record.all(Edit))
    elif extra == "lazy-adoption":
        yield "lazy adoptions", sum("--adopt" in it.words for it in record.calls("run", "submit"))
    elif extra == "links":
        yield "files given twice", sum("twice" in reason for reason in reasons)
    elif extra == "overwrite":
        yield "overwrites of input", sum("--overwrite" in reason for reason in reasons)
    elif extra == "users":
        yield "calls of analysts", sum(bool(call.user) for call in calls)
        yield "intrusions", len(record.all(Intrusion))
    elif extra == "racks":
        yield "lost racks", sum(it.hit and it.words == ["wipe", "rack-0"] for it in record.all(Fault))
    elif extra == "replacements":
        yield "replaced outputs", sum(it.before not in (None, it.after) for it in record.all(Replacement))
    elif extra == "roll-call":
        yield "adoptions with a worker away", sum(not it.left_out for it in record.all(Absence))
    elif extra == "refusals":
        yield "ambiguous inputs", sum("ambiguous" in reason for reason in reasons)
    elif extra == "unshare":
        yield "reads of unshared folders", sum("not shared" in it.names for it in record.all(Refusal))
    elif extra == "admission":
        yield "majorities with empty folders", sum(it.cause == "empty folders" for it in record.all(Outage))
    elif extra == "trash":
        yield "expired outputs", sum(len(it.outputs) for it in record.all(Expiry))
        yield "blobs in a trash", sum(len(it.trashed) for it in record.all(Expiry))
    elif extra in ("rollback", "restore"):
        yield "calls in a lost history", len(record.detour())
    elif extra == "double-losses":
        yield "leaders lost after a worker", sum(it.words[0] == "lose-both" for it in record.all(Fault))
    elif extra == "handovers":
        yield "handovers", logged(record).get("handovers", 0)
    elif extra == "writing-ahead":
        ahead = wrote_ahead(record)
        yield "clients killed after writing ahead", sum(call.status is None for call in ahead)
        yield "jobs cancelled after writing ahead", sum(call.get("state") == "cancelled" for call in ahead)
    elif extra == "sweeps":
        yield "turns of sweeps", capture.count_asks(record.packets)
    elif extra == "wrong-clock":
        clocks = [it.words for it in record.all(Fault) if it.words[0] == "clock"]
        yield "wrong clocks", sum(words[2] not in ("0", "1h", "-1h") for words in clocks)
    else:
        yield "faults that outlast a stall", sum(
            it.end - it.start > STALL_S for it in record.all(Lasting)
        )


def logged(record: Record) -> dict[str, int]:
    return {deed: count for event in record.all(Logged) for deed, count in event.counts.items()}


def wrote_ahead(record: Record) -> list[Call]:
    return [call for call in record.all(Call) if "parts are written ahead" in call.ahead]


def mechanisms(record: Record) -> dict[str, int]:
    """What any run may happen to meet."""
    ahead = wrote_ahead(record)
    return logged(record) | {
        "turns of sweeps": capture.count_asks(record.packets),
        "deliveries that wrote ahead": len(ahead),
        "of those, written afresh": sum("will be written afresh" in call.ahead for call in ahead),
        "most bytes of answers without a slot in a term": max((call.get("answer_bytes", 0) for call in record.calls("nodes")), default=0),
    }


def is_written_by_workers(call):
    is_downloaded = "--download" in call.words or "through this machine" in call.stderr
    return bool(call.digest) and call.verb != "get" and not is_downloaded


def staged_commits(record):
    """The committed jobs that were seen with several stages and several waves."""
    staged, committed = set(), set()
    for _, job in sightings(record):
        if all(len(job.get("report", {}).get(key, [])) > 1 for key in ("stages", "waves")):
            staged.add(job["job"])
        if job["state"] == "committed":
            committed.add(job["job"])
    return staged & committed


def sightings(record):
    """Each time that a call showed a job's state, in the order in which the calls ended."""
    for call in sorted(record.all(Call), key=lambda call: call.end):
        for job in call.get("jobs", [call.reply] if call.get("state") else []):
            yield call, job


def is_undone(record, time, call):
    """Whether a backup from before this time was restored between it and the call."""
    return any(one.backup < time < one.time < call.start for one in record.restorations)


def answered(calls):
    return [call for call in calls if call.status == 0]


def token(call):
    return call.words[call.words.index("--token") + 1]


def first_try(record, job):
    calls = record.calls("submit")
    own = next(token(call) for call in calls if call.get("job") == job)
    return min(call.start for call in calls if token(call) == own)


def saved_and_removed(record):
    """When each data set was first confirmed, and when its removal was first asked for."""
    saved, removed = {}, {}
    for call in answered(record.calls("put", "adopt")):
        saved.setdefault(call.words[2], call.end)
    for call, job in sightings(record):
        if job["state"] == "committed":
            saved.setdefault(f"job-{job['job']}", call.end)
    for call in record.calls("rm"):
        removed.setdefault(call.words[2], call.start)
    return saved, removed


def lists_all_data_sets(call):
    return call.verb == "ls" and call.status == 0 and "datasets" in call.reply


def data_set_read_by(call):
    return call.words[2] if call.verb == "get" else f"job-{call.words[1]}"


def doubts(record):
    return {doubt.subject: doubt for doubt in record.all(Doubt)}


def bad_inputs(record):
    return {answer.subject for answer in record.all(Answer) if answer.digest is None}


def answers_in_outages(record, cause):
    for outage in record.all(Outage):
        for call in answered(record.all(Call)):
            within = outage.start + STEP_DOWN_S <= call.start and call.end <= outage.end
            if within and outage.cause == cause:
                yield f"{call} was answered"
