# FE12: serve stops for good

Status: fixed.

An independent tester (a model) found it in d979f05. A worker that served before its provider was set stopped for good.

It took that for a final error. It now waits.

Test: `sdk/typescript/test/attempts.test.ts`.
