# The names of bad files reached a job's reader, and spreadsheets

An independent test of rights found that a user with whom a job was shared read "Jane-Doe.bam is set aside" in its warnings. Warnings were cut at their first colon, and this one has the name before it. The warnings that a report's bad files give are now replaced together with those files.

The same test found that `set-aside.tsv` had its own escaping. A quotation mark swallowed a line, and a name that began with `=` was a formula. It now uses the writer of all other tables.

`the_names_in_the_list_stay_text_and_a_reader_of_the_job_sees_none` shows both.
