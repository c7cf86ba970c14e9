# TL7: a refused retry is said to be missing

Status: fixed. Found by a model tester.

A retry was refused as DIFFERS and gave up. The listing said that the step "has not been retried", and the timeline gave no reason.

**Cause.** The words assumed that there was no retry, and the stored note of the refusal had no reason and no event.

**Fix.** The listing says that no retry has finished the step. From level 7 the note has its reason and the effect in the way, and the history shows it as `EVENT_KIND_REFUSED`.

**Test.** `TestARefusedRetryIsInTheHistory` in test/api, and `test/console/figures.test.js`.
