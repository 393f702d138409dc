"""The faults. Each function breaks something, waits, and mends it.

Together they stay within what docs/reference/guarantees.md assumes. Faults of the schedulers come one at a
time, and only one worker of a run, the first, ever loses data. With racks, all of its rack do.
"""

import time
from contextlib import contextmanager
from random import Random

from .lab import Lab
from .record import Edit, Fault, Lasting, Outage

KEEP_OUTPUTS_H = 24 * 30


def hold(lab, random, fault, remedy):
    lab.fault(*fault)
    # Some faults end before a lease or a session does, and some after.
    time.sleep(random.uniform(0.3, 6))
    lab.fault(*remedy)


def kill(lab: Lab, random: Random, node: str):
    hold(lab, random, ["kill", node], ["restart", node])


def terminate(lab: Lab, random: Random, leader: str) -> None:
    """It hands over to a follower, unless the restart comes first."""
    lab.terminate(leader)
    time.sleep(random.uniform(0.1, 4))
    lab.fault("restart", leader)


def stop(lab: Lab, random: Random, worker: str) -> None:
    """It passes its work on within ten seconds, unless the restart comes first."""
    lab.terminate(worker)
    time.sleep(random.choice([0.1, 1, 2, 6]) * random.uniform(1, 2))
    lab.fault("restart", worker)


def maintain(lab: Lab, random: Random, node: str) -> None:
    """A worker or a rack is down for longer than a repair would wait. The announced time may be too short."""
    for span in random.choice(["4s", "1h"]), "0s":
        call = lab.insist("admin", "maintenance", node, "--for", span)
        lab.note(Edit(str(call), True, call.status, call.get("error")))
        if span != "0s":
            lab.fault("kill", node)
            time.sleep(random.uniform(5, 10))
            lab.fault("restart", node)


def pause(lab, random, node):
    hold(lab, random, ["pause", node], ["resume", node])


def cut_off(lab, random, node):
    hold(lab, random, ["partition", node, *random.choice([[], ["--one-way"]])], ["heal"])


def jump_clock(lab, random, node):
    hold(lab, random, ["clock", node, random.choice(["1h", "-1h"])], ["clock", node, "0"])


def cut_pair(lab, random, node):
    other = random.choice([worker for worker in lab.workers if worker != node])
    hold(lab, random, ["partition", node, other], ["heal"])


def lose_packets(lab, random, node):
    hold(lab, random, ["loss", node, "5%"], ["heal"])


def slow_link(lab, random, node):
    hold(lab, random, ["slow-link", node, "800kbit"], ["heal"])


def fill_disk(lab, random, node):
    hold(lab, random, ["disk-full", node], ["disk-full", node, "--off"])


def slow_syncs(lab, random, node):
    hold(lab, random, ["slow-sync", node, "2s"], ["slow-sync", node, "0"])


def slow_reads(lab: Lab, random: Random, node: str) -> None:
    hold(lab, random, ["read-rate", node, "20kB/s"], ["read-rate", node])


def wipe(lab, random, node):
    hold(lab, random, ["wipe", node], ["restart", node])


def roll_back(lab, random, node):
    hold(lab, random, ["snapshot", node], ["rollback", node])
    lab.fault("restart", node)


def drain(lab: Lab, random: Random, worker: str) -> None:
    """Makes the worker's ranges move."""
    lab.insist("admin", "drain", worker)
    time.sleep(random.uniform(1, 6))
    lab.insist("admin", "undrain", worker)


def flip_bit(lab, random, node):
    lab.fault("corrupt", node, "--under", "blobs", "--seed", str(random.randrange(1000)))


def lose_a_worker_and_then_the_leader(lab, random, leader):
    """The worker returns to a leader that has only the log to tell what it had done."""
    worker = random.choice(lab.workers)
    lab.fault("kill", worker)
    time.sleep(random.uniform(0, 5))
    lab.note(Fault(["lose-both", worker, leader], lab.now(), hit=True))
    kill(lab, random, leader)
    lab.fault("restart", worker)


