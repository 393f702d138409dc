"""A cluster and its jobs. Each call is one run of `sluice --json`, so these objects hold no connection."""

from __future__ import annotations

import json
import os
import shutil
import subprocess
import sysconfig
import tempfile
import time
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

from ._errors import Busy, SluiceError, error_in
from ._questions import Filters, Questions, as_option, checked
from ._status import Status, show
from ._tables import table_of_samples

if TYPE_CHECKING:
    import pyarrow
    from typing_extensions import Unpack

Place = str | os.PathLike[str]
Option = Place | int | float | bool | Iterable[Place] | None
Names = str | list[str] | tuple[str, ...] | None

_REPORT_EVERY_S = 1.0
# Linux takes 128 KiB in one argument, and may take no more in all of them and the environment together.
_MAX_LINE_BYTES = 32 << 10
# The variables that say which cluster is meant, and who asks.
# SLUICE_PLAINTEXT is off by default: see --plaintext in crates/sluice/src/global.rs, and journal/cost-of-tls.md.
_SETTINGS = ("SLUICE_CLUSTER", "SLUICE_CREDENTIAL", "SLUICE_USER", "SLUICE_PLAINTEXT")


class Cluster:
    """A Sluice cluster.

    `address` is the schedulers' addresses with commas, or a folder with a `client.toml`. What is left out comes
    from `SLUICE_CLUSTER` and `SLUICE_CREDENTIAL`. A request is repeated for `timeout_s` while there is no leader.
    All of this is settled here: a later change of the environment or the working folder does not affect it.
    """

    def __init__(
        self,
        address: Place | None = None,
        *,
        credential: Place | None = None,
        timeout_s: float | None = None,
        program: Place | None = None,
    ) -> None:
        # The wheel puts the program beside Python, which need not be on PATH.
        installed = shutil.which("sluice", path=sysconfig.get_path("scripts"))
        program = program or installed or "sluice"
        found = shutil.which(program)
        if found is None:
            raise SluiceError(f"cannot find `{program}`; put it on PATH, or give its path as `program`")
        self._program = os.path.abspath(found)
        self._settings = {name: value for name, value in os.environ.items() if name in _SETTINGS}
        address = os.environ.get("SLUICE_CLUSTER", "") if address is None else address
        address = os.fspath(address)
        is_folder = os.path.exists(address) or (address != "" and ":" not in address)
        self._address = os.path.realpath(address) if is_folder else address
        credential = os.environ.get("SLUICE_CREDENTIAL") if credential is None else credential
        credential = os.path.abspath(credential) if credential else None
        self._options: dict[str, Option] = {"cluster": self._address, "credential": credential, "timeout": timeout_s}

    # The options that are off by default are explained at their flags, in crates/sluice/src/job_args.rs and in the
    # job's own crate, with their journal entries.
    def submit(self, kind: str, inputs: Place | Job | Iterable[Place | Job], **options: Option | Job) -> Job:
        """Submits a job, and returns when the cluster has accepted it.

        An input is a file, `"data:NAME"`, or a committed job of this cluster. The options are those of `sluice run KIND --help`,
        with `_` for `-`. Unlike there, `variants` writes Parquet unless given `format="vcf"`.
        """
        if kind == "variants":
            options.setdefault("format", "parquet")
        listed = [inputs] if isinstance(inputs, (str, os.PathLike, Job)) else list(inputs)
        names = [self._output_of(one) if isinstance(one, Job) else one for one in listed]
        answer = self._ask(["submit", kind], names, options, jobs=[one for one in listed if isinstance(one, Job)])
        return Job(self, answer["job"], answer.get("cluster_id"))

    def _output_of(self, job: Job) -> str:
        if job.cluster._address != self._address:
            raise ValueError(f"job {job.id} is of the cluster {job.cluster._address}; fetch its output, and put it here")
        return f"data:job-{job.id}"

    def job(self, id: int) -> Job:
        """A job that was submitted before, to the cluster that first answers about it."""
        return Job(self, id)

    def output(self, name: str) -> NewestOutput:
        """The newest output that counts all of a data set, that its owner or an operator has made, and that you may read.

        Each answer warns if the data set has changed since.
        """
        return NewestOutput(self, name.removeprefix("data:"))

    def jobs(self) -> list[Status]:
        """Every job that the cluster remembers, oldest first."""
        return [Status.of(job) for job in self._ask(["jobs"])["jobs"]]

    # `token`, here and in `add`, `drop` and `remove`, makes it safe to repeat a call; there is no measured gain. It is off since
    # only the caller knows that two calls are one. Give it if you retry. See journal/identity-of-data.md.
    def put(self, name: str, files: Place | Iterable[Place], *, copies: int | None = None, token: str | None = None) -> str:
        """Uploads files, and returns the input that names them: `"data:NAME"`.

        Each block is on two machines by then, and a third copy follows. With `copies` it is on that many, and stays so.
        """
        listed = [files] if isinstance(files, (str, os.PathLike)) else files
        self._ask(["data", "put"], [name, *listed], {"copies": copies, "token": token})
        return f"data:{name}"

    def add(
        self,
        name: str,
        files: Place | Iterable[Place] | None = None,
        *,
        # Saves the upload; the gain was not measured. It is off since adopted files are neither replicated nor
        # repaired. Give it for files that already lie on the workers. See journal/editing-data-sets.md.
        adopt: str | None = None,
        # Swaps a file in one step; there is no measured gain. It is off so that a clash of names cannot take a file out
        # unnoticed. Turn it on for a file that was redone. No journal entry treats this keyword.
        replace: bool = False,
        remove: Sequence[str] = (),
        # Saves uploading a colleague's output; the gain was not measured. It is off since her `overwrite` without this
        # cluster could delete the files. Turn it on if she never does that.
        # See journal/overwrite-keeps-the-old-folder.md.
        allow_unguarded: bool = False,
        # These four say which files of the folder are meant, and gain nothing. They are off since they can leave files
        # out. See journal/complete-input.md.
        without: Sequence[str] = (),
        shared: bool = False,
        for_job: str | None = None,
        flat: bool = False,
        # 1 saves the room of stand-ins, and 2 protects files that have no second copy. By default the layout of the data
        # set decides. See journal/hashes-and-declared-copies.md.
        copies: int | None = None,
        token: str | None = None,
    ) -> None:
        """Adds files to a data set, and takes out those in `remove`, in one step.

        The files are uploaded, or with `adopt` are found below that folder on the workers; without `files`, all
        that are there. `without`, `shared`, `for_job`, `flat` and `copies` are as the options of `sluice data adopt`.
        Jobs that have already been submitted read the data set as it was.
        """
        listed = [] if files is None else [files] if isinstance(files, (str, os.PathLike)) else list(files)
        if adopt is not None and files is not None and not listed:
            raise ValueError("`files` is empty; leave it out to adopt the whole folder")
        options: dict[str, Option] = {"adopt": adopt, "replace": replace, "remove": remove or None, "token": token}
        options |= {"without": without or None, "shared": shared, "for": for_job, "flat": flat, "copies": copies}
        self._ask(["data", "add"], [name, *listed], options | {"allow_unguarded": allow_unguarded})

    def drop(self, name: str, *files: str | Iterable[str], token: str | None = None) -> None:
        """Takes files out of a data set, in one step."""
        listed = [one for some in files for one in ([some] if isinstance(some, (str, os.PathLike)) else some)]
        self._ask(["data", "drop"], [name, *listed], {"token": token})

    def files(self, name: str) -> list[str]:
        """The names of a data set's files."""
        return [file["name"] for file in self._ask(["data", "ls"], [name])["files"]]

    def samples(self, name: str) -> pyarrow.Table:
        """A data set's samples, each with its `files`, the `outputs` that hold it, and whether it is `withdrawn`.

        Outputs and files whose samples cannot be listed are named in warnings.
        """
        return table_of_samples(self._ask(["data", "ls"], [name], {"samples": True})["samples"])

    # `outputs` and `confirm` are off by default: see their flags in crates/sluice/src/data.rs, and journal/samples-not-files.md.
    def withdraw(
        self,
        name: str,
        samples: str | Iterable[str],
        *,
        outputs: bool = False,
        confirm: bool = False,
        names_of: Job | int | None = None,
    ) -> dict[str, Any]:
        """Leaves samples out of all later jobs. With `outputs`, it also deletes those that are certain to hold them.

        Returns what `sluice data withdraw --json` prints. Its `outputs` lists each job that holds any of them, or may.
        With `confirm` it goes ahead though a sample sheet has replaced a name or joined several under it, or may overrule
        a header. `names_of` does the same if that job's names are the recorded ones.
        """
        listed = [samples] if isinstance(samples, str) else samples
        options = {"outputs": outputs, "confirm": confirm, "names_of": names_of}
        return self._ask(["data", "withdraw"], [name, *listed], options)

    # `headers` is off by default: see --headers in crates/sluice/src/data.rs, and journal/recorded-persons.md.
    def relabel(
        self, name: str, sample_sheet: str | os.PathLike[str] | None = None, *, headers: bool = False, token: str | None = None
    ) -> dict[str, Any]:
        """Records the samples that a sheet gives a data set's files, or with `headers` those in their headers.

        Returns what `sluice data relabel --json` prints. Its `moves` say whose the reads were.
        """
        return self._ask(["data", "relabel"], [name], {"sample_sheet": sample_sheet, "headers": headers, "token": token})

    def readmit(self, name: str, samples: str | Iterable[str]) -> None:
        """Undoes `withdraw`. The files that it has dropped must be added anew."""
        listed = [samples] if isinstance(samples, str) else samples
        self._ask(["data", "readmit"], [name, *listed])

    def export_data(self, name: str, url: str | os.PathLike[str], *, store: str | None = None, forget: bool = False) -> dict[str, Any]:
        """Copies a data set's cohort store into the `Cohort` at a URL, and returns what `sluice data export --json` prints.

        With `forget` it only records that the cohort has been deleted.
        """
        return self._ask(["data", "export"], [name, url], {"store": store, "forget": forget})

    def import_data(self, name: str, url: str | os.PathLike[str]) -> dict[str, Any]:
        """Gives a data set the files and the counts of the `Cohort` at a URL, and returns what `sluice data import --json` prints."""
        return self._ask(["data", "import"], [name, url], {})

    def stores(self, name: str) -> list[dict[str, Any]]:
        """A data set's cohort stores, as in `sluice data ls NAME --json`."""
        return list(self._ask(["data", "ls"], [name])["stores"])

    def remove_store(self, name: str, store: str) -> None:
        """Deletes the cohort store with this `id`, if no output uses it. The data set stays."""
        self._ask(["data", "rm"], [name], {"store": str(store)})

    def remove(self, name: str, *, token: str | None = None) -> None:
        """Deletes a data set, or with `"job-7"` an output. Only an `UnknownOutcome` gives a `token` for this."""
        self._ask(["data", "rm"], [name], {"token": token})

    def share(self, what: str, *whom: str) -> None:
        """Lets users, or `"group:NAME"`, read `"data:NAME"`, or `"job-7"` and its output."""
        self._ask(["share"], [what, *whom])

    def unshare(self, what: str, *whom: str) -> None:
        """Undoes `share`."""
        self._ask(["unshare"], [what, *whom])

    def _ask(
        self,
        verb: Sequence[str],
        arguments: Iterable[Place] = (),
        options: Mapping[str, Option | Job] | None = None,
        meanwhile: Callable[[], None] = lambda: None,
        jobs: Sequence[Job] = (),
    ) -> dict[str, Any]:
        """Runs a command. If it names `jobs`, only their cluster may answer, since a new one counts from 1 again."""
        given = (options or {}).items()
        jobs = [*jobs, *(value for _, value in given if isinstance(value, Job))]
        named = {name: self._output_of(value).removeprefix("data:") if isinstance(value, Job) else value for name, value in given}
        cluster_ids = [*{job._cluster_id for job in jobs if job._cluster_id}]
        if len(cluster_ids) > 1:
            raise ValueError("these jobs are of different clusters, which have had the same address")
        flags = _flags({**self._options, "cluster_id": cluster_ids or None, **named})
        words: list[Place] = [*verb, "--json", *flags, "--", *arguments]
        pipe = subprocess.PIPE
        environment = {name: value for name, value in os.environ.items() if name not in _SETTINGS} | self._settings
        with (
            _fitted(words) as line,
            subprocess.Popen([self._program, *line], stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe, env=environment) as child,
        ):
            try:
                while (streams := _streams_if_ended(child)) is None:
                    meanwhile()
            finally:
                # Not a kill, so that a download removes its unfinished folder.
                child.terminate()
        try:
            answer: dict[str, Any] = json.loads(streams[0])
        except ValueError:
            said = streams[1].decode(errors="replace")
            raise SluiceError(f"`sluice {verb[0]}` ended with status {child.returncode}: {said}") from None
        for job in jobs:
            object.__setattr__(job, "_cluster_id", job._cluster_id or answer.get("cluster_id"))
        # In a process that ignores SIGCHLD, every child seems to end with status 0.
        if child.returncode != 0 or "error_kind" in answer:
            raise error_in(answer)
        for warning in _warnings_in(verb[0], answer, streams[1]):
            warnings.warn(warning, stacklevel=3)
        return answer


