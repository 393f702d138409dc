"""What the analysts do. They judge nothing: they act as a careful script would, and move on."""

import time
from random import Random

from .lab import Lab
from .record import Doubt, Refusal
from .workloads import Workload, read_files


def analyse(lab: Lab, random: Random, workload: Workload, adopted: bool):
    """Runs one job, on shared storage, on the workers' own files or on a fresh upload."""
    source = random.choice(["shared", "shared", "adopted", "adopted", "uploaded"])
    if source == "uploaded" and (name := upload(lab, random, workload)):
        run_job(lab, random, workload, [f"data:{name}"])
        if random.random() < 0.5:
            download(lab, name)
        if random.random() < 0.7:
            lab.insist("data", "rm", name)
    elif source == "adopted" and adopted:
        run_job(lab, random, workload, ["data:cohort"])
    else:
        run_job(lab, random, workload, workload.files)


def count_nightly(lab: Lab, random: Random, nights: list[Workload]):
    """Counts a changing cohort on some nights. Files that are not in its data set are shared."""
    name, held = lab.unique("nightly"), set(random.choice(nights).files)
    if lab.insist("data", "put", name, *sorted(held), "--token", name, subject=name).status != 0:
        return
    for workload in random.choices(nights, k=5):
        gone, new = held - set(workload.files), set(workload.files) - held
        uploaded = {file for file in sorted(new) if random.random() < 0.5}
        for verb, words in ("drop", [file.name for file in gone]), ("add", uploaded):
            edit = ["data", verb, name, *sorted(words), "--token", lab.unique("edit")]
            if words and lab.insist(*edit).status != 0:
                return
        held = held - gone | uploaded
        run_job(lab, random, workload, [f"data:{name}", *sorted(new - uploaded)], removal=0.3)
    lab.insist("data", "rm", name)


def upload(lab, random, workload):
    name = lab.unique("upload")
    lab.expect(name, read_files(workload.files))
    if is_truncated := workload.answer is None:
        lab.note(Doubt(name, "a truncated file", []))
    options = ["--token", name, "--block-size", random.choice(["64kB", "256kB", "1MB"])]
    call = lab.insist("data", "put", name, *workload.files, *options, subject=name)
    if is_truncated:
        lab.note(Refusal(str(call), call.status, call.get("error"), [workload.name, "truncated"]))
    return name if call.status == 0 else None


def download(lab, name):
    lab.insist("data", "get", name, subject=name, read=lambda folder: read_files(folder.iterdir()))


def read_back(lab, jobs, name):
    """Reads a data set, if it is an upload or the output of one of these workloads."""
    number = name.removeprefix("job-")
    if name.startswith("upload-"):
        download(lab, name)
    elif number.isdigit():
        for workload in jobs:
            if workload.name == lab.jobs.get(int(number)):
                lab.insist("fetch", number, **workload.fetching)


def run_job(lab, random, workload, inputs, removal=0.7):
    job = [*workload.job, *inputs, *draw_plan(random, lab.unique("token"))]
    about, fetching = {"subject": workload.name}, workload.fetching

    if random.random() < 0.3:
        # The client may die at any point. With its token, the next one finds the same job.
        lab.call("run", *job, **fetching, kill_after_s=round(random.uniform(0.05, 5), 2))
        number = lab.insist("run", *job, **fetching).get("job")
    elif lab.call("submit", *job, **about).get("error_kind") == "busy":
        return time.sleep(1)
    elif number := lab.insist("submit", *job, **about).get("job"):
        if random.random() < 0.2:
            time.sleep(random.uniform(0, 3))
            lab.call("fetch", number, **fetching)
            lab.insist("cancel", number, **about)
        lab.insist("wait", number, *["--download"] * (random.random() < 0.5), **fetching)

    if number and workload.answer is not None:
        # Delivery can be repeated, and its client may die in the middle of it.
        lab.call("fetch", number, **fetching, kill_after_s=round(random.uniform(0.02, 0.3), 2))
        piece = workload.piece
        lab.insist("fetch", number, *(piece.job if piece else []), **(piece or workload).fetching)

    if number and random.random() < removal:
        lab.insist("data", "rm", f"job-{number}")


def draw_plan(random, token):
    choices = {
        "--split-size": ["16kB", "50kB", "200kB"],
        "--reducers": [1, 2, 5],
        # The lab's scheduler gives a job the strategy that its token names.
        "--token": [f"one-installment:{token}", f"equal:{token}"],
    }
    drawn = [flag for flag in choices if random.random() < 0.35]
    plan = {"--token": token} | {flag: random.choice(choices[flag]) for flag in drawn}
    return [word for pair in plan.items() for word in pair]


def observe(lab: Lab):
    lab.call("jobs")
    lab.call("data", "ls")
    time.sleep(0.5)
