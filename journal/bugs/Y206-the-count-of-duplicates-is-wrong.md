# Y206: the count of duplicates is wrong

Status: open. No fix has been tried.

A model tester found it. "Duplicates prevented" is 0 after three steps ask for one room, or a retry is refused as DIFFERS. It is 1 after a resumed approval.

**What is right.** It counts what its label says.

It has no test yet.
