# J31: a call lands at a lookup provider after its bound

Status: open.

The manual admits this, and a model listed it from there. A call lands later than the provider's stated bound, after its claim was voided and its slot granted again. Two effects
stand until a recheck finds the first and it is cancelled. One that lands after the last recheck, a day later, may never be found.

**No fix is possible in the ledger.** Such a provider cannot bar a token. A call that will land late and one that never left look the same to every check, so the ledger must either free
the slot at some time or never. An operator who cannot vouch for a bound sets none, and then no claim is voided without a person. A worker that lives to send its
`Commit` makes the claim a stray at any time before the tombstone.

**Not done.** A late `Commit` at a tombstone is answered FENCED, and is listed nowhere. A tombstone has no claims, so it cannot tell that from the repeat of a `Commit` that landed.

Shown on real nodes by [late_call_books_a_second_room.py](../../test/known/finds/admitted/late_call_books_a_second_room.py). A script for the late `Commit` at a tombstone
was dropped, since a closed task with a freshly voided claim had not shrunk after 40 s.
