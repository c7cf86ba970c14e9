"""The protocol, written once for both the blocking and the asyncio API.

All of it runs on a client's own event loop, on its own thread (see `_engine`), so it needs no
locks, and no code of the user's can hold up a renewal.
"""
