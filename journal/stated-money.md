# Stated money

## The problem

Up to 0.8.0 a call could leave out its purpose and its currency, and change a charge by giving a new total. The ledger guessed the rest.
Two wrong results followed with nothing listed: 30,000 yen and 200 euros were charged as 30,200 ([KU7](bugs/KU7-yen-and-euros-are-added.md)), and a refund that was asked for in two chats was paid twice (VB9).
A model tester who read the SDKs for unsafe defaults found three more. The books said 430 where a tool had sent 450, a finished step gave its receipt for 300 to a call for 450, and a yes to paying Ann paid Bob.

## What must be stated

| Option | Result |
| --- | --- |
| Refuse only a charge for bookings of several kinds with no currency | Tried for 0.8.0. It refused or listed 7 of 40 generated trips with no fault, since their programs named no currency. |
| Refuse a second equal amendment | Tried for 0.7.0. It turned away 11 ordinary second refunds in 1,500 trips. |
| A purpose and a currency on every amount, and no `amends` | A trial of 40 lines. It touched 43 of the 61 calls with money in Python's tests, and 28 of 341 tests failed. It would also refuse every program that only counts a price in a budget, such as the fleet's. |
| The same, but a lone amount stays legal as a plain price | Chosen. Nothing is guessed about a plain price, as long as no payment adds it to another and nothing amends it. |

The first two failed because they refused a program only on the day of the rare case. The chosen rule refuses it in its first run, and the program is then mended once.

**Where.** The trial checked the request at the front door. That cannot see a budget's currency or what an amendment amends, and it would refuse the retry of a call that 0.8.0 had granted.
So the rule is in the ledger, at the point where a claim would be granted. Claims in a Begin, a group, a turn and a dry run all pass that point, and so does a replacement before it cancels anything.
An amount that a tool names after its call cannot be refused, so it is listed.

**Older tasks.** A task with two bookings from 0.8.0 cannot give them a currency, and must still be paid for.

| How to tell an old booking | Cost |
| --- | --- |
| A flag on each new plain price | One more fact for each, on the fleet's path. The grant's byte of optional parts is full. |
| The time at which the level rose | The rules do not have it, and clocks may be wrong. |
| The version in the task's first fact | Chosen: no bytes. An old task also goes without these two checks for its new bookings. |

**The guesses were not deleted.** That was the plan, and it was wrong. A cluster may stay at level 6 for as long as its operator wants to be able to go back, and must then answer as 0.8.0 does.
Imports also bring amendments of charges. So `guess.go` stays until level 6 goes, and nearly 80 of the ledger's scenarios now run at that level.

## A fixed amount

The ledger takes earlier refunds off a charge, and the tool must send the grant's amount. A tool that takes `cents` as an argument sends that instead.

| Option | Why not |
| --- | --- |
| Have the SDK see whether the tool read the grant's amount | It could only list the charge afterwards, and in Go the amount is a plain field. |
| Look for the amount in the request | That is another guess. |
| Refuse an amount that would be lowered, unless it was worked out from the needs | Chosen. Such a tool has no other number at hand. |

This one refusal comes only after a refund, and not in a program's first run. Refusing every fixed charge with needs would have stopped the many programs that never refund.
A capture that names no needs cannot be priced, so it must name them or be `net`. The generated test of the providers' books showed the cost: with its fixed amounts unchanged, 861 of 1,500 trips were listed. With priced ones, 525 are.

A turn must foresee this refusal. The random turns found three ways in which it did not: a need that the turn itself changes, a wholly refunded charge that it cancels, and a capture of its own hold.

## A finished step of one call

Its Begin already brought its claim, so the ledger compares that. A guarded call must not be granted before its guard, and a dry claim in a Begin is invalid in 0.8.0. So such a call goes in a new field, `compare`, which older nodes ignore.
With `replace` or `swap` the answer is DIFFERS too. Reopening the step would let a late copy of the first job swap the second one's effect back.
A step in which one attempt made several calls is not compared, or an equal redelivery of a step with a fallback would be refused. In an older task only the slot and the amount are compared, since its program has had to add a `request` since.

## A yes

Two trials each closed part of R708. One marked more grants case by case, and listed a late amount at the Commit. The other marked a grant whenever a dearer claim would have been refused.
The second rule was kept, since it cannot drift from the rule for claims. The listing went where every late amount is heard, so a check's and a report's count too.

A question now has a hash of each call's request. The first version still paid Bob once Ann's payment had been declined: the rule that lets a step try its first choice again compared only the slot and the amount.

## Leads that were tested

| Lead | Result |
| --- | --- |
| `keep` hands a hold to a charge | It did, with a purpose too. Fixed as MO4. |
| A charge with no `needs` stops no step | The task ends listed, unless the charge came before its booking. Fixed as MO6. |
| A tip makes the next charge forget a refund | 300 was paid for 280. It is listed now, with R714. |
| A late refund counts twice if its charge was replaced | It does, and three claims are listed. If it then fails, two stay listed. Closed. |
| `reconcile` records no pending release | It exits with 1 and names the line, until the release is final. No money is wrong. Closed. |
| A pending sale that has had a refund gives its cancellation a fee | That is meant: a provider refunds only what it has taken. A test pins it. Closed. |
| Walks of a history with no limit | The failure of a cancellation with a fee took 76 ms and 279 reads, in a task with 40,000 later steps. The amounts were right. It is a stall, and was left. |
