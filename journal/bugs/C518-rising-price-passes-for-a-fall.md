# C518: a rising price passes for a fall

Status: fixed.

A model tester found it on real nodes. A room ended and was booked anew for more. After any refund, the next charge needed `net`.

**Cause.** The ended room's whole price counted as a fall.

**Fix.** For a refund after the new booking, only the difference does.

**Test.** `rebooked_room.txt` among the ledger's scenarios.
