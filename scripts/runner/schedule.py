"""Decides which jobs may start. It has no I/O and no clock.

Many tests run real clusters, whose leases and sessions end after seconds on the clock. So those tests
are never promised more cores than the host has, and work that only computes gets what they leave.
"""

from dataclasses import dataclass, field
from enum import Enum

# A compiler or the simulator fills any host. Several at once only help where each has a serial end.
CORES_FOR_EACH_BACKGROUND_JOB = 4


class Kind(Enum):
    # It writes gigabytes, which would hold up the syncs of a test. No test starts until all of these have ended.
    PREPARATION = "preparation"
    # No clock judges it, so it runs at idle priority.
    BACKGROUND = "background"
    # It may have limits on the clock.
    TEST = "test"
    # It may need the whole host at moments, and runs when nothing but background work is left.
    ALONE = "alone"


@dataclass(frozen=True)
class Job:
    name: str
    # A line of bash, which is run in the project's root.
    command: str
    kind: Kind = Kind.TEST
    # The cores that are set aside for a TEST. On a host that has no more, it is the only test that runs.
    cores: int = 1
    # The jobs that must have passed before it starts.
    needs: tuple[str, ...] = ()
    # No other test starts in this time after it has.
    head_start_s: float = 0


@dataclass
class Schedule:
    """Starts jobs in the order of `waiting`, but lets one that fits pass one that does not."""

    cores: int
    waiting: list[Job]
    # With the time at which each began.
    running: dict[Job, float] = field(default_factory=dict)
    passed: set[str] = field(default_factory=set)
    # Those that will never start, because one that they need has failed.
    abandoned: list[Job] = field(default_factory=list)

    def start_next(self, now_s: float) -> Job | None:
        job = next((job for job in self.waiting if self._may_start(job, now_s)), None)
        if job:
            self.waiting.remove(job)
            self.running[job] = now_s
        return job

    def end(self, job: Job, has_passed: bool) -> None:
        del self.running[job]
        if has_passed:
            self.passed.add(job.name)
        else:
            self._abandon_those_that_need(job)

    def _abandon_those_that_need(self, failed: Job) -> None:
        while job := next((job for job in self.waiting if failed.name in job.needs), None):
            self.waiting.remove(job)
            self.abandoned.append(job)
            self._abandon_those_that_need(job)

    def _may_start(self, job: Job, now_s: float) -> bool:
        if not self.passed.issuperset(job.needs):
            return False
        alike = [other for other in self.running if other.kind is job.kind]
        unfinished = {other.kind for other in [*self.waiting, *self.running]}
        match job.kind:
            case Kind.PREPARATION:
                return True
            case Kind.BACKGROUND:
                return len(alike) < max(1, self.cores // CORES_FOR_EACH_BACKGROUND_JOB)
            case Kind.TEST:
                fits = not alike or job.cores + sum(other.cores for other in alike) <= self.cores
                is_quiet = any(now_s < self.running[other] + other.head_start_s for other in alike)
                return fits and not is_quiet and Kind.PREPARATION not in unfinished
            case Kind.ALONE:
                return not alike and unfinished <= {Kind.ALONE, Kind.BACKGROUND}
