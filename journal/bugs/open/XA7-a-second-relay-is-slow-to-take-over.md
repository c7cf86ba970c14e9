# XA7: a second relay is slow to take over

Status: open.

A model tester had a relay hang within 15 s of its restart. Workers left it only after 1.2 s, and 36 of 80 attempts with leases of 1 s were fenced.

**Cause.** A client in a crowd is four times as patient after a reset, since leaders then prolong leases. No leader knows of a relay's restart.

**No fix has been tried.** Do not be patient with a relay, in all three SDKs.

**Test.** `test/finds/relays/second_relay_is_slow_to_take_over.py`.
