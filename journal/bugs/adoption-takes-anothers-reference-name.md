# An adoption took the name of another's reference

**How it showed.** Eve adopted a folder under the name by which Ada's reference is sent to workers, and Ada's job never got it.

**Cause.** Only uploads were kept from such names.

**Fix.** No adoption, eager or lazy, may have the name of an attachment.

**Test.** `no_adoption_takes_the_name_under_which_a_reference_is_sent`.
