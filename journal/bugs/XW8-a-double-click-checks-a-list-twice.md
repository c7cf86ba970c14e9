# XW8: a double click checks a list twice

Status: fixed. Found by a model tester, in a browser.

"Check the list" takes seconds with no sign of work, and a second click opens a second dialog.

**Cause.** The button stayed as it was.

**Fix.** It says that it is working and takes no click meanwhile. So do "Settle all that match" and "Show each with its task".

**Test.** That of [XW7](XW7-a-list-of-one-cannot-be-sent-back.md).
