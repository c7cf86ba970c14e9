package directory

import (
	"fmt"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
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
	d := newDraft(&wire.Directory{}, newPlaces())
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
		result := d.setProvider("ns", step.asked)
		refusal, stored := result.GetError().GetRefusal(), Providers(d.Directory, "ns")[0]
		told := result.GetSetProvider().GetVersion() + refusal.GetVersion()
		if (refusal != nil) != step.refused || told != step.wantVersion || !stored.EqualVT(withBound(step.wantBoundMs, step.wantVersion)) {
			t.Fatalf("%s is answered %v, and leaves %v", step.what, result, stored)
		}
	}
	if result := d.setProvider("other", withBound(1, 0)); result.GetSetProvider().GetVersion() != 1 {
		t.Errorf("another namespace's provider of that name is answered %v", result)
	}
}

func TestEveryWeakeningNeedsTheCurrentVersion(t *testing.T) {
	for what, weaken := range map[string]func(*v1.SetProviderRequest){
		"a late-call bound of 1ms": func(s *v1.SetProviderRequest) { s.LateCallBoundMs = new(uint32(1)) },
		"clear needs_token":        func(s *v1.SetProviderRequest) { s.NeedsToken = false },
		"set keys_per_item":        func(s *v1.SetProviderRequest) { s.KeysPerItem = true },
	} {
		d := newDraft(&wire.Directory{}, newPlaces())
		strict := &v1.SetProviderRequest{Name: "p", NeedsToken: true, Version: 1}
		d.setProvider("ns", strict.CloneVT())
		weak := &v1.SetProviderRequest{Name: "p", NeedsToken: true, BatchSize: 7}
		weaken(weak)
		refusal := d.setProvider("ns", weak.CloneVT()).GetError()
		if stored := Providers(d.Directory, "ns")[0]; !strings.Contains(refusal.GetMessage(), what) || !stored.EqualVT(strict) {
			t.Errorf("%s: it is refused with %v, and leaves %v", what, refusal, stored)
		}
		weak.Version = refusal.GetRefusal().GetVersion()
		if result := d.setProvider("ns", weak); result.GetSetProvider().GetVersion() != 2 {
			t.Errorf("%s: with the version it is answered %v", what, result)
		}
	}
}

func TestARefusedRequestStillMakesTheSettingsStricter(t *testing.T) {
	for _, c := range []struct{ stands, asked, want *v1.SetProviderRequest }{
		{
			stands: &v1.SetProviderRequest{Name: "p", NeedsToken: true, KeysPerItem: true, LateCallBoundMs: new(uint32(1000))},
			asked:  &v1.SetProviderRequest{Name: "p", LateCallBoundMs: new(uint32(5000))},
			want:   &v1.SetProviderRequest{Name: "p", NeedsToken: true, LateCallBoundMs: new(uint32(5000)), Version: 2},
		},
		{
			stands: &v1.SetProviderRequest{Name: "p"},
			asked:  &v1.SetProviderRequest{Name: "p", NeedsToken: true, KeysPerItem: true, LateCallBoundMs: new(uint32(5000))},
			want:   &v1.SetProviderRequest{Name: "p", NeedsToken: true, Version: 2},
		},
	} {
		d := newDraft(&wire.Directory{}, newPlaces())
		d.setProvider("ns", c.stands)
		refusal := d.setProvider("ns", c.asked).GetError().GetRefusal()
		if stored := Providers(d.Directory, "ns")[0]; refusal.GetVersion() != 2 || !stored.EqualVT(c.want) {
			t.Errorf("%v is refused with %v, and leaves %v", c.asked, refusal, stored)
		}
	}
}

func TestAChangeIsSpreadUntilThatVeryVersionHasBeen(t *testing.T) {
	d := newDraft(&wire.Directory{}, newPlaces())
	set := func(boundMs uint32) *wire.Provider {
		command := wire.ForOp("ns", wire.OpOf(withBound(boundMs, 0)))
		d.change(command)
		return d.toSpread(command)
	}
	if first := set(1000); first != nil {
		t.Errorf("a new provider is spread: %v", first)
	}
	second, third := set(2000), set(3000)
	d.noteSpread(second)
	if repeat := set(3000); repeat == nil || !repeat.EqualVT(third) {
		t.Errorf("a repeat spreads %v, where the first copy spread %v", repeat, third)
	}
	d.noteSpread(third)
	if repeat := set(3000); repeat != nil {
		t.Errorf("what every partition has is spread again: %v", repeat)
	}
}

func TestAStoredBoundOfZeroCountsAsNone(t *testing.T) {
	stored := &wire.Provider{Settings: &v1.SetProviderRequest{Name: "p", LateCallBoundMs: new(uint32(0))}}
	d := newDraft(&wire.Directory{Providers: []*wire.Provider{stored}}, newPlaces())
	if got := Providers(d.Directory, "")[0]; !got.EqualVT(withBound(0, 1)) {
		t.Errorf("the settings read %v", got)
	}
	if result := d.setProvider("", withBound(1000, 0)); result.GetError().GetRefusal().GetVersion() != 1 {
		t.Errorf("giving it a bound is answered %v", result)
	}
}

