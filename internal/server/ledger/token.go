package ledger

import (
	"crypto/sha256"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/taskstore"
)

type token = taskstore.Token

// hashClaim derives a token from all that names a claim. A repeated Claim is recognized by its
// token, so the derivation must never change. Format 1 used the result as it is.
func (t *factLog) hashClaim(a *v1.Attempt, claimID string) token {
	c := t.env.encoder()
	for _, name := range [...]string{t.env.Cluster, t.key.Namespace, t.key.Name, a.Step, claimID} {
		c.Alias(&name)
	}
	c.Uint(&a.Epoch)
	hash := sha256.Sum256(t.env.encoded(c))
	hash[len(token{})-1] &= 0xf0
	return token(hash[:])
}
