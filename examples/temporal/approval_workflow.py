"""A workflow that waits for a person whenever its activity pauses."""

from datetime import timedelta

from temporalio import workflow
from temporalio.exceptions import ActivityError, ApplicationError

with workflow.unsafe.imports_passed_through():
    from intentledger.temporal import is_pause


@workflow.defn
class ApprovedTrip:
    def __init__(self) -> None:
        self.waiting = self.approved = False

    @workflow.run
    async def run(self, trip: str) -> None:
        while True:
            try:
                limit = timedelta(seconds=5)
                await workflow.execute_activity(
                    "book_and_pay", args=[trip, self.approved], start_to_close_timeout=limit
                )
                return
            except ActivityError as error:
                if isinstance(error.cause, ApplicationError) and error.cause.type == "Stale":
                    self.approved = False  # The trip changed while the person thought, so they are asked again.
                    continue
                if not is_pause(error):
                    raise
            self.waiting = True
            await workflow.wait_condition(lambda: self.approved)

    @workflow.query
    def is_waiting(self) -> bool:
        return self.waiting

    @workflow.signal
    def approve(self) -> None:
        self.approved = True
