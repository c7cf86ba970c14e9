# VB7: an old request books a stay that was called off

Status: fixed, but for a limit.

A model reviewer found it by reading. An old request booked a stay that a later one had called off, by naming its own ended room as the one to replace.

**Cause.** A step that followed its own effect was never compared with later changes, even if that effect had gone.

**Fix.** The exception holds only while the effect stands.

**Test.** `called_off.txt` among the ledger's scenarios.

**The limit.** A later step cancels the June stay, and an old step's retry then asks for July. It may have meant to move June, or to book a second stay. The requests are the same, and the second must be granted. [Refusing or listing both](../dropped-requests.md) was tried.
