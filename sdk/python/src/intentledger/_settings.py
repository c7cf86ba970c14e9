"""Where the cluster is, and how to be let in."""

import ipaddress
import os
import re
import ssl
from collections.abc import Sequence
from contextvars import ContextVar
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from ._input import millis
from ._revoked import Revoked
from .errors import Denied, Invalid

_DEFAULT_PORTS = {"http": 80, "https": 443}
_MIN_SILENCE = 0.2  # Two of a node's heartbeats.


class Address(NamedTuple):
    scheme: str  # Empty for a bare HOST:PORT.
    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"

    def is_loopback(self) -> bool:
        try:
            return ipaddress.ip_address(self.host).is_loopback
        except ValueError:
            return self.host == "localhost"


def parse_address(text: str) -> Address:
    try:
        url = urlsplit(text if "://" in text else "//" + text)
        port = _DEFAULT_PORTS.get(url.scheme) if url.port is None else url.port
        bare = url.username is None and not url.query and url.path in ("", "/")
        if bare and url.hostname and port and url.scheme in ("", *_DEFAULT_PORTS):
            return Address(url.scheme, url.hostname, port)
    except ValueError:
        pass
    raise Invalid(f"address {text!r} is not HOST:PORT, http://HOST:PORT or https://HOST:PORT")


class Settings:
    def __init__(
        self,
        addresses: str | Sequence[str] | None,
        key: str | None,
        ca: str | os.PathLike[str] | None,
        silence: float,
        timeout: float,
        observe_only: bool = False,
    ) -> None:
        if not isinstance(observe_only, bool):  # Such as the "false" of an environment variable.
            raise Invalid(f"observe_only must be True or False, not {observe_only!r}")
        self.observe_only = observe_only
        if addresses is None:
            addresses = os.environ.get("INTENTLEDGER_ADDR") or "127.0.0.1:7400"
        names = addresses.split(",") if isinstance(addresses, str) else addresses
        self.addresses = list({parse_address(name.strip()) for name in names if name.strip()})
        if not self.addresses:
            raise Invalid("give the address of at least one node")
        if millis("silence", silence) < _MIN_SILENCE * 1000:
            raise Invalid(f"silence {silence} is below {_MIN_SILENCE} s, so healthy nodes would look dead")
        if millis("timeout", timeout) == 0:
            raise Invalid("timeout must be above 0")
        self.silence, self.timeout = silence, timeout

        self.key = (key or os.environ.get("INTENTLEDGER_KEY", "")).removeprefix("\ufeff").strip()
        if not re.fullmatch(r"[!-~]*", self.key):
            raise Invalid("the API key has a space or a character that is not printable ASCII")
        ca = ca or os.environ.get("INTENTLEDGER_CA")
        self.tls = _trusting(ca) if ca or any(a.scheme == "https" for a in self.addresses) else None
        self.revoked = Revoked(ca)
        self.sessions: dict[Address, ssl.SSLSession | None] = {}
        for address in self.addresses:
            if self.tls and address.scheme == "http":
                raise Invalid(f"address {address} says http://, but a CA or an https:// address asks for TLS")
            if self.key and not self.tls and not address.is_loopback():
                raise Denied(f"not sending the API key to {address} without TLS: set INTENTLEDGER_CA or use https://")


session_to_resume: ContextVar[ssl.SSLSession | None] = ContextVar("session_to_resume", default=None)


class _ResumingContext(ssl.SSLContext):
    """asyncio has no argument for a TLS session, so a dial sets `session_to_resume`."""

    def wrap_bio(self, *args: Any, **options: Any) -> ssl.SSLObject:
        options["session"] = session_to_resume.get()
        return super().wrap_bio(*args, **options)


def _trusting(ca: str | os.PathLike[str] | None) -> ssl.SSLContext:
    context = _ResumingContext(ssl.PROTOCOL_TLS_CLIENT)
    context.set_alpn_protocols(["http/1.1"])
    try:
        if ca:
            # This drops a byte order mark, and comments in any script.
            context.load_verify_locations(cadata=Path(ca).read_bytes().decode("ascii", "ignore"))
        else:
            context.load_default_certs()
    except (ssl.SSLError, ValueError):
        raise Invalid(f"the CA file {ca} holds no PEM certificate") from None
    except OSError as e:
        raise Invalid(f"reading the CA file: {e}") from None
    return context
