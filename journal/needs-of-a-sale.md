# What a sale needs, and when it fits

Testers of 0.9.0 ended with wrong money and nothing listed, from programs that followed the manual (XM1 to XM8). The exhaustive check had passed throughout.
It ran one step, whose follow-ups named no needs, and it compared a retry with a calm run. Where both were wrong alike, it saw nothing.

## The check

`every_trip_test.go` runs trips of several steps on one payment: 16 requests and events, at four timings, after four pasts. Its judge adds up the providers' books, and asks the ledger only whether the task is listed.
Two steps make 9,604 runs, which take a second on five cores.

| Rules | Wrong and unlisted | Wrong but listed |
| --- | --: | --: |
| 0.9.0 | 1,496 | 41 |
| The first version of the fixes | 8 | 0 |
| Now | 0 | 0 |

The eight were two rollbacks in a row, and a difference that was paid twice after a charge with no needs. It has no trip for XM8, XC1, XC4 or XC7, which have scenarios.
It missed YK11 and YM1, in which two requests ask for one change. It did catch two mistakes in the fixes of YM5 and YM9.

## Which amounts end a listing

The ledger cannot tell 165, the difference with its tax, from a wrong 165.

| Option | Result |
| --- | --- |
| Any follow-up that names needs, as in 0.9.0 | A refund of 10 ends the listing of a charge that is 150 short. |
| Only the exact price | Not built. Every total with a tax in it would be listed after each change. |
| The exact price, or a move as large as the price's. Otherwise the sale stays unfounded. | A retry's call book no longer answered for such a sale. Generated retries were refused, and one replaced its hold. |
| The same, but otherwise the sale takes its new needs and is only listed | Chosen. Steps finish and retry as before, and only the list changes. |

The price at the last fit is read from the history, so no new fact is stored and old tasks are judged alike. A part whose amount is in doubt is kept among its own presumed bookings, which 0.9.0 can read.

A second room is no change of price, and a right program with a discount must not be listed for it. So an `add` pays for new rooms if it names only those, or is over half of their price.
That half is a guess. A tip of 7 stays listed, but a wrong 120 for a room of 200 does not.

## Amounts that are out of date

A retry may pay the 900 of a room that it did not get, or add a difference that another step has paid. Refusing once was the testers' proposal. It fails, since a queue delivers the job again, and the second try pays.
Refusing every fixed amount would stop programs with tax for good. So the one amount that is known to be wrong is always refused, and any other is granted and listed.
The cost is that a job which only repeats itself never finishes, although its money is right.

## What the fixes bred

A tester wrote right programs against the first version, and found about ten that had worked on 0.9.0 (YM1 to YM14). They had three causes.

- Letting additions commute removed the refusal that had also stopped two steps from paying one difference. That needs a rule of its own.
- Joining needs made `on_loss` and the duty to mend a sale reach bookings that a part had never paid for.
- Doubt was too wide: every amount after a kept room, and every difference that could not be added up.

The same tester's 400 random trips with exact amounts on one sale were never listed or refused. On 0.9.0, 144 of them were.

Two of its stories went on paying wrongly, until YM3 was fixed. [A later page](who-has-paid.md) has the rule that replaced the special cases for differences.

## What it cost

With seed 7, 600 generated trips hold before and after. Of the 494 with faults, 48% were listed or refused before, and 49% after. None of the 73 mildly faulty ones is.
A follow-up now records all of its sale's needs, so 100 captures for 100 rooms write 5,050 small facts in place of 100. Begin, Claim, Commit and Finish of an effect with no needs write nothing more.
