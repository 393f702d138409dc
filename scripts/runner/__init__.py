"""Runs the tests and the other checks side by side. CONTRIBUTING.md says how to use it.

`jobs` is the table of what there is to run, `schedule` decides what may start, and `__main__` starts
the processes and reports. journal/ci-in-a-quarter-of-an-hour.md has the reasons.
"""
