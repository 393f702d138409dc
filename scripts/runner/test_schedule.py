"""What may run beside what, and that no job is lost."""

import unittest

from .schedule import Job, Kind, Schedule


def started(schedule, now_s=0):
    return [job.name for job in iter(lambda: schedule.start_next(now_s), None)]


def end(schedule, name, has_passed=True):
    schedule.end(next(job for job in schedule.running if job.name == name), has_passed)


class ScheduleTest(unittest.TestCase):
    def test_tests_get_no_more_cores_than_the_host_has(self):
        schedule = Schedule(8, [Job("a", "", cores=6), Job("b", "", cores=4), Job("c", "", cores=2)])
        self.assertEqual(started(schedule), ["a", "c"])
        end(schedule, "a")
        self.assertEqual(started(schedule), ["b"])

    def test_a_small_host_runs_a_large_test_and_one_background_job_at_a_time(self):
        background = [Job(name, "", Kind.BACKGROUND) for name in ("lint", "dist")]
        schedule = Schedule(2, [Job("large", "", cores=8), Job("small", ""), *background])
        self.assertEqual(started(schedule), ["large", "lint"])

    def test_tests_wait_for_all_preparation_and_for_a_head_start(self):
        tests = [Job("first", "", head_start_s=30), Job("second", "")]
        schedule = Schedule(32, [*tests, Job("setup", "", Kind.PREPARATION), Job("lint", "", Kind.BACKGROUND)])
        self.assertEqual(started(schedule), ["setup", "lint"])
        end(schedule, "setup")
        self.assertEqual(started(schedule, 100), ["first"])
        self.assertEqual(started(schedule, 129), [])
        self.assertEqual(started(schedule, 130), ["second"])

    def test_no_test_runs_beside_a_job_that_needs_the_host(self):
        alone = [Job(name, "", Kind.ALONE) for name in ("one", "other")]
        schedule = Schedule(32, [*alone, Job("dist", "", Kind.BACKGROUND), Job("use", "", needs=("dist",))])
        for name in "dist", "use", "one", "other":
            self.assertEqual(started(schedule), [name])
            end(schedule, name)

    def test_a_failure_stops_only_the_jobs_that_need_it(self):
        chain = [Job("a", ""), Job("b", "", needs=("a",)), Job("c", "", needs=("a", "b")), Job("d", "", needs=("c",))]
        schedule = Schedule(1, [*chain, Job("other", "")])
        self.assertEqual(started(schedule), ["a"])
        end(schedule, "a", has_passed=False)
        self.assertEqual(started(schedule), ["other"])
        self.assertEqual([job.name for job in schedule.abandoned], ["b", "c", "d"])
