# Four adoptions blocked all others

**How it showed.** Eve began four adoptions of sparse files of 4 TiB and left. Every other user's adoption waited for hours.

**Cause.** A worker ran four listings at once for all users together, and finished any file that it had begun to hash.

**Fix.** The four are counted for each user, on threads of their own. A listing reports its progress each second, and the leader
answers one that nobody waits for with `StopList`, which covers every way in which an adoption can end. Hashing stops within one
read, and goes on from there if it is asked for again. A copy of a lazily adopted file is hashed for ten seconds at a time while
others wait; that has no test.

**Test.** `adoptions_of_huge_files_hold_up_no_other_users_and_stop_with_their_clients`.

**Attacked.** An independent check began six adoptions of sparse files of 4 TiB, and a lazy one with two copies to prove. Another analyst's first
night took a second, and her `data adopt` succeeded after a change of leader.
