# A leader whose clock said 1970 refused everyone

**How it showed.** The leader went on leading over its open connections, but refused every new one.

**Cause.** Certificates name 1975 as their start, and the handshake checked that.

**Fix.** Both ends of a handshake take a clock that is before 2000 as 2000. Expiry is checked as before.

**Test.** `a_leader_whose_clock_falls_back_to_1970_refuses_nobody` in `survival`.

**Attacked.** An independent check set the clocks of all three schedulers and two of three workers to 1970 in the lab, and restarted each under that
clock. It then set the schedulers' clocks before 1970 and restarted the third worker. A job gave the right output both times.

**Cost.** None.
