"""A forge's tool for pull requests has no argument to spare for a token, but the forge can be searched by branch. One reply is
lost. The proxy is set up with that search if it accepts one, and otherwise with none. Right: the agent gets its pull request."""

import json

from kit import DIR, Host, McpServer, Shop, cli, control, name, play, verdict

FORGE = Shop("forge")


def open_pull(branch, title):
    FORGE.act(branch, title)
    if title == "Lost":
        raise ConnectionError
    return {"status": "open", "title": title}


def find_pulls(branch):
    return {"hits": [{"title": title} for title in [FORGE.find(branch)] if title]}


def config(url, issue, provider):
    tool = {"provider": FORGE.name, "kind": "pull-request", "done": [{"path": "status", "equals": "open"}]}
    return {
        "upstream": {"url": url},
        "task": name(issue),
        "tools": {"open_pull": tool},
        "providers": {FORGE.name: provider},
    }


def main():
    url = McpServer({"open_pull": open_pull, "find_pulls": find_pulls}).url
    check = {"tool": "find_pulls", "arguments": {"branch": "{args.branch}"}, "result": "hits.0", "unique": True}
    check |= {"exists": [{"path": "hits.0"}], "absent": [{"path": "hits", "equals": []}]}
    (DIR / "search.json").write_text(json.dumps(config(url, "issue-0", {"check": check})))
    refusal, why = cli("mcp", "--config", DIR / "search.json", "--check")
    provider = {} if refusal else {"check": check}

    plain = Host(config(url, "issue-1", provider)).call("open_pull", branch="agent/issue-1", title="Plain")
    control(plain.shows("Plain"), f"a plain pull request gave {plain}")
    lost = Host(config(url, "issue-2", provider)).insist("open_pull", branch="agent/issue-2", title="Lost")
    finding = (
        f"--check said {why.split('json: ')[-1]!r}; the forge has {FORGE.ever()}; the third try got {lost.text[:150]!r}"
    )
    verdict(
        lost.shows("Lost") and FORGE.ever() == ["Plain", "Lost"],
        f"{finding}; listed: {name('issue-2') in cli('claims')[1]}",
    )


play(main)
