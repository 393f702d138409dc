# The audit report could lack a refusal that had just been sent

**How it showed.** `no_path_link_or_option_leads_to_a_folder_that_is_not_shared` failed once on a busy machine. The last
adoption had been refused, and the `sluice audit` that followed did not list it.

**Cause.** A refusal takes no effect, so it is sent without waiting for its entry. A report had only committed entries.

**Fix.** The report also lists the entries that the leader has proposed. They tell of things that have happened.

**Test.** `a_refusal_that_was_sent_is_in_the_next_report_however_slow_the_commit`.

**Cost.** If the leader is lost at that moment, an entry that was listed may be missing later. Its request then took no effect.
