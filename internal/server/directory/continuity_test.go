package directory

import (
	"errors"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func TestTheConditionThatAnOldLeaderStoredIsNoPartOfTheSettings(t *testing.T) {
	catalog := func(s *v1.SetProviderRequest) *v1.Catalog {
		return &v1.Catalog{Providers: []*v1.CatalogProvider{{Namespace: "n", Settings: s}}}
	}
	stored := catalog(&v1.SetProviderRequest{Name: "p", Version: 2, IfVersion: new(uint64(1))})
	plain := catalog(&v1.SetProviderRequest{Name: "p", Version: 2})
	if err := errors.Join(checkProvidersKept(stored, plain), checkProvidersKept(plain, stored)); err != nil {
		t.Fatal(err)
	}
	if checkProvidersKept(stored, catalog(&v1.SetProviderRequest{Name: "p", Version: 2, BatchSize: 5})) == nil {
		t.Error("other settings pass under the same version")
	}
}

// history applies commands to a directory with a key, a retention and a feed.
func history(t *testing.T, atMs int64, commands ...*wire.Command) *wire.Directory {
	d := newDraft(&wire.Directory{}, newPlaces())
	d.actor = "on-call"
	put := &wire.Command{Kind: &wire.Command_PutKey{PutKey: &wire.StoredKey{Key: &v1.Key{Name: "k"}, Hash: []byte("k")}}}
	for i, c := range append([]*wire.Command{put, retain(0, 10), keepFeed(10)}, commands...) {
		if i >= 3 {
			d.unixMs = atMs
		}
		if refusal := d.change(c); refusal.GetError() != nil {
			t.Fatal(refusal)
		}
		d.Version++
	}
	return d.Directory
}

func retain(version, ms uint64) *wire.Command {
	return &wire.Command{Kind: &wire.Command_SetRetention{SetRetention: &v1.StoredRetention{Version: version, Retention: &v1.Retention{PeriodMs: ms}}}}
}

func keepFeed(ms uint64) *wire.Command {
	return &wire.Command{Kind: &wire.Command_SetFeed{SetFeed: &v1.StoredFeed{KeepMs: ms}}}
}

var revocation = &wire.Command{Kind: &wire.Command_RevokeKey{RevokeKey: "k"}}

func TestACatalogThatLacksAChangeContinuesNone(t *testing.T) {
	narrowing := &wire.Command{Kind: &wire.Command_NarrowKey{NarrowKey: &v1.NarrowKeyRequest{Name: "k", ExpiresAtMs: 5}}}
	for _, change := range []*wire.Command{revocation, narrowing, retain(1, 20), keepFeed(20)} {
		var flood []*wire.Command
		for ms := range uint64(2 * MaxRecordsOfSubject) {
			flood = append(flood, keepFeed(100+ms))
		}
		copied := catalogOf(history(t, 1, change))
		if err := CheckContinues(copied, catalogOf(history(t, 1, append([]*wire.Command{change}, flood...)...))); err != nil {
			t.Errorf("after %v and much else: %v", change, err)
		}
		for _, other := range []*wire.Directory{history(t, 2), history(t, 2, retain(1, 30), retain(2, 40), keepFeed(30))} {
			if CheckContinues(copied, catalogOf(other)) == nil {
				t.Errorf("%v passes without %v", other, change)
			}
		}
	}
}

func TestCatalogsOfTwoHistoriesAreJoinedStrictly(t *testing.T) {
	shortened := history(t, 2, retain(1, 5), keepFeed(30), keepFeed(40))
	if joined := JoinCatalogs([]*wire.Directory{history(t, 1), shortened}); !joined.EqualVT(catalogOf(shortened)) {
		t.Errorf("an earlier copy has made it %v", joined)
	}
	joined := JoinCatalogs([]*wire.Directory{history(t, 1, revocation, retain(1, 20)), shortened})
	if !joined.Keys[0].Key.Revoked || joined.Retentions[0].Retention.PeriodMs != 20 {
		t.Errorf("two histories give %v", joined)
	}
}

func TestALaterChangeDoesNotHideALostOne(t *testing.T) {
	const copiedAt, laterAt = 1_800_000_000_000, 1_800_000_060_000
	narrowing := &wire.Command{Kind: &wire.Command_NarrowKey{NarrowKey: &v1.NarrowKeyRequest{Name: "k", ExpiresAtMs: 5}}}
	later := catalogOf(history(t, laterAt, keepFeed(30)))
	if checkAuditKept(catalogOf(history(t, copiedAt, keepFeed(20))), later) == nil {
		t.Error("a record passes for pushed out, from a log with room")
	}
	if checkKeysKept(catalogOf(history(t, copiedAt, narrowing)), later) == nil {
		t.Error("a key passes that has widened")
	}
}

func TestALossSuspendsTheKeys(t *testing.T) {
	d := newDraft(history(t, 0), newPlaces())
	if d.suspendKeysAfterLoss([]uint64{1}); !d.Keys[0].Key.Suspended {
		t.Error("the key still works")
	}
}
