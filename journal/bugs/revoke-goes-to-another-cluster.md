# A revocation went to another cluster

**How it showed.** With `SLUICE_CLUSTER` naming a trial cluster, `credentials revoke` exited 0, `list` said revoked, and
the holder read on.

**Cause.** The folder's authority was never compared with that of the connection.

**Fix.** `revoke` refuses unless the connection's credential, and any file that it is given, are of the folder's
authority. `list` warns, and does not say what is revoked.

**Test.** `another_authoritys_credentials_are_neither_revoked_nor_taken_up`.

**Cost.** None.
