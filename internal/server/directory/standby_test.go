package directory

import (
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
