package duplex

// Unhurried is offered beside "http/1.1" in the TLS hello of a client that has no work yet. It is never chosen. A busy
// node may put that client's handshake off for up to 2 s.
const Unhurried = "intentledger-unhurried"
