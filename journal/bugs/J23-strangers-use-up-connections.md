# J23: Clients with no key can use up a node's connections

Status: open.

The project's own journal or manual admitted this, and a model that read them listed it. A new connection takes the place of an idle one, so silence alone shuts nobody
out. But one that has sent a request's headers and withholds its body counts as busy, key or no key. With every place so taken, a client with a key is refused. The limits
are also per node, so one key can use up much of its capacity. That part was not staged.

No fix was tried. A connection should count as busy only once it has shown a key.

[strangers_use_up_connections.py](../../test/known/finds/admitted/strangers_use_up_connections.py) shows it on real nodes. It limits a node to 200 connections, and passes
with 20 strangers.
