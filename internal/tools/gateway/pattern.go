package gateway

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// A pattern is a method and a path, as in "POST /orders/{id}/refunds".
type pattern struct {
	method   string
	segments []segment
	open     bool // Any further segments match.
}

// A segment is fixed text, or else matches any that is not empty.
type segment struct {
	text string
	any  bool // text is then its name.
}

var (
	requestLine = regexp.MustCompile(`^(GET|HEAD|POST|PUT|PATCH|DELETE) (/\S*)$`)
	wildcard    = regexp.MustCompile(`^\{([A-Za-z_][A-Za-z0-9_-]*)\}$`)

	errNotARequest = errors.New(`must be a method and a path below the API's url, such as "POST /tickets"`)
)

func parsePattern(text string) (pattern, error) {
	p, err := parseOpenPattern(text)
	if p.open {
		err = errors.New("may end in ... only under pass")
	}
	return p, err
}

// parseOpenPattern lets the path end in "...".
func parseOpenPattern(text string) (p pattern, _ error) {
	line := requestLine.FindStringSubmatch(text)
	if line == nil || strings.ContainsAny(text, "?#") {
		return p, errNotARequest
	}
	path, open := strings.CutSuffix(line[2], "/...")
	p.method, p.open = line[1], open
	for _, text := range strings.Split(path, "/")[1:] {
		switch name := wildcard.FindStringSubmatch(text); {
		case name != nil && slices.Contains(p.names(), name[1]):
			return p, errors.New("has " + text + " twice")
		case name != nil:
			p.segments = append(p.segments, segment{name[1], true})
		case strings.ContainsAny(text, "{}"):
			return p, errors.New("may have a name in braces only as a whole part of the path, as in /orders/{id}/refunds")
		default:
			p.segments = append(p.segments, segment{text: unescaped(text)})
		}
	}
	return p, nil
}

func unescaped(text string) string {
	plain, err := url.PathUnescape(text)
	if err != nil {
		return text
	}
	return plain
}

// splitPath takes an escaped path. It is false for one that a server could resolve to another, and so leave the API or its route.
func splitPath(path string) (segments []string, ok bool) {
	if path == "" {
		return []string{""}, true
	}
	segments = strings.Split(path[1:], "/")
	for i := range segments {
		segments[i] = unescaped(segments[i])
		for piece := range strings.FieldsFuncSeq(segments[i], func(r rune) bool { return r == '/' || r == '\\' || r == ';' }) {
			if piece == "." || piece == ".." {
				return nil, false
			}
		}
	}
	return segments, true
}

func (p pattern) matches(method string, segments []string) bool {
	if method != p.method || len(segments) < len(p.segments) || len(segments) > len(p.segments) && !p.open {
		return false
	}
	for i, s := range p.segments {
		if s.any && segments[i] == "" || !s.any && segments[i] != s.text {
			return false
		}
	}
	return true
}

// covers reports whether p matches every request that other does.
func (p pattern) covers(other pattern) bool {
	var sample []string
	for _, s := range other.segments {
		sample = append(sample, s.String())
	}
	return p.matches(other.method, sample)
}

// values returns the named segments of a path that matches.
func (p pattern) values(segments []string) url.Values {
	named := url.Values{}
	for i, s := range p.segments {
		if s.any {
			named.Set(s.text, segments[i])
		}
	}
	return named
}

func (p pattern) names() (names []string) {
	for _, s := range p.segments {
		if s.any {
			names = append(names, s.text)
		}
	}
	return names
}

// compare puts /orders/bulk before /orders/{id}.
func (p pattern) compare(other pattern) int {
	rank := map[bool]int{false: 0, true: 1}
	return slices.CompareFunc(p.segments, other.segments, func(a, b segment) int { return cmp.Compare(rank[a.any], rank[b.any]) })
}

func (s segment) String() string {
	if s.any {
		return "*"
	}
	return url.PathEscape(s.text)
}

// String leaves the segments' names out, so that they can change.
func (p pattern) String() string {
	text := p.method + " "
	for _, s := range p.segments {
		text += "/" + s.String()
	}
	return text
}

// loosened is a path as the most lenient server reads it. That decodes a slash before it routes, and
// ignores case, empty parts and whatever follows a semicolon.
func loosened(segments []string) (loose []string) {
	for _, segment := range segments {
		for piece := range strings.FieldsFuncSeq(segment, func(r rune) bool { return r == '/' || r == '\\' }) {
			if piece, _, _ = strings.Cut(piece, ";"); piece != "" {
				loose = append(loose, strings.ToLower(piece))
			}
		}
	}
	return loose
}

// matchesLoosely takes a path that has been loosened. A server may also answer a HEAD by its GET.
func (p pattern) matchesLoosely(method string, loose []string) bool {
	lenient := pattern{method: p.method}
	for _, s := range p.segments {
		if s.any {
			lenient.segments = append(lenient.segments, s)
			continue
		}
		for _, piece := range loosened([]string{s.text}) {
			lenient.segments = append(lenient.segments, segment{text: piece})
		}
	}
	return lenient.matches(method, loose) || method == http.MethodHead && lenient.matches(http.MethodGet, loose)
}
