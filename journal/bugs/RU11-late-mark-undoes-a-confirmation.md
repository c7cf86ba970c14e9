# RU11: a late Mark makes a confirmed call unread

Status: fixed.

Seed 8473752 of test/model found it. A webhook confirmed a call, and a late copy of its "unread" Mark followed. The Commit was then listed as CONTRADICTED.

**Cause.** Only a Mark of "read" kept such a copy out.

Test: `rare.txt` among the ledger's scenarios.
