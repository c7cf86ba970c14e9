# XW9: a failed read speaks of a write

Status: fixed. Found by a model tester, in a browser.

With two nodes of three down, Providers says "a write may or may not have landed", in place of its title.

**Cause.** A node words a failed read of the directory as it does any command, and the console showed that alone.

**Fix.** A page that cannot be read keeps its title and says so, and no read speaks of a write.

**Test.** "partitions that cannot answer are named, and the queue is not called empty" in `cluster.test.js`.