@dataclass(frozen=True)
class Job(Questions):
    """A job on a cluster. It runs on if this object, or this process, goes away."""

    cluster: Cluster
    id: int
    _cluster_id: str | None = field(default=None, repr=False, hash=False)
    _kind: str | None = field(default=None, repr=False, hash=False)

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, Job) or (self.cluster, self.id) != (other.cluster, other.id):
            return False
        return len({self._cluster_id, other._cluster_id} - {None}) < 2

    def status(self) -> Status:
        """Where it stands now."""
        return Status.of(self.cluster._ask(["status"], [str(self.id)], jobs=[self]))

    def cancel(self) -> Status:
        """Cancels it. Raises `SluiceError` if it was committed first."""
        return Status.of(self.cluster._ask(["cancel"], [str(self.id)], jobs=[self]))

    # `timeout_s` bounds the wait; there is no measured gain. It is off since an outage only delays a job. Give it if
    # the caller has a deadline. No journal entry treats it.
    def wait(self, *, progress: Callable[[Status], None] | None = show, timeout_s: float | None = None) -> Status:
        """Waits for the commit, through any outage of the cluster, and tells `progress` about once a second.

        Raises `JobFailed`, or `TimeoutError`. Neither a timeout nor Ctrl-C cancels the job.
        """
        started = time.monotonic()

        def meanwhile() -> None:
            if timeout_s is not None and time.monotonic() - started > timeout_s:
                raise TimeoutError(f"job {self.id} has not ended after {timeout_s} s; it runs on")
            if progress:
                with suppress(Busy):
                    answer = self.cluster._ask(["status"], [str(self.id)], {"timeout": _REPORT_EVERY_S}, jobs=[self])
                    if answer["state"] in ("queued", "running"):
                        progress(Status.of(answer))

        status = Status.of(self.cluster._ask(["wait"], [str(self.id)], meanwhile=meanwhile, jobs=[self]))
        if progress:
            progress(status)
        return status

    # `overwrite` lets one folder serve night after night; there is no measured gain. It is off since it deletes the
    # output before last. `allow_unguarded` lets it work on an S3 store that neither heeds conditions nor keeps versions;
    # turn that on if nobody else writes to the prefix. See journal/overwrite-keeps-the-old-folder.md.
    # `regions` and `samples`, here and below, move only a piece: 1,000 positions and two samples of 111 MB of VCF took
    # 0.24 s (one run, busy machine). They are off since they leave the rest out. Give them when a piece is all that you
    # need. See journal/delivery.md.
    def fetch(
        self,
        folder: Place,
        *,
        overwrite: bool = False,
        allow_unguarded: bool = False,
        regions: Names = None,
        allow_partial: bool = False,
        samples: Names = None,
        deliver: Literal["all", "changes"] | None = None,
        format: Literal["vcf", "bcf", "parquet", "pgen"] | None = None,
        # Off by default: see --shard-size in crates/sluice/src/job_args.rs, and journal/delivery-without-one-port.md.
        shard_size: int | str | None = None,
        **filters: Unpack[Filters],
    ) -> Path | str:
        """Waits for the commit, and copies the output into a new folder, which appears whole or not at all.

        The folder may be `"s3://bucket/prefix"`, which is returned as a string. With `regions`, such as
        `"chr7:55000000-55300000"`, or `samples`, only that piece of a `variants` output is moved. With `overwrite`,
        an earlier output in the folder is kept as `FOLDER.previous` until the next time.

        A job that was submitted with `deliver="changes"` gives its changes, unless `deliver` is `"all"` here. With
        `shard_size`, such as `"1TB"`, a VCF is cut by region into files of at most that size.

        With `format`, the rows of any `variants` output are written so, whatever its job was given. The other keywords
        are `Filters`.
        """
        options: dict[str, Option] = {"output": folder, "overwrite": overwrite, "allow_unguarded": allow_unguarded}
        options |= {"deliver": deliver, "format": format, "shard_size": shard_size} | checked(filters)
        if regions is None and samples is None and format is None and not checked(filters):
            return _folder_in(self.cluster._ask(["wait"], [str(self.id)], options, jobs=[self]))
        self._committed_kind()
        options["allow_partial"] = allow_partial
        return _folder_in(_fetch(self.cluster, str(self.id), options, regions, samples, jobs=[self]))

    def _look_up(self, options: dict[str, Any]) -> dict[str, Any]:
        if self._committed_kind() == "variants":
            options["format"] = "parquet"
        return self.cluster._ask(["fetch"], [str(self.id)], options, jobs=[self])

    def _committed_kind(self) -> str | None:
        """Waits for the commit. That is never taken back, so it is asked about only once."""
        if self._kind is None:
            object.__setattr__(self, "_kind", self.wait(progress=None).kind)
        return self._kind


