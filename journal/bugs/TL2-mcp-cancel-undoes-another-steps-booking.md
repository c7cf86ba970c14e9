# TL2: the proxy's cancel undoes another step's booking

Status: fixed. Found by a model tester.

An SDK's step books a hall. A model that books rooms calls the cancel tool with the hall's id, and the hall is cancelled.

**Cause.** `cancelEffect` picked among all the task's effects at the provider.

**Fix.** It refuses an effect of a step that none of the file's tools uses, and no refusal offers that cancel. `cancel.other_steps` allows it.

**Test.** `TestTheProxyAssumesNothingThatTheFileDoesNotState`.
