# XG11: nested JSON exhausts the gateway

Status: fixed.

A model tester sent two rows of a million `[`, which took 1.6 GiB. A tool's text of three million ended the gateway. So did a tool whose schema was `{"$ref": "#"}`.

**Cause.** The JSON reader and the schema validator call themselves with no limit.

**Fix.** Depth is checked first, against 1,000 levels. A schema that may apply itself to the same value again is not used to check arguments.

**Test.** `TestDeepNestingIsRefusedBeforeItIsRead` and `TestNoMCPMessageEndsTheGateway`.
