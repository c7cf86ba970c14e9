package directory

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func withBound(boundMs uint32, version uint64) *v1.SetProviderRequest {
	r := &v1.SetProviderRequest{Name: "p", Version: version}
	if boundMs != 0 {
		r.LateCallBoundMs = &boundMs
	}
	return r
}

func TestABoundShortensOnlyWithTheCurrentVersion(t *testing.T) {
	d := &wire.Directory{}
	for _, step := range []struct {
		what        string
		asked       *v1.SetProviderRequest
		refused     bool
		wantBoundMs uint32
		wantVersion uint64
	}{
		{"the first settings", withBound(1000, 7), false, 1000, 1},
		{"a repeat", withBound(1000, 0), false, 1000, 1},
		{"a longer bound", withBound(5000, 0), false, 5000, 2},
		{"a late copy of the first", withBound(1000, 0), true, 5000, 2},
		{"an old version", withBound(1000, 1), true, 5000, 2},
		{"the current version", withBound(1000, 2), false, 1000, 3},
		{"a repeat of that", withBound(1000, 2), false, 1000, 3},
		{"no bound, which is the longest", withBound(0, 0), false, 0, 4},
		{"a late copy of the shortening", withBound(1000, 2), true, 0, 4},
		{"a bound where there is none", withBound(1000, 4), false, 1000, 5},
	} {
		result := setProvider(d, "ns", step.asked)
		refusal, stored := result.GetError().GetRefusal(), Providers(d, "ns")[0]
		told := result.GetSetProvider().GetVersion() + refusal.GetVersion()
		if (refusal != nil) != step.refused || told != step.wantVersion || !stored.EqualVT(withBound(step.wantBoundMs, step.wantVersion)) {
			t.Fatalf("%s is answered %v, and leaves %v", step.what, result, stored)
		}
	}
	if result := setProvider(d, "other", withBound(1, 0)); result.GetSetProvider().GetVersion() != 1 {
		t.Errorf("another namespace's provider of that name is answered %v", result)
	}
}

func TestAStoredBoundOfZeroCountsAsNone(t *testing.T) {
	d := &wire.Directory{Providers: []*wire.Provider{{Settings: &v1.SetProviderRequest{Name: "p", LateCallBoundMs: new(uint32(0))}}}}
	if got := Providers(d, "")[0]; !got.EqualVT(withBound(0, 1)) {
		t.Errorf("the settings read %v", got)
	}
	if result := setProvider(d, "", withBound(1000, 0)); result.GetError().GetRefusal().GetVersion() != 1 {
		t.Errorf("giving it a bound is answered %v", result)
	}
}
