# W19: the retry of a booking that was made is told only "Not done"

Status: fixed.

An independent tester (a model) found it in d979f05. A proxy was killed after the hotel had booked. The retry waited for the lease and then for the claim, ran out of time,
and was told "Not done", with no warning against an alternative.

A proxy that has no answer from the ledger cannot know what earlier calls did. That answer now says that one may have gone through, and not to try an alternative.
A second time limit for the second wait would have mended this case only, not an outage, and would have outlasted hosts' timeouts.

Test: `TestACallThatRunsOutOfTimeWarnsAgainstAnAlternative`. It costs nothing.
