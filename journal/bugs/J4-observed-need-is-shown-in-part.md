# J4: In observe-only mode, a need is shown only in part

Status: fixed.

The project's own journal or manual admitted this, and a model that read them listed it. A need that matched one of the attempt's own calls and an earlier step's effect
showed only the first, so a tool that added them up charged too little. An observer now records its calls in the real task, waits for those records, and reads its needs
from the ledger. If it cannot, reading them is an error.

Run again with Python on real nodes: an earlier step's room of 300 and the attempt's own of 200 were charged as 500.

Test: "a tool sees an earlier step's effect beside its own" in `test/conformance/scenarios/observe_only.txt`. The cost is a wait of up to 2 s before a call that has
needs.
