# XW7: a list of one claim cannot be sent back

Status: fixed. Found by a model tester, in a browser.

With one claim in the queue's view, its file can be downloaded, but "Settle from a list" is gone.

**Cause.** The button came with those for several claims.

**Fix.** It shows wherever the download does.

**Test.** "the list of one claim can be sent back, and is checked once however often that is asked" in `finance.test.js`.
