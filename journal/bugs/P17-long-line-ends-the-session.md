# P17: long line ends the session

Status: open.

An independent tester (a model) found it in d979f05. A message of 17 MiB ends the proxy's session.

The cause, as the tester read it there: the reader gives up at its limit. No fix has been tried yet.

Test: `test/known/run.py P17`.
