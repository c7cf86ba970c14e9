# K130: a charge that went with its room is forgotten, if nothing ties it to the next room

Status: open.

A tester (a model) found it with random changes of hotel, in about one trip of fifty. 0.5.0 has it too. It shows in three ways:

- A charge needs its room by token, and the room is swapped or replaced. If no new charge is made, nothing is listed.
- A step gives up a room that its hotel has ended, and then books another. The next charge lacks the old one's refunds.
- A refund fails, and the charge's last amendment only followed a new price. The correction leaves that refund in `refunded`.

A later tester saw three more, all with `cancel_on_loss` and none with a script. A need by token loses the refund if the hotel has ended the room, or a retry changes the new room again.
And a retry that repeats its cancels, books anew and finishes with `leave_unfounded` left the trip unpaid and unlisted.

**Cause.** A token names one effect, and a cancel of a lost room says that the trip does without it. In the third case the ledger keeps no earlier values of `refunded` for that part.

**Tried.** Following the token to the new room was built for [K21](K21-charge-forgets-its-changed-room.md), and undone: it listed rooms that had their own charge as unpaid ([K122](K122-paid-swap-is-listed-as-unpaid.md)). Recounting every part was built for [K62](K62-failed-refund-still-counts.md), and undone, since it rewrote
entries that had been read ([K123](K123-correction-rewrites-a-listed-effect.md)). No fix was tried for the second case. Name needs by intent, and replace a lost room without cancelling it first.

Test: `test/known/run.py K130` shows the first two.
