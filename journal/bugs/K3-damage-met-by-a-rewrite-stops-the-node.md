# K3: a node exits when the rewrite of a blob file is the first to meet damage

Status: fixed.

A tester (a model) found it under load on busy cores. 0.4.0 has it too. The node exited with "lock held by current process", where it should have opened its folder again.

**Cause.** The check of a bad block is slow, since Pebble searches it for a flipped bit. Every later try to create a blob file repeated it. `Close` gave up after 5 s, with Pebble's lock still held.

**Fix.** A store that has failed refuses without another check. A `Close` that takes over 5 s for some other reason would still end the process.

**Test.** `TestADamagedBlobFileIsCheckedOnlyOnce` failed without the fix.
