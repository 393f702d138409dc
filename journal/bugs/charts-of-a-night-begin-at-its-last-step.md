# The charts of a night began at its last step

**How it showed.** An independent test of the dashboard in Chromium saw a night's mapping shaded "in the queue", its progress end at 0%, and the slots "filled 77%" for a true 9%. A sound job of an analyst had four faults.

**Cause.** The steps of a night share one trace, but its start and its samples were those of the present step. A worker asks for the reference by failing a task, which was listed as a fault.

**Fix.** The trace keeps the first step's start, and its samples add the steps up with the code that the report uses. A request for a file is no fault.

**Test.** `the_charts_of_a_night_span_all_its_steps_and_a_reference_that_is_sent_is_no_fault`.

**Cost.** None is known.
