# A707: a node's second step takes the first's place

Status: fixed.

A model tester found it on real nodes. One node called `run_graph` for a room, a flight and a car. With a yes to the first two, the room and the car were booked.

**Cause.** LangGraph knows the graphs of a node by their order. A step that was done invoked none, so each later one resumed from its predecessor's checkpoints.

**Fix.** Such a step counts its graph all the same. A714 and A718 have the shapes that this does not reach.

**Test.** `test_each_step_of_a_node_resumes_its_own_graph`.
