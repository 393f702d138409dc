# An output's copies were counted without its options

**How it showed.** An independent tester of the core found it. Machines were replaced one after another, each when `data ls` showed two copies of everything.
The output of a job with a long list of sites could then no longer be fetched, and was still shown with two copies.

**Cause.** Large options are a hidden data set, which every fetch reads. The count looked only at the output's parts.

**Fix.** It is the least over the parts and the options. The metrics use the same count.

**Test.** `an_output_has_no_more_copies_than_the_options_without_which_it_cannot_be_fetched`.

**Attack.** Another independent tester saw an output without its options shown with no copy, and found nothing wrong.

**Cost.** None.
