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
