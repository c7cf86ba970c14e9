# M6: a killed backup and then a power cut ruin the folder

Status: fixed.

An independent tester, a model, found it. A backup was killed just after a merge had renamed its manifest. The next run removed the merged files, and the power went. The old manifest came back, and its files were missing.

The second run trusted a name that nobody had synced. It now syncs the folder before it removes anything. `TestNothingIsRemovedUntilTheManifestsNameIsSynced` shows it. The cost is one sync at each start.
