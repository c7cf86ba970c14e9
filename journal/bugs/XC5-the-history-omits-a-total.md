# XC5: the history omits a found refund's total

Status: fixed.

A model tester found it. An earlier refund failed while a later one was FOUND, and the history kept the later one's old total.

**Cause.** Such a fact moves no money, so it has no entry and was hidden.

**Fix.** It is shown if it changes the total.

**Test.** The scenarios in `parts_and_events.txt`.
