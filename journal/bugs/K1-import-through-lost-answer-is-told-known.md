# K1: an import whose answer is lost is told that it was known

Status: fixed.

An independent tester (a model) sent one import through a node that forwards, and lost the leader's answer. The node sent it again, and the caller
heard "on record already" of the effect that this very call had recorded.

**Cause.** A node hides the answer of a second copy that changed nothing. The answer to an import never said so.

**Fix.** It sets `Unchanged`, like those of other writes, and the caller is told `unavailable`. `TestTheAnswerToARepeatedImportSaysThatNothingChanged` shows it.

**Cost.** None. The command sends such a row again itself, and then counts it as on record.
