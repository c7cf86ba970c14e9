# imported_swap_lists_a_dead_step: imports list a step that never ran

Status: fixed.

A tester (a model) found it in 0.6.0, by importing a room and its replacement under two steps.

**Cause.** An import is an attempt that ends unfinished, so the first step looked stopped and overtaken.

**Fix.** An import does not list a step whose attempts were all imports.

Test: `stopped.txt` among the ledger's scenarios.