def mislead_a_clock(lab, random, leader):
    """Has an election while one follower's clock is past the time for which outputs are kept."""
    misled = random.choice([node for node in lab.schedulers if node != leader])
    lab.fault("clock", misled, f"{2 * KEEP_OUTPUTS_H}h")
    kill(lab, random, leader)
    lab.wait_until(lambda: lab.all_up("schedulers"))
    lab.fault("clock", misled, "0")


def stall_a_disk(lab, random):
    """The first worker's disk all but stops. Whatever is on it has a second copy."""
    node = lab.workers[0]
    lab.fault("slow-sync", node, "100s")
    if random.random() < 0.5:
        lab.fault("read-rate", node, "1kB/s")
    return [["slow-sync", node, "0"], ["read-rate", node], ["restart", node]]


def partition_for_good(lab, random):
    """Workers lose each other in pairs. The last two still reach all."""
    workers = random.sample(lab.workers[:-2], len(lab.workers) - 2)
    for pair in zip(workers[::2], workers[1::2]):
        lab.fault("partition", *pair)
    return [["heal"]]


def last(lab, random, cause, until):
    remedies, start = LASTING[cause](lab, random), lab.now()
    time.sleep(max(until - start, 0))
    lab.note(Lasting(cause, start, lab.now()))
    for remedy in remedies:
        lab.fault(*remedy)


def lose_quorum(lab, random, leader):
    majority = random.sample(lab.schedulers, len(lab.schedulers) // 2 + 1)
    with outage(lab, "no quorum", killed=majority):
        pass


def forget(lab, random, leader):
    """Leaves a majority running, whose only witness of the latest commits has forgotten them."""
    forgetful, *followers = [node for node in lab.schedulers if node != leader]
    unaware = followers[: len(lab.schedulers) // 2]
    lab.fault("snapshot", forgetful)
    for node in unaware:
        lab.fault("partition", node)
    time.sleep(2)
    witnesses = [node for node in lab.schedulers if node not in [forgetful, *unaware]]
    lab.fault(random.choice(["rollback", "wipe"]), forgetful)
    with outage(lab, "forgotten", killed=witnesses):
        lab.fault("restart", forgetful)
        lab.fault("heal")


def empty_most_schedulers(lab, random, leader):
    """Most come back with empty folders, as if their disks were not mounted. Then they get those again."""
    majority = random.sample(lab.schedulers, len(lab.schedulers) // 2 + 1)
    for fault in "kill", "snapshot", "wipe":
        for node in majority:
            lab.fault(fault, node)
    start = lab.now()
    for node in majority:
        lab.fault("restart", node)
    # That is time enough to copy a log and to hold an election.
    time.sleep(3)
    lab.call("jobs", kill_after_s=3)
    lab.note(Outage("empty folders", start, lab.now()))
    for fault in "rollback", "restart":
        for node in majority:
            lab.fault(fault, node)


def kill_everything(lab, random, leader):
    lab.had_total_outage = True
    with outage(lab, "no quorum", killed=lab.workers + lab.schedulers):
        pass


@contextmanager
def outage(lab, cause, killed):
    for node in killed:
        lab.fault("kill", node)
    start = lab.now()
    yield
    # By now an old leader has stepped down, and there has been time to elect a wrong one.
    time.sleep(2.5)
    lab.call("jobs", kill_after_s=2.5)
    lab.note(Outage(cause, start, lab.now()))
    for node in killed:
        lab.fault("restart", node)


ON_ANY_NODE = [kill, pause, cut_off, jump_clock]
ON_WORKERS = [*ON_ANY_NODE, cut_pair, lose_packets, slow_link, fill_disk, slow_syncs]
ON_THE_FIRST_WORKER = [wipe, roll_back, flip_bit, kill]
ON_RACKS = [kill, pause, cut_off]
ON_THE_LEADER = [*ON_ANY_NODE, wipe, roll_back, kill_everything]
OUTAGES = [forget, lose_quorum]
LASTING = {"stalling-disk": stall_a_disk, "lasting-partition": partition_for_good}