@dataclass(frozen=True)
class NewestOutput(Questions):
    """Whichever output a data set's name stands for when a question is asked."""

    cluster: Cluster
    name: str

    def fetch(
        self,
        folder: Place,
        *,
        overwrite: bool = False,
        allow_unguarded: bool = False,
        regions: Names = None,
        allow_partial: bool = False,
        samples: Names = None,
        deliver: Literal["all", "changes"] | None = None,
        format: Literal["vcf", "bcf", "parquet", "pgen"] | None = None,
        shard_size: int | str | None = None,
        **filters: Unpack[Filters],
    ) -> Path | str:
        """Like `Job.fetch`, where the options are explained, but it gives the whole output unless you ask for the changes."""
        options: dict[str, Option] = {"output": folder, "overwrite": overwrite, "allow_unguarded": allow_unguarded}
        options |= {"deliver": deliver, "format": format, "shard_size": shard_size, "allow_partial": allow_partial} | checked(filters)
        return _folder_in(_fetch(self.cluster, f"data:{self.name}", options, regions, samples))

    def _look_up(self, options: dict[str, Any]) -> dict[str, Any]:
        return self.cluster._ask(["fetch"], [f"data:{self.name}"], options | {"format": "parquet"})


def _fetch(
    cluster: Cluster, what: str, options: dict[str, Option], regions: Names, samples: Names, *, jobs: Sequence[Job] = ()
) -> dict[str, Any]:
    with tempfile.TemporaryDirectory(prefix="sluice-") as scratch:
        options |= [("regions", regions), as_option("samples", samples, Path(scratch))]
        return cluster._ask(["fetch"], [what], options, jobs=jobs)


