"""A provider behind the gateway that answers every request at once with 503."""

from concurrent.futures import ThreadPoolExecutor

from rig import http


def fail_calls(r, count):
    """Returns the gateway, which is the provider's worker, and a list that grows with each check."""
    checks = []

    def down(method, path, headers, body):
        if method == "GET":
            checks.append(path)
        return 503, {}

    check = {"request": "GET /invoices?reference={token}", "exists": [{"path": "0"}], "absent": [{"equals": []}]}
    route = {"subject": "main", "token": "body.reference", "check": check}
    api = {"url": r.api(down), "late_call_bound": "1m", "routes": {"POST /invoices": route}}
    gateway, url = r.gateway({"task": "{body.order}", "wait": "1s", "apis": {"books": api}})
    with ThreadPoolExecutor(100) as pool:
        list(pool.map(lambda n: http(url + "/books/invoices", {"order": f"order-{n}"}), range(count)))
    return gateway, checks
