package frontend

import (
	"io"
	"net/http"
	"time"

	"intentledger/api/intentledger/v1/ledgerv1connect"
)

// These bound what a refused request can cost.
const (
	maxDiscardBytes = 16 << 10
	discardWithin   = time.Second
)

// discardSmallBody lets a request that is about to be refused end first. If its body arrives after
// the answer, HTTP/2 resets the stream, and nginx then drops the answer that says why.
func discardSmallBody(w http.ResponseWriter, r *http.Request) {
	endless := r.URL.Path == ledgerv1connect.StreamExchangeProcedure
	if r.ProtoMajor < 2 || endless || r.ContentLength > maxDiscardBytes {
		return
	}
	if http.NewResponseController(w).SetReadDeadline(time.Now().Add(discardWithin)) == nil {
		_, _ = io.CopyN(io.Discard, r.Body, maxDiscardBytes) // However it ends, the refusal follows.
	}
}