def _folder_in(answer: Mapping[str, Any]) -> Path | str:
    made: str = answer["folder"]
    return made if made.startswith("s3://") else Path(made)


def _warnings_in(verb: str, answer: Mapping[str, Any], said: bytes) -> list[str]:
    """Those about the input, such as absent workers, come on standard error. Those about the options are in the report."""
    lines = said.decode(errors="replace").splitlines()
    lines = [line for line in lines if line.startswith("warning: ")]
    found = [line.removeprefix("warning: ") for line in lines]
    if verb == "wait":
        return [f"job {answer['job']}: {one}" for one in [*found, *answer["report"].get("warnings", ())]]
    return found


def _flags(options: Mapping[str, Option]) -> Iterator[str]:
    for name, value in options.items():
        flag = f"-{name}" if len(name) == 1 else "--" + name.replace("_", "-")
        if value is True:
            yield flag
        elif value is not None and value is not False:
            values = list(value) if isinstance(value, Iterable) and not isinstance(value, str) else [value]
            if not values:
                raise ValueError(f"`{name}` is empty, which would select everything; leave it out if that is meant")
            for one in values:
                yield f"{flag}={os.fspath(one) if isinstance(one, os.PathLike) else one}"


@contextmanager
def _fitted(words: Sequence[Place]) -> Iterator[Sequence[Place]]:
    """These arguments or, if a command line may not hold them, the name of a file that has them."""
    encoded = [os.fsencode(word) for word in words]
    # `Popen` refuses a zero byte, which would end a word in the file.
    if sum(len(word) + 9 for word in encoded) <= _MAX_LINE_BYTES or any(b"\0" in word for word in encoded):
        yield words
        return
    with tempfile.NamedTemporaryFile(prefix="sluice-") as file:
        file.writelines(word + b"\0" for word in encoded)
        file.flush()
        yield ["--arguments-from", file.name]


def _streams_if_ended(child: subprocess.Popen[bytes]) -> tuple[bytes, bytes] | None:
    try:
        return child.communicate(timeout=_REPORT_EVERY_S)
    except subprocess.TimeoutExpired:
        return None
