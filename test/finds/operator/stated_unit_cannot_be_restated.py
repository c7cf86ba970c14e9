"""O712. A unit is stated for the kind `Seats`, as its agents spell it. The same command must work again, and `--span Seats=unspecified`
must withdraw the unit. --control: the kind is spelled `seats`."""

from lib.moves import CONTROL, Cluster, main


def story(lab):
    cluster, kind = Cluster(lab, "a", 1).init(), "seats" if CONTROL else "Seats"
    codes = [cluster.tool("retention", "set", "90d", "--span", f"{kind}=no-time", "--yes").returncode for _ in range(2)]
    codes.append(cluster.tool("retention", "set", "90d", "--span", f"{kind}=unspecified", "--yes").returncode)
    shown = cluster.tool("retention", "show").stdout.strip()
    if any(codes) or "no-time" in shown:
        return f"the commands exit with {codes}, and the setting is: {shown}"


main(story)
