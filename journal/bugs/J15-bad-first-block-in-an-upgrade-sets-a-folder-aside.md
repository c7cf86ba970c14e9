# J15: One bad block in the upgrade from the first release sets a whole folder aside

Status: a limit, with a way out.

Two independent checks, by models, met this. A table's first block holds the groups' marks, and format 1 has no second copy of them. One such node is rebuilt from its peers. With two the
partitions wait for `vouch`, and with three the operator must go back.

The suggestion was to rebuild the marks from the log. But format 1's entries are commands, which cannot be passed over, so a mark must be exact, and the log gives only bounds for it.

Two other cures were built on real nodes, and thrown away.

| Cure | Result |
| --- | --- |
| Correct one bit of that block from its CRC-32C | The script below passes. But of 400,000 blocks of 8 KiB with a sector of garbage, 3 passed for one flipped bit, and no second checksum would catch them. A wrong mark or record would then be served, where today a single such node is safely rebuilt. |
| The same, but trust only the marks, and make a hole of the block's other records | The folder is still set aside. That block also holds the node's own records, which no peer has and format 1 stores once. |

**The way out** is now [salvage](../salvage.md), which needs no backup. It reads the folders that were set aside, and lost nothing in `TestReleasedFoldersThatStopTheUpgradeAreSalvaged`.
