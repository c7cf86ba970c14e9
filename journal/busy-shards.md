# Telling a busy shard from a lost one

## The problem

Raft's heartbeats leave from the loop that also serves requests. A shard that is held up for 400 ms therefore looks dead, and an
election moves its work to another node and adds to it. A node's control loop runs no request, so it can speak for its shards. The
question was what it should say.

## The options

1. **Nothing.** A late heartbeat is a lost leader.
2. **Wait for any node that answers pings.** This needs no new message.
3. **Wait for a node that says that a shard is held up.** It says so once a pass has lasted 100 ms, and every 50 ms after that. Its
   word holds for 200 ms.

The second and third wait at most 1.5 s. They differ only in what `Host.Busy` returns, so I ran all three with that line changed: three
nodes in the simulator, 100 seeds each, in virtual time. The scenarios are in `internal/rigs/sim/busy_test.go`.

| Time until a new leader serves, ms | Nothing | Answers pings | Says that it is busy |
| --- | --- | --- | --- |
| The leader's shards stall for 600 ms | An election | None | None |
| Nobody hears the leader | 316 to 417 | 320 to 417 | 316 to 417 |
| The leader hears nobody | 617 to 718 | 1,769 to 1,866 | 617 to 718 |
| It is back at once, on an empty disk | 319 to 419 | 1,470 to 1,570 | 319 to 419 |
| It has stepped down, with a hung disk | 317 to 410 | 1,465 to 1,562 | 317 to 410 |
| It is busy, and then loses its power | Replaced already | 327 to 387 | 216 to 276 |

The second was the plan. But a node that answers pings may well have stopped leading, and each such case would need a message of its
own, which a deaf leader or a node with no replica does not know to send. With the third, no failover changes unless a shard really is held up.

## The leader's side

A leader counts a late follower towards its majority on the same word. That was not enough: the library has its own check, every seven
ticks, and deposed the leader within a stall of 1 s. Making up answers to heartbeats would pass that check, but each also sends the
follower an append. So a leader whose majority depends on a busy follower sends heartbeats without ticking. Reads and commits still
need real answers, so none of this bears on safety.

## The price

- A shard that is stuck for good keeps its tasks waiting 1.5 s, not 0.4. I chose that figure to cover a stall of a second, and to stay under the 2 s
  after which a leader that commits nothing sends its callers away. I tried no other.
- The word covers the whole node. While one shard is held up, a leader on another that steps down is also replaced late.
