package api

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"intentledger/client"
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

func TestALimitedKeyRenewsOnlyItsOwnAttempts(t *testing.T) {
	a := newAgency(t)
	theirs, own := a.payer.begin("trip", "pay", "a1"), a.hotel.begin("trip", "hotel", "a1")
	for _, answer := range a.everyWay(a.hotel, "Ledger/Renew", fmt.Sprintf(`{"attempts":[%s,%s]}`, own, theirs)) {
		fenced := answer.get("fenced") + answer.get("renew.fenced")
		if !strings.Contains(answer.text, `"pay"`) || strings.Contains(fenced, "hotel") { // A slow partition leaves either one unreached.
			t.Errorf("the hotel agent's renewal of both steps is answered %s", answer.text)
		}
	}
	a.payer.ok("Ledger/Renew", `{"attempts":[%s]}`, theirs).has("fenced", "")
}

func TestALimitsChangeIsOnRecordThoughItsCallerHangsUp(t *testing.T) {
	a := newAgency(t)
	for n, made := 0, 0; made < 10; n++ {
		name := fmt.Sprintf("card/%03d", n)
		conn := must(tls.Dial("tcp", a.root.addr, a.root.trust))
		must(0, a.root.request("Review/SetAccount", fmt.Sprintf(`{"name":%q,"limit":9000000,"currency":"eur"}`, name)).Write(conn))
		must(0, conn.CloseWrite())
		_, _ = io.Copy(io.Discard, conn) // Until the node has done with it.
		conn.Close()
		if a.root.call("Review/GetAccount", `{"name":%q}`, name).status == http.StatusOK {
			made++
			a.want(0, name, "audit")
		}
	}
}

func TestClientsRefuseANodeWhoseCertificateIsRevoked(t *testing.T) {
	a := newAgency(t)
	authority := t.TempDir() // A copy, so that the nodes do not hear of it.
	must(0, os.CopyFS(authority, os.DirFS(filepath.Dir(a.c.Credentials.CAFile))))
	a.want(0, "", "certs --dir %s --revoke 127.0.0.1", authority)
	ca := filepath.Join(authority, "ca.crt")
	a.want(1, "has been revoked", "status --ca %s", ca)
	sdk := must(client.New(client.Options{Addrs: a.c.Addrs(), CAFile: ca, Key: a.root.key}))
	defer sdk.Close()
	if _, err := sdk.GetTask(t.Context(), "trip"); !strings.Contains(fmt.Sprint(err), "has been revoked") {
		t.Errorf("the SDK gets %v", err)
	}
}
