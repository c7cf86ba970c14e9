"""The ledger counts in the minor units of ISO 4217. Stripe counts three currencies in others."""

from fractions import Fraction

from ..errors import Invalid

_STRIPE_UNITS_IN_ONE = {"isk": Fraction(100), "ugx": Fraction(100), "mga": Fraction(1, 100)}


def to_stripe(amount: int, currency: str) -> int:
    return _whole(amount * _STRIPE_UNITS_IN_ONE.get(currency, Fraction(1)), currency)


def from_stripe(amount: int, currency: str) -> int:
    return _whole(amount / _STRIPE_UNITS_IN_ONE.get(currency, Fraction(1)), currency)


def _whole(amount: Fraction, currency: str) -> int:
    if amount.denominator != 1:
        raise Invalid(f"Stripe moves only whole {currency.upper()}, so round the amount")
    return amount.numerator
