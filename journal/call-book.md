# The call book

A retry runs from the start, but finds the task as its step left it. Up to 0.7.0 the rules guessed from the standing effects how far the retry had come.
Each guess mended one pattern, and a generator found another: RU17, RU18, RU28 and RU31 to RU35. The cause was that the ledger recorded effects, and not what each call had been answered.

## Options

| Option | Result |
| --- | --- |
| More guesses (8308b216) | 520 of 67,306 generated retries still ended with other money, unlisted. |
| A note for every call, found by reading the history | Right on the rules, but each request of a big task read its whole history, and every plain booking paid for a note. |
| A book in the step's state, with notes only for calls that follow, need or meet an effect | Chosen. A plain booking enters the book when its step builds on it, so the usual step has no book. |
| Handing an effect that has gone only to clients that ask for it | Not done. A JSON client would have kept the wrong money by default. The STALE refusal protects every client alike. |

## Decisions

- **The book is one path.** A call that an attempt passes over is forgotten. Otherwise three attempts that want the Ritz, the Savoy and the Ritz would end with a cancelled Ritz.
- **No skipping ahead.** Only the next call of a slot is answered from the book, except for one sale's follow-ups, which have keys.
- **A misled retry is refused as STALE, and not as DRIFT.** An SDK may answer DRIFT by cancelling or adopting the leftovers unasked, and would then finish with a cancelled booking as its result.
- **That refusal abandons the book.** Without this, a program that was changed between two attempts would be misled in every retry.
  So does a `Finish` that lacks what the step itself has cancelled. The first version missed that, and refused the retry that came to mend it.
- **A decline is an answer too,** if a second choice followed it (R406). Granting the call again would let a `replace` cancel that choice first, and turning it into a swap would hold two rooms
  where the caller asked for one. The answer is a flag on DIFFERS, so that older clients get a refusal that they know. A retry that gives up there is listed. At first it was taken to want nothing else, which cancelled the second choice after any failure between the two calls (R516).
- **A model's calls are not answered from the book.** A model is briefed on what stands, so its call for the Ritz is a wish to change back.
- **1,000 calls.** The book is stored whole with its step. With 10,000, the test of big tasks' cost showed each save growing with the step.

## Wrong guesses

- A call that is made twice in a row gets the same answer twice. At first that also caught a `replace` after an equal `keep`, and a replacement that came back after cancelling its own base.
- The needs in a call's request do not say which loss cancelled its effect, since a call may keep a charge that was made for other needs. The effect's own grant does.
- A step that charges, is declined its hotel and cancels the charge does not mean to repeat that cancel (R403). The book then forgot that sale, by a guess that is now [stated](rollback.md).
  Dropping the whole book brought RU34 back (R410), and looking only at the last act missed a rollback that ends with a mail (R408).
- A price that differs is a repeat only if its needs or refunds differ, and needs by token count as much as those by intent (R401, R402).

## Equal calls get equal answers

The first book left some answers out, and guessed around the gaps. Three rounds of fixes to those guesses each bred new bugs, and five were open in 0.8.0: R716, R718, R719, R730 and A717.
[The exhaustive check](exhaustive-check.md) then showed 7,672 wrong runs of 412,370, most of them in two families that no tester had reported:

- **A caught refusal is granted in the retry.** A refund is UNMET, the step charges and dies, and its retry makes the refund.
- **A retry's Amex is told that it was charged, when the Visa was.** A priced call passed for a repeat at any price, so two cards could not be told apart.

| Option | Result |
| --- | --- |
| One more guess for each bug | R719's fix brought R720, which lost money, and was undone. |
| Record every answer, and compare calls exactly | Chosen. 7,672 wrong runs became 0, and 22,290 needless refusals or other words became 6. The code is no shorter, but it has one invariant that can be checked. |

What that took:

- **The book has refusals, second asks and half-done replacements too.** That deleted the rule about a call made twice in a row.
- **A priced call is shown the needs that it had,** and what had been refunded then. So its request comes out the same, and "a repeat at any price" is gone. A client that prices without the dry run is told to price again.
- **A decline or refusal is given again only if the step has since changed what it was judged on.** Otherwise a provider that relents would never be asked.
- **A retry that leaves the book is judged by what stands,** with none of the older guesses. Without a book, a capture of a sale that the step has replaced is now DRIFT, where it was handed a capture that had gone.

### What the first trial got wrong

- **It told a pricing run from its copy by a `seq` that no SDK sent.** Its check's worker sent one. With the real SDKs, one UNMET would have been replayed for the whole attempt. Now only a pricing run with a `seq` is booked, and the SDKs send one.
- **It set a mark while folding an attempt's end,** so facts of 0.8.0 would have folded to another task. The mark is now a note of its own, from level 7 on.
- **It had no rival and no provider that relents.** With those, a refused capture was made on the hold that its step placed later (RT1).
- **It counted a run as a mere refusal if the second retry ended right,** although that retry had booked and cancelled a room again. Counted as wrong, that was 46 of 704,615 runs at four calls (RT2).

At level 6 the new entries are not written, since 0.8.0 could not fold them. So the retry of a step that fails during a rolling upgrade [must first account for its effects](bugs/RW4-a-retry-is-granted-a-refusal-that-its-book-lacks.md).

## A full book

A full book used to answer nothing, so the retry of a step with 1,000 changes made them all again.

| Option | Result |
| --- | --- |
| Refuse every call that would be booked | A loop of 3,000 charges with needs, or of reworded mails, is ordinary work. |
| Refuse every change | So is cancelling 3,000 bookings of other steps. |
| Go on answering, and refuse only a change of the step's own work | Chosen. A call that was not booked is judged by what stands, and that is right while the step leaves its effect and needs alone. |

The check runs with a book of one or two calls (`-every.book`). The refusal was CONFLICT at first, which programs catch and go on from: 2,362 of 79,293 sampled runs ended otherwise. As `invalid_argument`, 74 of 123,448 did, because a change that began in the last free
entry was booked by half. With a tenth more room, none of 205,282 does. Past 1,100 calls a caught refusal is not recorded, and the same rule then holds as for level 6.

## Cost

A note of about 50 bytes for each booked call or refusal, and one for each failed attempt of a step that has a book. A retry that stops short of its step's earlier work is refused once.
The old guesses remain for turns, and for calls that stand alone.

Tests: the exhaustive check, `retries_test.go`, `long_steps_test.go` and `testdata/scenarios/retrace.txt`, in `internal/server/ledger`.
