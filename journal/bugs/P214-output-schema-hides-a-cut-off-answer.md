# P214: an output schema hides an answer that was cut off

Status: fixed.

A model tester found it. A graph whose output had no `messages` finished on half an answer.

**Cause.** The model's ending was read from the output.

**Fix.** It is read from the graph's whole state.

**Test.** `test_an_output_schema_hides_no_answer_that_was_cut_off` in `sdk/python/tests/test_graph_questions.py`.
