"""Kills a LangGraph worker after its booking. The retry chooses another hotel, and pauses before it pays.

make build && bin/intentledger dev --dir ledger-data &
python -m examples.langgraph.approval
"""

from examples.python.approved_trip import show

if __name__ == "__main__":
    show("examples.langgraph.approval_agent")
