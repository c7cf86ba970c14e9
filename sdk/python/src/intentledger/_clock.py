"""The clock for leases and ages, which no change of the time of day moves."""

import time
from functools import partial

# Linux's monotonic clock stops while the machine is suspended, and the ledger's does not.
now = partial(time.clock_gettime, time.CLOCK_BOOTTIME) if hasattr(time, "CLOCK_BOOTTIME") else time.monotonic
