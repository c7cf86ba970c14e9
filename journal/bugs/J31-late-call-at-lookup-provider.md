# J31: a call lands at a lookup provider after its bound

Status: a limit, which is detected.

A call lands later than the provider's stated bound, after its claim was voided and its slot granted again. Two effects stand until the first is found and cancelled.

**Why no fix is possible.** Such a provider cannot bar a token. A call that will land late and one that never left look the same to every check, so the ledger must either free
the slot at some time or never. An operator who cannot vouch for a bound sets none, and then no claim is voided without a person.

**What finds it.** 17 rechecks over a day. A worker that lives to send its `Commit`, or a webhook's report, at any time before the tombstone. After that, only the provider's statement.

**What is new.** A late effect was cancelled and forgotten, so nobody learnt that the bound was wrong. Each is now logged with its provider and counted in `late_effects_total`, and the example alerts raise a ticket.

| Not built | Why |
| --- | --- |
| Void nothing at that provider after a stray, until its bound is restated | One frozen worker would then stop every task that has a doubt there, until an operator came. The alert lets the operator choose that. |
| One more check before the tombstone | A task does not shrink while it is watched, so this finds only calls that are over a day late, in tasks that have a retention. |
| List a late `Commit` at a tombstone | A tombstone has no claims, so it cannot tell that from the repeat of a `Commit` that landed. |
