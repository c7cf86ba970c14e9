# P212: a tool node with its own key splits its turn

Status: fixed.

A model tester found it. With `messages_key="chat"`, a charge went beside a malformed change of room.

**Cause.** The turn was sought only under `messages`.

**Fix.** It is sought under the node's key.

**Test.** `test_a_tool_node_with_its_own_key_keeps_its_turn` in `sdk/python/tests/test_graph_questions.py`.
