# J6: One run with power cuts had a task that was not linearizable

Status: open.

The project's own journal or manual admitted this, and a model that read them listed it. A `Finish` was refused over a claim that the model did not know, and the record
was not kept. [independent-check.md](../independent-check.md) guesses at the checker's handling of an unanswered `Claim`.

It was never explained, and has not been staged. No test in `test/known` shows it.
