"""Runs clients against a lab while its nodes fail, lets it recover, and records it all."""

import itertools
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

from . import clients, faults, hardware, history, owners, stories, workloads
from .lab import Lab
from .record import AUDIT, Disks, Logged, Meter, Panic, Setup, Spared

STORIES = owners.STORIES | stories.STORIES
EXTRAS = [*STORIES, *history.WAYS, *faults.LASTING, "wrong-clock", "admission", "trash", "double-losses"]
EXTRAS += ["handovers", "sweeps"]
# What a scheduler logs of each deed.
DEEDS = {
    "handovers": "handing over to scheduler",
    "layers of the index": "has added to its index",
    "reduces that were raced": "is tried elsewhere too",
    "broken sweeps": "a sweep broke",
    "versions that dropped their sums": "an old version does without its sums",
    "sums that were made again": "has made the sums of an old version again",
}
RACKS = 3
USERS = ["ada", "bob"]


def record(options):
    """Writes a record to `options.folder`, which must not exist."""
    options.folder.mkdir(parents=True)
    jobs = workloads.make(options.folder / "input", options.seed, options.scale)
    record_load(options, jobs, load)


def record_load(options, jobs, load, *flags):
    """Starts a lab with these further flags, has `load` run the jobs, and audits what is left."""
    lab = Lab(options.programs, options.folder, options.workers, options.schedulers)
    for workload in jobs + [workload.piece for workload in jobs if workload.piece]:
        lab.expect(workload.name, workload.answer)
    start(lab, options, flags)
    try:
        copies = adopt(lab, jobs[0].files)
        before = lab.keep(workloads.read_files(copies))
        if {"users", "unshare"} & set(options.also):
            admit_analysts(lab, options)
        if "wrong-clock" in options.also:
            lab.insist("admin", "keep-outputs", f"{faults.KEEP_OUTPUTS_H}h")
        load(lab, jobs, options)
        if "trash" in options.also:
            history.expire_and_restore(lab, Random(options.seed), jobs[0])
        after = lab.keep(workloads.read_files(file for file in copies if file.exists()))
        lab.note(Spared("cohort", before, after))
        audit(lab, jobs)
        collect(lab)
    finally:
        lab.command("down")


def collect(lab: Lab) -> None:
    """Adds the packets, and any panic in a node's log, to the record."""
    lab.command("meter", "--pcap", lab.folder / "capture.pcap")
    meter = json.loads(lab.command("meter", "--json").stdout)
    lab.note(Meter(meter["peak_transfers"], meter["peak_uplink_transfers"], time.time() - lab.now()))
    logs = "".join((lab.node_folder(node) / "log").read_text(errors="replace") for node in lab.schedulers)
    lab.note(Logged({deed: logs.count(phrase) for deed, phrase in DEEDS.items()}))
    for node in lab.schedulers + lab.workers + lab.spot_workers:
        log = (lab.node_folder(node) / "log").read_text(errors="replace")
        for line in log.splitlines():
            if "panicked" in line:
                lab.note(Panic(node, line))


