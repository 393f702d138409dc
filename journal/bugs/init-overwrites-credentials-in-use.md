# `init` overwrote credentials that were in use

**How it showed.** In a folder whose key was kept elsewhere, it replaced `operator.pem` and the settings, or failed and
left a false key, with which `renew` spoiled every credential.

**Cause.** It checked only two names, one after it had written the other. Nothing compared the key with `ca.pem`.

**Fix.** The folder must be new or empty. An authority opens only if its key is that of `ca.pem`, and a running node
takes up no credential of another authority.

**Test.** `init_overwrites_nothing_and_a_false_key_signs_nothing` and
`another_authoritys_credentials_are_neither_revoked_nor_taken_up`.

**Attacked.** An independent check ran both `init` commands in a folder that held only a link called `operator.pem`, and
in one with a dangling link called `authority.pem`. All four were refused, and nothing was written through the links.
Three `cluster init` then raced for one new or empty folder, 20 times. Each time one succeeded, and its operator's
certificate matched its `ca.pem`.

**Cost.** None.
