# A1: a longer bound is forgotten in a crash

Status: fixed.

An independent tester (a model) lengthened a bound, killed all nodes, and started those without the directory. A slot in doubt was granted again by the old bound.

**Cause.** The change was answered once peers had it in memory, and a node stores its copy at most twice a second.

**Fix and cost.** Every partition logs the settings before the answer; see [provider-settings.md](../provider-settings.md). That was in place before this bug was read.
For level 1, see [U6](U6-half-upgraded-cluster-keeps-old-bound.md).

**Test.** `TestNewSettingsOutlastACrashOfEveryNode`.
