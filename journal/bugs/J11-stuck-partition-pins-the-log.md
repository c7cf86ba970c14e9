# J11: A partition that cannot apply its log holds up erasure, and the log grows

Status: open.

The project's own journal or manual admitted this, and a model that read them listed it. A node's partitions share one log. One that has [lost every copy of a
record](J18-one-lost-record-stops-its-partition.md) applies nothing, and pins its segment and all later ones. Erased payloads of other partitions stay there past
`--erase-within`, and in time the disk would fill.

No fix was tried. [damage-log.md](../damage-log.md#not-done) suggests copying that group's entries forward.

[stuck_partition_holds_up_erasure.py](../../test/known/finds/admitted/stuck_partition_holds_up_erasure.py) shows it on real nodes. It passes if one node keeps its copy.
The full disk was not staged.
