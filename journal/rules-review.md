# A review of the seven rules in Go, TypeScript and MCP

The generated trips and nearly all of the failing programs use Python. I had written none of this code. I read the rules in the ledger, both SDKs, the
Vercel adapter and the proxy, guessed where money could go wrong, and wrote each guess as a test against a real cluster with mock providers. Each
fault in the table was seen to fail before it was mended.

| Where | Do | Got | Mended by |
| --- | --- | --- | --- |
| Ledger | A retry looks up what stands, and names its own swap or replacement as the base. The request is sent twice. | The first copy was handed the effect. The second swapped or replaced it. | The repeat is remembered by its claim id, as that of an amendment was. |
| TypeScript | A replacement is refused, the cause goes, and a copy of the request comes late. | The old room was cancelled, and the step finished with none. | An adoption with a higher `seq`, as in Go. Python had the same gap, and got the same fix. |
| Go | The same, refused by the gate. | The old room was cancelled. Go looked for its token with a dry claim, which the gate refused too. | It reads what stands. |
| Go | A model's booking fails, the run pauses, and the resumed attempt apologises. | The step finished. | The view carries the failures. |
| Go | A turn extends a stay that ends meanwhile, and pays. | The card was charged. | A disputed effect stops the turn. |
| Vercel | A booking and its charge both need approval, and only the charge's is answered. | The card was charged with no room. | All of a turn's answers must be in the last message. |
| Vercel | A turn has a denied booking, and a priced charge that replaces. | The dry run took the charge for a repeat, so it went, and was made anew. | The adapter's author mended it in the same minutes. |
| Proxy | A host sends a refused dearer booking, waits for the answer, and sends its price. | 900 was charged for a room of 420. | A confirmation; see below. |
| Proxy | One session cancels and reopens the step. A late retry comes. | The cancelled stay was booked again. | A confirmation. |
| Proxy | Another session changes hotels, and a restarted proxy pays. | 300 was charged for a room of 900. | A confirmation. |
| Proxy | Two bookings overlap in time, someone cancels one, and the model pays for both. | Both were charged. | The ledger joins the two views. |
| Proxy | An SDK adds a second charge as an amendment, the proxy refunds a part, and then cancels. | "Cancelled.", with the second charge left. | The cancel reads the request of every part. |

## Choices

**A host that sends calls one by one.** The proxy's author had rejected refusing the next call after any failure, since most models have read the failure.
A time limit would guess at hosts and at models. I narrowed the refusal to a new call that `needs` what failed, and only until that slot is obtained. It
costs a model that pays for what stands one more call. A replay is never refused, because the test comes after the grant.

**A token, and not "refuse once".** Some hosts start a proxy for each call, and would never get past a refusal that rests on memory. Any loop that
retries on errors would get past it at once. So all three confirmations use `despite`, with a token from the ledger's record.

**Joining views.** Keeping one of two overlapping views refuses a model over its own booking. A fresh view after the last call would hide what others did
meanwhile. Views are opaque to clients, so the ledger joins them.

**Late copies of a replacement.** The ledger could refuse the `seq` of a request that it has refused. But a request that is resent after a lost answer has that `seq` too,
and one that was refused only for now must be able to pass. Only the SDK knows that it has given up.

**A wrong first fix.** I first remembered a repeated booking by its claim id and payload, as for amendments. The `replace` transcript then showed the same id, with another
amount or provider, handed over as equal. A booking's repeat now needs the whole call and the slot.

## Clean attempts

These I ran, and kept as tests: an approval that is delivered again after a crash; a turn that pays a priced charge before it changes hotels; a replay of a
payment after a refused booking.

The reported faults that name these interfaces each have a test already, which passed: the four of the proxy's money and its receipts; two swaps of one original; a refund
under an oddly spelt name; a tool's step under another order's run; a cut-off answer; a sub-agent's turn; an approval after a swap; the page's "Not done yet"; a suspended
worker. I wrote no second reproduction of those.

I guessed that a late retry of a cancel could hit a newer effect, if the cancel named only the guest. I had written the fix before I read why the test failed: the
proxy refuses such a file at its start. I took both out again.

These I only followed through the code, and found nothing: a resent amendment; a late copy of a cancel or of a refused swap; an approval after a reopening; a pending swap;
a price that moves before its claim; a cancel that races with another step's change; a tool's timeout.

## Mended later

- **A charge with no `needs` after a failed booking.** The narrow refusal above left wrong money as the default, so it is now wide: after any failure, the
  next call of another kind or a cancel needs `despite`. It costs a model that has read the failure one more call, and two tests of ordinary paths gained that call. I first
  thought of letting through any kind that had itself failed, but then a payment that was refused once would have passed on its second try.
- **Subjects.** The proxy now uses the ledger's own folding.
- **A resumed Go attempt.** Its view now names the inherited effects that it was refused over, in any step and not only a model's. Python and TypeScript already renewed
  such refusals, but ignored it if the ledger answered with something else, such as a shut gate. That now ends the resume.

## Not mended

- A charge with no `needs` still follows a booking that failed through another proxy process. A refusal leaves nothing in the ledger, and to keep it there would take a
  further step, with two writes for every call.
