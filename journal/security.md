# Who gets in, and how much they can take

Figures are from one shared Xeon VM, on loopback, with other jobs running.

## Two modes, not a matrix

TLS between nodes, TLS for clients and keys could each have been a flag. Seven of the eight mixes are
either useless or unsafe off loopback, so one flag, `--certs`, turns on all three, and without it the
node checks every address that it is given. It resolves no names for that check.

I expected TLS to cost enough that people would want it off. It did not show. Three nodes of one core
each, driven from a fourth core by 12 closed-loop streams of 128 tasks (begin, claim, commit), for 8 s:

| | effects/s, two runs | longest silence on a waiting stream |
| --- | --- | --- |
| keyless | 22,752 and 23,904 | 46 and 51 ms |
| TLS and keys | 22,992 and 23,392 | 49 and 50 ms |

Batches that large hide the cost of a record, and I did not check whether the generator was the limit.

## The first key

`init` must be authenticated, but keys live in the directory, which `init` creates. I considered three
ways and built only the last.

1. Whoever calls Init first gets the first key. A stranger can win that race.
2. A client certificate for operators. That is a second way to authenticate, it cannot be revoked, and
   the authority would sign more than nodes, so "signed" would stop meaning "a node".
3. The nodes' folder holds the hash of a first key, which counts as being in the directory until the
   directory has an entry of its own for it. Revoking writes that entry.

The hole in 3 is an emptied disk: the folder still vouches for the key, and the revocation is gone. So a
node without a directory takes the first key for Init and Status only. The key's name comes from its
hash, which gave a way back from losing every key for free: a new first key is simply another key.

## Namespaces and operators

If every operator administered the cluster, one team's on-call could vouch for a stale disk or make
itself a key to another team's tasks. Making `default` the privileged namespace has the same trap for
whoever uses it. So the cluster's operators have a namespace of their own, `*`, which has to be asked
for by name. Agents may not call SetProvider, because a late-call bound of zero turns "not found" into a
double booking. A keyless node makes no keys: any local user could have left one behind for the day
that the cluster is secured.

## Unknown keys

A key made a moment ago may be missing from a node's cache, and a stranger's guesses must not become
reads of the directory one for one. A token bucket would let the stranger spend the tokens, and a good
new key would then be called wrong. Instead all requests that wait share the next read, and reads are
100 ms apart. A stranger can delay a new key, or get it a retryable refusal, but never a wrong answer.

## A size limit does not bound memory

An empty finding is 2 bytes on the wire and well over 100 decoded, so requests are walked, and their
parts counted, before they are decoded. At first I walked only large messages and let malformed ones
through to the decoder. Forty seconds of fuzzing found nothing wrong, because it compared only counts.
Reading the generated decoder did: it checks a map key's length against the whole message instead of its
entry, so every entry can copy all that follows. **56,693 bytes became 272 MB.** Now every message is
walked, malformed ones are refused, and the fuzzer compares sizes too.

`BenchmarkDecode`, a batch of 256 claims, ns a claim over three runs:

| | ns |
| --- | --- |
| Reflection | 1,109 to 1,219 |
| Generated, copying every field (used) | 672 to 775 |
| Generated, pointing into one copy of the message | 529 to 558 |
| The walk, on top | 243 to 249 |

Pointing into the message saves about 150 ns, but one parked claim would keep its whole batch alive,
outside every quota. `BenchmarkExchange` puts all of the server, plus the client's HTTP/2, at 3.6 to
3.9 µs of CPU a claim in batches of 256, 9.3 to 9.5 µs in batches of 16, and 66 to 76 µs alone. The size of
batches matters far more than the decoder.

## Clients that misbehave

The stream's reader never waits for its writer. Pausing it is the usual back-pressure, but it would put
renewals behind whatever the client has not read, and move the backlog into HTTP/2's buffers, which
nothing counts. Operations are refused one by one instead, new work first.

Each row is 12 s against one node of three, all on four cores, while another client renewed a lease
every 50 ms through the same node. One run each, except the last.

| load | peak memory of that node | slowest renewal |
| --- | --- | --- |
| 64 streams send 765,000 Begins that wait for one step | 329 MiB | 33 ms |
| 64 clients send Settles of 60,000 empty findings | 162 MiB | 33 ms |
| 256 connections send 11 MB of a 12 MB body, and stop | 622 MiB | 438 ms |
| 64 streams each ask for 1,000 results of 900 KB a second, and read none | 1,906 MiB | 7.7 s |

The last row is a miss. Results past the quota were dropped, but only after the node had built them. So
a stream that has had a result dropped now gets no new work until it reads. The test for that found
another mistake: refusals shared the results' quota, so a few large results left no room for a refusal,
and that ended a healthy stream. They have their own now.

It was not enough. Three more runs peaked at 2,218, 957 and 1,400 MiB, and renewals were slow or came back
unreached. A heap profile put 65% of the live memory in frames read from peers: the answers to
operations that had been forwarded before the first result was dropped. Nothing bounded the bytes of
those answers, and they share a connection with Raft. Since 36367fa a node sends each peer at most 64 MiB a second
of large answers, and `unavailable` past that. This attack was not run again afterwards.
