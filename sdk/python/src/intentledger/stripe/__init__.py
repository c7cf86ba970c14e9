"""Cards on Stripe's official library: `pip install "intentledger[stripe]"`. docs/stripe.md is the guide.

It is tested against a local server that follows Stripe's documentation. It has never met Stripe itself.
"""

from ._provider import Stripe

__all__ = ["Stripe"]
