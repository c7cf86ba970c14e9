"""Ids of attempts, claims and turns."""

import hashlib
import itertools
import os
import time

_SEED, _numbers = os.urandom(16), itertools.count()


def new_id() -> str:
    """Asking the system for each would hand the interpreter's lock to another thread.

    A fork has its own process id, and a restored snapshot of a machine its own time.
    """
    unique = b"%b %d %d %d" % (_SEED, os.getpid(), time.time_ns(), next(_numbers))
    return hashlib.blake2b(unique, digest_size=16).hexdigest()
