# QB34: a search just after a restore misses old claims

Status: fixed.

An independent tester (a model) found it. For a second or two after `restore` had ended, `find` missed claims of any age.

**Cause.** A search reads the store, which is up to 10 s behind the log. That hides only new claims, unless the log's last entries have brought old ones. A switch and a restart do that too.

**Fix.** A search waits until the store shows all that its leader found in the log when it began to serve.

Test: `TestASearchJustAfterARestoreFindsEveryClaim`.
