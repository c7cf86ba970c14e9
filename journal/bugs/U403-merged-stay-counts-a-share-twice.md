# U403: a stay that replaces two rooms passes the card's limit

Status: fixed.

A model tester found it on real nodes, in 07d5debb. Two rooms of 300 on a card of 600 are replaced by one stay of 600. The task keeps 900, and a stay of 900 is then granted. Release 0.7.0 refuses the stay of 600.

**Cause.** `stakingOf` in `ledger/asks.go` draws on the first room's reserve by the new slot. `takersOf` goes by the second room's old slot, so that reserve is not lowered.

**Fix.** A base's reserve leaves out what its replacement will draw from other places. So two replacements may both count on one such share, and the later is then refused at its grant.

**Test.** `TestAStayThatReplacesTwoRoomsKeepsEachShareOnce` in `internal/server/ledger`, and `test/finds/new-limits/merged_stay_counts_a_share_twice.py`.
