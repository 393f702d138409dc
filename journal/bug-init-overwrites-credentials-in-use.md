# `init` overwrote credentials that were in use

**How it showed.** In a folder whose key was kept elsewhere, it replaced `operator.pem` and the settings, or failed and
left a false key, with which `renew` spoiled every credential.

**Cause.** It checked only two names, one after it had written the other. Nothing compared the key with `ca.pem`.

**Fix.** The folder must be new or empty. An authority opens only if its key is that of `ca.pem`, and a running node
takes up no credential of another authority.

**Test.** `init_overwrites_nothing_and_a_false_key_signs_nothing` and
`another_authoritys_credentials_are_neither_revoked_nor_taken_up`.

**Cost.** None.
