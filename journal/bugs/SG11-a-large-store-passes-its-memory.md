# SG11: a node with a large store passes `--memory`

Status: fixed.

A node with 100 million tasks took 1,107 MiB under `--memory 1GiB`. It was built with cgo, as `go build` does by default and the release's archives are not.
Pebble's cache then lies in C's heap. Its lookups turned the cache over from many threads, and glibc kept the freed blocks in an arena for each.

**Fix.** The process has one arena. [large-store.md](../large-store.md#memory) has the figures.

Test: `TestNoThreadHasAnArenaOfItsOwn`.
