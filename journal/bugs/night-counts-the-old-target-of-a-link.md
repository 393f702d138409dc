# A night counted the old target of a link

**Found by** a review of the refusal of rewritten files.

**How it showed.** An adopted name was a link, and was pointed at a file that had been aligned again. Nights went on counting the old one, with status 0.

**Cause.** An adoption recorded only the path to which a link led, so nothing looked at the link again.

**Fix.** The copy's `FileId` keeps the path by which it was found, and a night's question about a rewritten file covers both.

**Test.** `a_night_refuses_a_link_that_leads_to_other_content_now`.

**Cost.** A second path in the catalog for each such copy. [Other links](old-targets-of-links-still-count.md) were covered later.
