# A follower with a stalled disk served a revoked credential over HTTP

**How it showed.** An independent check stalled a follower's syncs, made three changes and revoked an analyst's credential. That follower still
answered her HTTP requests on new connections 12 s later, when the check ended (X9).

**Cause.** A follower learnt of revocations only from its own log. It passes HTTP requests on to the leader with the caller's name and role, and not
her credential, so the leader could not refuse them either.

**Fix.** A follower with a web port also asks the leader for the list of revoked credentials once a second. It uses the way by which it passes
requests on, so it cannot keep doing one without the other. No message changes.

**Test.** `a_follower_whose_disk_stalls_passes_nothing_on_for_a_revoked_credential`. Before the fix, the same steps in a script were answered with
200.

**Cost.** Each such follower makes one connection to the leader a second.

**Left.** As [the guarantees](../../docs/reference/guarantees.md#security) say, a follower refuses a credential only once it has heard. On sound disks it answered
for up to 0.14 s after eight revocations. With a stalled disk that can be about a second.
X9 says "at once", so this is among the README's known issues. No test is expected to fail for it, since a request would have to win a race with the leader's news.

**Attacked.** An independent check found nothing. In 20 idle seconds, three schedulers added nothing to their logs, their folders or the audit log, and held no more descriptors.
A credential was revoked while the leader was paused, and the schedulers were then restored from an earlier backup. After each step all three refused that credential, and served an
operator and an analyst named `scheduler`. Without credentials, three schedulers answered and warned of nothing. By the code, only analysts have an allowance.

**Since then.** This has been redesigned: [a right is checked at every use](../rights-at-every-use.md).
