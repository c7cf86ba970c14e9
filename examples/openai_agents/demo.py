"""Kills an OpenAI Agents SDK worker after its booking. The retry chooses another hotel, and pauses before it pays.

make build && bin/intentledger dev --dir ledger-data &
python -m examples.openai_agents.demo
"""

from examples.python.approved_trip import show

if __name__ == "__main__":
    show("examples.openai_agents.agent")
