# P4: a secret is stored as its mask

Status: fixed.

An independent tester (a model) found it in d979f05. Two accounts had one request, and a check paid `**********`.

The secret cannot be stored, since requests are shown to models and in the console. A digest would tell two calls apart, but a check would still send the wrong
account. So such a request is `Invalid` before the claim, and the error names the two ways out. A receipt keeps the mask, since its effect is made by then.
See [P3](P3-set-in-a-model-makes-a-retry-differ.md).

Test: `test_a_secret_is_refused_before_the_claim_unless_it_is_left_out`. The cost is that a tool which takes a credential inside a model must now exclude it.
