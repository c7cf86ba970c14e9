"""The certificates that a cluster's authority has revoked.

OpenSSL's own check would refuse every certificate of an authority that has no list, as while one replaces another.
"""

import base64
import os
import re
from pathlib import Path

from .errors import Invalid

_LIST = re.compile(r"-----BEGIN X509 CRL-----([^-]+)-----END X509 CRL-----")


class Revoked:
    """The lists in revoked.crl, if that lies beside the CA file."""

    def __init__(self, ca: str | os.PathLike[str] | None) -> None:
        self._lists: list[bytes] = []
        if not ca or not (path := Path(ca).with_name("revoked.crl")).exists():
            return
        try:
            text = path.read_bytes().decode("ascii", "ignore")
            self._lists = [base64.b64decode(block) for block in _LIST.findall(text)]
        except (OSError, ValueError) as e:
            raise Invalid(f"reading {path}: {e}") from None
        if len(self._lists) != max(1, text.count("-----BEGIN")):
            raise Invalid(f"{path} is damaged, or is no list of revoked certificates")

    def names(self, serial: int) -> bool:
        """A serial number is long and random, so its bytes are in a list only as an entry."""
        digits = serial.to_bytes(serial.bit_length() // 8 + 1)
        return any(bytes([0x02, len(digits), *digits, 0x17]) in listed for listed in self._lists)  # INTEGER, UTCTime
