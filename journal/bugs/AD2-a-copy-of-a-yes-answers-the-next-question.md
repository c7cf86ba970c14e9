# AD2: a copy of a yes answers the next question

Status: fixed.

A model tester delivered one unnamed yes twice to `HumanInTheLoopMiddleware`, which booked the room and paid. Reading LangGraph showed that a named yes did the like, if one task asked both questions.

**Cause.** LangGraph gives an unnamed answer to whoever asks next, and takes a task's first interrupt id for any later one.

**Fix.** An unnamed answer is Invalid. Within an attempt, a task's first id counts only once.

Tests: `test_a_yes_that_is_delivered_twice_approves_no_later_turn` and `test_a_copy_of_a_tasks_first_yes_does_not_answer_its_second_question` in sdk/python/tests/test_named_answers.py.
