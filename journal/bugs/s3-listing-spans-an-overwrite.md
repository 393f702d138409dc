# A job counted a half-published prefix whose listing had spanned the start of an overwrite

**How it showed.** An independent tester of the clients found it. A prefix had 1,050 objects, and so two pages. Between them an `--overwrite` began, deleted the objects that it
would not replace, and was killed. The job counted the 1,010 that were left, with status 0.

**Cause.** [The search for an unfinished delivery](half-published-output-as-input.md) took the listing for one moment. Its first page still had `_SUCCESS`, and its second was already short.

**Fix.** A prefix is listed twice. The job is refused if either listing shows an unfinished delivery, or if they differ in `_SUCCESS` or in an object that would be read below one.
Elsewhere objects may still come and go, so that a prefix which keeps growing can be read as before.

**Test.** `an_output_that_is_overwritten_between_two_pages_of_its_listing_is_no_input` in `end_to_end`.

**Attack.** Another independent tester found growing prefixes, Spark's temporary files and odd names still accepted. By its reading, the check does not cover an input that is
a folder inside an output, such as `variants.parquet/`, if that has over 1,000 parts.

**Cost.** Listing an input prefix takes twice the requests and the time. A job is refused if an output below its prefix, even one of Spark, is completed or changed between the two listings.
