"""A client for Sluice: submit a job, wait for it, and read its output as Arrow or pandas.

It drives the `sluice` program, because output crosses the switch only with a grant, and the code that keeps
to grants should exist once.
"""

from ._cluster import Cluster, Job, NewestOutput
from ._cohort import Cohort
from ._errors import Busy, Conflict, Forbidden, JobFailed, NotFound, SluiceError, UnknownOutcome
from ._questions import Filters
from ._status import Status
from ._tables import read_output

__all__ = [
    "Busy",
    "Cluster",
    "Cohort",
    "Conflict",
    "Filters",
    "Forbidden",
    "Job",
    "JobFailed",
    "NewestOutput",
    "NotFound",
    "SluiceError",
    "Status",
    "UnknownOutcome",
    "read_output",
]
