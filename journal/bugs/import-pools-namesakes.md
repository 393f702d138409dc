# An import from another study gave two persons one column

The model of two studies found it. If the files had different names, an import from the wrong URL succeeded, and namesakes were counted as one. A later withdrawal would have taken both.

Nothing compared the persons of files that only one side had. Now both commands refuse a name that has reads on both sides and none in common (`check_no_namesakes_meet`).

`nothing_but_a_proven_withdrawal_erases_whatever_url_is_given` shows it.
