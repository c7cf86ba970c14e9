package ledger

import (
	"crypto/sha256"
	"encoding/base32"

	v1 "intentledger/api/intentledger/v1"
)

// tokenLength characters of base 32 are 100 bits.
const tokenLength = 20

// A token is a slot token's 100 bits, followed by four zero bits.
type token [13]byte

var tokenEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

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

func (k token) text() [tokenLength]byte {
	var text [tokenLength + 1]byte // The four zero bits make a last character.
	tokenEncoding.Encode(text[:], k[:])
	return [tokenLength]byte(text[:])
}

// parseToken accepts exactly what text returns.
func parseToken(text string) (k token, ok bool) {
	if len(text) != tokenLength {
		return k, false
	}
	// By hand, since the library's decoder allocates, and skips line breaks.
	var pending, bits, n uint
	for _, char := range []byte(text) {
		switch {
		case char >= 'A' && char <= 'Z':
			pending = pending<<5 | uint(char-'A')
		case char >= '2' && char <= '7':
			pending = pending<<5 | uint(char-'2'+26)
		default:
			return k, false
		}
		bits += 5
		if bits >= 8 {
			bits -= 8
			k[n] = byte(pending >> bits)
			n++
		}
	}
	k[n] = byte(pending << 4)
	return k, true
}
