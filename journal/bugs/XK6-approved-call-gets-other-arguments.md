# XK6: an approved call gets other arguments

Status: fixed. Found by a model tester.

Under TypeScript's hooks, a schema parses an argument into a Date. The question is stored as JSON, so after the yes the tool gets a string, and throws. Its mail is assumed, and the step finishes. Python's `talk.turn` raised TypeError for any parsed date.

**Cause.** The yes took its arguments from the question, and compared only their JSON.

**Fix.** In TypeScript the pause stores the arguments that JSON would change, in V8's own serialization, and the yes takes those. A function to parse them again would have been one more thing to forget. In Python the yes parses them by the tool's annotations, as in [XK12](XK12-a-tool-gets-a-dict-for-its-model.md). Either refuses a pause whose yes would get other arguments.

**Tests.** "a yes gets the arguments as they were parsed" in `converse.test.ts`, and `test_a_tool_gets_the_types_that_it_names`.
