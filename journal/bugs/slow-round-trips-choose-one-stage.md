# Slow round trips made a job shuffle all of its pileups

**Found by** [the nights on 240 machines](../nights-on-240-machines.md#what-stands-in-the-way). One of three equal jobs took 82 s in place of about 42.

**Cause.** The workers' round trips were 18 ms while that job was planned. The estimate of two stages charged each transfer three of those. The estimate of one stage charged its 57,600 transfers nothing but the leader's time, and so won.

**Fix.** `one_stage_end_s` asks the same function as the staged plan how long the switch needs for its transfers. Slow round trips now count most against the plan that has most transfers.

**Left.** They still make the staged plan take fewer waves and reducers than it need. The fix has not been run on separate machines.

**Test.** `slow_round_trips_at_a_jobs_start_do_not_make_it_shuffle_all_pileups` has the figures that this job logged. It was an expected failure before.
