"""Exceptions by which a framework pauses, retries or cancels its work."""

import re

# They are known by the name of their class or of a base, so that no framework has to be imported. A chance
# match is harmless: the caller gets the tool's own exception, and the claim is checked all the same.
_NAMES = {
    *("CancelledError", "Cancelled", "Pause", "Retry"),  # Temporal, concurrent.futures, Celery, Dramatiq, arq
    "GraphBubbleUp",  # LangGraph
    *("TaskPredicate", "SoftTimeLimitExceeded"),  # Celery
    *("ModelRetry", "ApprovalRequired", "CallDeferred"),  # Pydantic AI
}
_registered: set[type[BaseException]] = set()
_LOST_REPLY = re.compile(
    "Timeout|TimeLimit|Cancelled|Disconnected|IncompleteRead|BadStatusLine"
    "|(Connection|Transport|Protocol|Payload|Decode|Decoding|SSL|Rpc|Expat|XMLSyntax)Error|^ParseError$|SAXParse"
)
_SERVER_FAILURE = re.compile(
    r"\b((\w+_)?status(_?code)?|http_?code|http(/[\d.]+)?|code)\W{0,3}5\d\d\b"
    r"|bad gateway|gateway time|service unavailable|server error|timed out"
    r"|\b(said|returned|answered|responded|replied|error)( with)?\W{1,3}50[234]\b"
    r"|\bfail(ed|ure)( with)?\W{1,3}50[234]\W*$|\btimeout\b",
    re.I,
)


def pass_through(*kinds: type[BaseException]) -> None:
    """Names exceptions that must reach a protected tool's caller at once, such as a framework's pause.

    The SDK does not wait for a check after one, and never answers it with a receipt.
    """
    for kind in kinds:
        if not (isinstance(kind, type) and issubclass(kind, BaseException)):
            raise TypeError(f"pass_through takes classes of exceptions, not {kind!r}")
    _registered.update(kinds)


def is_signal(error: BaseException) -> bool:
    if not isinstance(error, Exception):
        return True
    if isinstance(error, ExceptionGroup) and any(map(is_signal, error.exceptions)):
        return True
    return any(kind in _registered or kind.__name__ in _NAMES for kind in type(error).__mro__)


def is_lost_reply(error: BaseException | None) -> bool:
    """Whether it, or what caused it, shows that a request may have left. Any other is taken for the tool's refusal."""
    seen = set()
    while error is not None and id(error) not in seen:
        if _shows_a_request(error):
            return True
        seen.add(id(error))
        error = error.__cause__ or error.__context__
    return False


def _shows_a_request(error: BaseException) -> bool:
    """An interruption, a timeout, a broken connection, a garbled reply or a server's failure, of any library."""
    if isinstance(error, ExceptionGroup):
        return any(_shows_a_request(part.__cause__ or part) or _shows_a_request(part) for part in error.exceptions)
    is_of_socket = type(error) is OSError and error.errno is not None
    replies = error, getattr(error, "response", None)
    statuses = [getattr(reply, name, None) for reply in replies for name in ("status", "status_code", "http_status")]
    is_of_server = any(status in range(500, 600) for status in statuses)
    is_named = any(_LOST_REPLY.search(kind.__name__) for kind in type(error).__mro__)
    is_garbled = type(error).__module__.startswith("pydantic") and "type=json_invalid" in str(error)
    is_worded = any(isinstance(part, str | int) and _SERVER_FAILURE.search(str(part)) for part in error.args)
    return not isinstance(error, Exception) or is_of_socket or is_of_server or is_named or is_garbled or is_worded
