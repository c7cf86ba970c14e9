# P16: proxy exits in an outage

Status: fixed.

An independent tester (a model) found it in d979f05. The proxy exits if it starts with no majority.

**Cause.** It set its providers before it served, and gave up after one wait.

**Fix.** It sets them in the background, for as long as that takes. Protected calls and chores wait for that, since the cluster may have weaker settings than the file. A refused key still ends it.

**Cost.** A wrong address no longer ends the proxy. It logs that the ledger does not answer.

Test: `TestAProxyThatStartsInAnOutageServesOnceItIsOver`.
