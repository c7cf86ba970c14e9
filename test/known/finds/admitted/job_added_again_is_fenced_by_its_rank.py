"""A worker uses its queue's attempt count as `rank`. The job fails three times, and an operator adds it again.

Right: the new job can begin, at least once the operator has fenced the step. Wrong: it is FENCED until its count passes
the old one. --control: the count goes on."""

from lib.rig import CONTROL, Lab, check, main, new_id, why


def scenario(binary):
    with Lab(binary) as cluster:
        api = cluster.found(partitions=1)
        for count in (1, 2, 3):
            api.call("Release", attempt=api.begin("trip", "hotel", rank=count).attempt)
        code, said = cluster.cli("fence", "trip", "hotel/3", "--note", "added again", "--addr", cluster.addrs[0])
        check(code == 0, f"fence: {said}")
        answer = api.answer("Begin", task="trip", step="hotel", attempt_id=new_id(), rank=4 if CONTROL else 1)
        if why(answer):
            return f"the job that was added again cannot begin: {answer}"


main(scenario)
