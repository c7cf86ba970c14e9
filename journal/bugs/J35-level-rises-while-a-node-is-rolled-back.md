# J35: The level can rise while a node is down to be rolled back

Status: open.

The project's own journal or manual admitted this, and a model that read them listed it. The manual says that the level stays while any member is down. But the
directory's leader keeps a node's word for [1.5 s](../facts.md#the-level). If an upgraded node dies and the last one is upgraded within that time, the level rises, and
the first cannot start on the old release. It says why, and its folder is unharmed.

No fix was tried. The leader could demand a word from each member that is later than the first word of the last one.

[level_rises_while_a_node_is_rolled_back.py](../../test/known/finds/admitted/level_rises_while_a_node_is_rolled_back.py) shows it on real nodes. It passes with 3 s
between the two.

It needs the last node to start within those 1.5 s, and passed once on a host that was very busy, probably for that reason.
