# I30: release-hold ends a hold that began while it listed them

Status: fixed.

A tester (a model) found it while trying to break the fix of [I8](I8-release-hold-ends-a-later-hold.md). 0.3.0 had it too. A forgotten booking's slot was granted again.

**Cause.** The listing waits for the nodes, and the command released whatever its first answer showed.

**Fix.** Each leader says for how long it has known its hold, and the command refuses one that is younger than itself. Both go by monotonic clocks. It lists twice, since the first listing
may wait for leaders. A hold that began within the time of the second, and at most 250 ms after the command, counts as older.

**Wrong guesses.** Not retrying is too little, since one try also waits for leaders. A hold's floor is a time, but it can lie in the future, and the hold could then never be released.

**Cost.** A leader that restarts during the command fails it too, and it must be run again. Leaders before 0.5.0 do not say, and act as before.

**Test.** `TestReleaseHoldLeavesAHoldThatBeganWhileItListed`.
