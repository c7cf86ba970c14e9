"""`python -m intentledger serve MODULE:NAME ...` runs providers' checks and cancellations while no worker is up."""

import argparse
import asyncio
import logging
import pkgutil
import signal
import sys

from ._asyncio import AsyncLedger
from ._provider import Provider
from .errors import Invalid, LedgerError


def _providers(name: str) -> list[Provider]:
    """A module stands for all the providers at its top level."""
    try:
        found = pkgutil.resolve_name(name)
    except (ImportError, AttributeError, ValueError) as e:
        raise Invalid(f"cannot import {name!r}: {e}") from e
    candidates = vars(found).values() if isinstance(found, type(sys)) else found if isinstance(found, list) else [found]
    held = (
        each if isinstance(each, Provider) else getattr(each, "__dict__", {}).get("provider") for each in candidates
    )
    if not (providers := [each for each in held if isinstance(each, Provider)]):
        raise Invalid(f"{name!r} is no Provider, and holds none")
    return providers


async def _serve(providers: list[Provider], sets: bool) -> None:
    stop = asyncio.Event()
    for number in signal.SIGINT, signal.SIGTERM:
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    async with AsyncLedger() as ledger:
        for provider in providers if sets else ():
            await ledger.set_provider(provider)
        workers = [await ledger.serve(provider) for provider in providers]
        print("serving", ", ".join(provider.name for provider in providers), flush=True)
        await stop.wait()
        await asyncio.gather(*(worker.close() for worker in workers))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m intentledger")
    about = "Runs providers' checks and cancellations until it is stopped. It connects to $INTENTLEDGER_ADDR."
    serve = parser.add_subparsers(required=True).add_parser("serve", help=about, description=about)
    serve.add_argument("names", nargs="+", metavar="MODULE[:NAME]", help="a Provider, a list of them, or their module")
    serve.add_argument("--set", action="store_true", help="first set the providers, which takes an operator's key")
    arguments = parser.parse_args()
    logging.basicConfig(format="%(asctime)s %(message)s")
    try:
        providers = {provider.name: provider for name in arguments.names for provider in _providers(name)}
        asyncio.run(_serve(list(providers.values()), arguments.set))
    except LedgerError as error:
        sys.exit(f"intentledger: {error}")


if __name__ == "__main__":
    main()
