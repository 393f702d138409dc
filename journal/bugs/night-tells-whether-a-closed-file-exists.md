# A night told an analyst whether a closed file exists

**Found by** an independent test of privacy.

**How it showed.** She replaced her adopted file by a link into a closed folder. Her night failed just if the target existed.

**Cause.** The check followed links with the worker's rights.

**Fix.** A path that passes through her folders is followed only within them. One that leads out has changed, whatever lies there.

**Test.** `a_night_does_not_tell_an_analyst_whether_a_closed_file_exists`.
