package gateway

import (
	"errors"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"
)

// A query and a form are both pairs. They are edited as text, so that the rest keeps its order and spelling.

func checkPairs(text string) error {
	if _, err := url.ParseQuery(text); err != nil || !utf8.ValidString(text) {
		return errors.New("its names and values must be percent-encoded, and joined by &")
	}
	return nil
}

// pairs takes a text that checkPairs has passed.
func pairs(text string) url.Values {
	values, _ := url.ParseQuery(text)
	return values
}

func withoutPair(text, name string) string {
	return strings.Join(slices.DeleteFunc(strings.Split(text, "&"), func(pair string) bool {
		escaped, _, _ := strings.Cut(pair, "=")
		plain, _ := url.QueryUnescape(escaped)
		return plain == name
	}), "&")
}

func withPair(text, name, value string) string {
	return strings.TrimPrefix(withoutPair(text, name)+"&"+url.QueryEscape(name)+"="+url.QueryEscape(value), "&")
}
