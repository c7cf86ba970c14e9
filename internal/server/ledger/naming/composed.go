package naming

import (
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// IsComposed reports whether a name is in NFC.
func IsComposed(name string) bool { return ComposedForm(name) == name }

// ComposedForm goes by Unicode 15.0, so that all releases agree.
func ComposedForm(name string) string {
	if !strings.ContainsFunc(name, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return name
	}
	return mapAssigned(name, norm.NFC.String)
}

// SameKey takes café for one key, whether it is spelled with one character or with two.
func SameKey(a, b string) bool { return a == b || ComposedForm(a) == ComposedForm(b) }
