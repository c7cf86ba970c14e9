# An answer has one owner

The messages of an answer belong to its caller alone. Its strings and payloads may share bytes that never change.

| What was shared or reused | Decision |
| --- | --- |
| The pools of answers | Deleted. The rules' garbage for an effect rose from 3 allocations and 1.4 KB to 26 and 3.7 KB. Throughput was not measured. |
| A wide task's last page | Kept, but encoded. Each reader decodes messages of its own. |
| Redaction in place | It copies the messages that differ. A whole clone was tried first, but would copy 16 MiB on a loop for each large answer. |
| A `Begin`'s claim, written to while it was judged; a task's deadline, shown as it was stored | Copied. Random requests found the second, by wiping a twin's answers. |
| Byte buffers, encoded calls, scratch operations, envelopes, packed tasks, the Go SDK's frames | Read, and kept. Each is freed by its one holder, or by a count of its readers. |

## The store, the sockets and the Go SDK

A model reviewed these by reading. It searched for pools, `unsafe` and reused slices, and found no wrong use.

| What is reused or shared | Its owner | Decision |
| --- | --- | --- |
| SDK: a caller's channel and scratch bytes | Four paths had to agree that each channel got one result. One more would have gone to another caller. | Deleted. An operation makes about four more allocations. |
| SDK: frames | The queue, under its lock, and then the one sender, which frees a frame after its write. | Kept |
| SDK: the received message | The one receiver. Decoding copies, and the SDK has no `unsafe`. | Kept |
| `duplex`: writers | One response, from a write to its flush. | Kept |
| Sockets: unsent bytes | The connection, under its lock. `flush` takes them away before it writes. | Kept |
| Sockets: space for reads | The holder of the set's lock, or one call of `readPiece`. A hand-over to a goroutine copies. The peers' receiver copies into a new body for each frame. | Kept |
| Sockets: the spare list of senders | Swapped under the set's lock. | Kept |
| Streams: a partial frame, a large answer | One receiver or sender, which frees it after the call that used it. | Kept |
| Store: history batches | One function, from `NewBatch` to its only `Commit`, as with Pebble's own batches. Arguments are copied. | Kept |
| Store: a change's records; a backup's page | One call. The file, the batch and `Encode` copy them. | Kept |
| Store: a scan's buffer | That scan. Visitors must copy, and the rules' test store wipes what it lends. `Get` returns new bytes. | Kept |
| Store: spare iterators | Taken and returned under a lock, and dropped at each change. Values are copied first. | Kept |
| Store: a transfer's piece, a salvage's blob values | One export or one salvage, which copies them out. | Kept |
| Log: the frame | The loop, then the one `Write` that is out, and the loop again after `Done`. | Kept |
| Log: pages for direct writes, recovery's segment | The one writer, and recovery, which copies the frames and standings that it keeps. | Kept |
| `unsafe` in the store and the sockets | System calls' arguments, alignment and the witness's mapped page. Neither makes a string with it. | Kept |

## Costs that multiply

One limit on the work of every command was considered. It would have to stop a command halfway, or refuse a `Finish` for good.
So only a turn has one, between its calls, and the other products were removed.

A request also read the payloads of every effect that it named ([RQ1](bugs/open/RQ1-requests-read-every-payload.md)). A chunk has one checksum, so a part of it cannot be read.

| Option | Verdict |
| --- | --- |
| Refuse a request that reads too much | A retry that inherits 10,000 large effects could never begin. |
| Cache the facts, and stop a command until they are read | A command cannot stop after its first write, and followers read them too. |
| Store a large chunk's facts again, without their payloads | Chosen. It applies past a task's first 4 MiB, so other tasks store and read what they did. |

That record is derived, is not logged, and may be absent. 0.7.0 skips it in scans and erases it with its task, going by its code, so it has no level.
Chunks that 0.7.0 saved have none, and are still read whole. Past 4 MiB, the read of a chunk costs one more seek.

Leads from reading, none of them shown: `feeOf` and `correctionSince` walk a history with no limit, and a group has no sum of costs as a turn has.
A group that met 32 effects of 100 large amendments each read under 320 MiB.
