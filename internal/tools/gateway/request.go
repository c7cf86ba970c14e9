package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/segmentio/encoding/json"

	"intentledger/client"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

const formType = "application/x-www-form-urlencoded"

// rawMark ends a stored request's or receipt's JSON, if bytes follow that would not fit in base64. No JSON has it.
var rawMark = []byte{0}

// request is a call as a claim stores it: without its token, and without credentials. The first send and a check's
// repeat are both made from it, so they are the same bytes.
type request struct {
	Method  string            `json:"method"`
	Path    string            `json:"path"` // Escaped, and below the API's URL.
	Query   string            `json:"query,omitempty"`
	Headers map[string]string `json:"headers,omitempty"`
	TokenAt string            `json:"token_at,omitempty"` // The place of its token, if it went with one.
	// The names of its other headers that may have chosen the account. Their values may be secret.
	Unstored []string `json:"unstored,omitempty"`
	// Short digests of those values, by which another request is told from a repeat.
	Digests map[string]string `json:"digests,omitempty"`
	// The values in Headers that are no UTF-8, such as a name in Latin-1. JSON would change them.
	RawHeaders map[string][]byte `json:"raw_headers,omitempty"`
	// What the agent had put in the token's place, if that names the call.
	Displaced string `json:"displaced,omitempty"`
	// The white space before and after a JSON body, if there is any.
	Margins *[2]string `json:"margins,omitempty"`
	// At most one of these is the body.
	JSON  json.RawMessage `json:"json,omitempty"`
	Form  string          `json:"form,omitempty"`
	Bytes []byte          `json:"bytes,omitempty"`

	parsed any // JSON as a document, once it has been asked for. A field that its route does not touch may be left encoded.
}

// setBody goes by the content first, since curl and urllib call any body a form.
func (q *request) setBody(body []byte, reads func(field string) bool) (err error) {
	mediaType, _, _ := strings.Cut(strings.ToLower(q.Headers["Content-Type"]), ";")
	mediaType, trimmed := strings.TrimSpace(mediaType), bytes.TrimSpace(body)
	saysJSON := strings.HasSuffix(mediaType, "/json") || strings.HasSuffix(mediaType, "+json")
	switch {
	case len(body) == 0:
	case bytes.HasPrefix(trimmed, []byte("{")) && (saysJSON || mediaType == "" || mediaType == formType || jsondoc.Valid(trimmed)):
		q.JSON = trimmed
		q.parsed, err = jsondoc.ParseOuter(trimmed, reads)
	case bytes.HasPrefix(trimmed, []byte("[")) && saysJSON:
		q.JSON = trimmed
		q.parsed, err = jsondoc.ParseList(trimmed)
	case mediaType == formType:
		q.Form = string(body)
		err = checkPairs(q.Form)
	default:
		q.Bytes = body
		_, err = q.parts()
	}
	if err != nil {
		return fmt.Errorf("the body cannot be read: %w", err)
	}
	if q.JSON != nil && len(trimmed) < len(body) {
		start := bytes.IndexByte(body, trimmed[0])
		q.Margins = &[2]string{string(body[:start]), string(body[start+len(trimmed):])}
	}
	return nil
}

func (q *request) document() any {
	if q.parsed == nil && q.JSON != nil {
		_ = jsondoc.Parse(q.JSON, &q.parsed) // It was checked before it was stored.
	}
	return q.parsed
}

// scope gives templates the request's values. p is the pattern that it matches.
func (q *request) scope(p pattern) rules.Scope {
	segments, _ := splitPath(q.Path)
	headers := url.Values{}
	for name, value := range q.Headers {
		headers.Set(name, value)
	}
	s := rules.Scope{rules.FromPath: p.values(segments), rules.FromQuery: pairs(q.Query), rules.FromHeader: headers, rules.FromBody: q.document()}
	if fields := q.fields(); fields != nil {
		s[rules.FromBody] = fields
	}
	return s
}

// remove takes out whatever the agent put in a place that the gateway fills.
func (q *request) remove(p place) {
	switch fields, _ := q.document().(jsondoc.Object); {
	case p.source == rules.FromHeader:
		delete(q.Headers, p.name)
	case p.source == rules.FromQuery:
		q.Query = withoutPair(q.Query, p.name)
	case q.Form != "":
		q.Form = withoutPair(q.Form, p.name)
	default:
		if _, has := jsondoc.Find(fields, p.name); has {
			q.parsed = jsondoc.With(fields, p.name, nil)
			q.JSON = jsondoc.Encode(q.parsed)
		}
	}
}

// canHold returns why a value could not be put in a place, if so.
func (q *request) canHold(p place) error {
	if p.source != rules.FromBody || q.isForm() {
		return nil
	}
	fields, isObject := q.document().(jsondoc.Object)
	if !isObject {
		return errors.New("the body must be a JSON object or a URL-encoded form")
	}
	if holder := jsondoc.NotAnObjectOn(fields, p.name); holder != "" {
		return fmt.Errorf("body.%s must be an object", holder)
	}
	return nil
}

func (q *request) isForm() bool {
	return q.Form != "" || q.JSON == nil && q.Bytes == nil && strings.HasPrefix(q.Headers["Content-Type"], formType)
}

