# J34: Refusals quote other calls' requests to the model

Status: fixed.

The project's own manual admitted this, and a model that read it listed it. The advice for a model quoted the first 160 characters of the request and receipt in its way, secrets included.

**Fix.** Summaries, advice and briefings mask card numbers, and the values of JSON fields that are named as secrets. Quoting nothing was ruled out: a model could not tell whether the booking in its way is the one that it wants.

A secret under another name is still shown, as the manual says. The program is given the payloads whole, as any key of the namespace may read them. A step's name can also outlast its erasure
in Pebble's `MANIFEST`, which has been neither staged nor changed.

Test: `TestSecretsInAPayloadAreNotShown`.
