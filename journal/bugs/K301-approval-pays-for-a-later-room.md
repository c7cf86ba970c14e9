# K301: approval pays for a later room

Status: fixed. Found by a model tester.

A step asks whether to pay while the trip is a flight of 200. Another step books the trip's first room, of 900. The yes pays 1,100. If any room had stood at the question, it would be stale. All three SDKs.

**Cause.** `addAdditions` in `ledger/view.go` overlooks the new effects of a need that nothing met in the view. That suits a call that waits for its needs, but not an approval.

**Script.** `test/finds/clients/approval_pays_for_a_later_room.py`

**Fix.** In an attempt that carries a question on, any unseen effect that meets a need makes the call STALE.

**Test.** `approved_terms.txt` among the ledger's scenarios.
