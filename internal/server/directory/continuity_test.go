package directory

import (
	"errors"
	"testing"

	v1 "intentledger/api/intentledger/v1"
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
