# K320: any call makes a malformed one good

Status: fixed. Found by a model tester.

A step catches the refusal of a stay with no night, and books a flight. It finishes with no room, and nothing is listed. Python and TypeScript; Go is right.

**Cause.** `_from_first_failure` in `_core/record.py` and `succeeded` in `outcomes.ts` take all of plain code's calls for one tool.

**Script.** `test/finds/clients/any_call_makes_a_malformed_one_good.py`

**Fix.** A malformed call is noted under its kind, or else under its protected function.

**Test.** `test_a_flight_does_not_make_a_malformed_stay_good` in `sdk/python/tests/test_slips.py`. "only a stay makes a malformed stay good" in `sdk/typescript/test/slips.test.ts`.
