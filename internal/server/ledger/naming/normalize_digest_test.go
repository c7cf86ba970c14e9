package naming

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// TestNamesNeverChange holds the spelling of every code point: alone, and among marks that it could
// reorder or compose with. If it fails, stored effects no longer meet their retries, so mend
// Normalize and leave the digest alone.
func TestNamesNeverChange(t *testing.T) {
	t.Parallel()
	const want = "8d750a6925bb3f7695637162024b6c687440f8b3486646764916fb0ee748a0a5"
	digest, unpinned := sha256.New(), 0
	for r := range rune(unicode.MaxRune + 1) {
		s := string(r)
		fmt.Fprintln(digest, Normalize(s))
		if r < 0x20000 { // Later planes have only ideographs, tags and private use.
			fmt.Fprintln(digest, Normalize("E"+s+"\u0307\u0316"))
		}
		if !unicode.Is(assigned, r) && decomposeAndFold(s) != s {
			unpinned++
		}
	}
	t.Logf("tables %s and %s would change %d more code points", norm.Version, cases.UnicodeVersion, unpinned)
	if got := fmt.Sprintf("%x", digest.Sum(nil)); got != want {
		t.Errorf("the digest is %s, want %s", got, want)
	}
}
