# The path of a write

## Where the time goes

A throwaway build stamped each Commit of the fleet at its client and at every stage on its leader. Variants took turns by the second within one run,
with no collections, on a quiet virtual machine (AMD EPYC, Linux 6.18) and its disk. Three nodes had two cores each. These are mean ms.

| Stage | 0.8.0's design, a node down | Rounds that wait only for the log |
| --- | --: | --: |
| Sent, until read | 0.61 | 0.26 |
| The shard's inbox | 0.27 | 0.26 |
| Waiting for a round | 0.91 | 0.76 |
| The leader's sync, and the one before | 0.96 | 0.94 |
| The follower, beyond that | 1.05 | 1.14 |
| The outbox, and the client | 0.63 | 0.58 |
| **In all** | **4.43** | **3.94** |

The floor's write takes 0.6 ms on that machine.
