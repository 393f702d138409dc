"""A run whose faults wait for chosen moments of `variants` jobs, which random ones seldom meet.

Each analyst runs one job after another, watches its status, and strikes when the moment has come.
The record and the judge are those of any other run.
"""

import hashlib
import itertools
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random

from . import bucket, faults, recorder
from .judge import ENDS
from .record import Fault
from .workloads import AFRESH, Workload


def waves_with(report, event):
    return sum(wave[event] is not None for wave in report["waves"])


def first_wave_reduced(report):
    return waves_with(report, "reduced_s") > 0


def late_maps(report):
    return report["mapped_bytes"] > 0.9 * report["input_bytes"]


def last_exchange(report):
    return 0 < len(report["waves"]) <= waves_with(report, "broadcast_s") + 1


def all_mapped(report):
    return report["mapped_s"] is not None


def half_copied(report):
    return report["copied"] > report["partitions"] / 2


def all_reduced(report):
    return report["reduced"] == report["partitions"] > 0


def committed(_):
    """Every wait ends with the job, so this moment is the commit."""
    return False


MOMENTS = {
    "waves": [first_wave_reduced, late_maps, late_maps, last_exchange, all_mapped, all_reduced],
    "delivery": [half_copied, all_reduced, committed, committed],
}


def record(options):
    options.folder.mkdir(parents=True)
    make = long_jobs if options.aim_at == "waves" else jobs_with_large_output
    jobs = list(make(options, options.folder / "input"))
    bucket.configure()
    recorder.record_load(options, jobs, load, f"--worker-flag=--root={bucket.ROOT}")


def long_jobs(options, folder):
    """They map for so long that their first waves are finished before the last are mapped."""
    shape = f"--size={12 * options.scale}MB --samples=12 --laned=0.33 --unsorted=0.05"
    lie = f"--mislabeled={int(options.seed % 3 == 0)}"
    cohort = ["cohort", "-o", folder, f"--seed={options.seed}", lie, *shape.split()]
    subprocess.run([options.programs / "sluice-lab", *cohort], check=True, capture_output=True)
    files, answer = sorted(folder.glob("*.bam")), digest_of((folder / "expected.vcf").read_bytes())
    job = ["variants", "--reference", folder / "reference.fa", AFRESH]
    for waves in (4, 8, 12):
        yield Workload(f"{waves} waves", [*job, *in_waves(waves)], files, answer, read_vcf)
    for flags in (["--genotypes"], ["--min-alt-reads=1"], ["--min-alt-fraction=0.125"]):
        answer = on_one_machine(options, [*job, *flags, *files])
        yield Workload(flags[0], [*job, *flags, *in_waves(6)], files, answer, read_vcf)


def jobs_with_large_output(options, folder):
    """Random reads give so many rows that a delivery takes time, and has several chunks on S3."""
    random, length = Random(options.seed), 1_500_000
    folder.mkdir()

    def bases(count):
        return "".join(random.choices("ACGT", k=count))

    (folder / "reference.fa").write_text(f">c\n{bases(length)}\n")
    files = [folder / f"{sample}.sam" for sample in "abc"]
    for file in files:
        starts = range(1, length, 100)
        reads = (f"r\t0\tc\t{at}\t60\t100M\t*\t0\t0\t{bases(100)}\t*\n" for at in starts)
        file.write_text(f"@HD\tVN:1.6\tSO:coordinate\n@SQ\tSN:c\tLN:{length}\n" + "".join(reads))
    job = ["variants", "--reference", folder / "reference.fa", "--min-alt-reads=1", AFRESH]
    answer = on_one_machine(options, [*job, *files])
    for plan in (in_waves(4), ["--stages=1", "--reducers=2"], ["--stages=1", "--reducers=5"]):
        yield Workload(" ".join(plan), [*job, *plan], files, answer, read_vcf)


def in_waves(count):
    return ["--stages=2", f"--waves={count}"]


def on_one_machine(options, job):
    output = options.folder / "undisturbed"
    run = [options.programs / "sluice", "--cluster=", "run", *job, "--threads=2", "--stages=1"]
    subprocess.run([*run, "--overwrite", "-o", output], check=True, capture_output=True)
    return read_vcf(output)


def read_vcf(folder):
    vcf = folder / "variants.vcf.gz"
    subprocess.run(["bgzip", "-t", vcf], check=True)
    text = subprocess.check_output(["bgzip", "-dc", vcf])
    contigs = subprocess.check_output(["tabix", "-l", vcf]).split()
    if subprocess.check_output(["tabix", "-h", vcf, *contigs]) != text:
        raise ValueError("the index does not find the file's rows")
    return digest_of(text)


def digest_of(vcf):
    """Stands for the names of the columns and all rows."""
    return hashlib.sha256(vcf[vcf.index(b"#CHROM") :]).hexdigest().encode()


