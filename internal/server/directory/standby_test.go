package directory

import (
	"fmt"
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func TestAStandbyKnowsWhichSuspendedKeysStopDeadlines(t *testing.T) {
	for _, doubted := range []bool{false, true} {
		key := &wire.StoredKey{Key: &v1.Key{Name: "workers", Role: v1.Role_ROLE_AGENT, Suspended: true}, Doubted: doubted}
		second := newDraft(&wire.Directory{Origin: &v1.Origin{}}, newPlaces())
		refusal := second.copyCatalog(&v1.CopyCatalogRequest{Version: 1, Catalog: catalogOf(&wire.Directory{Keys: []*wire.StoredKey{key}})})
		if refusal != nil || (StopsWorkersUntil(second.Directory) > 0) != doubted {
			t.Errorf("%v is copied as %v: %v", key, second.Keys, refusal)
		}
	}
}

func TestALargeCatalogIsCopiedInParts(t *testing.T) {
	first := &wire.Directory{}
	for i := range 3000 {
		name := fmt.Sprint("key-", i)
		scope := &v1.Scope{Rights: []*v1.Right{{Action: v1.Action_ACTION_CLAIM, Providers: slices.Repeat([]string{"p"}, 60)}}}
		first.Keys = append(first.Keys, &wire.StoredKey{Key: &v1.Key{Name: name, Scope: scope}, Hash: []byte(name)})
		first.Providers = append(first.Providers, &wire.Provider{Settings: &v1.SetProviderRequest{Name: name, Version: 1}})
		first.Audit = append(first.Audit, &v1.AuditRecord{Id: uint64(i + 1), Subject: name})
	}
	second := newDraft(&wire.Directory{Origin: &v1.Origin{}}, newPlaces())
	partsOf := func(version uint64) []*v1.CopyCatalogRequest {
		return CatalogParts(catalogOf(second.Directory), &v1.CopyCatalogRequest{Version: version, Catalog: catalogOf(first).CloneVT()})
	}
	send := func(parts []*v1.CopyCatalogRequest) {
		for _, part := range parts {
			if refusal := second.copyCatalog(part); refusal != nil || part.SizeVT() > 2<<17 {
				t.Fatalf("a part of %d bytes gets %v", part.SizeVT(), refusal)
			}
		}
	}
	overtaken := partsOf(1)
	first.Keys[0].Key.Revoked = true
	parts := partsOf(2)
	if send(parts[:len(parts)-1]); second.Origin.CatalogVersion != 0 {
		t.Error("a copy that was cut short has given its version")
	}
	if second.copyCatalog(overtaken[0]) == nil {
		t.Error("a relay that was overtaken has undone a revocation")
	}
	if parts = partsOf(2); len(parts) != 1 {
		t.Errorf("the rest takes %d parts", len(parts))
	}
	if send(parts); second.Origin.CatalogVersion != 2 || !catalogOf(second.Directory).EqualVT(catalogOf(first)) {
		t.Error("the standby's catalog differs")
	}
}
