package frontend

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"

	"intentledger/internal/server/node"
)

// DefaultTrustKeysFor is how long a node takes keys after it has last read the directory, or has started. It cannot tell
// a directory that is down from one that has revoked a key behind a cut, so this bounds both the work that goes on and the leak.
const DefaultTrustKeysFor = time.Hour

// readsPerTrust are made in that time.
const readsPerTrust = 12

var errDistrust = connect.NewError(connect.CodeUnavailable, "this node has not reached the directory for longer than --trust-keys-for, "+
	"so it cannot tell whether the API key has been revoked; reconnect it, or bring the directory's majority back")

func (k *keyring) keepTrusted(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(k.trustFor / readsPerTrust):
			_ = k.refresh(ctx) // Requests are told if this goes on failing.
		}
	}
}

// distrusts spares the requests with which an operator watches and mends a node.
func (k *keyring) distrusts(who *identity) bool {
	return who.needs == node.Current && time.Since(*k.readAt.Load()) > k.trustFor
}

// nearsDistrust is true early, since the other nodes may have made their last reads before this one did.
func (k *keyring) nearsDistrust() bool {
	return time.Since(*k.readAt.Load()) > k.trustFor-k.trustFor/readsPerTrust
}
