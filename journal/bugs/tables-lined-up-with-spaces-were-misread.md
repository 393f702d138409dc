# Tables that were lined up with spaces were misread

**Found by** an independent test of what an analyst meets.

**How it showed.** An empty cell, or a title of two words, shifted the cells after it. People were merged, or put into the group that their batch named.

**Cause.** A row could have fewer cells than titles, though spaces do not tell which is missing.

**Fix.** Such a row of samples is refused.

**Test.** `a_sheet_that_would_merge_two_people_by_its_form_is_refused`.
