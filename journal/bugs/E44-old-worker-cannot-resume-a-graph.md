# E44: an old worker cannot resume a graph

Status: fixed.

A tester (a model) found it in 0.4.0. A LangGraph worker of 0.2.0 raised `KeyError` on any graph that a later release had paused after a protected call.

A call's end was journaled in a new form under the old keys. It now has the old fields too, and a cancel in a graph takes one more write, for its old key.

Test: `test_a_graphs_calls_are_also_journaled_as_release_0_2_reads_them`.
