# S201: a salvage ignores sound history files

Status: fixed.

A tester (a model) found it in 0.7.0. The same part of a table was zeroed on every node. Half the tasks were dropped, though each folder's history files held them whole.

**Cause.** A record was reached only through a table's pointer.

**Fix.** History files are read by themselves, since each record has its key and a checksum. After damage, the reader looks for the next record at each byte. A pointer now says only how long a history must be. The warning stays, since tombstones and chunks of format 2 lie in the tables.

**Test.** `TestASalvageReadsHistoryFilesThatNoTablePointsTo`.
