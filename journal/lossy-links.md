# A site that loses packets

## The problem

When one of [three sites](sites.md) lost 15% of its packets, steps in the healthy ones took up to 14 s. TCP then carries a few packets in a round trip. That is enough for heartbeats, so the site kept its leaders, and far too
little for their entries.

## How to notice

| Signal | |
| --- | --- |
| Commits are slow | So they are behind a large transfer, a slow disk or an overload, where an election does harm. The existing rule therefore waits 4 s with no progress at all. |
| Pings are late | They are late on a busy machine too. |
| **The kernel's count of packets sent again** | It means loss and nothing else, once duplicates are taken off. |

It is read only for [far peers](far-links.md). Each loss adds to a sum, and each packet takes a share off it, so a busy link is judged quickly and an idle one slowly. Both ends tell each other their verdicts.

## What to do

A leader could hand over, but that needs its log to cross the lossy link first. Instead the healthy nodes treat the link as cut, and all that exists for cuts does the rest: the election, the relays, and the word to clients.

A node shuns a link only while each of its groups has a majority over clean ones. So the lossy site shuns nobody, nobody does if all links are lossy, and the lossy site is taken back when another is lost.
A majority may also be up and useless, as when a disk must be vouched for. So a node stops shunning if a group has had no leader for 3 s.

The first version then stopped for 30 s. With five replicas, the simulator showed the first node to notice giving up before the last had noticed, and the leaders going back to the lossy site. The pause now begins at 3 s, and a lossy
peer is handed no leadership.

A worker's own connection to the lossy site answers just often enough not to count as silent. So an SDK closes a link when another site reports that its node has been replaced.

## Results

With cubic, at 1,500 steps a second or more. Cells give the longest step of the healthy sites, in ms. None of their attempts was fenced, even on leases of 0.6 s.

| | Leaders | Lossy site | Longest step |
| --- | --- | --- | --- |
| Before | Everywhere | c, 15% | 13,653 |
| Shunning | In a | a, 15% | 1,641 |
| | In a | b, 15% | 969 |
| And SDKs close the link | In a | a, 15% | 1,511; 1,555; 1,360 |
| | In a | c, 15% | 461 |
| | Everywhere | c, 15% | 1,186 |
| | In a | a, 5% | 5,227, with a median of 3,778 in c |
| And a second, slower sum | In a | a, 5% | 3,927, with a median of 556 |

With one sum, which bore 7%, a loss of 5% was worse than one of 15%. Lowering its share to 4% would raise false alarms at 3%, so the second sum needs more evidence. A loss of 3% on all links caused no election in either run.

The lossy site's own workers pay. All their requests now cross its links, and in one of seven phases at 15% they lost all their leases of 2 s, and in another 12 of 20. Before, they lost only those of 0.6 s.