func numbered(n int) *v1.SetProviderRequest { return &v1.SetProviderRequest{Name: fmt.Sprint("p", n)} }

// fill sets providers until one is refused, and counts them.
func (d draft) fill(namespace string) (n int) {
	for d.setProvider(namespace, numbered(n)).GetError() == nil {
		n++
	}
	return n
}

func TestNoNamespaceUsesUpAnothersProviders(t *testing.T) {
	d := newDraft(&wire.Directory{}, newPlaces())
	if first, second := d.fill("greedy"), d.fill("other"); first != OwnProviders+SharedProviders || second != OwnProviders {
		t.Errorf("the first namespace sets %d providers, and the second %d", first, second)
	}
	for n := range 200 {
		d.fill(fmt.Sprint("tenant ", n))
	}
	if len(d.Providers) != MaxProviders {
		t.Errorf("the cluster has %d providers", len(d.Providers))
	}
}

// A lineage makes versions as a leader does, and indexes each as every node does.
type lineage struct {
	*Map
	places *places
}

func newLineage(providers int) *lineage {
	l := &lineage{NewMap(Create("c", []*v1.Member{{Name: "n"}}, 1, 1)), newPlaces()}
	l.next(func(d draft) {
		for n := range providers {
			d.setProvider("ns", numbered(n))
		}
	})
	return l
}

func (l *lineage) next(change func(draft)) {
	d := newDraft(l.Directory, l.places)
	change(d)
	l.Map = l.Next(Patch(l.Directory, Diff(l.Directory, d.Directory)))
}

func (l *lineage) resize(n int, batch uint32) {
	l.next(func(d draft) { d.setProvider("ns", &v1.SetProviderRequest{Name: numbered(n).Name, BatchSize: batch}) })
}

func TestAChangeLeavesEarlierVersionsAsTheyWere(t *testing.T) {
	const providers = 3 * maxRecentProviders
	l := newLineage(providers)
	l.next(func(d draft) { d.putKey(&wire.StoredKey{Key: &v1.Key{Name: "k"}}) })
	first, asItWas := l.Map, l.CloneVT()
	for n := range providers {
		l.resize(n, 7)
	}
	l.next(func(d draft) {
		d.revokeKey("k", false, "")
		d.noteWorker(&wire.Provider{Namespace: "ns", Settings: numbered(0), Cancels: wire.Cancels_CANCELS_NO})
	})
	for n := range providers {
		name := chores.Provider{Namespace: "ns", Name: numbered(n).Name}
		if was, is := first.Settings(name), l.Settings(name); was.BatchSize != 0 || is.BatchSize != 7 {
			t.Fatalf("the first version has %v, and the last %v", was, is)
		}
	}
	changed := l.Keys[0].Key.Revoked && l.Cancels(chores.Provider{Namespace: "ns", Name: "p0"}) == wire.Cancels_CANCELS_NO
	if !changed || !first.EqualVT(asItWas) {
		t.Errorf("the last version has the changes: %v; the first is as it was: %v", changed, first.EqualVT(asItWas))
	}
}

// This test cannot be parallel, since it counts all of the process's allocations.
func TestSettingAProviderCopiesNoOthers(t *testing.T) {
	allocations := func(providers int) float64 {
		l, batch := newLineage(providers), uint32(0)
		return testing.AllocsPerRun(20, func() {
			batch++
			l.resize(0, batch)
		})
	}
	if few, many := allocations(1_000), allocations(10_000); many > 2*few {
		t.Errorf("it makes %v allocations among 1,000 providers, and %v among 10,000", few, many)
	}
}

func BenchmarkSetProvider(b *testing.B) {
	for _, providers := range []int{100, 10_000} {
		b.Run(fmt.Sprint(providers), func(b *testing.B) {
			l := newLineage(providers)
			for n := 0; b.Loop(); n++ {
				l.resize(n%providers, uint32(n))
			}
		})
	}
}

func TestAnEditOfSettingsThatHaveChangedLeavesNoTrace(t *testing.T) {
	d := newDraft(&wire.Directory{}, newPlaces())
	edit := func(read uint64, keysPerItem bool, maxChecks uint32) *v1.Result {
		return d.setProvider("ns", &v1.SetProviderRequest{Name: "p", Version: read, IfVersion: &read, KeysPerItem: keysPerItem, MaxChecks: maxChecks})
	}
	for _, step := range []struct {
		what    string
		result  *v1.Result
		refused bool
	}{
		{"the first settings", edit(0, false, 1), false},
		{"rival first settings", edit(0, false, 2), true},
		{"an edit", edit(1, true, 1), false},
		{"its repeat", edit(1, true, 1), false},
		{"a rival edit", edit(1, false, 8), true},
	} {
		if (step.result.GetError().GetRefusal().GetReason() == v1.Reason_REASON_CONFLICT) != step.refused {
			t.Errorf("%s is answered %v", step.what, step.result)
		}
	}
	if got := d.Providers[0].Settings; !got.EqualVT(&v1.SetProviderRequest{Name: "p", Version: 2, KeysPerItem: true, MaxChecks: 1}) {
		t.Errorf("the settings are %v", got)
	}
}
