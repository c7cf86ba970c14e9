# OR8: a bare claim has no `strict`, `start_unread` or `if_differs`

Status: fixed.

A reviewer (a model) read it in the manual of 0.6.0. The SDKs send all three. A client of the JSON API may send none.

| Without | In 0.6.0 | Now |
| --- | --- | --- |
| `strict` | A retry was refused its room, and paid for it. | The charge is DRIFT while [the room is owed](../owed-bookings.md), or after a refusal over an import. |
| `if_differs` | A call that differs is handed the effect that stands, with `granted` false and `differs` true. | The same. The answer is true, and nothing is cancelled. |
| `start_unread` | A check may complete a call that its worker was granted and never sent. | The check only searches. |

The last default cannot be turned round. A client that knows nothing of `Mark` would send its call while its claim was unread. Its death would then void a real charge, and the retry would charge again.

Test: `owed.txt` among the ledger's scenarios.

**The check's default.** Such a claim now stays in doubt, and its checks only search, unless its client has said that the call may have left, with a `Mark` or a `Fail`.
A call that no search finds waits for a person. The example in docs/api.md now sends `strict` and `if_differs`.

Test: `TestACheckRepeatsOnlyACallThatItsClientHasSaidMayBeSent` in test/api.
