# New mutations on a son's X and Y were missed

**Found by** an independent test of the questions.

**How it showed.** `--de-novo` needed the father's call on X, and found nothing on Y.

**Cause.** Both parents needed a call, whoever had passed the chromosome on.

**Fix.** The three ploidies say which parent counts.

**Test.** `a_son_has_new_mutations_on_x_and_y_without_a_call_of_the_other_parent`, in `end_to_end/analysts/`.
