# After a failover, a question about a job had a sample that the job lacked

An independent test of bad files found it. Only the leader's memory knew that a job which has set a file aside fills no store. The catalog recorded the fill all the same.
The next leader ran it with the restored file, and answered questions about the job from that store.

The catalog now records no such fill, and no store answers for such a job. `a_new_leader_fills_no_store_for_an_output_that_lacks_a_file` shows it.
