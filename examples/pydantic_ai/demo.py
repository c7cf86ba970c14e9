"""Kills a Pydantic AI worker after its booking. The retry chooses another hotel, and pauses before it pays.

make build && bin/intentledger dev --dir ledger-data &
python -m examples.pydantic_ai.demo
"""

from examples.python.approved_trip import show

if __name__ == "__main__":
    show("examples.pydantic_ai.agent")
