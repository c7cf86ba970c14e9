# P31: a refusal shows a secret with an unusual name

Status: fixed.

It is what the fix of [J34](J34-refusals-quote-other-requests.md) left, as its author (a model) saw. Advice quoted the start of a request and a receipt, and masked only card numbers and fields with well-known names.

**Tried.** A longer list of names, query fields, JSON inside strings and the shapes of common keys: 158 lines. `"magic_words": "open sesame"` still cannot be told from `"hotel": "Harbour Inn"`.
A setting that names each provider's secret fields was rejected, since its default would leak.

**Fix.** The ledger's advice, summaries and briefings quote no request or receipt, and the mask is deleted. They still give the kind, subject, span, provider, state, token and amount.
Whoever knows the model's tool schema may add more. The MCP proxy shows the arguments that it offers its model, and the result that a repeat would return, for calls of its own tools only.
It had shown any program's receipt.

**Cost.** A model with no adapter cannot see which hotel is in its way, unless its program adds that from the refusal's claims. A briefing still shows decisions, which a program writes for that very purpose.

Tests: `TestNoRequestOrReceiptIsShown`, and "the model is shown no other program's payloads" in `test/mcp/inputs_test.go`.
