# TG11: a model that respells a name mails twice, unlisted

Status: fixed.

A model tester found it. With `if_left_out="keep"`, a run mails Ann and dies, and its retry's model mails "Anne". Plain code is listed for that, but the adapters keep what their model was briefed on before they finish. So nothing was left out.

**Fix.** The ledger lists such a mail when it is kept, if the step's mails come from several attempts by then.

The first fix also listed a step that had only paused for a yes between two mails (TG16), as the tester showed. Such a mail is now spared, unless another is sent before that very question is answered (TG17).
A second fix had asked that each later attempt had resumed a question. It passed its scenario and failed on real nodes, where the SDKs keep before they resume.

**Cost.** A model that rightly goes on with the rest of its list is listed too, since the ledger cannot tell Anne from Bob.

**Test.** The last four cases of `testdata/scenarios/plain_effects.txt`, in `internal/server/ledger`.
