package frontend

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/common/apikey"
	"intentledger/internal/server/node"
	"intentledger/internal/server/wire"
)

func directoryWith(secret string, key *v1.Key) *wire.Directory {
	hash := apikey.HashOf(secret)
	return &wire.Directory{Keys: []*wire.StoredKey{{Key: key, Hash: hash[:]}}}
}

func TestKeyThatTheCacheLacksIsLookedUp(t *testing.T) {
	var (
		f         *fixture
		secret    = apikey.New()
		namespace atomic.Value
	)
	f = start(t, setup{secure: true, answer: func(c *wire.Command) *wire.Reply {
		if c.GetReadDirectory() != nil {
			f.fake.directory.Store(directoryWith(secret, &v1.Key{Name: "new", Namespace: "travel", Role: v1.Role_ROLE_READER}))
		}
		namespace.Store(c.Namespace)
		return emptyTask()
	}})
	if code, text := f.post(t.Context(), getTask, secret, getTaskBody); code != http.StatusOK || namespace.Load() != "travel" {
		t.Fatalf("got %d %s, in the namespace %q", code, text, namespace.Load())
	}
}

func TestUnknownKeysShareSpacedLookups(t *testing.T) {
	f := start(t, setup{secure: true, answer: answerAll})
	if code, _ := f.post(t.Context(), getTask, "nonsense", getTaskBody); code != http.StatusUnauthorized || f.fake.submits.Load() != 0 {
		t.Fatalf("a malformed key got %d after %d lookups", code, f.fake.submits.Load())
	}
	began := time.Now()
	var strangers sync.WaitGroup
	for range 50 {
		strangers.Go(func() {
			if code, text := f.post(t.Context(), getTask, apikey.New(), getTaskBody); code != http.StatusUnauthorized {
				t.Errorf("got %d %s", code, text)
			}
		})
	}
	strangers.Wait()
	if lookups, most := f.fake.submits.Load(), 1+int64(time.Since(began)/keyLookupEvery); lookups == 0 || lookups > most {
		t.Fatalf("%d lookups, where the time allowed 1 to %d", lookups, most)
	}
}

func TestUnknownKeyIsNotCalledWrongWithoutTheDirectory(t *testing.T) {
	f := start(t, setup{secure: true, answer: func(*wire.Command) *wire.Reply {
		return &wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "no majority on node n2")}
	}})
	if code, text := f.post(t.Context(), getTask, apikey.New(), getTaskBody); code != http.StatusServiceUnavailable || strings.Contains(text, "n2") {
		t.Fatalf("got %d %s", code, text)
	}
}

// An emptied node does not know that the first key has been revoked.
func TestFirstKeyOnlyInitsANodeWithoutADirectory(t *testing.T) {
	f := start(t, setup{secure: true, answer: func(*wire.Command) *wire.Reply { return &wire.Reply{Init: &v1.InitResponse{}} }})
	f.fake.directory.Store(nil)
	for _, path := range []string{getTask, ledgerv1connect.AdminCreateKeyProcedure, ledgerv1connect.AdminVouchProcedure} {
		if code, text := f.post(t.Context(), path, f.firstKey, `{}`); code != http.StatusServiceUnavailable || f.fake.submits.Load() != 0 {
			t.Errorf("%s: got %d %s", path, code, text)
		}
	}
	if code, text := f.post(t.Context(), ledgerv1connect.AdminInitProcedure, f.firstKey, `{}`); code != http.StatusOK {
		t.Errorf("Init: got %d %s", code, text)
	}
}

func TestRevokedKeyMakesNoKeyAtANodeThatIsBehind(t *testing.T) {
	var f *fixture
	secret := apikey.New()
	f = start(t, setup{secure: true, answer: func(c *wire.Command) *wire.Reply {
		if c.GetPutKey() != nil {
			t.Error("the key was made")
		}
		f.fake.directory.Store(directoryWith(secret, &v1.Key{Name: "old", Namespace: "travel", Role: v1.Role_ROLE_OPERATOR, Revoked: true}))
		return &wire.Reply{}
	}})
	f.fake.directory.Store(directoryWith(secret, &v1.Key{Name: "old", Namespace: "travel", Role: v1.Role_ROLE_OPERATOR}))
	if code, text := f.post(t.Context(), ledgerv1connect.AdminCreateKeyProcedure, secret, `{"name":"heir","role":"ROLE_OPERATOR"}`); code != http.StatusUnauthorized {
		t.Fatalf("got %d %s", code, text)
	}
}

func TestKeyThatRevokesItselfGetsItsAnswer(t *testing.T) {
	secret := apikey.New()
	operator := func(revoked bool) *wire.Directory {
		return directoryWith(secret, &v1.Key{Name: "old", Namespace: ClusterNamespace, Role: v1.Role_ROLE_OPERATOR, Revoked: revoked})
	}
	f := start(t, setup{secure: true, answer: func(c *wire.Command) *wire.Reply {
		if c.GetReadDirectory() != nil {
			return &wire.Reply{}
		}
		return nil
	}})
	f.fake.directory.Store(operator(false))
	send := func(path, body string) <-chan int {
		answer := make(chan int, 1)
		go func() {
			code, _ := f.post(t.Context(), path, secret, body)
			answer <- code
		}()
		return answer
	}
	own := send(ledgerv1connect.AdminRevokeKeyProcedure, `{"name":"old"}`)
	f.awaitHeld(1)
	other := send(ledgerv1connect.AdminRevokeKeyProcedure, `{"name":"`+f.keys.first.Key.Name+`"}`)
	f.awaitHeld(2)

	f.fake.directory.Store(operator(true))
	if code := <-other; code != http.StatusUnauthorized {
		t.Fatalf("its other waiting call got %d", code)
	}
	time.Sleep(2 * superviseEvery)
	f.fake.release()
	if code := <-own; code != http.StatusOK {
		t.Fatalf("its own revocation got %d", code)
	}
}

