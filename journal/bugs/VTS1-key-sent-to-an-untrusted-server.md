# VTS1: key sent to an untrusted server

Status: fixed.

The model that fixed its neighbours found it. On busy cores, the TypeScript SDK sent its first request to a server whose certificate it refused, in 24 of 360 tries.

**Cause.** The request was written during the handshake, and Node 20 sometimes sent it. The timing inside Node was not traced. **Fix.** The socket is corked until `secureConnect`. None of 1,140 tries then got through.

**Test.** impostor.test.ts, which checks the corking, since no fixed timing showed the leak.
