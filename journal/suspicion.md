# How soon to suspect a leader

## The problem

A leader that froze or lost power stopped its tasks for about 450 ms, and that set p99.9 after a silent rack. Two timers made the
figure: followers campaigned after 400 ms, and the SDKs left a node after 300 ms. Shortening either alone gains little.

We had hoped to make a change of leader so cheap that a wrong guess would not matter. It is not. The new leader gives every lease a
full term and holds chores back for 2 s, and a deposed one that had proposals out folds its log again. None of that changed, so wrong
guesses must be rare, and one must not lead to the next.

## What was built

- A ping goes out after eight of the link's usual gaps, from 20 to 100 ms. So a link pays in proportion to what it carries.
- It is waited for three times the worst recent delay. The node's own lateness counts too: that gives a hundred samples a second,
  and shows a busy machine before any link does.
- A suspicion only starts a pre-vote, so a majority must share it.
- After a false alarm the peer is given no leaderships until its stutters have stopped.
- Nodes tell their streams of a member that has been *replaced*. The client then waits an eighth of its usual time for that member.

## How soon

@FIGURES@

## Telling the clients

Only the last was built.

| Design | Why not |
| --- | --- |
| A shorter limit of silence in the SDKs | A parked call hears only a heartbeat every 100 ms. Quicker ones would cost each of thousands of streams. |
| The SDK asks another node after 40 ms of silence, or sends a second copy | The same: every parked call would ask. |
| A node reports whom it suspects | One that is cut off suspects all the healthy nodes, and would send their clients away. |
| **A node reports a suspect once another leads in its place** | |

## Wrong guesses

**That the election itself needed nothing.** The two followers suspect a few milliseconds apart, and Raft ignores a pre-vote that
comes before the second has. A replica now keeps that request. In groups of five, when the first in turn lacked an entry, the other three
campaigned at once and split the vote; they now step in 20 ms apart. Each wait for a tick cost 10 ms, so two of those went as well.

**That a false alarm should lengthen the wait.** Then a leader that stutters is suspected once, returns after 2 s, and is waited for from
then on. Instead its stutters stay out of the history, and prolong its probation.

## What is left

- A leader that already stutters in its first 15 s is never trusted, and so never replaced.
- Only a member's neighbours report it. In a large cluster, a client with no stream to one of them waits 300 ms, as do unary calls.
- A leader that is cut off from its peers still answers its clients' heartbeats, and steps down only after 500 ms.
- Each report is one message to every stream of a node. That was not measured with thousands of streams.
