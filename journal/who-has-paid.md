# Which part has paid for a booking

## The problem

Steps that share a payment can pay twice for one room. [YM22](bugs/YM22-an-add-pays-again-after-its-charge-is-replaced.md) was mended story by story, until the exhaustive check was clean. That left five functions which each compared amounts in their own way, and nothing said that the stories had ended.

They had not. The check got a second menu, `fixed`, with totals that name no needs, a flight, taxes, a fall in price, and steps that only book or only pay. A third, `first`, pays before it books. The old rules were wrong in 3.7% of the trips of `fixed`.

## The rule

**The part that has paid for a booking is the first whose needs had it.** A part with no needs has paid for what its amount covers: a charge for all that stood, and an `add` for its own step's bookings.

An `add` or a capture is for what its step has booked, been handed or cancelled. Each such change is still due, or paid by the step itself, or paid by another step. Say that a step has booked rooms of 210 and 120, and another's new total has the first:

| The step adds | The answer |
| --- | --- |
| 120, which is due | Granted |
| 330, the price of both | STALE |
| 363, or any other amount that is nearer to 330 than to 120 | Granted, and listed |

The same rule tells a new charge which bookings the old sale had paid for ([WM1](bugs/WM1-a-new-charge-drops-what-was-paid-without-needs.md)). It is in `payers.go`, and the comparison in `paid_twice.go`. It stores nothing, so old tasks are judged alike.

Two rules stay beside it, for steps that have touched no booking. One knows a key from the sale that was replaced. The other knows the same amount from a step that has just made the sale fit.

## Options

| Option | Result |
| --- | --- |
| Give a part with no needs its bookings as real needs | Not built. Needs bind the step that cancels a booking, and `on_loss`. That bred YM7 before. |
| List any sale that is not the exact price | Not built. It lists every tip and tax. |
| Refuse whatever a part with no needs seems to have paid | Only listed. An amount is weaker evidence than a name. |
| Refuse an `add` for a booking from before the step began | Only listed, as before. A turn is judged before its calls are handed anything, and would stop halfway. |
| One rule for each change of the step | Chosen |

## Results

A run is *needless* if it is listed or refused, and its money is right. Many of those are refusals that have kept it right.

These are the same quarter of all trips of three steps, on the rules before and on the first version of this one.

| Menu | Runs | Wrong before | Wrong after | Needless before | Needless after |
| --- | --: | --: | --: | --: | --: |
| `shared` | 117,660 | 0 | 0 | 28,323 | 28,028 |
| `fixed` | 88,245 | 3,304 | 0 | 31,415 | 30,619 |
| `first` | 2,001 | 42 | 0 | 304 | 304 |

All 831,543 runs of three steps then held. A hundredth of those of four steps had 13 wrong ones in 405,124:

| Runs | Story | Cure |
| --: | --- | --- |
| 3 | A room ends and is booked anew at its old price, so its rise is 0. A total has it, and its price is added with tax. | An amount is compared with the price too. |
| 1 | Money for a cancelled room has not gone back, so one guest's add happens to make the total right for another's room too. | That other's add is listed. It had been taken for due. |
| 9 | An add of 0 names all rooms, one of which nobody meant to pay for. | The judge's mistake: that add is for no room. |

Then that hundredth held. With seed 7, 600 generated trips hold, and 49% of the faulty ones are listed or refused, as before.

A fixed difference now also fits if it has the tax rate that the sale had. In the menu `taxed` that took the needless runs from 9,451 to 5,803 of 15,625, with none wrong.
A discount gets no such rule, since the check for two steps that pay one difference asks that the sale covers its price.

The code did not shrink: about 200 lines went, and 550 came, with the cures of YM3 and WM1.

## Wrong guesses

- **That a follow-up of a booking's very amount has paid for it, whoever booked.** With 100 sub-agents whose flights each cost 200, every `add` would have seemed to pay for the others' flights. It now holds only if the step has no such booking of its own, and it only lists.
- **That a difference is in doubt only if another step had booked the room before.** A step's own room can end at the hotel, and its retry book again. Eight runs of 117,656 showed that. It now goes by who began the lineage.
- **That every booking must end paid or listed.** A step may book Bob's room and never pay, beside a charge that is only for Ann. The ledger was told nothing of that room's payment, and the judge now allows just that sum.

## What a tester found

A model tester attacked the first version for 15 minutes, while every exhaustive trip of three steps held. The check judges a listing as right whatever the money, and has no two steps that mend one change with different amounts.

| Story | 0.9.0 | Cure |
| --- | --- | --- |
| Two steps that book nothing mend one rise, with 150 and 165. | Refused | After a changed booking, half to twice the other's amount is listed. |
| Another step adds the price of a flight with no needs, and then its own step does. | Refused | That add has paid for the flight, unless its step has one of its own. |
| A charge of 400 for a room of 200 and a flight passed for a tax of 100%. | | A tax is at most 30%. |
| After any new charge, an extra near the price of a room was listed. | Right | Only if the room's own step never paid, and another's total took it on. |
| A flight's add with no needs kept a room's exact difference from fitting. | Right | It does not count as paid for the room. |
| The exact difference for a room that was paid without needs was listed. That was 28 of 300 right trips, for 1 before. | Right | Such a room counts as paid. |

The cure of the flight's add at first let a doubted add pass for one. Six of 352,947 trips showed that.

## What it does not catch

- A new charge with no needs that leaves out a flight which the old sale had paid for. It is taken to be for all that stands.
- An `add` that gives back a cancelled room's money and that of a flight which was paid without needs. The total is then the price of the sale's needs.
- A fixed total with no needs that was worked out before another step's booking. The check works its totals out anew for a retry.
- A tip that names all rooms, on a sale whose needs had not. It is taken to be for them, even for one that nobody has paid.
- A second payment for an old booking, if it is over a quarter from the price, or its sale was never replaced. It looks like an extra.
- A part with no needs is compared with only the 64 entries on each side of it in the task's list of effects.
