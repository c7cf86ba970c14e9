# The gateway

## The problem

Of 14 public reports of duplicated or lost effects, 13 were not about money. A newcomer's support agent needed 23 concepts and 40 lines of plumbing.
Java needed a client of its own and a Python process for its checks, and an agent whose code cannot change could use only MCP over standard input.
A first try at a gateway, of 23 lines, protected one endpoint. It could not tell a retry from a rightful second refund, so an order got one refund for ever.

The agent may change only its base URL. It never says that a run begins or ends, and any gateway may get its next request, or die.

## How an attempt begins and ends

| Option | An attempt is | Why not |
| --- | --- | --- |
| A | A whole job, which the gateway holds open | Somebody must renew its lease, so the gateway has state, and two gateways would fence each other. Nothing says when it has finished. |
| B | A whole job, with an attempt's id in a header that the agent passes on | The agent has ledger code again. |
| C | One request, under a random step. This was the first try. | A retry inherits nothing. A call that was found waits two leases before another step may adopt it, and its step stays listed as dead for good. |
| D | One request, in one step for each kind that never finishes. This is the MCP proxy's. | A task's requests of one kind go one at a time, and each inherits all the earlier ones. The drift guard wants each further subject confirmed, which a model can do and a program cannot. It takes three writes, and so does a repeat. |
| **E** | **One request, in a step of one call that is named for its slot** | Chosen. |

Only E was built. The others were reasoned, from the protocol and from the two programs that exist.

With E a first request takes two writes, and a repeat two reads. The step's name is the kind and the subject, and for a refund also its key. It leaves out the span, so a retry
that moves the dates meets the first booking. What is given up is the drift guard across subjects: a retry that respells its subject books again. So the subject must be an id, and the file must state one.
There is no default, since "one for each task" would silently answer an identical second refund with the first one's receipt.

**Two requests at once.** Those for one slot meet in one step. The second waits at the ledger as BUSY, and then reads the first's result, so nobody is fenced and the gateways need not know of each other.
Takeover would be quicker after a death, but would put a healthy call in doubt whenever a queue delivers twice. Requests for other subjects are other steps, and go side by side.

**A retry after a death** inherits the first call. It keeps that effect and finishes the step *before* it looks at what it was asked. So the record is the same whether or not the first gateway lived,
and a reworded retry leaves no step listed. Only then is the request compared, by the gateway, and answered as `repeated`, `kept` or `differs`.

**The step's result is only the token.** The first plan stored the answer there too. That doubles the bytes, and freezes "pending". A repeat now reads the claim by its token, which costs the same in a task of any size.
Comparing in the gateway also works on a cluster below level 7, whose finished steps compare nothing.

**An agent that hangs up** stops its request only until the call is sent. After that the gateway sees it through.

## What it refuses, where it could have guessed

| Case | Could be | So |
| --- | --- | --- |
| Another request for a filled slot | A reworded retry, or a second request | 409, with what stands and the field to change. `keep` is the owner's word that there is no second. |
| The same request after a cancel | A late retry, or a new wish | 409, with a token that only a caller who has read it can send back |
| An unknown header on a route with a check | Noise, or the choice of an account | 400. A search in the wrong account misses, and the call is then made twice. |
| An unlisted POST | A search, or an effect | 403 |
| A time with no zone | Any of 24 | 400 |

Statuses have defaults, unlike in MCP, since HTTP defines them and each request is sent once. 408 and 409 are left in doubt.

## A search by a unique field

A void claim is searched for 17 more times. Its retry has the same invoice number, so that search would find the *retry's* effect, call it a stray and have it cancelled.
A hit therefore counts only if no other claim of the task would make the same search. The claims are read after the search, so a retry whose call has landed is among them.

## MCP over HTTP

A proxy's session remembers what its model has seen. Keeping that in a gateway needs sticky routing, and is lost at each death.
But the proxy already works for hosts that start one for each call, with tokens that come from the ledger's record. So each HTTP request gets a new proxy, and only the link to the server is shared.
The price is that a model confirms even its own changes, and that a turn's calls are not put in order.