def start(lab, options, flags):
    # There is room for the jobs of only some of the analysts, so others are queued or refused.
    max_running, max_queued = max(options.analysts // 2, 1), max(options.analysts // 4, 1)
    tellers = len(set(options.also) & set(STORIES))
    max_running += tellers // 2
    if "racks" in options.also:
        lab.racks = {it: f"rack-{n * RACKS // options.workers}" for n, it in enumerate(lab.workers)}
    rate = options.port_kbit * 125
    lab.note(Setup(options.seed, options.slots, rate, max_running, max_queued, options.also, lab.racks))
    own = [f"--max-running={max_running}", f"--max-queued={max_queued}"]
    # An adoption that names no files must know how many workers to wait for.
    own += [f"--expect-workers={options.workers}"] * bool(tellers)
    lab.scheduler_flags = [*own, f"--slots={options.slots}", f"--port-rate={rate}B/s"]
    lab.command(
        "up",
        f"--workers={options.workers}",
        f"--threads={options.threads}",
        f"--schedulers={options.schedulers}",
        f"--clients={options.analysts + options.nightly + 2 * tellers + 4}",
        f"--slots={options.slots}",
        f"--port-rate={options.port_kbit}kbit",
        f"--read-rate={options.read_rate}",
        "--speeds=1,2,4",
        "--keep-files",
        *[f"--racks={RACKS}"] * bool(lab.racks),
        # Only the lab's scheduler has the rival strategies. The other runs test the shipped one.
        *["--policy=planned"] * (not (options.aim_at or options.nightly or options.also)),
        *["--policy=sweeps"] * ("sweeps" in options.also),
        *(f"--scheduler-flag={flag}" for flag in own),
        "--worker-flag=--allow-stream",
        *hardware.prepare(lab, options),
        *flags,
    )


def adopt(lab, files):
    """Puts each file on two workers' own disks, in two racks if there are any, as `cohort`."""
    copies, step = [], len(lab.workers) // 2 if lab.racks else 1
    for number, file in enumerate(files):
        for holder in (number, number + step):
            folder = lab.node_folder(lab.workers[holder % len(lab.workers)]) / "input" / "cohort"
            copies.append(owners.place(file, folder))
    lab.insist("data", "adopt", "cohort", "cohort", subject="cohort")
    return copies


def admit_analysts(lab, options):
    for user in [*USERS, owners.INTRUDER, "mallory", stories.OWNER, stories.READER]:
        issue = ["--cluster=", "credentials", "issue", lab.credentials, "--user", user]
        subprocess.run([options.programs / "sluice", *issue], check=True, capture_output=True)
    folders = [lab.node_folder(worker) / "input" for worker in lab.workers]
    for common in "data:cohort", lab.folder / "input", *folders:
        lab.insist("share", common, "group:everyone")


def load(lab, jobs, options):
    """Runs the analysts and the faults side by side, each with random numbers of its own."""
    deadline = lab.now() + options.seconds
    nights, jobs = [it for it in jobs if it.is_night], [it for it in jobs if not it.is_night]
    deck = itertools.cycle(Random(options.seed).sample(jobs, len(jobs)))

    way = next((history.WAYS[name](lab) for name in options.also if name in history.WAYS), None)
    grant = stories.Grant(lab, Random(options.seed)) if way and "unshare" in options.also else None
    lasting = [name for name in options.also if name in faults.LASTING]

    def anyone(random):
        return lab.acting_as(random.choice([None, *USERS]) if "users" in options.also else None)

    def analyst(random):
        while lab.now() < deadline:
            workload = next(deck)
            with anyone(random):
                clients.analyse(lab, random, workload, adopted=workload.files == jobs[0].files)

    def owner(story):
        def actor(random):
            while lab.now() < deadline:
                # The intruder learns from the operator what there is.
                is_operator = story in (owners.intrusion, owners.edits, stories.unshare)
                with lab.acting_as(None) if is_operator else anyone(random):
                    story(lab, random, jobs[0])

        return actor

    def nightly_analyst(random):
        while lab.now() < deadline:
            with anyone(random):
                clients.count_nightly(lab, random, nights)

    def observer(_):
        while lab.now() < deadline:
            clients.observe(lab)

    def deal(kinds, choose_node, rest_s):
        def dealer(random):
            for fault in itertools.cycle(random.sample(kinds, len(kinds))):
                time.sleep(random.uniform(0, rest_s))
                if lab.now() >= deadline:
                    return
                fault(lab, random, choose_node(random))

        return dealer

    def scheduler_faults(random):
        # The outages come first, so that even a short run has them.
        others = random.sample(faults.ON_THE_LEADER, len(faults.ON_THE_LEADER))
        others = [faults.mislead_a_clock] * 2 * ("wrong-clock" in options.also) + others
        unremembered = [way] if way else []
        outages = [faults.empty_most_schedulers] * ("admission" in options.also) + faults.OUTAGES
        kinds = outages + others
        if "double-losses" in options.also:
            kinds = [fault for other in kinds for fault in (faults.lose_a_worker_and_then_the_leader, other)]
        if "handovers" in options.also:
            kinds = [fault for other in kinds for fault in (faults.terminate, other)]
        for fault in itertools.cycle(kinds):
            time.sleep(random.uniform(5, 10))
            if unremembered and lab.now() >= deadline - options.seconds * 0.6:
                unremembered.pop().remember()
                lab.wait_until(lambda: lab.all_up("schedulers"))
            if lab.now() >= deadline:
                return
            fault(lab, random, leader(lab))
            lab.wait_until(lambda: lab.all_up("schedulers"))

    def lasting_fault(random):
        # Other faults would mend it, or leave the cluster no way round it.
        faults.lose_quorum(lab, random, None)
        faults.last(lab, random, lasting[0], until=deadline)

    actors = [analyst] * options.analysts + [observer]
    if lasting:
        actors += [lasting_fault]
    else:
        actors += [scheduler_faults]
        actors += [deal(faults.ON_WORKERS, lambda random: random.choice(lab.workers[1:]), 2)] * 2
        on_the_first = faults.ON_THE_FIRST_WORKER + [hardware.lose_a_disk] * 4 * (options.disks > 1)
        actors += [deal(on_the_first, lambda _: lab.workers[0], 8)]
    actors += [nightly_analyst] * options.nightly
    actors += [owner(STORIES[name]) for name in options.also if name in STORIES]
    if lab.racks and not lasting:
        actors += [deal(faults.ON_RACKS, lambda random: f"rack-{random.randrange(RACKS)}", 20)]
    with ThreadPoolExecutor(len(actors)) as pool:
        randoms = (Random(f"{options.seed} {number}") for number in itertools.count())
        for running in [pool.submit(actor, next(randoms)) for actor in actors]:
            running.result()
    if way:
        history.detour(lab, way, Random(options.seed), jobs, grant)


def leader(lab):
    schedulers = lab.insist("nodes").get("schedulers", [])
    return lab.schedulers[next((node["id"] - 1 for node in schedulers if node["leads"]), 0)]


def audit(lab, jobs):
    """Waits for repairs, reads everything with two workers or a rack destroyed, and removes it all."""

    def datasets():
        return [dataset["name"] for dataset in lab.insist("data", "ls").get("datasets", [])]

    def repaired():
        names = [name for names in lab.blobs().values() for name in names]
        return all(names.count(name) >= min(3, len(lab.workers)) for name in names)

    # An unnoticed flipped bit would be a second loss, so have all of that disk copied anew.
    lab.fault("wipe", lab.workers[0])
    lab.fault("restart", lab.workers[0])
    lab.wait_until(lambda: lab.all_up("workers"))
    if lab.had_total_outage or lab.had_most_schedulers_down():
        # Only then may blobs be set aside. If this deletes too much, reading back will show it.
        lab.insist("admin", "purge")
    lab.wait_until(repaired)
    stored = lab.note(Disks("repaired", lab.blobs())).blobs
    removed = {name for names in stored.values() for name in names}

    # Three copies survive two workers, unless those are all that there is. These share no adopted file.
    lost = ["rack-1"] if lab.racks else lab.workers[1 : 4 if len(lab.workers) > 4 else 2 : 2]
    for node in lost:
        lab.fault("destroy", node)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda name: clients.read_back(lab, jobs, name), datasets()))
    # Adopted files cannot be downloaded, but a job can read them.
    lab.insist("run", *jobs[0].job, "data:cohort", "--token", AUDIT, **jobs[0].fetching)
    for node in lost:
        lab.fault("restart", node)

    # One worker misses the removals. It could rightly keep their blobs if it had served another log.
    away = [] if lab.has_gone_back else lab.workers[-1:]
    for node in away:
        lab.fault("kill", node)
    for name in datasets():
        lab.insist("data", "rm", name)
    for node in away:
        lab.fault("restart", node)
    lab.wait_until(
        lambda: not any(lab.blobs().values()) and lab.call("nodes").get("busy_slots") == 0
    )
    lab.wait_until(lambda: not removed & {it for names in lab.blobs("trash").values() for it in names})
    lab.note(Disks("emptied", lab.blobs(), lab.blobs("trash")))
    lab.wait_until(lambda: lab.all_up("workers"))
    lab.insist("admin", "purge")
    lab.wait_until(lambda: not any(lab.blobs("trash").values()))
    lab.note(Disks("purged", lab.blobs(), lab.blobs("trash")))
    lab.insist("jobs")
