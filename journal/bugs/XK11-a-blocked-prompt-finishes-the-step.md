# XK11: a blocked prompt finishes the step

Status: fixed. Found by a model tester.

Under the Google ADK example, the model's second prompt is blocked. ADK gives an `error_code` and no `finish_reason`, and the step finishes halfway through its work.

**Cause.** A missing reason was taken for a normal end. The adapters for LangGraph, Pydantic AI and the OpenAI Agents SDK did the same with an empty answer.

**Fix.** An empty answer ends the work only if it comes with a normal reason. The example also raises on an `error_code`, and if its run stops before the model's last word.

**Tests.** `test_a_blocked_prompt_does_not_finish_the_step`, `test_an_empty_answer_with_no_reason_does_not_finish_the_step` for two frameworks, and a line of each example's demo.
