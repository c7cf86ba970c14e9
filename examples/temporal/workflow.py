"""The workflow is the same with the ledger and without."""

from datetime import timedelta

from temporalio import workflow


@workflow.defn
class Trip:
    @workflow.run
    async def run(self, trip: str) -> dict[str, str]:
        booking: dict[str, str] = await workflow.execute_activity(
            "find_hotel", trip, start_to_close_timeout=timedelta(seconds=5)
        )
        return booking
