"""The record of a run. It is all that the recorder and the judge have in common.

On disk it is a folder with `events.jsonl`, one event a line, and `capture.pcap`. Times are seconds
on the recorder's monotonic clock.
"""

import json
from dataclasses import asdict, dataclass, field, is_dataclass
from functools import cached_property
from pathlib import Path

from . import capture

# The token of the job that ends every run, once the load and the faults are over.
AUDIT = "audit"


@dataclass
class Setup:
    seed: int
    slots: int
    port_bytes_per_s: int
    max_running: int
    max_queued: int
    # What the run was to try besides, by the names of `--also`.
    also: list[str] = field(default_factory=list)
    # Each worker's rack, if they were told any.
    racks: dict[str, str] = field(default_factory=dict)


@dataclass
class Links:
    """How the lab was told to shape its network: by address, the ports of other rates and the racks with uplinks."""

    bytes_per_s: dict[str, int] = field(default_factory=dict)
    racks: dict[str, str] = field(default_factory=dict)
    uplink_slots: int = 0


@dataclass
class Meter:
    """The lab's own peaks, and when the record began by the capture's clock."""

    core: int
    uplink: int
    began_unix_s: float


@dataclass
class Answer:
    """The digest that a workload's output or a data set must have. Bad input has none."""

    subject: str
    digest: str | None


@dataclass
class Call:
    """One run of the `sluice` command."""

    words: list[str]
    start: float
    end: float
    # None if the client was killed, on purpose or because it was `overdue`.
    status: int | None
    overdue: bool
    # None if standard output was not one JSON object.
    reply: dict | None
    stderr: str
    # The workload or data set that the call is about, and the digest of its `-o` folder, if any.
    subject: str | None = None
    digest: str | None = None
    # What else it left beside that folder.
    litter: list[str] = field(default_factory=list)
    # The analyst whose credential it had. Without one it was the operator's.
    user: str | None = None
    # What it logged of the parts that it wrote before the commit.
    ahead: str = ""

    @property
    def verb(self):
        return self.words[1] if self.words[0] == "data" else self.words[0]

    def get(self, key, default=None):
        return (self.reply or {}).get(key, default)

    def __str__(self):
        return f"`sluice {' '.join(self.words[:3])}` at {self.start:.1f} s"


@dataclass
class Detour:
    """The fields of a `Call` that was made while the schedulers were back at their `Memory`."""

    call: dict


@dataclass
class Memory:
    """The schedulers' state was copied, and the copy has all that was confirmed by this time."""

    time: float


@dataclass
class Doubt:
    """A request that may be refused or fail. If it gives a folder, that has one of these digests."""

    subject: str
    reason: str
    digests: list[str]


@dataclass
class Version:
    """An edit that took effect in this span, and the digests of its files and of their count."""

    subject: str
    start: float
    end: float
    digests: list[str]


@dataclass
class Edit:
    """How an edit ended, or the repeat of one."""

    call: str
    is_valid: bool
    status: int | None
    error: str | None


@dataclass
class Spared:
    """The digest of a user's own files, before and after Sluice had a chance to harm them."""

    subject: str
    before: str
    after: str


@dataclass
class Intrusion:
    """An analyst's request for what is another's, and is not shared with her."""

    call: str
    status: int | None


@dataclass
class Refusal:
    """How a request ended that must be refused, or fail, with an error that has each of `names`."""

    call: str
    status: int | None
    error: str | None
    names: list[str]


@dataclass
class Absence:
    """The workers that an adoption was told to do without, and those that it, or a job on it, reported."""

    call: str
    status: int | None
    left_out: list[str]
    named: list[str]


@dataclass
class Replacement:
    """The digests of the folder `out` around an `--overwrite`, and of the folders beside it afterwards."""

    call: str
    status: int | None
    stderr: str
    before: str | None
    wanted: str
    after: str | None
    beside: dict[str, str | None]


@dataclass
class Expiry:
    """The outputs that expired before a backup brought them back, and the blobs that went to a trash."""

    outputs: list[str]
    trashed: list[str]
    # When they had gone, and the age that `keep-outputs` was given.
    time: float = 0
    age_s: float = 0


@dataclass
class Restoration:
    """A backup that was begun at `backup` was restored at `time`. It had these committed jobs, outputs and cohorts' files."""

    backup: float
    time: float
    jobs: list[int]
    outputs: list[str]
    files: dict[str, list[str]]


@dataclass
class Recovery:
    """A wait for what the cluster must do by itself, and what was still lacking if the wait was given up."""

    cause: str
    start: float
    end: float
    lacks: list[str]


@dataclass
class Lasting:
    """A time in which one fault was in force, and the cluster had all that it needed to go round."""

    cause: str
    start: float
    end: float


@dataclass
class Fault:
    words: list[str]
    time: float
    hit: bool


@dataclass
class Outage:
    """A time in which the schedulers had no quorum, or had one only with one that had forgotten."""

    cause: str
    start: float
    end: float


@dataclass
class Disks:
    """The names of each worker's blobs, once the cluster was `repaired`, `emptied` or `purged`."""

    when: str
    blobs: dict[str, list[str]]
    trash: dict[str, list[str]] = field(default_factory=dict)


@dataclass
class Holding:
    """An edit of a cohort that took effect in this span. Each file that it left has a lane of reads for each sample."""

    cohort: str
    start: float
    end: float
    files: dict[str, dict[str, str]]


