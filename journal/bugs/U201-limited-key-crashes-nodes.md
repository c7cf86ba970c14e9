# U201: limited key crashes nodes

Status: fixed.

An independent tester (a model) found it in b9761348. A limited key's lists of a wide trip killed nodes.

**Cause.** Redaction wrote to a shared page while it was being encoded. **Fix.** `rights.Withheld` writes only to copies.

**Test.** `TestWithholdingLeavesTheAnswerAsItWas`.
