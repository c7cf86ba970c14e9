# G12: check runs in a customer's trace

Status: open.

An independent tester (a model) found it in d979f05. In TypeScript, checks run in the trace of the first customer's call, with its baggage.

The cause, as the tester read it there: serving starts in the caller's context. No fix has been tried yet.

Test: `test/known/run.py G12`.
