# A cohort that was copied over a changed copy lost confirmed changes

An independent test of copying found it. A copy was tried out with a few updates, and the original was later copied over it again. The trial's higher numbers won, so the copy lacked a sample, served a withdrawn one, and passed `verify`.

A manifest did not name the one before it. Now it does, and each commit leaves a receipt with a name of its own, so both histories are followed and the mixture is refused. See [a log that proves itself](../a-log-that-proves-itself.md).

`a_copy_over_a_changed_copy_is_refused_whichever_files_it_overwrites` shows it, and `the_original_is_got_back_from_a_mixture_as_its_refusal_says` follows the refusal's advice.
