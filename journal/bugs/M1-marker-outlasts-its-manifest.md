# M1: a power cut keeps a marker and loses its manifest

Status: fixed.

An independent tester, a model, found it. The power went while nodes started. Each found a marker that named a missing manifest, and set its whole log and state aside.

Pebble creates a manifest, creates a marker that names it, removes the last marker, and only then syncs the folder. A file system that keeps no order among names can keep any of the three
alone. The layer under Pebble now syncs the folder after a new manifest's first sync, and before it removes a marker. The second also ends the false reports of a missing marker. An
opening syncs the folder first, in case the last process was killed between those steps.

`TestAMarkerThatOvertakesOtherNamesIsNoDamage` in storage cuts the power at both points. The cost is two more syncs for each new manifest, and one at each start.
