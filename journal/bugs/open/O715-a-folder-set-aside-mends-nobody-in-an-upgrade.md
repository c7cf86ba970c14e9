# O715: a folder that is set aside mends nobody in an upgrade

Status: open. No fix has been tried.

A model tester found it, as a case that J16's fix leaves. Before the upgrade from 0.1.0, one node has a bad first block of keys, and the other two have lost the same later block. The partition stops, though each record has a good copy. No answer is wrong, and [`salvage`](../../../docs/recovery.md#salvage) finds every task.

**Cause.** The first block holds the marks that say how far each group's state had come, and format 1 has no parity. That node sets its whole state aside, and only an open store mends others.

A fix would have to mend from records of unknown age, which only `salvage` does today.

**Test.** `test/finds/operator/set_aside_folder_mends_nobody_in_an_upgrade.py`. J16's own script meets this by chance, in 2 of 7 runs, since one of its flips lies at the edge of the first block.
