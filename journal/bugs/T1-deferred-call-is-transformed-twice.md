# T1: a deferred call's input is transformed twice

Status: fixed.

An independent tester (a model) found it in d979f05. 120 dollars were charged as 1,200,000 cents after a sibling's approval.

The pause journaled the input after its schema's transform, and the resume parsed that again. The adapter now notes what the model wrote as the schema reads it, and
journals that. The resume parses and refines it once. Skipping the second parse would have handed the tool a string for a `Date`.

Test: the first in `sdk/typescript/test/resumes.test.ts`. It costs a copy of each call's input.
