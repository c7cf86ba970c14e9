# The exhaustive check of retries

Up to 0.8.0 the rules for retries were tested by scenarios and by random programs. Each release's testers then found about 100 more bugs, a third of them bred by earlier fixes. Nothing said when the rules were finished.

The check draws nothing. It runs every program of a few calls on the real rules, with every way for an attempt to fail. Its judges are the providers' own books and what the caller was told.
**A new bug in these rules gets a call or a failure in the check before it gets a fix.** The calls are listed in `every_call_test.go`, in `internal/server/ledger`.

    go test ./internal/server/ledger -run Exhaustive -v                   # programs of 2 calls
    go test ./internal/server/ledger -run Exhaustive -v -every.calls 3 -every.menu    # and of all menus

## What it runs

A program is made of the calls of one menu. It runs after three pasts: nothing, a room, and a paid room.

| Menu | Calls | What they add |
| --- | --: | --- |
| sales | 28 | They book, charge, hold, capture, release, add, refund and cancel. Seven are declined. |
| batches | 16 | Groups, with items that are declined or kept. An attempt may die between two items' reports. |
| limits | 21 | A card, a budget, and an exclusive slot that another task holds. Limits relent with the providers. |
| tokens | 18 | `replaces`, swaps, `of` and cancels by a token that is given or looked up, also into another slot |
| plain | 13 | Mails that are assumed or left out, `after`, and refunds of a sale from outside |

One menu of all these calls would have about 50 times the programs of `sales` at four calls. The small ones together have under half as many.

It catches declines and refusals, and goes on. So the counts below are no rates of real use.

An attempt dies or raises between any two calls, or dies after a replacement has made room, before its provider hears, or after its provider has acted.

