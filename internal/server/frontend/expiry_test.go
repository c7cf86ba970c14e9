package frontend

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/apikey"
	"intentledger/internal/server/wire"
)

func TestAKeyExpiresByTheClustersTime(t *testing.T) {
	who := &identity{hash: apikey.HashOf(apikey.New()), key: &v1.Key{Name: "temp", ExpiresAtMs: time.Now().Add(time.Hour).UnixMilli()}}
	for behind, works := range map[time.Duration]bool{0: true, 2 * time.Hour: false} {
		host := &fakeHost{behind: behind}
		host.directory.Store(&wire.Directory{Keys: []*wire.StoredKey{{Key: who.key, Hash: who.hash[:]}}})
		if err := newKeyring(host, apikey.Hash{}).check(who); (err == nil) != works {
			t.Errorf("a node whose clock is %v behind answers %v", behind, err)
		}
	}
}

func TestAKeysExpiryIsCheckedByTheClustersTime(t *testing.T) {
	admin := adminService{s: &Server{host: &fakeHost{behind: -48 * time.Hour}}}
	if err := admin.checkExpiry(time.Now().Add(-47 * time.Hour).UnixMilli()); err != nil {
		t.Errorf("a node whose clock is two days ahead answers %v", err)
	}
}
