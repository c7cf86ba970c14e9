# O616: a webhook frees a doubtful half of a swap

Status: fixed.

A model tester found it. A disputed room was still in doubt when its hotel reported that it had ended. The swap's retry was then granted.

**Cause.** Such rooms were looked for among the changes of effects, and this one had never been committed.

**Fix.** The index of loose ends has every disputed claim that has left its slot, void ones too. The forgotten call's import ends the dispute, with or without `replaces`.

**Tests.** `TestAnOvertakenRoomThatWasNeverCommittedKeepsItsSlotShut` and `test/finds/operator/webhook_frees_a_doubtful_half_of_a_swap.py`.
