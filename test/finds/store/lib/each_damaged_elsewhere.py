"""Tasks grow over three runs of the nodes. Each replica then keeps only one run's history files, and each another run's. All must mend."""

from rig import Cluster, Node, Path, each, main, need, random, time, within


def run():
    with Cluster() as c:
        api, booked, closed, runs = c.create(partitions=3), {f"t{n}": [] for n in range(300)}, set(), []

        def grow(task):
            for _ in range(150 if task == "t0" else random.randrange(3)):
                claim = api.book(
                    task, f"s{len(booked[task])}", receipt=random.randbytes(random.choice([5, 500, 30_000]))
                )
                booked[task].append(claim["token"])

        for _ in range(3):
            each(grow, set(booked) - closed)
            for task in random.sample(sorted(set(booked) - closed - {"t0"}), 15):
                api.call("Review/CloseTask", {"task": task, "retention_ms": 1}), closed.add(task)
            time.sleep(6)
            each(Node.stop, c.nodes)
            runs.append({path for node in c.nodes for path in node.histories()} - set().union(*runs))
            for node, kept in zip(c.nodes, runs, strict=False) if len(runs) == 3 else ():
                for path in set(node.histories()) - kept:
                    path.unlink(), Path(f"{path}.parity").unlink()
            each(Node.start, c.nodes)
            if not within(60, c.whole):
                return True, c.cli("status")[1]
        wrong = 0
        for node in c.nodes:
            need(c.lead(node), "no lead")
            for task, effects in zip(booked, each(api.effects, booked), strict=False):
                wrong += (
                    effects is not None if task in closed else [claim["token"] for claim in effects] != booked[task]
                )
        return wrong, f"{wrong} of {3 * len(booked)} reads were wrong"


main(run)
