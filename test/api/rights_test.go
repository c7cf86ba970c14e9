package api

import (
	"io"
	"testing"
)

func TestAnObservedCallGivesItsKeyNoWayIntoAnothersStep(t *testing.T) {
	a := newAgency(t)
	for _, step := range []string{"pay", "imported"} {
		task := "trip-" + step
		a.payer.ok("Ledger/Release", `{"attempt":%s}`, a.payer.begin(task, step, "a1"))
		a.hotel.ok("Review/Import", `{"task":%q,"step":%q,"observed":true,"provider":"hotels","intent":{"kind":"lodging"},"receipt":"SFg=","note":"seen"}`, task, step).
			has("claim.step", "imported")
		a.hotel.call("Ledger/Begin", `{"task":%q,"step":%q,"attempt_id":"a2"}`, task, step).fails("permission_denied", "sees other providers")
		a.payer.begin(task, step, "a3")
	}
}

// A lateBody runs something once the node has accepted the request's headers, and has asked for the rest.
type lateBody struct {
	io.ReadCloser
	first func()
}

func (b *lateBody) Read(p []byte) (int, error) {
	if first := b.first; first != nil {
		b.first = nil
		first()
	}
	return b.ReadCloser.Read(p)
}

func TestARequestWhoseBodyComesAfterItsKeysRevocationIsRefused(t *testing.T) {
	a := newAgency(t)
	a.pay("paid")
	request := a.payer.request("Ledger/ListEffects", `{"task":"paid"}`)
	request.Header.Set("Expect", "100-continue")
	request.Body = &lateBody{request.Body, func() { a.root.call("Admin/RevokeKey", `{"name":"payer"}`) }}
	a.payer.send(request).fails("unauthenticated", "revoked")
}