@dataclass
class Night:
    """A job over a cohort, which was accepted or refused between `start` and `accepted`, and was over by `end`."""

    cohort: str
    user: str
    # A key of `nights.truth.OPTIONS`, and the samples to which a sheet gives some files.
    options: str
    sheet: dict[str, str]
    tells_changes: bool
    # The job that `--since` names, or 0 for none.
    since: int | None
    start: float
    accepted: float = 0
    end: float = 0
    job: int | None = None
    error: str | None = None
    # The only samples that it counts, if it is given any.
    subset: list[str] | None = None


@dataclass
class Delivery:
    """One try to get a job's output, and what its folder then had: the text of `changes`, and digests of the rest."""

    job: int
    user: str | None
    start: float
    end: float
    status: int | None
    of_changes: bool
    found: dict[str, str] | None
    region: str | None = None
    samples: list[str] | None = None
    error: str | None = None
    litter: list[str] = field(default_factory=list)


@dataclass
class LookUp:
    """A question about a job, or `by_name` about a cohort, and the digest of its answer."""

    cohort: str
    by_name: bool
    user: str | None
    # The fields of a `nights.questions.Question`.
    question: dict
    start: float
    end: float
    status: int | None
    job: int | None
    found: str | None
    error: str | None = None
    warns_of_an_edit: bool = False


@dataclass
class Withdrawal:
    """The outputs that `data withdraw` named, and the files that the cohort had afterwards."""

    cohort: str
    samples: list[str]
    start: float
    end: float
    outputs: list[dict]
    removes_them: bool
    files: list[str]


@dataclass
class Erasure:
    """What the workers' disks had of withdrawn samples once no output had them, and what the status still showed."""

    withdrawn: list[str]
    traces: list[str]
    pending: list[str]
    # How many files showed a withdrawn sample before. With none, the search would prove nothing.
    traces_before: int


@dataclass
class Act:
    """What the only user of a registry asked for or met, and how it ended. A read group is written `FILE/HEADER'S NAME`."""

    registry: str
    # One of add, add-again, night, fetch, relabel, withdraw, remove, expire, back-up and go-back.
    verb: str
    time: float = 0
    status: int | None = 0
    error: str | None = None
    # The lane of reads under each name in each new file's header, and the `--copies` that they were adopted with.
    added: dict[str, dict[str, str]] = field(default_factory=dict)
    copies: int | None = None
    dropped: list[str] = field(default_factory=list)
    # The sample of each read group.
    sheet: dict[str, str] | None = None
    # Those that are withdrawn, or the only ones that a night counts.
    samples: list[str] = field(default_factory=list)
    flags: list[str] = field(default_factory=list)
    jobs: list[int] = field(default_factory=list)
    # The job that `--since` names, or 0 for none. It is None unless changes are delivered.
    since: int | None = None
    # What a folder had, as in a `Delivery`, and the outputs that a withdrawal named.
    found: dict[str, str] | None = None
    outputs: list[dict] = field(default_factory=list)
    # The files that it warned of, since their samples are not known.
    unknown_files: list[str] = field(default_factory=list)
    # Whether an earlier try, whose outcome is unknown, may have done the work.
    is_repeat: bool = False


@dataclass
class Survey:
    """What `data ls` showed of a registry: each file with its declared copies, its samples, and its outputs."""

    registry: str
    time: float
    files: dict[str, int | None]
    samples: list[dict]
    unknown_files: list[str]
    outputs: list[int]
    # The outputs of which it warned that their holders are down. The registrar then asks again.
    out_of_reach: list[int] = field(default_factory=list)


@dataclass
class Errand:
    """What the only user of an archive asked for, and how it had ended at this time."""

    cohort: str
    # One of night, strict-night, withdraw, export, fetch-export, import and fetch-import. The first sets bad files aside.
    verb: str
    time: float
    status: int | None
    error: str | None = None
    # What its folder had, as in a `Delivery`.
    found: dict[str, str] | None = None
    # The data set's damaged files, which its `Holding` lacks.
    bad: list[str] = field(default_factory=list)
    # The exports that the withdrawal of an exported sample named.
    named: list[str] = field(default_factory=list)
    # The withdrawn samples whose names an export had afterwards.
    traces: list[str] = field(default_factory=list)


@dataclass
class Logged:
    """How often the schedulers have logged each of some deeds that no client sees. No promise is judged by it."""

    counts: dict[str, int]


@dataclass
class Panic:
    node: str
    line: str


KINDS = {name: kind for name, kind in list(globals().items()) if is_dataclass(kind)}


def encode(event) -> str:
    return json.dumps({"kind": type(event).__name__} | asdict(event)) + "\n"


def read_events(folder: Path) -> list:
    lines = map(json.loads, (folder / "events.jsonl").read_text().splitlines())
    return [KINDS[line.pop("kind")](**line) for line in lines]


@dataclass
class Record:
    events: list
    packets: list[capture.Packet] = field(default_factory=list)

    @classmethod
    def load(cls, folder: Path):
        return cls(read_events(folder), capture.read(folder / "capture.pcap"))

    def all(self, kind):
        return [event for event in self.events if isinstance(event, kind)]

    def calls(self, *verbs):
        return [call for call in self.all(Call) if call.verb in verbs]

    def detour(self) -> list[Call]:
        return [Call(**event.call) for event in self.all(Detour)]

    @property
    def setup(self) -> Setup:
        return self.all(Setup)[0]

    @cached_property
    def links(self) -> Links:
        return (self.all(Links) or [Links()])[-1]

    @cached_property
    def restorations(self) -> list[Restoration]:
        return self.all(Restoration)

    def transfers(self):
        return capture.transfers(self.packets, self.setup.port_bytes_per_s, self.links.bytes_per_s)
