# One limit of memory

## The problem

A node read no container's limit, and shed nothing as it filled: 874,000 claims in doubt took 4.9 GB. Its ballast counted against
`GOMEMLIMIT`, and the 4 GiB of addresses that it marked for huge pages killed it under `ulimit -v 4000000`.

## What was built

`--memory` is divided between the store's cache and Go's soft limit. The ballast is gone, since the collector's percentage, which was
steered already, can allow the same garbage. A soft limit alone only makes a full node collect without pause ([heap.md](heap.md)), so new tasks are shed once
65% of the heap is live. Followers hold live tasks too, so a node tells its peers, and their leaders shed for it. The price is that one node with too little
memory stops new tasks in all its partitions. The alternative was that it dies, and then dies again while loading.

Single runs on a busy machine, with a limit of 768 MiB:

| | The most resident, MiB | |
| --- | --: | --- |
| `wayfarer-peak.json`, cut to 130 s, with its burst | 689 | 6,100 effects/s and 41,600 live attempts; a clean audit |
| 874,000 claims that stay in doubt | 618 | It took 97,500, and shed the rest |
| 1,000 callers with payloads of 1 MiB | 688 | |

## Huge pages

| Way | Result |
| --- | --- |
| Follow the heap as it grows, and collapse its new pages (11d4cec) | It reserves nothing. But with large payloads it took 1.66 s of CPU in 3 s, and kept the goroutine that steers the collector from running. The heap reached 4.9 GB. |
| Mark the heap's budget beforehand, up to 4 GiB, and touch none of it | Chosen. The addresses now follow from the limit, which allows for `ulimit -v`. |

## Connections

Fixed caps of 4,096 connections and 2,048 streams left 905 of 5,000 keep-alive clients unserved, and health checks with them. The caps now
follow from the memory, and a new connection closes the longest idle one: 15,000 clients were all served by a node that had files for 14,880.

An idle stream had three goroutines, a timer and 64 KiB of buffers. It now has one goroutine. With TLS it still takes about 40 KiB
(`-bench IdleStream`), of which 16 are its stack and 8 the buffers of net/http. Leaving net/http's goroutine after the upgrade might save a quarter, and was not tried.

## In a container

A full node can pass its limit by a tenth, and the default limit was the container's own. The chart could have passed a lower `--memory`, but Docker and systemd
have the same fault. So the default itself is now four fifths of the container's limit. No container was at hand, so only the arithmetic is tested.

The image has no cgo, and Pebble's cache then lies in Go's heap. It was taken off the heap's budget and also counted as live there, so such a node shed work early.
