"""Shows that the judge can fail: each promise has a forgery of an honest record that breaks it."""

import unittest
from dataclasses import asdict, replace

from . import capture, judge
from .capture import Packet
from .record import Answer, Call, Detour, Disks, Doubt, Edit, Fault, Intrusion, Lasting, Links, Memory, Meter
from .record import Absence, Outage, Panic, Record, Refusal, Replacement, Setup, Spared, Version

MS = 10**6


def call(time, words, reply, status=0, **rest):
    return Call(words.split(), time, time + 1, status, False, reply, "", **rest)


def job(number, state, message=None):
    return {"job": number, "state": state, "message": message}


def listing(time, *jobs):
    return call(time, "jobs", {"jobs": list(jobs)})


def detour(*words, **rest):
    return Detour(asdict(call(*words, **rest)))


def stream(sender, receiver, start_ms, sizes=(1448, 1448), ports=(50000, 7401), gap_ms=1):
    return [
        Packet((start_ms + n * gap_ms) * MS, sender, receiver, ports, sum(sizes[:n]), size)
        for n, size in enumerate(sizes)
    ]


COMMITTED, FAILED = job(1, "committed"), job(2, "failed", "cut.bam is truncated")
IN_STAGES = {"report": {"stages": [{}, {}], "waves": [{}, {}]}}
FAILURE = {"error_kind": "failed"}
RACKS = {"worker-0": "a", "worker-1": "b", "worker-2": "b", "worker-3": "b"}
LINKS = Links({"s1": 500_000, "s2": 500_000}, {"s1": "a", "s2": "a", "fast": "a"}, uplink_slots=1)
REPLACED = Replacement("fetch", 0, "", "old", "new", "new", {"out.previous": "old"})
HONEST = [
    Setup(seed=1, slots=2, port_bytes_per_s=10**6, max_running=1, max_queued=1, racks=RACKS),
    Answer("words", "right"),
    Answer("cut.bam", None),
    call(0, "submit wordcount --token a", {"job": 1}, subject="words"),
    listing(2, job(1, "running") | IN_STAGES),
    call(4, "wait 1", COMMITTED, subject="words", digest="right"),
    Fault(["kill", "worker-0"], 4.5, hit=True),
    call(6, "run variants --token b", FAILED | FAILURE, 1, subject="cut.bam"),
    Fault(["kill", "leader"], 10, hit=True),
    Outage("no quorum", 10, 20),
    Outage("forgotten", 20, 30),
    call(32, "data ls", {"datasets": [{"name": "job-1"}]}),
    Disks("repaired", {"worker-0": ["7"], "worker-1": ["7"]}),
    call(40, "data rm job-1", {}),
    Disks("emptied", {"worker-0": [], "worker-1": []}, trash={"worker-0": ["6"]}),
    Outage("empty folders", 60, 70),
    Refusal("run", 1, "copy.bam is a.bam again", ["copy.bam"]),
    Absence("adopt", 3, [], []),
    Absence("adopt", 0, ["worker-1"], ["worker-1"]),
    REPLACED,
    replace(REPLACED, status=None, after="old", beside={}),
    replace(REPLACED, stderr="warning: kept", beside={"out.previous": "older", "out.previous-1": "old"}),
    Answer("reads", "reads"),
    Version("edited", 31, 32, ["files 1", "count 1"]),
    Version("edited", 34, 36, ["files 2", "count 2"]),
    call(34.5, "data get edited", {}, subject="edited", digest="files 1"),
    call(34.5, "data get edited", {}, subject="edited", digest="files 2"),
    Edit("add", True, 0, None),
    Edit("drop", False, 1, "there is no such file"),
    Doubt("twice", "a link", ["once"]),
    call(33, "run variants --token d -o out", {"error_kind": "usage"}, 2, subject="twice"),
    Spared("cohort", "files", "files"),
    Intrusion("fetch 1", 1),
    Lasting("stalling-disk", 100, 300),
    replace(call(20, "status 1", COMMITTED), end=150),
    call(34, "data put kept", {}),
    call(43, "data rm kept", {}),
    Memory(36),
    detour(41, "data ls", {"datasets": [{"name": "kept"}]}),
    detour(41, "run wordcount", job(900, "committed"), subject="words", digest="right"),
    call(42, "nodes", {"busy_slots": 0}),
    listing(44, COMMITTED, FAILED),
]
PACKETS = stream("a", "b", 0) + stream("b", "c", 0)

