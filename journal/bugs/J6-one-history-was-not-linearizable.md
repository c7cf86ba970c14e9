# J6: One run with power cuts had a task that was not linearizable

Status: fixed.

The project's own journal admitted this, and a model that read it listed it. A `Finish` was refused over a claim that the model did not know, just before the power cut
after which that task never ended; see [independent-check.md](../independent-check.md#one-run-on-separate-machines).

Staged, it is a fault of the checker. That ruled out any grant that no later answer shows, since the claim would have come up as a chore. In a record that is cut short
it does not. A right history of `Begin`, a `Claim` whose answer is lost and a refused `Finish` gave the same complaint. The rule now holds only for tasks that ended.
The first record was not kept, so that it was this history is likely and not proved.

Test: `TestARecordMayEndSoonAfterAnAnswerWasLost` in `test/promises`.
