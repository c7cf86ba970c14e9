# FC8: Running attempts wait long on a full node of 256 MiB

Status: open.

An independent review (a model) found it in d979f05. A quarter of the claims still waited after 15 s, and a turn could take 150 s to come. It was narrowed in [encoded-calls.md](../encoded-calls.md).
In `go run ./bench/stalls full` every attempt finishes, within the memory, but that case allows 15 s.

A small node now stops taking attempts sooner: it is short once fewer than 88 MiB of its heap are free. These runs had three nodes and the load on four cores of a busy host, whose speed varied by a factor of two.

| Build | Attempts let in | Finished in, s |
| --- | --: | --- |
| With cgo, before | 54,000 | 25 |
| With cgo, after | 37,000 to 38,000 | 12 to 16 |
| Without cgo, as released, after | 53,000 to 61,000 | 23 to 47 |

Without cgo the store's cache lies in the heap. It is empty while attempts are let in, and then takes the room that their claims need. Setting its share aside from the start was not tried: once the cache is full it
would count twice, and the node would shed new tasks for good. The governor would have to know the cache's size. Four checkpoints a second while memory is short gave 25 and 33 s against 31 and 47, which is within the noise.

[full_small_node_drains_slowly.py](../../test/known/finds/admitted/full_small_node_drains_slowly.py) runs that case without cgo.
