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
the check charges. So both SDKs seal and decline as soon as the call's context ends. A worker that is killed or fenced while it
waits is still followed by a repeat, since only the ledger could know better.

## Knowing the provider's kind

At a lookup provider a call may go without its token, so declining every unread claim would book twice. Go's ready checks
reach the SDK as plain functions. Making `Provider.Check` an interface would have broken every hand-written check, and a flag
alone is not a safe default. The SDK therefore recognizes the two ready checks by their code pointer, in one tested package, and
`NeedsToken` covers the rest. TypeScript uses a `WeakMap`.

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

`BenchmarkStep/stream/2048`, with the client on 2 cores of a shared machine at a load of about 35, in 16 runs of each build in
the order new, old, old, new. Client CPU for a write had a median of 11.8 µs before (11.0 to 13.3) and 11.9 µs after (10.3 to
14.2), with 58 allocations a step in both. Five earlier pairs, with the new build always second, had it 1% to 6% higher. The
benchmark's provider does not need the token; one that does adds a `context.AfterFunc` to each call.