# For each promise, events or packets of which any one list, added to the honest record, breaks it.
FORGERIES = {
    judge.p1_every_folder_is_whole_and_right: [
        [call(8, "fetch 1", COMMITTED, subject="words", digest="wrong")],
        [call(8, "wait 1", None, None, subject="words", digest="half")],
        [detour(41, "fetch 1", COMMITTED, subject="words", digest="wrong")],
    ],
    judge.p1_a_doubtful_request_fails_or_gives_a_right_answer: [
        [call(8, "wait 1 -o out", COMMITTED, subject="twice", digest="doubled")],
        [call(8, "wait 1 -o input --overwrite", COMMITTED, subject="twice")],
    ],
    judge.p1_a_reader_sees_one_version_of_a_data_set_and_no_old_one: [
        [call(34.5, "data get edited", {}, subject="edited", digest="a mix")],
        [call(37, "data get edited", {}, subject="edited", digest="files 1")],
        [
            call(32.5, "submit wordcount --token e", {"job": 3}, subject="edited"),
            call(37, "wait 3 -o out", job(3, "committed"), subject="edited", digest="count 2"),
        ],
    ],
    judge.p2_an_edit_and_its_repeats_succeed_and_an_invalid_one_is_refused: [
        [Edit("add", True, 1, "use a new token")],
        [Edit("drop", False, 0, None)],
    ],
    judge.p1_what_must_be_refused_is_refused_by_name: [
        [Refusal("run", 0, None, ["copy.bam"])],
        [Refusal("run", 1, "a worker is down", ["copy.bam"])],
    ],
    judge.p1_an_adoption_does_without_only_the_workers_that_it_is_told_to: [
        [Absence("adopt", 0, [], ["worker-1"])],
        [Absence("adopt", 0, ["worker-1"], [])],
    ],
    judge.p2_an_overwrite_is_whole_and_keeps_what_it_replaces: [
        [replace(REPLACED, after="old")],
        [replace(REPLACED, status=1)],
        [replace(REPLACED, status=None, after=None)],
        [replace(REPLACED, status=None, beside={"out.previous": "older"})],
        [replace(REPLACED, beside={"out.previous": "older", "out.previous-1": "old"})],
    ],
    judge.p3_no_blob_has_all_its_copies_in_one_rack: [
        [Disks("repaired", {"worker-1": ["8"], "worker-2": ["8"], "worker-3": ["8"]})]
    ],
    judge.p6_schedulers_with_empty_folders_make_no_quorum: [[call(65, "status 1", COMMITTED)]],
    judge.p3_a_users_own_files_are_never_changed: [[Spared("precious", "files", "nothing")]],
    judge.p5_work_goes_round_a_lasting_fault: [
        [replace(call(150, "status 1", COMMITTED), end=301)]
    ],
    judge.p6_schedulers_that_went_back_have_all_that_they_then_knew: [
        [detour(41, "data ls", {"datasets": []})],
        [detour(41, "data get kept", FAILURE, 1)],
    ],
    judge.p6_schedulers_that_went_back_take_new_work_under_new_ids: [
        [detour(41, "run wordcount", COMMITTED)],
        [detour(41, "data put new", FAILURE, 1)],
    ],
    judge.an_analyst_gets_nothing_of_anothers: [[Intrusion("fetch 1", 0)]],
    judge.p1_bad_input_fails_its_job_and_is_named: [
        [call(8, "wait 2", job(2, "committed"), subject="cut.bam")],
        [call(8, "wait 2", job(2, "failed", "oops") | FAILURE, 1, subject="cut.bam")],
    ],
    judge.p2_an_end_is_final: [
        [listing(8, job(1, "running"), FAILED)],
        [listing(4, job(1, "cancelled"))],
    ],
    judge.p2_no_job_is_forgotten: [[listing(8, FAILED)]],
    judge.p2_a_folder_and_status_0_come_only_with_a_commit: [
        [call(8, "wait 1 -o out", COMMITTED)],
        [call(8, "wait 1 -o out", FAILURE, 1, subject="words", digest="right")],
        [call(8, "fetch 2", {"job": 2}, subject="words", digest="right")],
    ],
    judge.p2_a_delivery_leaves_nothing_but_its_folder: [
        [call(8, "wait 1", COMMITTED, subject="words", digest="right", litter=[".sluice-x"])],
    ],
    judge.p2_one_token_is_one_job: [
        [call(8, "submit wordcount --token a", {"job": 3})],
        [call(8, "submit wordcount --token c", {"job": 1})],
    ],
    judge.p3_what_was_saved_is_listed_and_readable_until_it_is_removed: [
        [call(8, "data ls", {"datasets": []})],
        [call(8, "fetch 1", FAILURE, 1)],
        [call(8, "data put reads", {}, subject="reads")],
        [call(8, "fetch 1", FAILURE, 1), call(9, "fetch 1", COMMITTED)],
        [Version("kept", 34, 35, []), call(37, "data get kept", FAILURE, 1, subject="kept")],
    ],
    judge.p3_lost_copies_are_made_anew: [
        [Disks("repaired", {"worker-0": ["7"]})],
        [Disks("repaired", {"worker-0": ["7"], "worker-1": ["7"], "worker-2": []})],
    ],
    judge.p4_transfers_never_outnumber_the_slots: [
        stream("c", "d", 1),
        stream("c", "d", -10, sizes=[400] * 12),
        [Links({"d": 10**3}), *stream("c", "d", 1)],
        [LINKS, *stream("s1", "d", 90), *stream("fast", "e", 90)],
        [LINKS, *stream("d", "s1", 90), *stream("e", "fast", 90)],
        # On a slow port so long a gap does not end a transfer.
        [LINKS, *stream("s1", "d", 90, gap_ms=30), *stream("fast", "e", 100)],
    ],
    judge.p4_the_meter_shows_no_less_than_the_packets: [
        [Meter(1, 0, 0)],
        [LINKS, Meter(2, 0, 0), *stream("s1", "d", 90)],
    ],
    judge.p4_a_port_has_one_transfer_each_way: [
        stream("a", "d", 0),
        stream("d", "b", 0),
        [LINKS, *stream("s1", "d", 90), *stream("s1", "e", 90)],
    ],
    judge.p4_payload_crosses_only_on_the_data_port: [stream("c", "d", 9, ports=(50000, 80))],
    judge.p5_jobs_beyond_the_limits_are_queued_or_refused: [
        [listing(3, job(1, "running"), job(2, "running"))],
        [listing(3, job(1, "running"), job(2, "queued"), job(3, "queued"))],
    ],
    judge.p5_a_refusal_makes_no_job: [[listing(8, COMMITTED, FAILED, job(3, "queued"))]],
    judge.p5_nothing_is_answered_without_a_quorum: [[listing(15, COMMITTED, FAILED)]],
    judge.p5_nothing_fails_without_a_cause: [
        [listing(3, job(1, "failed"))],
        [listing(3, job(1, "cancelled"))],
        [call(8, "data put reads", FAILURE, 1)],
    ],
    judge.p5_everything_ends: [
        [replace(call(8, "wait 1", None, None), overdue=True)],
        [listing(50, COMMITTED, FAILED, job(3, "running"))],
    ],
    judge.p6_a_scheduler_that_has_forgotten_makes_no_quorum: [[listing(25, COMMITTED, FAILED)]],
    judge.removed_data_leaves_no_files_and_holds_no_slots: [
        [Disks("emptied", {"worker-0": ["7"]})],
        [Disks("emptied", {}, trash={"worker-0": ["7"]})],
        [Disks("purged", {}, trash={"worker-0": ["6"]})],
        [call(50, "nodes", {"busy_slots": 1})],
    ],
    judge.exit_statuses_and_replies_are_the_documented_ones: [
        [call(8, "status 1", None)],
        [call(8, "status 1", {"error_kind": "usage"}, 2)],
        [call(8, "status 1", FAILURE, 101)],
    ],
    judge.no_node_panics: [[Panic("worker-0", "thread 'main' panicked")]],
}


