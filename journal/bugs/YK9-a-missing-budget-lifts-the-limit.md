# YK9: a missing budget lifts the limit

Status: fixed.

A model tester found it. A tool took its budget's name from an argument. For an unknown team that function gave nothing, and 5,000 was booked with no budget, in Python and TypeScript.

**Cause.** Only the function for the amount was guarded against that.

**Fix.** The call is invalid. A function that means no budget gives the empty string.

**Test.** `test_a_budget_of_none_is_not_no_budget`, and its twin among TypeScript's slips.
