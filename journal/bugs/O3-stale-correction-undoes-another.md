# O3: a correction from a stale page undoes a colleague's

Status: fixed.

An independent tester (a model) corrected one amount from two pages. Both were told that it was corrected, and the second replaced the first.

**Cause.** A correction named only the receipt that it replaces. No read gave the version of a COMMITTED claim with no loose end, and the dialog took its claim from an event. `settle --correct` had the same gap.

**Fix.** `GetStanding` and `FindClaim` give versions. The dialog shows the claim on record and sends its version. `settle --correct` reads the history, and if the amount alone was corrected since the named receipt came, it needs `--correct-amount`.

**Test.** "a correction does not undo one of the amount that its page has not shown" in `test/console/moved.test.js`, and `TestACorrectedAmountIsReplacedOnlyByOneWhoHasSeenIt`.

**Cost.** A second correction of an amount from the command line needs one more flag. A partition that a node of 0.4.0 leads gives no such version.
