# T3: retry pays while its booking's guard runs

Status: open.

An independent tester (a model) found it in d979f05. In Go and TypeScript, a charge that starts beside a booking with a slow guard goes first, and pays for a hotel that is then refused.

The cause, as the tester read it there: a call takes its place in the order only after its guard. No fix has been tried yet.

Test: `test/known/run.py T3`.
