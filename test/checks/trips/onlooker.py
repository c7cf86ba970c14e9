"""Reads a worker's task while it runs, with keys that may see no payload. It revokes them in turn, and goes on trying them."""

import random
import threading
import time
import uuid


def new_key(admin, namespace, role, **fields):
    while True:  # A copy of the request finds its name taken, and the secret is then lost.
        wish = dict(name=uuid.uuid4().hex, namespace=namespace, role="ROLE_" + role, **fields)
        if secret := admin.ask("Admin/CreateKey", wish)[0].get("secret"):
            return dict(name=wish["name"], secret=secret)


class Onlooker:
    def __init__(self, connect, namespace):
        self.connect, self.namespace, self.keys, self.watch = connect, namespace, [], ("none", [])
        self.add_key(connect())
        for job in self.read, self.read, self.revoke:
            threading.Thread(target=job, args=[connect()], daemon=True).start()

    def add_key(self, admin):
        scope = dict(rights=[dict(action="ACTION_READ", providers=["another"])])
        self.keys.append(new_key(admin, self.namespace, "READER", scope=scope))

    def revoke(self, admin):
        while True:
            time.sleep(random.uniform(2, 20))
            self.add_key(admin)
            answer, _ = admin.ask("Admin/RevokeKey", dict(name=self.keys[-2]["name"]))
            self.keys[-2]["revoked"] = answer

    def read(self, client):
        while True:
            time.sleep(random.uniform(0, 0.2))
            key, (task, looks) = dict(random.choice(self.keys[-3:] + self.keys[-1:])), self.watch
            client.key, sent = key["secret"], time.time()
            answer, _ = client.ask("ListEffects", dict(task=task, limit=10_000))
            claims = [effect["claim"] for effect in answer.get("effects", ())]
            looks.append(
                dict(
                    sent=sent,
                    answered=time.time(),
                    node=f"n{client.addrs.index(client.last)}",
                    code=answer.get("code"),
                    revoked=key.get("revoked"),
                    effects=[c["token"][:8] for c in claims],
                    homes=sorted({(c["task"], c["provider"]) for c in claims}),
                    payloads=any("request" in c or "receipt" in c for c in claims),
                )
            )
