"""What can go wrong, sorted by what the caller can do about it."""

from typing import Any


class SluiceError(Exception):
    """A request failed. Unless it is one of the subclasses, repeating it will not help."""

    code: str | None = None
    """The code of the cluster's refusal, such as `"conflict"`, if the cluster refused."""


class NotFound(SluiceError):
    """There is no such job or data set."""


class Forbidden(SluiceError):
    """The credential does not allow this."""


class Conflict(SluiceError):
    """A name or a token is taken, or a data set is in use."""


class JobFailed(SluiceError):
    """The job failed or was cancelled. It has no output, and never will."""


class Busy(SluiceError):
    """Nothing has changed: the queue is full, or no leader answers. Try again, after `retry_after_s` if set."""

    retry_after_s: float | None = None


class UnknownOutcome(SluiceError):
    """The request was sent and not answered. Repeating it with `token=error.token` does it at most once."""

    token: str | None = None
    """It is `None` for a call that takes no token, which is simply repeated."""


_BY_CODE: dict[str, type[SluiceError]] = {"not_found": NotFound, "forbidden": Forbidden, "conflict": Conflict}


def error_in(answer: dict[str, Any]) -> SluiceError:
    """The exception for what a failed command printed."""
    error = _classify(answer)
    error.code = answer.get("error_code")
    return error


def _classify(answer: dict[str, Any]) -> SluiceError:
    message, kind = answer["error"], answer["error_kind"]
    if kind in ("busy", "unreachable"):
        busy = Busy(message)
        busy.retry_after_s = answer.get("retry_after_s")
        return busy
    if kind == "unknown_outcome":
        unknown = UnknownOutcome(message)
        unknown.token = answer.get("token")
        return unknown
    if answer.get("state") in ("failed", "cancelled"):
        return JobFailed(message)
    return _BY_CODE.get(answer.get("error_code", ""), SluiceError)(message)
