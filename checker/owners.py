"""What the owners of data do beside the analysts: edits, first nights, and mistakes.

Each function is one story, which its own client plays again and again. Files that are to be adopted
never lie on the first worker, which is the one that loses data and suffers the lasting faults.
"""

import os
import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from random import Random

from .clients import download, run_job
from .lab import Lab
from .record import Doubt, Edit, Intrusion, Spared, Version
from .workloads import Workload, read_files, read_parts

INTRUDER = "eve"


def edits(lab: Lab, random: Random, _):
    """Edits a data set while jobs and downloads read it, and repeats edits that are long done."""
    name, adopts = lab.unique("edited"), random.random() < 0.5
    held = {file.name: file for file in texts(lab, random, "abc")}
    done = []

    def change(words, files):
        start = lab.now()
        if random.random() < 0.3:
            lab.call(*words, kill_after_s=round(random.uniform(0.02, 1), 2))
        call = lab.insist(*words)
        answers = lab.keep(read_files(files.values())), lab.keep(count_words(files.values()))
        lab.note(Version(name, start, call.end, list(answers)))
        lab.note(Edit(str(call), is_valid=True, status=call.status, error=call.get("error")))
        return call.status == 0

    def count():
        time.sleep(random.uniform(0, 1))
        job = ["wordcount", f"data:{name}", "--token", lab.unique("token")]
        if number := lab.insist("submit", *job, subject=name).get("job"):
            lab.insist("wait", number, subject=name, read=read_parts)
            lab.insist("data", "rm", f"job-{number}")

    if not change(["data", "put", name, *held.values(), "--token", name], held):
        return
    with ThreadPoolExecutor(2) as pool:
        for _ in range(4):
            readers = [pool.submit(count)]
            if not adopts:
                readers.append(pool.submit(download, lab, name))
            time.sleep(random.uniform(0, 0.5))
            words, held = draw_edit(lab, random, name, held, adopts)
            done.append([*words, "--token", lab.unique("edit")])
            if not change(done[-1], held):
                return
            # Neither of these may change anything.
            repeat = lab.insist(*random.choice(done))
            lab.note(Edit(str(repeat), True, repeat.status, repeat.get("error")))
            invalid = lab.insist(*draw_invalid_edit(lab, random, name, held, done))
            lab.note(Edit(str(invalid), False, invalid.status, invalid.get("error")))
            for reader in readers:
                reader.result()
    count()
    lab.insist("data", "rm", name)


def draw_edit(lab, random, name, held, adopts):
    """The words of an edit, and the files that it leaves."""
    gone = random.sample(sorted(held), len(held) > 1 and random.random() < 0.5)
    held = {key: file for key, file in held.items() if key not in gone}
    if gone and random.random() < 0.4:
        return ["data", "drop", name, *gone], held
    new = texts(lab, random, random.sample(sorted(set("abcdef") - set(gone)), 2))
    words = ["data", "add", name, "--replace", *(f"--remove={key}" for key in gone)]
    if adopts and random.random() < 0.6:
        words += ["--adopt", scatter(lab, random, new), *(file.name for file in new)]
    else:
        words += new
    return words, held | {file.name: file for file in new}


def draw_invalid_edit(lab, random, name, held, done):
    clashing, other = texts(lab, random, [random.choice(sorted(held)), "other"])
    return random.choice(
        [
            ["data", "drop", name, "missing"],
            ["data", "drop", name, *held],
            ["data", "add", name, clashing],
            ["data", "add", name, other, "--token", random.choice(done)[-1]],
        ]
    )


def lazy_adoption(lab, random, _):
    """Counts files that the cluster has never seen. Now and then two copies of one differ."""
    name, files = lab.unique("found"), texts(lab, random, "abcde")
    folder = scatter(lab, random, files)
    job = ["wordcount", "--adopt", folder]
    if random.random() < 0.5:
        listing = files[0].parent.with_suffix(".list")
        listing.write_text("".join(f"{file.name}\n" for file in files))
        job += ["--adopt-list", listing]
    if random.random() < 0.25:
        (other,) = texts(lab, random, "a")
        lacking = [it for it in inputs(lab) if not (it / folder / "a").exists()]
        place(other, random.choice(lacking) / folder)
        either = [lab.keep(count_words([copy, *files[1:]])) for copy in (files[0], other)]
        lab.note(Doubt(name, "copies that differ", either))
        attempt(lab, name, [*job, f"data:{name}"], read_parts)
    else:
        workload = Workload(name, job, files, count_words(files), read_parts)
        lab.expect(name, workload.answer)
        run_job(lab, random, workload, [f"data:{name}"], removal=1)
        if lab.insist("data", "ls", name).status == 0:
            run_job(lab, random, replace(workload, job=job[:1]), [f"data:{name}"], removal=1)
    lab.insist("data", "rm", name)


def links(lab, random, cohort: Workload):
    """Gives a job one of its files twice. It may fail, or count the file once."""
    name = lab.unique("twice")
    folder = random.choice(inputs(lab)) / name
    files = [place(file, folder) for file in cohort.files]
    twice, second = random.choice(files), f"{name}-again"
    way = random.choice(
        ["paths", "adoption", "lazy adoption", "two adoptions", "adoption and path"]
    )
    lab.note(Doubt(name, f"a file given twice, by {way}", [lab.keep(cohort.answer)]))
    if way in ("paths", "adoption", "lazy adoption"):
        random.choice([os.symlink, os.link])(twice, folder / "link.bam")
    if way not in ("paths", "lazy adoption"):
        lab.insist("data", "adopt", name, name, "--token", name, subject=name)
    if way == "two adoptions":
        lab.insist("data", "adopt", second, name, "--token", second, subject=name)
    given = {
        "paths": [*files, folder / "link.bam"],
        "adoption": [f"data:{name}"],
        "lazy adoption": ["--adopt", name, f"data:{name}"],
        "two adoptions": [f"data:{name}", f"data:{second}"],
        "adoption and path": [f"data:{name}", twice],
    }
    attempt(lab, name, [*cohort.job, *given[way]], cohort.read)
    for dataset in name, second:
        lab.insist("data", "rm", dataset)


