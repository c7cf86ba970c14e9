# J15: One bad block in the upgrade from the first release sets a whole folder aside

Status: open.

Two independent checks, by models, met this. A table's first block holds the groups' marks, and format 1 has no second copy of them. One such node is rebuilt from its peers. With two the
partitions wait for `vouch`, and with three the operator must go back. Nothing was built.

The suggestion was to rebuild the marks from the log. But format 1's entries are commands, which cannot be passed over, so a mark must be exact, and the log gives only bounds for it. What is left to try is to
correct a single bit from the block's checksum. [damage-state.md](../damage-state.md#options) says why that was turned down for other blocks.

Shown on real nodes by [bad_blocks_stop_the_upgrade.py](../../test/known/finds/admitted/bad_blocks_stop_the_upgrade.py) with `--marks`. With the bit flipped on two nodes
nothing could be read. With it on one, all could.