// encode does not scan the JSON body again, nor respell it.
func (q *request) encode() []byte {
	rest := *q
	rest.JSON, rest.RawHeaders = nil, map[string][]byte{}
	for name, value := range q.Headers {
		if isNotText(value) {
			rest.RawHeaders[name] = []byte(value)
		}
	}
	data := jsondoc.Encode(&rest)
	switch {
	case q.JSON != nil:
		return slices.Concat(data[:len(data)-1], []byte(`,"json":`), q.JSON, []byte("}"))
	case q.Bytes != nil && len(data) > jsondoc.MaxPayload:
		rest.Bytes = nil
		return slices.Concat(jsondoc.Encode(&rest), rawMark, q.Bytes)
	}
	return data
}

// isNotText is also true of a value that has U+FFFD, which JSON puts in place of other bytes.
func isNotText(value string) bool { return strings.ContainsRune(value, utf8.RuneError) }

// storedRequest is nil unless a gateway made the claim.
func storedRequest(claim *client.Claim) *request {
	q := new(request)
	text, raw, hasRaw := bytes.Cut(claim.Request, rawMark)
	if jsondoc.Parse(text, q) != nil || q.Method == "" || !strings.HasPrefix(q.Path, "/") {
		return nil
	}
	if hasRaw {
		q.Bytes = raw
	}
	for name, value := range q.Headers {
		if raw, has := q.RawHeaders[name]; has {
			q.Headers[name] = string(raw)
		} else if isNotText(value) { // Its true value was never stored.
			q.Unstored = append(q.Unstored, name)
		}
	}
	return q
}

// hasBody compares with the body that an API got, which may have a token in its place.
func (q *request) hasBody(body []byte, token *place) bool {
	theirs := &request{Headers: q.Headers}
	if len(body) == 0 || theirs.setBody(body, func(string) bool { return true }) != nil {
		return false
	}
	if token != nil && token.source == rules.FromBody {
		theirs.remove(*token)
	}
	return q.hasBodyOf(theirs)
}

// repeats compares by value, since clients differ in the order of fields, and in what they call a body's type.
func (q *request) repeats(earlier *request) bool {
	path, _ := splitPath(q.Path)
	earlierPath, _ := splitPath(earlier.Path)
	headers, earlierHeaders := maps.Clone(q.Headers), maps.Clone(earlier.Headers)
	delete(headers, "Content-Type")
	delete(earlierHeaders, "Content-Type")
	return q.Method == earlier.Method && slices.Equal(path, earlierPath) && reflect.DeepEqual(pairs(q.Query), pairs(earlier.Query)) &&
		maps.Equal(headers, earlierHeaders) && q.hasBodyOf(earlier)
}

func (q *request) hasBodyOf(earlier *request) bool {
	if fields := q.fields(); fields != nil {
		return reflect.DeepEqual(fields, earlier.fields())
	}
	return earlier.Form == "" && bytes.Equal(q.Bytes, earlier.Bytes) && jsondoc.Equal(q.JSON, earlier.JSON)
}

// outgoing makes the request for an API. Only its path, query and headers come from a caller, so it can go to no other host.
func (q *request) outgoing(ctx context.Context, base *url.URL, header http.Header, values []placed) (*http.Request, error) {
	for name, value := range q.Headers {
		if !isOwnHeader(name) {
			header.Set(name, value)
		}
	}
	filled := *q
	for _, v := range values {
		switch {
		case v.source == rules.FromHeader:
			header.Set(v.name, v.value)
		case v.source == rules.FromQuery:
			filled.Query = withPair(filled.Query, v.name, v.value)
		case q.isForm():
			filled.Form = withPair(filled.Form, v.name, v.value)
		case q.JSON != nil:
			filled.putField(v.name, v.value)
		}
	}
	body := filled.Bytes
	switch {
	case filled.Margins != nil:
		body = slices.Concat([]byte(filled.Margins[0]), filled.JSON, []byte(filled.Margins[1]))
	case filled.JSON != nil:
		body = filled.JSON
	case filled.Form != "":
		body = []byte(filled.Form)
	}
	out, err := http.NewRequestWithContext(ctx, q.Method, "", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	out.URL, out.Host, out.Header = below(base, q.Path, filled.Query), "", header
	return out, nil
}

// putField leaves the body's own bytes as they are, where it can.
func (q *request) putField(path, value string) {
	fields, _ := q.document().(jsondoc.Object)
	first, _, _ := strings.Cut(path, ".")
	if _, has := fields[first]; has || len(fields) == 0 {
		q.JSON = jsondoc.Encode(jsondoc.With(fields, path, value))
	} else {
		added := jsondoc.Encode(jsondoc.With(nil, path, value))
		q.JSON = slices.Concat(added[:len(added)-1], []byte(","), q.JSON[1:])
	}
	q.parsed = jsondoc.With(fields, path, value)
}

func below(base *url.URL, escapedPath, query string) *url.URL {
	raw := strings.TrimSuffix(base.EscapedPath(), "/") + escapedPath
	return &url.URL{Scheme: base.Scheme, Host: base.Host, Path: unescaped(raw), RawPath: raw, RawQuery: query}
}
