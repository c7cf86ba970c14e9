"""Stock gRPC: a batch that was granted is answered RESOURCE_EXHAUSTED on every try, and the checks then send all its
calls.

A client written from api.md claims 100 invoices of 50 KB in one `ClaimAll`, which is within every limit. The grant
echoes the requests, and so passes the 4 MiB that grpcio accepts. api.md warns of that size only for Begin and
GetTask, and says of `resource_exhausted` that it is overload, or a request that is too large. So the client tries
three times, sends nothing, and gives the step up. The 100 claims were granted. They fall in doubt, and a worker that
follows providers.md repeats them at the idempotent provider.

Right: the client gets its grants, or the batch is refused and nothing is sent. `--control` has invoices of 5 KB."""

from lib.rig import CONTROL, main, post, with_python

with_python("grpcio", "grpcio-tools", "grpcio-status", sdk=False)
import time

from lib.stock import Failed, Grpc, pb


def scenario(rig):
    rig.cluster()
    books, call = rig.shop(), Grpc(rig.addrs[0])
    call("SetProvider", name="billing", needs_token=True, keys_per_item=True, batch_size=10)
    attempt = call("Begin", task="month-5", step="bill", attempt_id="a1", lease_ms=60000).attempt
    invoice = b"x" * (5_000 if CONTROL else 50_000)
    claims = [
        {
            "attempt": attempt,
            "claim_id": f"c{i}",
            "provider": "billing",
            "request": invoice,
            "intent": {"kind": "invoice", "subject": f"customer-{i}"},
        }
        for i in range(100)
    ]
    errors = []
    for _ in range(3):
        try:
            grants = call("ClaimAll", claims=claims).claims
        except Failed as error:
            errors.append(error.code)
            time.sleep(0.5)
            continue
        for grant in grants:
            post(books.url + "/sell", {"key": grant.claim.token, "by": "client"})
            call("Commit", attempt=attempt, token=grant.claim.token, receipt=b"sent")
        break
    call("Release", attempt=attempt)

    end = time.monotonic() + 40
    while time.monotonic() < end and (
        chores := call("PollChores", provider="billing", wait_ms=4000, heeds_search_only=True).chores
    ):
        for chore in chores:
            if not chore.claim.search_only:
                post(books.url + "/sell", {"key": chore.claim.token, "by": "check"})
        call(
            "Settle",
            findings=[
                {
                    "task": c.claim.task,
                    "token": c.claim.token,
                    "chore_id": c.id,
                    "outcome": pb.OUTCOME_EXISTS,
                    "receipt": b"sent",
                }
                for c in chores
            ],
        )
    seen = (
        f"the client was told {errors or 'granted'} and sent {len(books.sold(by='client'))}; checks sent "
        f"{len(books.sold(by='check'))}"
    )
    print(seen)
    return seen if books.sold(by="check") else None


main(scenario)
