# XN1: each new key keeps a whole directory in memory

Status: fixed.

A model tester made API keys one at a time. After 3,600 on nodes of 1 GiB, the idle cluster refused every new task as short of memory. 4,400 providers did the same.

**Cause.** A node gets the whole directory in the answer to such a change, and decodes it in place. It kept only the new key, but that key's strings pointed into the frame. So the memory grew with the square of the keys.

**Fix.** `directoryCopy.learn` copies what has changed through its encoding.

**Test.** `TestALearnedDirectoryKeepsNothingOfItsFrame`.
