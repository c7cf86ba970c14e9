# J34: Refusals quote other calls' requests to the model

Status: open.

The project's own journal or manual admitted this, and a model that read them listed it. The advice for a model quotes the first 160 characters of the request and receipt
in its way, secrets included. A step's name can also outlast its erasure in Pebble's `MANIFEST`, which was not staged.

No fix was tried. A tool would need a way to mark fields as secret.

[refusal_quotes_anothers_request.py](../../test/known/finds/admitted/refusal_quotes_anothers_request.py) shows it on real nodes. It passes if the card's number comes
after those characters.
