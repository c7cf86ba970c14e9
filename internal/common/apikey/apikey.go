// Package apikey makes API keys and their hashes.
package apikey

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"
)

const (
	// prefix lets secret scanners, and people, recognize a key.
	prefix      = "ilk_"
	secretBytes = 32

	// FirstPrefix begins the name of a first key, and of no other.
	FirstPrefix = "first-"
)

// A Hash is all that a node keeps of a key. A secret has 256 random bits, so a slow or
// salted hash would add nothing.
type Hash [sha256.Size]byte

// ID is what a history stores of the key that caused an event. It is 0 for the zero Hash.
func (h Hash) ID() uint32 { return binary.BigEndian.Uint32(h[:]) }

// New returns a fresh secret.
func New() string {
	var random [secretBytes]byte
	rand.Read(random[:])
	return prefix + hex.EncodeToString(random[:])
}

// WellFormed reports whether New could have returned secret.
func WellFormed(secret string) bool {
	digits, ok := strings.CutPrefix(secret, prefix)
	return ok && len(digits) == 2*secretBytes && strings.Trim(digits, "0123456789abcdef") == ""
}

// HashOf returns the hash of a secret.
func HashOf(secret string) Hash {
	return sha256.Sum256([]byte(secret))
}

// FirstName names the first key, which nodes know from their certificate folder. The name
// follows from the hash, so a replacement never collides with a revoked first key.
func FirstName(h Hash) string {
	return FirstPrefix + hex.EncodeToString(h[:4])
}

// FirstID returns the id in a name from FirstName.
func FirstID(name string) (id uint32, isFirst bool) {
	digits, isFirst := strings.CutPrefix(name, FirstPrefix)
	if !isFirst {
		return 0, false
	}
	number, err := strconv.ParseUint(digits, 16, 32)
	return uint32(number), err == nil
}
