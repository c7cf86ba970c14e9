# FC3: One stream that reads nothing costs others their results

Status: fixed.

An independent review (a model) found it in d979f05. A stream could hold more unread results than its node allowed, so others' answers of over 1 KiB were dropped for 10
s. A stream now gets an eighth of the node's budget, and modest results have room of their own.

Run again as for [J20](J20-unread-streams-fill-a-node.md), with 64 such streams: no read of another client failed.

Test: `TestStreamsThatReadNothingLeaveOthersTheirResults`.
