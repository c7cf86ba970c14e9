# G9: observed proxy fails a tool that asks

Status: fixed.

An independent tester (a model) found it in d979f05. The observing proxy fails a tool that asks for input.

**Cause.** The proxy made an error of `input_required`, dropped the answers, and told the upstream that the agent could not be asked. So an upstream of an older revision could not ask a newer agent either.

**Fix.** An observing proxy offers the questions that its agent can answer, and passes them and their answers on. If its upstream asks within calls, it speaks that revision to the agent. A call that ends with a question is not recorded.

Elicitation by URL is still refused.

Test: `TestObserveOnlyPassesQuestionsOn`.
