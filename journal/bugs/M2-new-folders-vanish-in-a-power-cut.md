# M2: new folders vanish in a power cut

Status: fixed.

An independent tester, a model, found it. Nodes were started on a folder two levels deep, and a backup was made to a new folder. After a power cut both were gone, and every slot was granted again.

A name lasts only once the folder that holds it is synced. A node synced the nearest parent, and a backup none. Package `durable` now makes every lasting file and folder outside a node's log and
state. `MakeDir` syncs all folders above, even if it made none, since a killed process or a person's `mkdir -p` may have. `WriteFile` syncs the bytes, renames, and syncs the folder.

That package's tests check the order of the syncs. `TestNoOtherPackageOfTheProductMakesLastingFilesByItself` fails on any call that goes round it. The cost is a few syncs at each start.
