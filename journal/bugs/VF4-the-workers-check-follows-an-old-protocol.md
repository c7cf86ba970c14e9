# VF4: the outside check of workers follows 0.6.0

Status: fixed.

The project's journal admitted this, and a model that read it listed it. Unchanged, that check had 534 complaints at 33df3763.

**Cause.** Its workers, its stand-in for a person and its checker follow an older protocol. A script looked each complaint up in the run's record:

| Complaints | Of | What the record shows |
| --: | --- | --- |
| 291 | An unresolved claim | A payment with no needs is UNFOUNDED, and a booking that was granted before it was cancelled after it. |
| 162 | A step that never ended | It was UNMET more than ten times. Its worker catches a failure without `allow_undone` (KU9). |
| 37 | A close that did not end | It cancels, so an idempotent claim is only searched for. The person passes over such claims. |
| 22 | STEP_DIED | The step was rightly UNDONE, or had lost an effect that it was handed. |
| 11 | A close that never settled | It waits for a person, over listings that each have their cause. |
| 7 | A claim in doubt, and the steps behind it | It is at a lookup provider, and may have gone without its token (PY4). The person passes over these too. |
| 3 | A loose end that `ListWaiting` lacked | An UNMET step of that task was still being retried between the two reads. |
| 1 | LOST after a close that keeps | The provider had cancelled the room 16 ms before the close was sent. |

**Fix.** [Its successor](../sdk-record.md) has those rules, a Go worker, cuts and power cuts.

**Test.** `test/checks/sdks/run`.