| Test | What happens before the retry | The retry must |
| --- | --- | --- |
| Program | Nothing | Be told the same, and leave the same calls and books, as a run with no failure |
| Other retry | The program is exchanged for any other, with or without the call book | Be refused, or told the truth |
| Provider relents | Declined calls now succeed | End as a run in which some of them succeeded, in their place or later |
| Rival | Another step makes any one call | Be refused, or end as a run with that call before, among or after its own |
| Late confirmations | Webhooks confirm every call, again and again | Make the same calls as a run with no failure |
| Lost sale | A provider ends any sale, before any call of the retry | Be refused, or told the truth |
| Rollback | The attempt undoes its sales, with or without stating that, and may die half way | Finish anew, or be told of the option |
| Incomplete book | The attempt ran at level 6, or its book was full | Be refused, or make no other call. In [four cases](bugs/RW4-a-retry-is-granted-a-refusal-that-its-book-lacks.md) such a call must be listed. |
| Loop | A list has declined items, gains or loses one, and may have a fallback beside it | Make each item once, or not finish. Never hold both choices. |
| Trip | [Other steps](needs-of-a-sale.md#the-check) share its payment, and refunds fail and rooms end. It has [four menus](who-has-paid.md) of its own. | Leave the rooms paid for, or be listed. Never be told "done" of what has gone. |
| Card | A hold's parts are made, fail or turn up late, in any order | Leave the card counting what is paid and held |

A run is *wrong* if it breaks that, whether or not its task is listed, and the test then fails. So is one whose call [fails for another reason](bugs/TE1-a-retrys-call-fails-in-another-way.md). It is *safe* if it is only refused or listed for no good reason.

## Results

The check had 26 calls at first. A model tester then found TB1 and TB3 outside it, and it gained a clean-up cancel and a room in a second slot.

| Scope | Calls | Runs | Wrong | Safe | Core-minutes |
| --- | --: | --: | --: | --: | --: |
| 3 calls, one failure, on 0.8.0's rules | 26 | 412,370 | 7,672 | 22,290 | 3 |
| 3 calls, one failure | 28 | 489,495 | 0 | 2,185 | 4 |
| 3 calls, two failures, before the fixes of TB1 and TB3 | 26 | 3,577,217 | 0 | 72 | 36 |
| 4 calls, one failure, 7 parts of 20, before those fixes | 26 | 4,929,602 | 8, which were TB1 | 316 | 48 |
| 4 calls, one failure, 1 part of 20 | 28 | 893,437 | 0 | 6,625 | 8 |
| A program of 2 calls, and any retry of up to 2, with and without the book | 28 | 2,704,536 | 0 | 0 | 15 |

**The finish line is no wrong run in the first three rows below, each run whole.** `.ci/sweeps exhaustive menus` runs every row, in about 440 core-minutes.

| Scope | Commit | Share that ran | Runs | Wrong | Safe | Core-minutes |
| --- | --- | --: | --: | --: | --: | --: |
| 4 calls of `sales`, one failure | 17769be5 | A tenth | 1,787,425 | 0 | 12,740 | |
| 3 calls of each menu, two failures | ac942c6c | Half | 4,187,438 | 0 | 78,762 | 47 |
| Every pair of 2-call programs of each menu | ac942c6c | Half | 2,189,478 | 1, which was RX5 | 0 | 12 |
| The same, only without the book | 38798212 | All | 2,207,460 | 0 | 0 | 11 |
| 4 calls of `batches`, `limits` and `tokens` | ac942c6c | Half | 5,090,790 | 0 | 107,338 | 49 |
| The other tests, at 3 calls of each menu | ac942c6c | Half | 1,735,396 | 0 | 20,780 | 17 |
| A provider relents, at 4 calls of `plain` | ac942c6c | Half | 301,312 | 0 | 2,495 | 3 |
| A full book, at 4 calls of each menu | ac942c6c | Half | 670,673 | 0 | 32,312 | 16 |

The first tenth of those scopes, on 17769be5, had 35 wrong runs. They and later parts showed [RX3](bugs/RX3-a-call-made-anew-loses-its-slots-answers.md), [RX4](bugs/RX4-a-declined-replacement-hides-a-cancelled-room.md),
[RX5](bugs/RX5-a-refund-hides-that-a-charge-was-replaced.md) and two more families of [RW4](bugs/RW4-a-retry-is-granted-a-refusal-that-its-book-lacks.md). All were in `limits` or `tokens`. CI runs such programs alone, from `every_find_test.go`.

Most had one cause: a declined call that is made anew makes the book forget the rest of its slot. The rules now name each case in which that would lose an answer.
Forgetting only once the call has succeeded would end the family, and was not tried.

With 26 calls, the other tests at 3 calls had no wrong run: 258,028 with a provider that relents, 260,640 with a rival, 412,370 with late confirmations, 224,288 with a lost sale, 145,080 with a rollback and 127,260 loops of four items.
With 28, all 302,575 runs with a rival were repeated, and half of the others, with the same result.

It fails without each cure. At two calls, or three items:

| Without | Wrong runs |
| --- | --- |
| [The call book's cures](call-book.md#equal-calls-get-equal-answers) | 87 of 10,860 programs, and 168 of 86,112 other retries |
| [The stated rollback](rollback.md), with the guess in its place | 22 of 10,860 |
| [The cures for loops](loops.md) | 13,372 of 40,590 |
| The fix of RT1, at three calls | 42 of 260,640 with a rival |
| The fix of RT2, at four calls | 46 of 704,615 sampled |

### The small menus

| Menu, at three calls | Runs | Wrong at first | Wrong now |
| --- | --: | --: | --: |
| batches | 100,234 | 485, which were TB9 | 0 |
| limits | 116,202 | 287 of 97,464 | 0 |
| tokens | 147,551 | 42 of 123,893 | 0 |

[RW1](bugs/RW1-a-retry-is-granted-what-its-step-was-refused.md) has the causes. Four more families showed only once a menu had gained a call, or with two failures.
A model tester's random programs on real nodes found six of the same bugs, and two that no menu had a call for.

One rule for all refusals was considered: give a refusal again whenever its step has done anything since. A step that is over its budget, mails an alert and raises would then never be served, even after the budget was raised.

## The safe runs that stay

- Ann's room is declined and Bob's is booked, with no `in_loop`. The retry is DRIFT, as a fallback must be. Nearly all safe runs are like this.
- A refund's second ask is handed its first receipt, where the first attempt was told UNMET because the charge had gone.
- A provider relents, so a follow-up that was UNMET can now be made. It is DRIFT over a booking that the program only repeats later, and the step is listed.
- Three failed calls in a row, two of them in one slot, can leave the retry DRIFT in the same way.

## Wrong guesses

- **The first trial's judge was too kind twice.** It excused any repeated call in a program that might have rolled back, and any run whose second retry ended right. Those hid the rollback guess and RT2.
- **Its worker was kinder than the SDKs,** since it sent a `seq` with each pricing run. A check of the rules holds only for clients that send what its worker does.
- **The first judges of a rival and of a provider that relents were too strict.** A retry makes a relented call after calls that came after it, a caller who is told STALE may ask again, a half-done replacement frees a slot for the rival, and a charge whose needs the rival has changed is priced on all that stands.
  The runs with no failure now allow for each. A program whose cancel depends on a declined call is held only to the truth.
- **Half of a scope is not the scope.** Four wrong runs of the menu `limits` were all in the half that had not been run before a landing.
- **The new menus' first judges were too strict.** A retry that looks up what stands has been told that its room has gone. A program that names the room which it replaces means to lose that room's added night.
  A rival may fill the slot that a replacement is moving to. Those allowances apply only to programs with such calls, so `sales` is judged as before.
- **A judge took two rooms of one name for one.** `limits` has a loft at 300 and at 500, and 9 runs were said to lose the first one's added night. It now compares prices too. A second reader, a model, found it as strict for equal calls.

## Cost, and what it lacks

A run takes about 0.5 ms of one core, nearly all of it in the rules. The profile is flat, with a third in allocation. Collecting five times as seldom gained nothing. `-every.parts` and `-every.part` deal a scope out to several machines.

It has no parallel calls, real turns, approvals, amendments by a total, imports or restores. `-every.reopen` stores and reads the task between attempts, and `-every.book` shrinks the call book. Neither is set in CI.
