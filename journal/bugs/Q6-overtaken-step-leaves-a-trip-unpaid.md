# Q6: an overtaken step leaves its trip unpaid and unlisted

Status: fixed.

An independent tester, a model, found it. A booking step was released before it paid. Another step changed its hotel, so its retry was UNDONE and dropped. Nothing was listed.

A release counted as a death only if the change had come first. Now the end of the changing step's attempt lists the work of each stopped step that it has undone.
Listing at the UNDONE refusal would have missed a step that is never retried, and listed again after a person had settled it. Effects that need others or
are needed are left out, since their own loose ends cover them. So a change that pays lists nothing.

`internal/server/ledger/testdata/scenarios/overtaken.txt` shows it, and failed before the fix. In a task that uses no needs, every such trip is listed, paid or not.
