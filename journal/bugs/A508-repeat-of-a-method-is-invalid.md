# A508: an exact repeat of a protected method is refused

Status: fixed.

A model tester found it. A protected method keeps its last answer in `self.last`. An exact repeat in the same attempt is `Invalid`. That breaks K26, K73. 320b17fc does not have it.

**Cause.** `obtained` in `_core/makers.py` takes an attribute that the first call has rebound for another choice.

**Script.** `test/finds/new-approvals/repeat_of_a_method_is_invalid.py`

**Fix.** A method's object counts as one container, which its own calls may change.

**Test.** `test_a_method_that_keeps_its_last_answer_may_be_repeated`.
