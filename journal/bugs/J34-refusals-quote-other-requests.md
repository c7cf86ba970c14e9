# J34: Refusals quote other calls' requests to the model

Status: fixed.

The project's own manual admitted this, and a model that read it listed it. The advice for a model quoted the first 160 characters of the request and receipt in its way, secrets included.

**Fix.** A mask over well-known secrets came first. It missed others, so advice now quotes no payload: see [P31](P31-refusal-shows-a-secret-with-an-unusual-name.md).

The program is given the payloads whole, as any key of the namespace may read them. A step's name can also outlast its erasure
in Pebble's `MANIFEST`, which has been neither staged nor changed.

Test: `TestNoRequestOrReceiptIsShown`.
