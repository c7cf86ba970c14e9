# Fixes that failed

Each patch is a trial that was not kept. The file of its [bug](../bugs) says why. They apply to 2c1532dd, and the one for J14 then needs `make generate`.
