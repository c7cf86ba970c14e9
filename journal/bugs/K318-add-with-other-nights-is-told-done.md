# K318: add with other nights is told done

Status: open. Found by a model tester.

A stay gets one more night at its end. A retry has the same key and price, but asks for the night before its start. The proxy answers "This exact call was already made".

**Cause.** `wasAskedFor` in `ledger/followup.go` compares no span.

**Script.** `test/finds/clients/add_with_other_nights_is_told_done.py`
