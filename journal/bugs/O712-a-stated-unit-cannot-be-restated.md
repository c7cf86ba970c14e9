# O712: a stated unit cannot be restated

Status: fixed.

A model tester found it on real nodes. `retention set 90d --span Seats=no-time --yes` failed the second time, and `Seats=unspecified` withdrew nothing. It came with the fix of U606.

**Cause.** The command compared a kind as typed with one that is normalized.

**Fix.** It normalizes both.

**Test.** `TestAStatedUnitIsChangedHoweverItsKindIsSpelled` and `test/finds/operator/stated_unit_cannot_be_restated.py`.
