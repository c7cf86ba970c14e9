# J26: Two wrong answers in runs that shared their folders

Status: open.

The project's own journal or manual admitted this, and a model that read them listed it. A tombstone did not answer CLOSED, and a held ledger answered an old `Commit`
with success. Both runs had shared their folders by mistake; see [independent-check.md](../independent-check.md).

Neither was explained, and neither has been staged. No test in `test/known` shows it.
