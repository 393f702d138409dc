# A folder's answers did not say that they lacked a file or a correction

An independent test of questions found both. `fetch` answered without a sample whose file was set aside, and named the old carrier after a relabel or a corrected sex, with no warning.

A version recorded only its members. It now also has the hashes of the files that it lacks, and a count of the changes to names and remarks. A sweep changes neither.

`every_answer_of_a_folder_names_the_files_that_its_version_lacks` and `a_folder_warns_of_a_correction_that_no_version_has_yet` show it.
