# Two limits of the rights that stay

An independent review of the documents listed both as holes. Neither was closed, and no code was tried.

**A revoked scheduler's key can [pose as the cluster](../known-issues/revoked-scheduler-poses-as-the-cluster) to a client.** Workers and schedulers refuse it. A client has only its credential, which is older than the revocation,
and the thief answers at the address that it calls. So all that it sees is what it saw before the revocation, and no rule can refuse the one and accept the other. These would narrow the gap.

| Option | Why it was not built |
|---|---|
| Clients keep the revocations that they have heard of. | It does not help a client on a fresh machine, or one that meets the thief first. |
| Clients ask most schedulers before they trust one. | They may know only one address, and one credential may serve all schedulers. |
| Schedulers' credentials last for days. | The authority would have to be online, or the cluster stops. An operator can choose that with `--valid-for`. |

**A hard link in a shared folder shares its file.** A file's names are all equal, and the file system does not say which came first or where the others are. A worker could only refuse every file
with several names, which would refuse sound folders that `cp -l` or `rsync --link-dest` has made. With `fs.protected_hardlinks` set, only a file's owner, or one who can read and write it, can link it.
