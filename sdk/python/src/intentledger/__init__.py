"""Keeps an agent that crashes and is retried from booking twice. docs/sdk.md is the guide."""

import typing as _typing

from . import checks as checks
from ._accounts import Account as Account
from ._accounts import Holder as Holder
from ._asyncio import AsyncAttempt as AsyncAttempt
from ._asyncio import AsyncLedger as AsyncLedger
from ._asyncio import AsyncWorker as AsyncWorker
from ._base import StepOptions as StepOptions
from ._blocking import Attempt as Attempt
from ._blocking import Ledger as Ledger
from ._blocking import Worker as Worker
from ._feed import FeedEvent as FeedEvent
from ._feed import FeedPage as FeedPage
from ._generators import isolated as isolated
from ._grant import Grant as Grant
from ._model import Amended as Amended
from ._model import Budget as Budget
from ._model import Claim as Claim
from ._model import Deadline as Deadline
from ._model import Event as Event
from ._model import Follows as Follows
from ._model import Intent as Intent
from ._model import Performed as Performed
from ._model import Span as Span
from ._model import Standing as Standing
from ._model import Task as Task
from ._model import day as day
from ._model import free as free
from ._model import nights as nights
from ._model import total as total
from ._money import Entry as Entry
from ._money import Part as Part
from ._one_call import AsyncStep as AsyncStep
from ._one_call import Step as Step
from ._options import EffectOptions as EffectOptions
from ._options import Item as Item
from ._protect import protect as protect
from ._provider import Finding as Finding
from ._provider import Provider as Provider
from ._signals import pass_through as pass_through
from ._values import Pending as Pending
from .errors import Busy as Busy
from .errors import Conflict as Conflict
from .errors import DeadlineExceeded as DeadlineExceeded
from .errors import Declined as Declined
from .errors import Denied as Denied
from .errors import Differs as Differs
from .errors import Drift as Drift
from .errors import Ended as Ended
from .errors import Fenced as Fenced
from .errors import Finished as Finished
from .errors import Invalid as Invalid
from .errors import Kept as Kept
from .errors import LedgerError as LedgerError
from .errors import NeedsUnmet as NeedsUnmet
from .errors import NotFound as NotFound
from .errors import NotPerformed as NotPerformed
from .errors import OverBudget as OverBudget
from .errors import Overloaded as Overloaded
from .errors import Parked as Parked
from .errors import Paused as Paused
from .errors import ProviderDown as ProviderDown
from .errors import Refused as Refused
from .errors import Stale as Stale
from .errors import TaskClosed as TaskClosed
from .errors import Unavailable as Unavailable
from .errors import Undone as Undone
from .errors import Unfounded as Unfounded
from .errors import Unmet as Unmet
from .errors import Unresolved as Unresolved
from .errors import Withheld as Withheld

if not _typing.TYPE_CHECKING:  # For help(). Type checkers go by the `as` above.
    __all__ = [name for name in dir() if not name.startswith("_")]
