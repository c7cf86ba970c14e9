# QC2: `reconcile --bar-before` gives a refund's line to an earlier refund

Status: fixed.

A provider gave all parts of a sale one id. The line of a refund of 80 in doubt matched an equal refund from before `--since`. The one in doubt then had no line, was barred, and was paid again.

**Fix.** A line is surely a call's only if it has that call's token, or is the one line of a call from the period. Any other line keeps the calls that it could be from being barred.
And a line with an unknown token is ambiguous, not a match, if the call with its id is from before the period.

Test: the cases of `TestVerdicts` with `bar`.
