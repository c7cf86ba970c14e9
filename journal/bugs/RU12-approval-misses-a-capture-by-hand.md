# RU12: an approved capture misses one that was made by hand

Status: fixed.

An independent tester (a model) found it. A run asked "capture 300?". Support captured 150 meanwhile, and the yes captured 300 more for a room of 300. Nothing was listed.

**Cause.** A view covered a claim's needs, but not its own sale. A resumed run's follow-up is now STALE after another of the same purpose.

Test: `old_view.txt` among the ledger's scenarios.