def overwrite(lab, random, _):
    """Asks for the output to replace the folder that holds the job's only input."""
    name = lab.unique("precious")
    home = random.choice(inputs(lab)) / name
    reads = home / "reads"
    files, delivered = texts(lab, random, "ab"), f"{name}-delivered"
    if random.random() < 0.5:
        # Sluice has written these itself, which does not make them its own.
        home.mkdir()
        lab.insist("data", "put", delivered, *files, "--token", delivered)
        lab.run("data", "get", delivered, "-o", reads, "--timeout=180s")
        lab.insist("data", "rm", delivered)
    files = [reads / it.name if (reads / it.name).exists() else place(it, reads) for it in files]
    before = lab.keep(read_files(files))
    way = random.choice(["path", "link", "adoption", "lazy adoption"])
    verb = random.choice(["run", "wait", "fetch"])
    lab.note(Doubt(name, f"--overwrite of the input, by {way} and {verb}", []))
    link = home.with_name(f"{name}-link")
    link.symlink_to(reads)
    if way == "adoption":
        lab.insist("data", "adopt", name, f"{name}/reads", "--token", name, subject=name)
    given = {
        "path": files,
        "link": [link / file.name for file in files],
        "adoption": [f"data:{name}"],
        "lazy adoption": ["--adopt", f"{name}/reads", f"data:{name}"],
    }
    job = ["wordcount", *given[way], "--token", lab.unique("token")]
    onto = ["-o", random.choice([home, reads]), "--overwrite"]
    if verb == "run":
        number = lab.insist("run", *job, *onto, subject=name).get("job")
    elif number := lab.insist("submit", *job, subject=name).get("job"):
        if verb == "fetch":
            lab.insist("wait", number, subject=name)
        lab.insist(verb, number, *onto, subject=name)
    if number:
        lab.insist("wait", number, subject=name)
        lab.insist("data", "rm", f"job-{number}")
    lab.note(Spared(name, before, lab.keep(read_files(filter(Path.exists, files)))))
    lab.insist("data", "rm", name)


def intrusion(lab, random, _):
    """An analyst with whom only the common input is shared tries what belongs to the others."""
    datasets = [it["name"] for it in lab.insist("data", "ls").get("datasets", [])]
    jobs = [it["job"] for it in lab.insist("jobs").get("jobs", [])]
    name = random.choice([it for it in datasets if it != "cohort"] or ["none"])
    job = random.choice(jobs[-10:] or [1])
    loot = ["-o", lab.folder / lab.unique("loot")]
    (own,) = texts(lab, random, ["hers"])
    tries = [["data", "get", name, *loot], ["data", "ls", name], ["data", "rm", name]]
    tries += [["data", "add", name, own], ["share", f"data:{name}", INTRUDER]]
    tries += [["submit", "wordcount", f"data:{name}"], ["data", "rm", "cohort"]]
    tries += [["fetch", job, *loot], ["status", job], ["cancel", job], ["admin", "purge"]]
    with lab.acting_as(INTRUDER):
        for words in random.sample(tries, 5):
            call = lab.run(*words)
            lab.note(Intrusion(str(call), call.status))
    # This makes a job, and the intruder must have none that she could rightly see.
    with lab.acting_as("mallory"):
        subject, secret = lab.unique("secret"), place(own, lab.folder / "not-shared")
        link = own.with_name("link")
        link.symlink_to(secret)
        lab.note(Doubt(subject, "a folder that is not shared", []))
        attempt(lab, subject, ["wordcount", random.choice([secret, link])], read_parts)
    time.sleep(2)


def attempt(lab, subject, job, read):
    run = ["run", *job, "--token", lab.unique("token")]
    if number := lab.insist(*run, subject=subject, read=read).get("job"):
        lab.insist("data", "rm", f"job-{number}")


def texts(lab, random, names):
    """New files of these names on shared storage. Each has a word that no other has."""
    folder = lab.folder / "input" / lab.unique("texts")
    folder.mkdir()
    for name in names:
        words = ("".join(random.choices("abc", k=4)) for _ in range(random.randint(1, 8000)))
        (folder / name).write_text("\n".join([f"{folder.name}/{name}", *words, ""]))
    return [folder / name for name in names]


def count_words(files):
    counts = Counter(word for file in files for word in file.read_bytes().split())
    return b"".join(b"%s\t%d\n" % pair for pair in sorted(counts.items()))


def inputs(lab):
    return [lab.node_folder(worker) / "input" for worker in lab.workers[1:]]


def place(file, folder):
    folder.mkdir(parents=True, exist_ok=True)
    return Path(shutil.copy2(file, folder))


def scatter(lab, random, files):
    """Puts each file on one or two workers, and returns the name of its folder below their roots."""
    folder = lab.unique("scattered")
    for file in files:
        for root in random.sample(inputs(lab), random.randint(1, 2)):
            place(file, root / folder)
    return folder


STORIES = {
    "edits": edits,
    "lazy-adoption": lazy_adoption,
    "links": links,
    "overwrite": overwrite,
    "users": intrusion,
}
