# One call's trouble stays its own

In 0.9.0 calls shared an HTTP/2 connection, or an MCP session. When that ended, all were in doubt, and with `assume_done` they were lost.
Healthy servers end both. Of 100,000 mails from 100 agents to nginx 1.31 with its default limits, 1,514 never arrived. Now all arrive once.

## HTTP

| Option | Why not, or why |
| --- | --- |
| Keep HTTP/2, and count streams above a GOAWAY's last id as unsent | Go shows that only in the text of an error, or by resending. A silent connection would need pings too, and would still take every call until one failed. |
| A new connection for each call | It costs a TLS handshake each time. |
| **HTTP/1.1 with idle connections closed after 1.5 s** | A connection carries one call, and a server says with its answer that it will close. |

It costs a connection for each call in progress, and a server that speaks only HTTP/2 can no longer be called.
A request that crosses the close of an idle connection, as at a server's reload, has left and is still in doubt.

### A burst

HTTP/1.1 alone was not enough. With 400 agents nginx ran out of its 512 connections, answered 500, and 2,020 of 30,000 mails were assumed and lost. (0.9.0 lost 3,524 with 1,500 agents.)
So calls that may be assumed go 100 at a time, or as many as the API's `capacity`. Others are not bounded, since a check or a person finds them.

| Where a call waits | Why not, or why |
| --- | --- |
| For a connection, in the transport | Its start is on record by then, so a gateway's death would lose the whole queue. |
| Before its Begin, until it is answered | A hundred requests of tasks that wait for a check would stop all mail. |
| **Before its Begin, and it gives its place up if the ledger holds it for a second** | It then waits again just before the send, which is rare. |

## MCP

A session for each call would add two round trips, and lose what a server keeps for a session. So the session stays shared, with two defences.

1. The transport reads each answer before the MCP SDK does. A bad status, a page of HTML or half an event becomes an error of the transport's, for which the SDK fails only that request.
2. The transport keeps each call's response. If the session ends all the same, as when it expires, the call takes its answer from there. No DELETE is sent while calls are open, since a server would cut them off.

The first alone was not enough: a session also ends on a 404, or when its standing stream cannot be opened again.
The first sieve of events passed on data that was only white space, which the SDK could not decode. It ended the session, and the second defence saved the other calls.

## Room for answers

An answer's call has been made, so the answer waits for room and is not refused. One of unknown length could deadlock with others if it took room bit by bit, and would block them if it took 16 MiB at once.
So the first 32 KiB are free, the next step takes 1 MiB from one pool, and the last takes 16 MiB from another.

Much of the memory was the collector's. The gateway had set `GOGC` to 600 for its small heap, which also multiplied large bodies by seven. A ballast of 32 MiB gives a small heap the same slack.