func TestStreamRunsNothingOnceItsKeyIsRevoked(t *testing.T) {
	f := start(t, setup{secure: true, answer: answerAll})
	secret := apikey.New()
	f.fake.directory.Store(directoryWith(secret, &v1.Key{Role: v1.Role_ROLE_READER}))
	s := f.open(secret)
	s.send(read(1))
	s.results(1)
	f.fake.directory.Store(directoryWith(secret, &v1.Key{Role: v1.Role_ROLE_READER, Revoked: true}))
	_ = s.SendMsg(&v1.ExchangeRequest{Ops: []*v1.Op{read(2)}}) // The stream may have ended already.
	if err := s.end(); status.Code(err) != codes.Unauthenticated || f.fake.submits.Load() != 1 {
		t.Fatalf("ended with %v after %d submits", err, f.fake.submits.Load())
	}
}

func TestManualFindingCarriesItsActor(t *testing.T) {
	var actor atomic.Value
	f := start(t, setup{secure: true, answer: func(c *wire.Command) *wire.Reply {
		actor.Store(c.Actor)
		return emptyTask()
	}})
	secret := apikey.New()
	f.fake.directory.Store(directoryWith(secret, &v1.Key{Name: "on-call", Namespace: "travel", Role: v1.Role_ROLE_OPERATOR}))
	f.post(t.Context(), ledgerv1connect.LedgerSettleProcedure, secret,
		`{"findings":[{"task":"t","token":"T","outcome":"OUTCOME_BARRED","manual":true,"note":"phoned"}]}`)
	if actor.Load() != "on-call" {
		t.Fatalf("the actor is %v", actor.Load())
	}
}

func TestNodeThatStartedEmptyTrustsNoKeyBeforeALookup(t *testing.T) {
	secret := apikey.New()
	hash := apikey.HashOf(secret)
	host := &fakeHost{held: map[*node.Call]bool{}, freshness: new(node.Borrowed)}
	keys := newKeyring(host, hash)
	host.directory.Store(&wire.Directory{}) // A peer's, from before the key was revoked.
	r := httptest.NewRequest(http.MethodPost, getTask, nil)
	r.Header.Set("Authorization", "Bearer "+secret)

	host.answer = func(*wire.Command) *wire.Reply {
		return &wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "no majority")}
	}
	if _, err := keys.authenticate(r); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("without the directory it got %v", err)
	}
	host.answer = func(*wire.Command) *wire.Reply {
		host.directory.Store(&wire.Directory{Keys: []*wire.StoredKey{{Key: &v1.Key{Revoked: true}, Hash: hash[:]}}})
		return &wire.Reply{}
	}
	if _, err := keys.authenticate(r); !errors.Is(err, errRevokedKey) {
		t.Errorf("with the directory it got %v", err)
	}
}

func TestNodeThatHasJustStartedServesOnlyItsOperatorsTools(t *testing.T) {
	secret := apikey.New()
	host := &fakeHost{held: map[*node.Call]bool{}, freshness: new(node.Stored)}
	host.directory.Store(&wire.Directory{})
	host.answer = func(*wire.Command) *wire.Reply {
		return &wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "no majority")}
	}
	keys := newKeyring(host, apikey.HashOf(secret))
	for path, served := range map[string]bool{
		getTask: false, ledgerv1connect.AdminStatusProcedure: true, ledgerv1connect.AdminVouchProcedure: true, "/metrics": true,
	} {
		r := httptest.NewRequest(http.MethodPost, path, nil)
		r.Header.Set("Authorization", "Bearer "+secret)
		if _, err := keys.authenticate(r); (err == nil) != served {
			t.Errorf("%s got %v", path, err)
		}
	}
}

func TestNodeTellsTheDirectoryOfItsFirstKey(t *testing.T) {
	told := make(chan []byte)
	host := &fakeHost{held: map[*node.Call]bool{}}
	host.directory.Store(&wire.Directory{Level: 2})
	host.answer = func(c *wire.Command) *wire.Reply {
		select {
		case told <- c.GetFirstKey().GetHash():
		case <-t.Context().Done():
		}
		return &wire.Reply{}
	}
	hash := apikey.HashOf("first")
	go newKeyring(host, hash).listFirstKey(t.Context())
	for range 2 { // This directory never shows it.
		if got := <-told; apikey.Hash(got) != hash {
			t.Errorf("it names %x", got)
		}
	}
}

func TestANodeThatTakesNoKeyIsNotReady(t *testing.T) {
	for _, secure := range []bool{true, false} {
		for _, freshness := range []node.Freshness{node.Borrowed, node.Stored, node.Current} {
			f := start(t, setup{secure: secure, freshness: &freshness, answer: answerAll})
			why := f.metrics.Unready(t.Context())
			if takesKeys := !secure || freshness == node.Current; (why == nil) != takesKeys {
				t.Errorf("with keys %v and freshness %d, it says %v", secure, freshness, why)
			}
		}
	}
}
