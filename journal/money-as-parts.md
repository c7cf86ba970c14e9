# Money as parts

## The problem

Up to 0.6.0 a caller changed an amount by giving a new total, and the ledger guessed from two totals whether money had been given back.
The last three releases recorded 54, 94 and 73 new bugs, and at least 50 came from an earlier fix. Two fixes of [K62](bugs/K62-failed-refund-still-counts.md)
led to K123, K124 and K161. A model that tried the product as a new user held 500 and captured 300. The other 200 counted as a refund, so a room of 450 was
charged 250, and nothing was listed. No rule on totals can mend that: a capture, a refund and a new price can all be "500 to 300".

## A model first

A Python model of 741 lines gave each call a purpose, a signed amount, a currency and a key, and computed all else. It passed 91 scenarios, and 12,000 random
trips ended right or listed. Replayed against 399 of the ledger's transcripts it agreed on 195, lacked a feature for 137, and differed on 67. Its first draft passed
every scenario, and still allowed a second refund that those transcripts caught. Of its 23 special cases only 5 were about amounts: parts make money simple, and do not make retries simple.
So the rules were changed in place, and not rewritten.

## Decisions

**A follow-up is stored as an amendment.** The ledger turns "refund 80" into "amend 300 to 220" at the grant, and keeps the 80 beside it. Slots, budgets, the
drift guard, checks and cancellations then work as they did. The model's separate list of parts would have needed all of those again. The price is that each part
holds a running total, so a late word on one part rewrites up to 100 later ones. It also keeps one call under way for each sale, so a pending refund holds up the next.

**Amounts in requests have no sign.** The model's were signed. But every provider takes 80 for a refund of 80, and `Mark`, `Commit`, findings and reports
already refused amounts below 0. Only `add` may be negative. Entries are signed.

**Where entries are kept.**

| Option | A lone booking | Old tasks | Why not |
| --- | --- | --- | --- |
| Work them out from the facts at each read | 0 bytes | Free | A page must replay the history for each claim's earlier status, and a change of the code would change old entries. |
| A fact of their own, after one conversion of each task | 0 bytes, with a special case | A sweep | The conversion of a large task is unbounded, and a second kind of fact doubles the writes of a refund. |
| In the moved fact that causes them | 0 bytes | Nothing is written | Chosen. |

The byte of a moved fact's state had four spare bits. Two say whether the fact has no entry, a plain one (the answer booked the claim's amount), or a full one of about
7 bytes. A fact with neither bit is from before level 5, and a claim's last such fact stands for all that it had moved. Its first new fact points back to
that one. So nothing is converted, and an upgrade writes nothing. `TestAnEffectThatStandsAloneCostsNoMoreThanItDid` passes unchanged.

**Totals are running balances, and are not added up from entries.** The plan was that every reader sums entries. As built, a sale's totals are worked out once, and stored in the fact that moves them.
Its entry is that balance less the one before. Totals, budgets and shared accounts read the balance, and `TestEntriesMatchTheProvidersBooks` holds them equal to the entries. Summing would add code or change answers:

| Reader | Why it does not sum entries |
| --- | --- |
| `GetStanding` | A page shows some sales, and no fees. It would need an index of entries by sale, to arrive at the stored balance. |
| A budget | It also counts reservations, which move no money. A FOUND effect has an entry, but 0.6.0 shows it as reserved, and stored budgets must keep their figures. |
| Both | Facts from before level 5 have no entries, so the present code would stay for them. |

**What a lone booking costs.** This is `BenchmarkEffect/leader/new`: five commands with their answers, and the save. Cachegrind counted the instructions, since times on a shared machine varied by half.

| | 0.6.0 | With the new rules | And three savings |
| --- | --: | --: | --: |
| Instructions | 39,552 | 44,268 | 39,264 |
| The same, with no answers worded | 31,472 | 35,509 | 33,602 |
| Allocations, and their bytes | 2; 1,414 | 2; 1,415 | |
| Bytes on disk beyond the payloads | 129.2 | | 129.2 |
| Median of 30 alternating runs, with the range, in µs | 7.3 (5.5 to 8.9) | | 7.1 (5.6 to 8.6) |

No rule stood out: the 12% were some 60 tests of 20 to 200 instructions. So the savings are elsewhere. An answer no longer decodes the fact that was just written, the codec's varints are inlined, and a token is parsed by table.
With keys, accounts and search added, the count is 40,463 against 39,563, or 2.3% more. Allocations are the same. The largest new part is 531 for the key that a fact may name.

**A failed part leaves the totals at once,** whether its purpose was stated or guessed. 0.6.0 kept it in, and then tried to tell from a person's corrected total which part
the difference was for. That function and its three bugs are gone. One guess was wrong here: the first version also took a guessed part out while its sale was being cancelled.
The test that plays reports in every order then ended at 300 or 450 by their order, because such an ENDED may be word of the cancellation.

**A capture, release or refund changes no plan.** It undoes no step, and a later step's refund does not stop an earlier step from replacing the charge.

**`ListEffects` lists an effect again** when its amount changes or it comes back. Leaving that to `ListEntries` was the other choice, and breaks nobody. But a copy of the
effects then stays wrong for good. A reader that counts commits must now compare `seq` with `commit_seq`.

**A failed cancellation is tried again only for a stated sale.** The model gave each cancellation a token. Cancel functions of 0.6.0 derive their key from the sale's token,
so a second try would be handed the first answer, and the ledger would believe that money had gone back. A counter in the part lets new functions make a new key.

## What stays a guess

`guess.go` has it all, and docs/money.md the table. Two cases cannot be known. A hold of 100 with amendments to 70 and 90 that then ends looks the same as a charge
with a refund and an addition that is reversed, so it is listed. And a fall from above the price may be a capture or a refund. Refusing the next charge would stop every
business that adds a fee, so it is only listed.

A second step's equal refund was at first always refused. In 1,500 generated trips that turned away 11 ordinary second refunds, whose request was only
`{"refund": 7}`. Such a request names no return, so two of them are no evidence of one. The refusal now needs a request that says more than its amounts.

## What the seeded trips found

`books_test.go` runs workers against providers that keep their own books, with crashes, zombies, redeliveries, and late and repeated reports. The transcripts all passed before it ran.

| Seeds | Wrong and unlisted | Cause |
| --- | --: | --- |
| 1,500 | 2 | A refund failed while a swap that was priced on it was under way. |
| About 31,000 fresh | 9 | That listing was lost when the swap was replaced in turn. A failed cancellation cleared the listing of a failed refund. A refund by hand of a DUPLICATE was only refused. |
| 100,000 more | 0 | |

All had one shape: a sale's refunds change after a later sale has been priced on them. One function now lists the sale in force whenever that happens. Putting the
price right unasked would need a call to the provider, which is a step's to make.

Of the last 100,000, 64,388 ended unlisted and were compared with the books. The others are held only to their sums, and to making no call twice.
In a run of 1,500, most listings were of a provider that went back on its word, or of a job that could never finish, such as a refund with no charge to refund.

## Flags

A claim had 50. This change removed 10 that were one value each of a source, a guess or a failure, 3 that were never part of a status, and one that another flag could serve for. It added 2.
