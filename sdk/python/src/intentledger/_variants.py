"""The adapters still import `offered` from here."""

from ._protect import offered as offered
