# G10: observer replays a decline as made

Status: open.

An independent tester (a model) found it in d979f05. An observer left a declined refund disputed, and misjudged what followed a decline.

Observers now [refuse changes](causes.md#observers-kept-apart), so the tester's script gives no verdict. It has not been shown again, or ruled out.
