# A withdrawal removed outputs that had set her file aside

An independent test of bad files found it. A sample's only file was bad, so no night had counted her. `data withdraw --outputs` deleted all of those nights.

A job's lanes were those of its data set at the submission. The commit now takes out the lanes of the files that it has set aside, and the upgrade does so for older jobs.
If two inputs have a file of that name, the output is read to tell.

`a_withdrawal_removes_just_the_outputs_that_have_her_column` shows it.
