# V9: a damaged backup keeps a fresh time

Status: fixed.

An independent tester, a model, found it. `backup --follow` ran as a service on a damaged folder. Each run advanced the time in `backup.json`, met the damage some seconds later, and exited. The documented alert on that time never fired.

The check runs beside the copying, and the time waited only for the copying. It now waits for both. `TestTheTimeStandsStillUntilTheFolderHasPassedItsCheck` shows it.

The cost is that after a restart the time stands still for as long as the check takes, though the folder has the newer writes.
