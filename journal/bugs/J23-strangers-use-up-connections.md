# J23: Clients with no key can use up a node's connections

Status: fixed.

The project's own manual admitted this, and a model that read it listed it. A connection counted as busy as soon as a request's headers had arrived, key or no key.
Strangers who withheld their bodies so kept every place, and a client with a key was refused.

A connection is now busy only once a request on it has passed the door. Until then a new one may take its place. It costs a lock for each request.
A flood of new connections still slows everyone's handshakes, which only a firewall can stop.

Test: `TestStrangersWhoWithholdTheirBodiesShutNobodyOut` in `internal/server/frontend`.
