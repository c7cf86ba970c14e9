package gateway

import (
	"encoding/json"
	"errors"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"intentledger/internal/tools/rules"
)

// A place is where in a request a value goes, such as "header.Idempotency-Key" or "body.metadata.reference".
type place struct{ source, name string }

// placed is a value that the gateway puts into a request, in place of any that the agent gave.
type placed struct {
	place
	value string
}

var (
	headerName = regexp.MustCompile("^[A-Za-z0-9!#$%&'*+.^_`|~-]+$")
	listIndex  = regexp.MustCompile(`(^|\.)\d*(\.|$)`)
)

func parseReadablePlace(text string) (place, error) {
	source, name, _ := strings.Cut(text, ".")
	if !slices.Contains(fromRequest, source) || name == "" || strings.ContainsAny(name, "{} ") || source == rules.FromHeader && !headerName.MatchString(name) {
		return place{}, errors.New(`must be a place in the request, such as "header.Idempotency-Key", "query.key" or "body.reference"`)
	}
	if source == rules.FromHeader {
		name = http.CanonicalHeaderKey(name)
	}
	return place{source, name}, nil
}

// parsePlace is for a place that the gateway writes to.
func parsePlace(text string) (place, error) {
	p, err := parseReadablePlace(text)
	switch {
	case p.source == rules.FromPath:
		err = errors.New("cannot be in the path")
	case p.source == rules.FromBody && listIndex.MatchString(p.name):
		err = errors.New("cannot be inside a list, whose items are the agent's to choose")
	case p.source == rules.FromHeader && (isOwnHeader(p.name) || p.name == "Content-Type"):
		err = errors.New("is a header that the gateway sets or removes itself")
	}
	return p, err
}

func (p *place) UnmarshalJSON(data []byte) (err error) {
	var text string
	if err := json.Unmarshal(data, &text); err != nil {
		return err
	}
	*p, err = parsePlace(text)
	return err
}

func (p place) String() string { return p.source + "." + p.name }

func (p place) part() rules.Part { return rules.Part{Source: p.source, Path: p.name} }

// credentialName has the usual names of credentials. It is a net for an owner who forgot to list one.
var credentialName = regexp.MustCompile(`(?i)^(x[-_])?((proxy-)?authorization|cookie|(api|secret|access|auth|private)[-_]?(key|token)|client[-_]?secret)$`)

func (a *api) setsCredential(p place) bool {
	return slices.ContainsFunc(a.credentials, func(c placed) bool { return c.place == p })
}

func (a *api) isCredential(p place) bool {
	return a.setsCredential(p) || credentialName.MatchString(p.name) || p == place{rules.FromHeader, keyHeader}
}

func isControl(r rune) bool { return r < ' ' || r == 0x7f }
