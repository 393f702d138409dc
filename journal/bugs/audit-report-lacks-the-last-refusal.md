# The audit report could lack a refusal that had just been sent

**How it showed.** `no_path_link_or_option_leads_to_a_folder_that_is_not_shared` failed once on a busy machine. The last
adoption had been refused, and the `sluice audit` that followed did not list it.

**Cause.** A refusal takes no effect, so it is sent without waiting for its entry. A report had only committed entries.

**Fix.** At first the report also listed the entries that the leader had proposed. But if the leader was lost just then, an entry that had been
listed was missing later, and so was that of a refusal that had been sent. Now the leader holds both replies until those entries are committed.

**Test.** `no_refusal_is_sent_and_no_entry_listed_before_the_audit_log_has_it`. It replaces the test of the first fix, which expected a report
while nothing was committed, and it still asserts that the report has the refusal.

**Cost.** A refusal for want of rights takes one commit longer.
