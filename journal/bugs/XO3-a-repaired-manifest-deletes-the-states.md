# XO3: the manual's repair of a backup deletes its earlier states

Status: fixed.

A model tester copied a `.state` file over a damaged `backup.json`. The next run deleted every other state, even with no cluster in reach, and left 29 of 894 tasks.

**Cause.** A state lists no states, and a file that the manifest did not name counted as a leftover.

**Fix.** A manifest that is a state takes in the other `.state` files, and any manifest takes in those that are later than it. No leftover then goes until the run has caught up. No signature covers a state that was taken in, so `restore --at` checks that state's own.

**Test.** `TestAManifestThatIsRepairedFromAStateKeepsTheOtherStates`.
