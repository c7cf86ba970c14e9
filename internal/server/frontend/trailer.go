package frontend

import (
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

// maxTrailerBytes comes to under 8 KiB in base64. Past that, grpcio reports RESOURCE_EXHAUSTED
// in place of the refusal, and its caller repeats a call that will never be granted.
const maxTrailerBytes = 5<<10 + 512

// fitTrailer shortens a refusal for gRPC, which sends it in a trailer. The claims lose their
// payloads, and then the last of them go. One claim in the way is always left.
func fitTrailer(e *v1.Error) *v1.Error {
	// The message is sent twice, once with up to three bytes for each of its own.
	fits := func() bool { return e.Refusal.SizeVT()+4*len(e.Message) <= maxTrailerBytes }
	if e.GetRefusal() == nil || fits() {
		return e
	}
	e = e.CloneVT()
	r := e.Refusal
	dropLargeResult(r)
	r.Advice, _, _ = strings.Cut(r.Advice, "\n") // Its headline stays.
	r.Cancelled, r.Missing = nil, r.Missing[:min(len(r.Missing), 1)]
	r.ChangedBy = r.ChangedBy[:min(len(r.ChangedBy), 2)]
	for _, claims := range [][]*v1.Claim{r.Claims, r.Standing} {
		for _, c := range claims {
			c.Request, c.Receipt, c.Amended, c.Summary, c.PayloadsLeftOut = nil, nil, nil, "", true
		}
	}
	for !fits() && len(r.Standing) > 0 {
		r.Standing = r.Standing[:len(r.Standing)-1]
	}
	for !fits() && len(r.Claims) > 1 {
		r.Claims = r.Claims[:len(r.Claims)-1]
	}
	return e
}

// maxRefusalResultBytes bounds the old result in a unary call's refusal.
const maxRefusalResultBytes = 2 << 10

func dropLargeResult(r *v1.Refusal) {
	if len(r.Result) > maxRefusalResultBytes {
		r.Result = nil
	}
}
