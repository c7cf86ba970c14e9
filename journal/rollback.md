# A stated rollback

A step charges 300, is declined its room, cancels the charge and raises. Its retry wants a new charge.
Another step tests a card with a hold, releases it, and dies. Its retry must not hold the card again. The two can make the very same requests.

0.8.0 guessed. It took an undoing for a rollback if a call had been declined in between, or if the attempt was then released and had put nothing in the effect's place.
That guess was mended for R403, R408, R410, K505, K522 and K528. With the other cures of [the call book](call-book.md) in, it caused all 22 wrong runs that [the exhaustive check](exhaustive-check.md) had left at two calls:
a retry booked and cancelled a room, or charged and refunded a card, once more. An earlier trial excused those, and still found a wrong end from it in 1 of 75,448 sampled runs of five calls.

## Options

| Option | Result |
| --- | --- |
| Keep the guess | The wrong runs above, and most of the needless refusals. |
| Forget the book once a retry has repeated all of it and given up too | Not built. It is the same guess, one attempt later, and R516 showed that a retry can give up for any reason. |
| The caller sets `rollback` on the cancel or release | Chosen. No wrong run in 145,080 with a rollback, stated or not, whole or cut short by a death. |

## Decisions

- **The book forgets the sale when the request is accepted,** and not when the attempt ends. So a worker that dies half way has stated as much as it has done, and no new field is stored. It works at level 6 too.
- **An unstated rollback gets its first answers, with advice.** The retry is handed the undone effect. Its next new call or its `Finish` is STALE, or it is told of the old decline. Each message names `rollback`, and a step that gives up there is listed.
  After STALE the next retry starts anew. After a decline the step is stuck until its code states the rollback, and the retry that does so frees it.
- **A refund is no rollback.** A charge that is refunded in full keeps its slot, so a retry could get no new one unless a refund came to end a sale. That would be a new meaning of money. The request is invalid, and says to cancel the charge.

## Cost

A program that undoes its effects and raises must add the option, where 0.8.0 often guessed right.
A stated rollback's retry is refused once in under 1% of the check's runs. Each of those that I read rolls back one effect and leaves another change of the same step in place.
