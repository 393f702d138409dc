"""Where a job stands, and how that is shown while one waits."""

import sys
from dataclasses import dataclass, field, fields
from typing import Any, Literal


@dataclass(frozen=True)
class Status:
    """A job as the leader last saw it."""

    job: int
    kind: str
    user: str
    state: Literal["queued", "running", "committed", "failed", "cancelled"]
    message: str | None
    """Why it failed, or what it is waiting for."""
    report: dict[str, Any] = field(repr=False)
    """Its figures, as in `sluice status --json`."""

    @classmethod
    def of(cls, answer: dict[str, Any]) -> "Status":
        """Reads what `sluice status --json` prints."""
        return cls(*(answer[part.name] for part in fields(cls)))

    @property
    def mapped(self) -> float:
        """The fraction of the input that is mapped."""
        return float(self.report["mapped_bytes"] / (self.report["input_bytes"] or 1))

    @property
    def remaining_s(self) -> float | None:
        """The planner's estimate of the seconds to come."""
        remaining_s: float | None = self.report["remaining_s"]
        return remaining_s

    def __str__(self) -> str:
        line = f"job {self.job} ({self.kind}): {self.state}"
        if self.message or self.state != "running":
            return f"{line}, {self.message}" if self.message else line
        line += f", {self.mapped:.0%} mapped, {self.report['reduced']} of {self.report['partitions']} reduced"
        return line if self.remaining_s is None else f"{line}, about {self.remaining_s:.0f} s to go"


def show(status: Status) -> None:
    """Keeps one line of standard error up to date, in a terminal or a notebook. A log gets only the end."""
    ended = status.state not in ("queued", "running")
    if sys.stderr.isatty() or "ipykernel" in sys.modules:
        print(f"\r{status!s:<79}", end="\n" if ended else "", file=sys.stderr, flush=True)
    elif ended:
        print(status, file=sys.stderr)
