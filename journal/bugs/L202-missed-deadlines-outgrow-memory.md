# L202: missed deadlines outgrow memory

Status: fixed.

A model tester found it on real nodes. 300,000 tasks missed their deadline, and all three nodes passed `--memory`, again after a restart too.

**Cause.** The sweep made each idle task live, whatever memory was left. A start loaded all live tasks.

**Fix.** While one of a partition's nodes is short of memory, its sweep takes only tasks that are live already. Tasks that only wait are [shelved](../shelved-tasks.md), during a start too. In the tester's case all 300,000 are listed within 80 s, and no node passes 860 MiB. New tasks are shed for parts of that time.

**Test.** `TestAShortagePutsOffTheSweepOfIdleTasks`.
