package ledger

import (
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"strings"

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
	var high, low uint64 // The first 12 characters, and the last 8.
	var invalid uint8
	for _, char := range []byte(text[:12]) {
		high, invalid = high<<5|uint64(tokenDigits[char]), invalid|tokenDigits[char]
	}
	for _, char := range []byte(text[12:]) {
		low, invalid = low<<5|uint64(tokenDigits[char]), invalid|tokenDigits[char]
	}
	if invalid == noDigit {
		return k, false
	}
	binary.BigEndian.PutUint64(k[:], high<<4|low>>36)
	binary.BigEndian.PutUint32(k[8:], uint32(low>>4))
	k[12] = byte(low << 4)
	return k, true
}

const noDigit = 0xff

var tokenDigits = func() (digits [256]uint8) {
	for char := range digits {
		digits[char] = uint8(strings.IndexByte("ABCDEFGHIJKLMNOPQRSTUVWXYZ234567", byte(char))) // Or noDigit.
	}
	return digits
}()
