# Calls that were never sent, in Go, TypeScript and the proxy

## The problem

A tool that refused before sending was put in doubt, and an idempotent provider's check then made the refused charge. An SDK
can tell that nothing was sent if the tool never read its token. Go's `Grant.Token` was a field, and TypeScript's
`call(args, { token })` reads before the tool's first line, so neither could see the read. With the seal taken out of the
Go SDK again, three of the seven `unsent` scenarios fail.

## Seeing the read

I reasoned through these and built only the chosen ones.

| Language | Option | Verdict |
| --- | --- | --- |
| Go | Keep the field, empty at idempotent providers | Old code would send calls with no key. |
| Go | `Token() string`, which panics once sealed | A goroutine that outlives its `Call` would kill the process. And `fmt.Sprint(g.Token)` still compiles, giving every call one key. |
| Go | `ReadToken() (string, error)` | Chosen. Every old use is a compile error. It costs three lines a tool. |
| TypeScript | Make `token` a function | Plain JavaScript would send its source text as every call's key. |
| TypeScript | Add `readToken()`; `token` throws everywhere | Breaks programs that gain nothing. At a fencing provider a hidden read only costs a check. |
| TypeScript | Add `readToken()`; `token` throws at idempotent providers | Chosen. The first call fails, is declined, and names the fix. |

Declining when the tool returns was not enough. A tool that waits for approval and ignores its context outlasts the lease, and
the check charges. So both SDKs seal and decline once the call's context ends.

## A worker that dies while its tool waits

The first row below has since replaced the timers: see [P1](bugs/P1-check-sends-a-call-after-a-deadline.md). This section and "Cost" are from before that.

Only the ledger outlives it, so a token that stays unread is marked there, and a later read is a write.

| Option | Verdict |
| --- | --- |
| Claim as unread, and write every read | No window at all, but a fourth write for every effect. Not built. |
| Go: a timer for each call | Not built. The `context.AfterFunc` that it would have joined already cost 5 allocations a step. |
| Go: one list for the client, swept every 20 ms while it is not empty | Chosen. It also replaced that `AfterFunc`, so a prompt call costs one append. The window is 20 to 40 ms. |
| TypeScript: block in `readToken()` with `Atomics.wait` | Keeps it synchronous, but an outage would freeze the whole process for a lease. Not built. |
| TypeScript: return a promise | In plain JavaScript a forgotten `await` gives every call the key `[object Promise]`. |
| TypeScript: return a thenable that reads when awaited, and throws when made text | Chosen. The mistake is declined, and names the fix. |

TypeScript marks nothing at a provider that it knows to be fencing. That check makes no call, and `grant.token` could not wait for the write.

I broke the Go SDK in five ways, to see that the scenarios can fail. No mark of unread failed two, no mark of read two, ignoring the
cluster's age one, never reporting a stamp in the future one, and claims that were neither strict nor stamped five.

## Knowing the provider's kind

At a lookup provider a call may go without its token, so declining every unread claim would book twice. Go's ready checks
reach the SDK as plain functions. Making `Provider.Check` an interface would have broken every hand-written check, and a flag
alone is not a safe default. The SDK therefore recognizes the two ready checks by their code pointer, in one tested package, and
`NeedsToken` covers the rest. TypeScript uses a `WeakMap`. `SetProvider` passes the answer to the ledger, which returns it with each grant.

The same recognition decides what a check is shown of a wrong clock. A ready one gets the true stamp and the age. One written by hand may
compare the stamp with its own clock, so it gets an earlier stamp. Doing that for all would have been simpler, but a lookup that searches
around the stamp would then miss, and free a slot.

## Sending once

`TestALostReplyIsNotSentAgain` shows net/http sending a keyed POST twice. Clearing `GetBody` stops that for a request with a
body. One without a body can always be replayed, on a reused connection or over HTTP/2, so it gets a new HTTP/1.1 connection. The
price is that a request which meets a connection just as the server closes it is now a doubt, where net/http would have resent it.

With one send, the proxy takes a refused connection, a 429, a 401 and a 404 for its session as proof that no tool ran. A 502 is
not. Nor is a question to the user that carries state, since the tool may have acted before it asked. I expected the decline to be
all that a 401 needed, but the MCP library ends the session on it, and the proxy exited before the agent heard the answer. It now
answers first.

Refusing `"code": -32602` in a configuration would have stopped files that are mostly right. The proxy reads the message instead,
and a message that it does not know is left to the check.

## Cost

`BenchmarkStep/stream/2048`, with the client on 2 cores of a shared machine at a load of 20 to 35, in 8 runs of each build in
mirrored order. "Before" has the seal, but no marks, stamps or strict claims.

| Provider | Build | Client CPU for a write: median, range | Allocations a step |
| --- | --- | --- | --: |
| Does not need the token | Before | 13.8 µs, 12.4 to 15.3 | 58 |
| | After | 14.1 µs, 12.2 to 14.9 | 58 |
| Needs it, and the call reads it | Before | 14.6 µs, 13.3 to 16.5 | 63 |
| | After | 14.4 µs, 12.2 to 16.0 | 58 |

The seal itself had been measured in the same way: 11.8 µs without it and 11.9 µs with it, in 16 runs of each.