def load(lab, jobs, options):
    storage = bucket.Bucket(lab)
    deadline = lab.now() + options.seconds
    # Schedulers suffer one fault at a time, and a task that is killed four times fails its job.
    one_at_a_time, ration = threading.Lock(), threading.Lock()
    unfinished = {}

    def any_worker(fault):
        return lambda random: fault(lab, random, random.choice(lab.workers))

    def first_worker(fault):
        return lambda random: fault(lab, random, lab.workers[0])

    def the_leader(fault):
        def strike(random):
            with one_at_a_time:
                fault(lab, random, recorder.leader(lab))
                lab.wait_until(lambda: lab.all_up("schedulers"))

        return strike

    def executors(random):
        with ration:
            if max(unfinished.values(), default=0) < 3:
                unfinished.update({token: count + 1 for token, count in unfinished.items()})
                for worker in lab.workers:
                    kill_executors(lab, worker)

    blows = [any_worker(it) for it in (faults.kill, faults.kill, faults.pause, faults.cut_off)]
    blows += [any_worker(faults.fill_disk), any_worker(damage_scratch), executors]
    blows += [any_worker(pause_executors)]
    blows += [first_worker(faults.wipe), first_worker(faults.roll_back)]
    blows += [the_leader(it) for it in (faults.kill, faults.pause, faults.cut_off)]

    def analyst(random, pool):
        for blow in itertools.cycle(random.sample(blows, len(blows))):
            if lab.now() >= deadline:
                return
            workload, token = random.choice(jobs), lab.unique("token")
            inputs = random.choice([["data:cohort"], ["data:cohort"], workload.files])
            job = [*workload.job, *inputs, "--token", token]
            fetching = workload.fetching | {"bucket": random.choice([None, storage])}
            with ration:
                unfinished[token] = 0
            run = pool.submit(lab.insist, "run", *job, **fetching)
            time.sleep(0.5)
            if number := lab.insist("submit", *job, subject=workload.name).get("job"):
                await_moment(lab, number, random.choice(MOMENTS[options.aim_at]))
                blow(random)
                if not run.done() and random.random() < 0.5:
                    random.choice(blows)(random)
            run.result()
            with ration:
                del unfinished[token]
            if number:
                life_s = round(random.uniform(0.05, 1), 2)
                lab.call("fetch", number, **fetching, kill_after_s=life_s)
                # This delivery renders after the commit, so a fault can meet that as well.
                way = ["--download"] * (random.random() < 0.2)
                fetch = pool.submit(lab.insist, "fetch", number, *way, **fetching)
                if options.aim_at == "delivery":
                    time.sleep(random.uniform(0, 1))
                    random.choice(blows)(random)
                fetch.result()
                if random.random() < 0.7:
                    lab.insist("data", "rm", f"job-{number}")

    # The recorder lets half as many jobs run as it has analysts, and these must not queue.
    count = options.analysts // 2
    with ThreadPoolExecutor(2 * count) as pool:
        randoms = [Random(f"{options.seed} {number}") for number in range(count)]
        for running in [pool.submit(analyst, random, pool) for random in randoms]:
            running.result()
    faults.lose_quorum(lab, randoms[0], None)


def await_moment(lab, job, has_come):
    def is_time():
        status = lab.call("status", job)
        report = status.get("report")
        return status.get("state") in ENDS or (report and has_come(report))

    lab.wait_until(is_time, every_s=0.05)


def damage_scratch(lab, random, worker):
    """Flips bits in map outputs, in received segments or in renderings."""
    for _ in range(3):
        lab.fault("corrupt", worker, "--under", "scratch", "--seed", str(random.randrange(1000)))


def kill_executors(lab, worker):
    with processes_of(lab, worker) as (_, executors):
        send(lab, "kill-executors", worker, signal.SIGKILL, executors)


def pause_executors(lab, random, worker):
    """Half of the time the worker also dies, and they wake, if they can, beside its successor."""
    with processes_of(lab, worker) as (parent, executors):
        send(lab, "pause-executors", worker, signal.SIGSTOP, executors)
        if random.random() < 0.5:
            send(lab, "kill-worker-alone", worker, signal.SIGKILL, parent)
            time.sleep(0.3)
            lab.fault("restart", worker)
        time.sleep(random.uniform(0.3, 6))
        send(lab, "resume-executors", worker, signal.SIGCONT, executors)


@contextmanager
def processes_of(lab, worker):
    """Handles of this worker's process, which is known by its folder, and of its children."""
    disk, parents, children = bytes(lab.node_folder(worker) / "disk"), [], []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if disk in (process / "cmdline").read_bytes().split(b"\0"):
                parents.append(os.pidfd_open(int(process.name)))
                for listing in process.glob("task/*/children"):
                    children.extend(os.pidfd_open(int(id)) for id in listing.read_text().split())
    yield parents, children
    for handle in parents + children:
        os.close(handle)


def send(lab, name, worker, number, handles):
    hit = False
    for handle in handles:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(handle, number)
            hit = True
    lab.note(Fault([name, worker], lab.now(), hit))
