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
- **Turns are not answered from the book.** A model is briefed on what stands, so its call for the Ritz is a wish to change back.
- **1,000 calls.** The book is stored whole with its step. With 10,000, the test of big tasks' cost showed each save growing with the step.

## Wrong guesses

- A call that is made twice in a row gets the same answer twice. At first that also caught a `replace` after an equal `keep`, and a replacement that came back after cancelling its own base.
- The needs in a call's request do not say which loss cancelled its effect, since a call may keep a charge that was made for other needs. The effect's own grant does.
- A step that charges, is declined its hotel and cancels the charge does not mean to repeat that cancel (R403). The book now forgets that sale.
  Dropping the whole book brought RU34 back (R410), and looking only at the last act missed a rollback that ends with a mail (R408).
- A price that differs is a repeat only if its needs or refunds differ, and needs by token count as much as those by intent (R401, R402).

## Cost

A note of about 50 bytes for each booked call, and cluster level 6. A retry that stops short of its step's earlier work is refused once.
The old guesses remain for turns, for reworded calls and for steps that began below level 6.

Tests: `retries_test.go` and `testdata/scenarios/retrace.txt`, in `internal/server/ledger`.
