# SP2: reading a token holds up Python's event loop

Status: open for one case, and otherwise fixed. The five cures in the table have failed.

At an idempotent provider, `grant.token` waits until its read is on record ([P1](../../unwanted-chores.md)). In a coroutine that stopped every other task of the loop
for one write, or for a whole outage. Setting `grant.charged` before the call did the same.

**Fix.** `await grant.read_token()` and `await grant.set_charged(amount)` suspend only their task. The plain forms still work, and give a `RuntimeWarning` when they hold up a loop.

**The bound.** On a loop, `grant.charged` stops waiting, and `grant.token` raises `Unavailable` with advice, after 1.25 s with no node in touch, or after 5 s otherwise. Further ones raise at once, until the ledger answers anything.
So an outage stops the loop once, and no longer for 30 s for each call. 1.25 s was chosen to outlast the pause of a second in A507 and A510, and to stay under this bug's own limit of 1.5 s.
At an idempotent or fencing provider the grant is sealed, and its claim is given back. Elsewhere the call may have gone, so a check decides. What the tool returns after catching the error is no receipt.

**Cost.** Such a tool's step fails in an outage that it used to wait out.
If only one partition is down, the others' answers end the refusals, so each call that it had granted can stop the loop for 5 s.

**What is left.** The first price of a call with a budget or an account still waits, if its provider needs no token. So does such a price in a batch (A609). Going on could pass the limit, and raising lost a call that was made (A601, A602).
The script below shows that with `--price`.

| Option | Why not |
| --- | --- |
| Record the read before an async tool starts | A tool that then waits, or refuses, and is killed would have its call made by the check. That is P1. |
| Suspend the task from within the property, with greenlets | Other tasks would run in the middle of a line such as `rooms[grant.token] = len(rooms)`, or while the tool holds a `threading.Lock`. |
| Raise, as TypeScript's `grant.token` does | Every async tool written for 0.6.0 at such a provider stops working. It was tried, since all 16 sample programs with async tools held. Then only 4,246 of 5,000 generated trips did, so it was taken back. That code was lost. |
| Unwind the tool after half a second, and run it again | It was built. Tasks of the first run went on beside the second, and a batch booked a seat twice (A501, A507). That is worse than a stopped loop. |
| Hand the token out, and hold the tool at its next `await` | A socket is written to before any `await`. A crash would then void a call that was made. |

**Test.** `test_the_event_loop_runs_on_while_a_tool_awaits_its_marks` lets each Mark go only from the tool's own loop. `test_held_loop.py` has the bound.
`test/finds/admitted/token_holds_up_the_loop.py` keeps its limit, and now accepts a refusal that leaves nothing open if the retry goes.
