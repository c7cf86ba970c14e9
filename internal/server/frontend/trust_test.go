package frontend

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/common/apikey"
	"intentledger/internal/server/wire"
)

func TestANodeThatIsCutOffFromTheDirectoryStopsTakingKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cutOff atomic.Bool
		secret, host := apikey.New(), &fakeHost{answer: func(*wire.Command) *wire.Reply {
			if cutOff.Load() {
				return &wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "no majority")}
			}
			return &wire.Reply{}
		}}
		host.directory.Store(directoryWith(secret, &v1.Key{Name: "leaked"}))
		ring := newKeyring(host, apikey.Hash{})
		go ring.keepTrusted(t.Context())
		ask := func(path string) (*identity, error) {
			r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, nil)
			r.Header.Set("Authorization", "Bearer "+secret)
			return ring.authenticate(r)
		}
		stream := must(ask(ledgerv1connect.LedgerGetTaskProcedure))
		for _, spell := range []struct {
			cutOff, taken bool
			length        time.Duration
		}{{false, true, 3 * time.Hour}, {true, true, 50 * time.Minute}, {true, false, 11 * time.Minute}, {false, true, 5 * time.Minute}} {
			cutOff.Store(spell.cutOff)
			time.Sleep(spell.length)
			streamErr := ring.check(stream)
			_, err := ask(ledgerv1connect.LedgerGetTaskProcedure)
			if (streamErr == nil) != spell.taken || (err == nil) != spell.taken || err != nil && connect.CodeOf(err) != connect.CodeUnavailable {
				t.Errorf("after %+v a request gets %v, and a stream %v", spell, err, streamErr)
			}
			must(ask(ledgerv1connect.AdminStatusProcedure))
			must(ask(ledgerv1connect.AdminVouchProcedure))
		}
	})
}

func TestEventsNameTheFirstKeyOfARestoredCluster(t *testing.T) {
	host := &fakeHost{}
	d := directoryWith(apikey.New(), &v1.Key{Name: "agent", MadeBy: "first-92854a07"})
	d.Audit = []*v1.AuditRecord{{Actor: "first-0000000a"}}
	host.directory.Store(d)
	for id, want := range map[uint32]string{0x92854a07: "first-92854a07", 10: "first-0000000a", 11: "key 0000000b"} {
		if got := newKeyring(host, apikey.Hash{}).nameOf(id); got != want {
			t.Errorf("%s is named %s", want, got)
		}
	}
}

func TestAKeyWhoseExpiryIsInDoubtWaits(t *testing.T) {
	secret, host := apikey.New(), &fakeHost{behind: 2 * time.Hour, doubt: 2 * time.Hour}
	who := &identity{hash: apikey.HashOf(secret), key: &v1.Key{Name: "workers", ExpiresAtMs: time.Now().Add(time.Hour).UnixMilli()}}
	host.directory.Store(directoryWith(secret, who.key))
	if err := newKeyring(host, apikey.Hash{}).check(who); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("it gets %v", err)
	}
}
