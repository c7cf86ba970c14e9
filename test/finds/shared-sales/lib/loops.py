# ruff: noqa: F403, F405
from story import *


def payout(t, who, declined=False):
    def send(grant):
        if declined:
            raise il.Declined("the account is frozen")
        return t.shop.sell(grant, who)

    return catching(
        il.NotPerformed,
        lambda: il.Attempt.current().perform(
            il.Intent("payout", who), send, provider=t.shop.provider, request=who, in_loop=True
        ),
    )


def keep(t, *names):
    return lambda: [il.Attempt.current().keep(t.effect(il.Intent("payout", who)).token) for who in names]