class Judge(unittest.TestCase):
    def test_an_honest_record_passes(self):
        self.assertEqual(judge.violations(Record(HONEST, PACKETS)), {})

    def test_each_forgery_breaks_its_promise(self):
        for promise in set(judge.PROMISES) - {judge.the_run_tested_something}:
            for forgery in FORGERIES[promise]:
                packets = [item for item in forgery if isinstance(item, Packet)]
                events = [item for item in forgery if not isinstance(item, Packet)]
                with self.subTest(promise.__name__, forgery=forgery):
                    found = judge.violations(Record(HONEST + events, PACKETS + packets))
                    self.assertIn(promise.__name__, found)

    def test_a_run_that_did_not_try_what_it_was_to_proves_nothing(self):
        extras = "lazy-adoption links overwrite users wrong-clock racks refusals unshare trash"
        for extra in extras.split():
            events = [replace(HONEST[0], also=[extra]), *HONEST[1:]]
            self.assertIn("the_run_tested_something", judge.violations(Record(events, PACKETS)))

    def test_a_run_that_had_only_its_audit_proves_nothing(self):
        audited = COMMITTED | IN_STAGES
        events = [
            *HONEST[:2],
            Fault(["kill", "leader"], 10, hit=True),
            Outage("no quorum", 10, 20),
            call(30, "run wordcount --token audit", audited, subject="words", digest="right"),
            Fault(["restart", "worker-1"], 30.5, hit=True),
            call(42, "nodes", {"busy_slots": 0}),
            listing(44, COMMITTED),
        ]
        lacks = ["the run had no faults under load", "the run had no folders of the load"]
        found = judge.violations(Record(events, PACKETS))
        self.assertEqual(found, {"the_run_tested_something": lacks})

    def test_a_run_without_transfers_proves_nothing(self):
        self.assertIn("the_run_tested_something", judge.violations(Record(HONEST)))


