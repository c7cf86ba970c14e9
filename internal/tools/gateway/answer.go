package gateway

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/segmentio/encoding/json"

	"intentledger/client/sendonce"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// answer is what came of one request to an API: a response, or else an error. It is a rules.Answer.
type answer struct {
	status     int // 0 for a record that a search or a person gave.
	header     http.Header
	body       []byte
	shortened  bool // The body was too large to store, and has only its small fields.
	err        error
	mayBeStale bool  // A cache has answered a search, perhaps from before the call.
	moved      error // Set if its redirect shows that the request did not run.

	parsed jsondoc.Readings
	room   *rules.Metered // That of its body, if it has just come.
}

// send makes a request once, and follows no redirect. header has the agent's own, if it is the agent's call.
func (g *Gateway) send(ctx context.Context, to *api, q *request, header http.Header, more ...placed) *answer {
	ctx, stop := context.WithTimeout(ctx, g.config.Timeout.Duration)
	defer stop()
	out, err := q.outgoing(ctx, to.base, header, slices.Concat(to.credentials, more))
	if err != nil {
		return &answer{err: fmt.Errorf("%w: %w", sendonce.ErrNotSent, err)}
	}
	res, err := g.once.RoundTrip(out)
	if err != nil {
		return &answer{err: err}
	}
	defer res.Body.Close()
	a := &answer{status: res.StatusCode, header: res.Header, room: g.answers.Meter(ctx, res.Body, res.ContentLength)}
	a.body, a.err = a.room.ReadAll()
	a.body = to.secrets.Mask(a.body)
	to.maskHeaders(a.header)
	return a
}

// heldDuring gives an answer's room back when ctx ends.
func (a *answer) heldDuring(ctx context.Context) *answer {
	if a.room != nil && a.room.HoldsRoom() {
		context.AfterFunc(ctx, a.room.Release)
	}
	return a
}

func isSuccess(status int) bool {
	return status/100 == 2 || status == http.StatusFound || status == http.StatusSeeOther
}

// NeverRan goes by the status even if the body was cut short.
func (a *answer) NeverRan() error {
	if a.status != 0 {
		return cmp.Or(a.moved, rules.TurnedAway(a.status, nil))
	}
	return rules.TurnedAway(0, a.err)
}

func (a *answer) IsRefusal() bool { return rules.IsRefusal(a.status) }

func (a *answer) Failed() bool { return a.err != nil || a.status != 0 && !isSuccess(a.status) }

// Meets takes a matcher with no status to be for a 2xx, or with error for a 4xx or 5xx.
func (a *answer) Meets(m rules.Matcher) bool {
	fits := a.status == 0 || a.status/100 == 2
	if m.Status != nil {
		fits = a.status == *m.Status
	} else if m.Error {
		fits = a.status >= 400
	}
	return a.err == nil && fits && m.MatchContent(a)
}

func (a *answer) MeetsNegative(m rules.Matcher) bool { return a.Meets(m) && !a.mayBeStale }

func (a *answer) Text() string { return string(a.body) }

func (a *answer) Document() jsondoc.Readings {
	var doc any
	if a.parsed == nil && jsondoc.Parse(a.body, &doc) == nil && doc != nil {
		a.parsed = jsondoc.Readings{doc}
	}
	return a.parsed
}

func (a *answer) Unread() error {
	if a.err != nil {
		return a.err
	}
	return fmt.Errorf("the answer (HTTP %d) matches none of the configured outcomes, or several", a.status)
}

// summary is for the agent.
func (a *answer) summary() string {
	if a.err != nil {
		return jsondoc.Clip(a.err.Error())
	}
	return jsondoc.Clip(fmt.Sprintf("HTTP %d %s", a.status, bytes.TrimSpace(a.body[:min(len(a.body), 1000)])))
}

func (a *answer) Record(path string) ([]byte, error) {
	record := &answer{header: http.Header{"Content-Type": a.header["Content-Type"]}, body: a.body}
	if path != "" {
		found := jsondoc.At(a.Document(), path)
		if found == nil {
			return nil, fmt.Errorf("the answer of the check has no %q", path)
		}
		record = &answer{body: jsondoc.Encode(found)}
	}
	return record.Receipt(), nil
}

// A receipt is the answer's own JSON object, so that a worker in any SDK can read it. The rest is in a first field, _http.

const receiptStart = `{"_http":`

type envelope struct {
	Status    int               `json:"status,omitempty"`
	Headers   map[string]string `json:"headers,omitempty"`
	Body      *[]byte           `json:"body,omitempty"` // Unless it is a JSON object with fields.
	Shortened bool              `json:"shortened,omitempty"`
}

// storedHeaders are all that a repeat is given. Others may hold a session or a key.
var storedHeaders = []string{"Content-Type", "Location", "Content-Location", "Operation-Location", "Etag", "X-Message-Id"}

// Receipt would rather lose the large fields of an answer than its commit.
func (a *answer) Receipt() []byte {
	if len(a.body) <= jsondoc.MaxPayload {
		if whole := a.wrapped(); len(whole) <= jsondoc.MaxPayload {
			return whole
		}
	}
	const smallField, allFields = 1 << 10, 64 << 10
	fields := jsondoc.Fields(a.body)
	small, size := jsondoc.Object{}, 0
	for _, name := range rules.Sorted(fields) {
		if n := len(name) + len(fields[name]); n <= smallField && size+n <= allFields {
			small[name], size = fields[name], size+n
		}
	}
	short := (&answer{status: a.status, header: a.header, body: jsondoc.Encode(small), shortened: true}).wrapped()
	if fields == nil && len(short)+len(rawMark)+len(a.body) <= jsondoc.MaxPayload {
		return slices.Concat(short, rawMark, a.body)
	}
	return short
}

func (a *answer) wrapped() []byte {
	const longestHeader = 16 << 10
	e := envelope{Status: a.status, Headers: map[string]string{}, Shortened: a.shortened}
	for _, name := range storedHeaders {
		if value := a.header.Get(name); value != "" && len(value) <= longestHeader {
			e.Headers[name] = value
		}
	}
	if fields, isObject := bytes.CutPrefix(a.body, []byte("{")); isObject && bytes.HasPrefix(bytes.TrimSpace(fields), []byte(`"`)) && jsondoc.Valid(a.body) {
		return slices.Concat([]byte(receiptStart), jsondoc.Encode(e), []byte(","), fields)
	}
	e.Body = new(append([]byte{}, a.body...))
	return slices.Concat([]byte(receiptStart), jsondoc.Encode(e), []byte("}"))
}

// stored is the inverse of Receipt. It also reads a receipt from a person or an SDK.
func stored(receipt []byte) *answer {
	var e envelope
	text, raw, hasRaw := bytes.Cut(receipt, rawMark)
	wrapped, isWrapped := bytes.CutPrefix(text, []byte(receiptStart))
	if !isWrapped || !jsondoc.Valid(text) {
		return &answer{body: receipt}
	}
	rest, err := json.Parse(wrapped, &e, 0)
	if err != nil {
		return &answer{body: receipt}
	}
	if hasRaw {
		e.Body, e.Shortened = &raw, false
	}
	a := &answer{status: e.Status, header: http.Header{}, shortened: e.Shortened}
	for name, value := range e.Headers {
		a.header.Set(name, value)
	}
	if e.Body != nil {
		a.body = *e.Body
	} else {
		a.body = append([]byte("{"), bytes.TrimPrefix(rest, []byte(","))...)
	}
	return a
}
