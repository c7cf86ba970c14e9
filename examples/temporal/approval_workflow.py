"""A workflow that waits for a person whenever its activity pauses."""

from datetime import timedelta

from temporalio import workflow
from temporalio.exceptions import ActivityError, ApplicationError

with workflow.unsafe.imports_passed_through():
    from intentledger.temporal import approval_for, is_pause


@workflow.defn
class ApprovedTrip:
    def __init__(self) -> None:
        self.waiting = self.approved = False

    @workflow.run
    async def run(self, trip: str) -> None:
        approval = None
        while True:
            try:
                limit = timedelta(seconds=5)
                await workflow.execute_activity("book_and_pay", args=[trip, approval], start_to_close_timeout=limit)
                return
            except ActivityError as error:
                if is_pause(error):
                    self.waiting, self.approved = True, False
                    await workflow.wait_condition(lambda: self.approved)
                    self.waiting, approval = False, approval_for(error)
                elif isinstance(error.cause, ApplicationError) and error.cause.type == "Stale":
                    approval = None  # The trip changed while the person thought, so they are asked again.
                else:
                    raise

    @workflow.query
    def is_waiting(self) -> bool:
        return self.waiting

    @workflow.signal
    def approve(self) -> None:
        self.approved = True