class Recount(unittest.TestCase):
    def spans_ms(self, packets):
        return [(t.start_ns // MS, t.end_ns // MS) for t in capture.transfers(packets, 10**6)]

    def test_a_gap_of_over_ten_packets_ends_a_transfer(self):
        self.assertEqual(self.spans_ms(stream("a", "b", 0, gap_ms=15)), [(0, 15)])
        self.assertEqual(self.spans_ms(stream("a", "b", 0, gap_ms=16)), [(0, 0), (16, 16)])

    def test_two_transfers_of_half_the_rate_weigh_one(self):
        record = Record([*HONEST, LINKS], sorted(stream("s1", "d", 0) + stream("s2", "d", 0)))
        self.assertEqual(judge.weighed_peaks(record, record.transfers()), {"core": 1, "out of a": 1})

    def test_a_handshake_is_left_out(self):
        self.assertEqual(self.spans_ms(stream("a", "b", 0, sizes=[60, 19, 68, 5])), [(2, 3)])

    def test_a_sweeps_asks_are_left_out_and_each_turn_is_a_transfer(self):
        def turns(asks, ready_bytes=19):
            calls = stream("r", "s", 0, sizes=[asks[0], 19, 20, asks[1], 19], gap_ms=3)
            sent = stream("s", "r", 1, sizes=[67, 1448, 1448, ready_bytes, 1448], ports=(7401, 50000), gap_ms=0)
            times_ms = [1, 4, 5, 10, 13]
            return self.spans_ms(sorted(calls + [one._replace(time_ns=at * MS) for one, at in zip(sent, times_ms)]))

        self.assertEqual(turns([119 + 16, 83 + 64 * 16]), [(4, 5), (13, 13)])
        self.assertEqual(turns([119 + 16, 83 + 16], ready_bytes=68), [(4, 5), (10, 13)])
        # Other sizes are data, and so is an ask on a connection that began without one.
        for forged in [119 + 16, 83 + 17], [119 + 16, 83 + 65 * 16], [60, 83 + 16]:
            self.assertEqual(turns(forged), [(9, 12), (4, 13)])

    def test_two_senders_of_one_sweep_are_caught_on_their_receivers_port(self):
        packets = []
        for sender in "s1", "s2":
            packets += stream("r", sender, 0, sizes=[135, 19]) + stream(sender, "r", 2, ports=(7401, 50000))
        self.assertTrue(list(judge.p4_a_port_has_one_transfer_each_way(Record(HONEST, sorted(packets)))))

    def test_a_packet_sent_again_counts_only_if_it_fills_a_hole(self):
        first, second, third = stream("a", "b", 0, sizes=[1448] * 3)
        late = second._replace(time_ns=9 * MS)
        self.assertEqual(self.spans_ms([first, second, third, late]), [(0, 2)])
        self.assertEqual(self.spans_ms([first, third, late]), [(0, 9)])
