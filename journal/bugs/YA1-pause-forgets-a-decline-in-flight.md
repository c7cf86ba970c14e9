# YA1: a pause forgets a decline in flight

Status: fixed. Found by a model tester.

One sub-agent pauses while another's payment is at the bank. It is declined. After the yes the step finishes unpaid.

**Cause.** The pause recorded how the calls had ended before all of them had.

**Fix.** In both languages a pause waits for the turns in flight, and a turn waits for a pause that is being stored.

**Tests.** `test_a_pause_remembers_a_decline_in_flight`, and its twin in `converse.test.ts`.
