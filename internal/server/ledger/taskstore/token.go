package taskstore

import (
	"encoding/base32"
	"encoding/binary"
	"strings"
)

// TokenLength characters of base 32 are 100 bits.
const TokenLength = 20

// A Token is a slot token's 100 bits, followed by four zero bits.
type Token [13]byte

var tokenEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// Text is the token as clients see it.
func (k Token) Text() [TokenLength]byte {
	var text [TokenLength + 1]byte // The four zero bits make a last character.
	tokenEncoding.Encode(text[:], k[:])
	return [TokenLength]byte(text[:])
}

// ParseToken accepts exactly what text returns.
func ParseToken(text string) (k Token, ok bool) {
	if len(text) != TokenLength {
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
