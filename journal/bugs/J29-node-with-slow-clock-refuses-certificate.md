# J29: a node whose clock is far behind will not start

Status: fixed.

An independent check (a model) set one clock back by 30 hours, on a machine whose certificate was a few hours old. The node did not start.

**Cause.** Certificates were valid from a day before they were made.

**Fix.** They are valid from 1970, where a dead battery puts a clock. The start of a certificate's life protects nothing here, since its key did not exist before.

**Test.** `TestANodeWhoseClockIsFarBehindFitsIn`.

**Limits.** Certificates and authorities that 0.2.0 made keep their dates. A clock that is years ahead still finds a certificate expired.
