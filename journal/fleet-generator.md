# A generator that stays out of its own figures

The wait that matters most is new work's p99 in the 30 s after a rack's loss, with 2,000 workers. All of them run in one process, and a wait
counts from when the work was due. So each stall of that process counts against the ledger. An earlier prototype found that the generator's
own p99 was 103 ms, and 22 with only its handshakes left unbounded, against 4 to 16 once both were dealt with. Its cure took 22 GB.
To subtract the generator's share from each wait was never an option, since that would also hide the queue behind a slow answer.

All runs below are on a virtual machine of 32 cores that other jobs kept at a load of 50 to 200. Each is a single run.

| Generator | Its p99 lateness, ms | p99.9 | Memory |
| --- | --- | --- | --- |
| As it was, on `fleet-rack-loss.json` for 75 s. One collection of 480 ms fell in the window. | 85 | 559 | 6.0 GiB |
| All of the changes below, on `fleet-secure.json` for 55 s | 2.6 | 11 | 7.1 GiB |
| The same, at busier times | 4 to 8 | 11 to 28 | 7.0 to 7.5 GiB |

The changes were made together, so their own gains are not known.

- **Collections.** The runtime's are off. The generator collects once before the measurement, and then when 6 GiB have been allocated. The fleet
  makes about 80 MB of garbage a second, so that lasts for both windows with little to spare: a full run had none in them. The report lists every collection.
- **Touched memory.** The room is filled before each collection, since the runtime gives back pages that were not in use at one. The first fill took 20 s
  of CPU here. A later one, begun 5 s ahead on one thread, ran into the measurement. It now begins 8 s ahead, on several.
- **Handshakes.** Three compute at once. The first version had one queue, so a thousand hellos would all go before any handshake could end. A
  plain test of 500 new clients showed that shape: the median connected after 450 ms, and the last after 454. Hellos now queue one at a time.
  That queue was in the dial, until the SDK began to try another node when a dial took 10 ms. Then 2,000 workers of one generator made 240 dials a second, of which 30 lasted, and had not all connected after 30 s.
  The queue is now at the hello's write, so computing a hello is no longer bounded. Here, 3,000 workers of one process now connect to nine nodes in 4 s, where they took 16 and 25.
- **Cores.** The generator uses a frozen node's, from a second after the pause.
- **Chore workers.** With `chore_workers` every worker parks polls, as in production. One separate client had hidden that cost.

Lateness is measured on the starts of trips. That shows a full run queue or a collection, but not an answer that lies unread in a socket.

A short run first ended its pause as its load ended. The steps that were still under way then met the node's return, and 82% of the slowest 1% "after the loss"
came from that. The list of the slowest seconds showed it.
