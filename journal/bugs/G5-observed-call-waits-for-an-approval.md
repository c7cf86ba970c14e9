# G5: observed call waits for an approval

Status: open.

An independent tester (a model) found it in d979f05. Under the OpenAI Agents SDK an observed call waits for another's approval.

The cause, as the tester read it there: the adapter does not ask whether the run is observed. No fix has been tried yet.

Test: `test/known/run.py G5`.
