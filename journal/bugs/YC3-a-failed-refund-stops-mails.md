# YC3: a failed refund stops the mails that come after its charge

Status: fixed.

A model tester found it. `after` a payment was UNMET while a refund was pending, and for good once that had failed.

**Cause.** It judged the sale's last part.

**Fix.** Without a key it looks past refunds, releases and failed additions.

**Test.** The scenarios in `parts_and_events.txt`.
