package backup

import (
	"maps"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/localcluster"
)

func TestARevokedKeysDescendantsAreSuspended(t *testing.T) {
	t.Parallel()
	first := newSite(t, localcluster.Options{Nodes: 1, Partitions: 1, Secure: true})
	operator := func(by *site, name string) *site {
		return first.as(read(t, by.api.Admin.CreateKey, &v1.CreateKeyRequest{Name: name, Namespace: "*", Role: v1.Role_ROLE_OPERATOR}).Secret)
	}
	firstName := read(t, first.api.Admin.ListKeys, &v1.ListKeysRequest{}).Keys[0].Name
	leaked, retired := operator(first, "leaked"), operator(first, "retired")
	own, planted := operator(leaked, "own"), operator(leaked, "planted")
	operator(own, "mine")
	operator(planted, "planted-too")
	operator(retired, "deploy")
	wantSuspended := func(names ...string) {
		t.Helper()
		got, want := map[string]bool{}, map[string]bool{}
		for _, k := range read(t, own.api.Admin.ListKeys, &v1.ListKeysRequest{}).Keys {
			got[k.Name], want[k.Name] = k.Suspended, false
		}
		for _, name := range names {
			want[name] = true
		}
		if !maps.Equal(got, want) {
			t.Fatalf("suspended are %v", got)
		}
	}

	own.start("key revoke", firstName).want(0, "The key leaked, made by "+firstName+", still works")
	own.start("key revoke", "retired", "--descendants", "keep").want(0)
	wantSuspended()
	own.start("key revoke", "leaked").want(0, "The key planted-too, made by planted, is suspended")
	wantSuspended("planted", "planted-too")
	planted.start("key confirm", "planted", "--timeout", "1s").want(1, "is suspended")
	own.start("key confirm", "planted").want(0)
	wantSuspended("planted-too")

	// A key that revokes itself must leave an operator that is not suspended.
	own.start("key revoke", "planted").want(0)
	own.start("key revoke", "deploy").want(0)
	own.start("key revoke", "own").want(1, "the last key that operates the cluster")
	wantSuspended("planted-too")
}