The two front ends share `rules`: templates, the mapping of a call to an effect, the reading of answers, and checks. They do not share the taking of a call through the ledger, which is D in one and E in the other.

## Wrong guesses

A reading of the first version found two wrong answers. Each now has a test.

- The ledger folds the case of a subject. So under `keep` a request for `re_aB` got the answer of `re_Ab`, and was never sent. The gateway now compares the values as they came, and refuses.
- A file that gains a check would have checked calls that went with no token. A repeat under a key that the first send lacked makes a second effect. A claim now stores where its token went.

A tester, a model with only the manual, protected a library's API with its first file. It found that a cancel could not read its task from its own path, and that a route with no check waited 20 s for one.

A second tester found four more, [TG1](bugs/TG1-a-cancel-for-another-account.md) to [TG4](bugs/TG4-a-cancel-of-a-found-call.md). Three had one cause: a check or a cancel could meet a record that was not its call's.

The test with kills first struck at random times, and in one run of CI no kill met a call. A proxy now holds a call while its gateway is killed.

## Speed

`bench/gateway` makes the same effects through the Go SDK and through a gateway on two cores, and checks the API's books. The [manual](../docs/gateway.md#speed) has the medians of a quiet machine.
The first runs were on one that others loaded, where single runs differ by more than the gateway costs. Its CPU time was steadier:

| Body, and effects a second | µs an effect, first version | Decoding only the fields that the route touches |
| --- | --- | --- |
| 200 bytes, 3,000 | 348, 356 | 366, 365, 335 |
| 200 bytes, 300 | 1,322, 1,311 | 1,244, 1,322, 1,111 |
| 16 KB of text, 3,000 | | 395, 375, 366 |
| 16 KB of small fields, 300 | 2,033, 1,900 | 1,033, 1,100, 1,166 |
| 256 KB of text, 50 | 3,200, 4,000 | 3,933, 4,000, 2,866 |
| 256 KB of small fields, 50 | 12,466, 12,533 | 3,800, 3,700, 3,400 |

That was the only change. It cut what 256 KB of small fields add to the median from 8 ms to 2. The two versions ran an hour apart, and not in turn.

The aim was under 1 ms added. On the quiet machine that holds at 300 a second, up to 16 KB. At 3,000 a second the gateway's two cores are 60% busy, and it adds 1.0 ms, or 5.3 with 16 KB.
256 KB of text took 6.9 ms of CPU there, against 3.5 for small fields. That load came just after the heaviest, and is not traced. In one profile of large bodies, 30% of the CPU went to page faults, 13% to checking the JSON, and 12% to decoding the ledger's answers.

| What is left | Size | Evidence |
| --- | --- | --- |
| One more HTTP exchange, and reading the request | 0.35 ms of CPU, with the two writes that the SDK makes too | The CPU at 3,000 a second |
| Waking idle threads | About 0.9 ms of CPU at 300 a second | The same request costs 3.5 times as much when it comes alone. That is inferred, and was not profiled. |
| A large body is received, checked, and copied twice | About 10 µs for each KB | 256 KB against 200 bytes |

Next: reuse the buffers of large bodies, and profile the idle case. A send through `net/http` passes through two more goroutines, which a gateway could do without.

## Faults

The support agent ran from Python, Java and curl through 80 kills of agents, 80 of gateways and 40 of nodes, once. Each of 1,093 orders had one refund, ticket and sandbox, no second mail, and nothing left for a person.
Of 44 mails that were assumed, 13 never arrived. The test drops half of the calls that it holds, so that share says nothing of a real fleet.

`wayfarer run workloads/gateway-rack-loss.json` killed a node and a gateway at 1,500 effects a second. The audit of 99,727 effects was clean. The calls that the dead gateway had out waited about 6 s, for its lease and a check.
With `--unprotected` the same stubs book twice.
