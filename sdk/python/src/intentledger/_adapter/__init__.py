"""What the adapters of agent frameworks share. Nothing here imports a framework."""
