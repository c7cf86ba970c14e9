package directory

import (
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/apikey"
	"intentledger/internal/server/wire"
)

func securedDraft(members int, first apikey.Hash) draft {
	d := newDraft(&wire.Directory{}, newPlaces())
	for i := range members {
		d.Members = append(d.Members, &v1.Member{Id: uint64(i) + 1})
		d.noteFirstKey(&wire.FirstKey{Member: uint64(i) + 1, Hash: first[:]})
	}
	return d
}

func TestTheLastOperatorIsNotRevokedWhateverItsCallerHasChecked(t *testing.T) {
	first := FirstKey(apikey.HashOf("first"))
	d := securedDraft(1, apikey.Hash(first.Hash))
	for _, name := range []string{"day", "night"} {
		d.putKey(&wire.StoredKey{Key: &v1.Key{Name: name, Namespace: ClusterNamespace, Role: v1.Role_ROLE_OPERATOR}, Hash: []byte(name)})
	}
	d.putKey(&wire.StoredKey{Key: &v1.Key{Name: "workers", Namespace: "travel"}})
	d.putKey(first)
	for _, step := range []struct {
		name    string
		refused bool
	}{{first.Key.Name, false}, {"day", false}, {"night", true}, {"day", false}, {"workers", false}} {
		if result := d.revokeKey(step.name, false, ""); (result.GetError() != nil) != step.refused {
			t.Errorf("the revocation of %s is answered %v", step.name, result)
		}
	}
}

func TestAFirstKeyIsListedWhileSomeMemberHonoursIt(t *testing.T) {
	old, renewed := apikey.HashOf("old"), apikey.HashOf("renewed")
	d := securedDraft(2, old)
	expect := func(when string, hashes ...apikey.Hash) {
		t.Helper()
		if !slices.EqualFunc(Keys(d.Directory), hashes, func(k *wire.StoredKey, h apikey.Hash) bool { return k.EqualVT(FirstKey(h)) }) {
			t.Errorf("%s the keys are %v", when, Keys(d.Directory))
		}
	}
	expect("at first", old)
	d.noteFirstKey(&wire.FirstKey{Member: 2, Hash: renewed[:]})
	expect("with two kinds of node", old, renewed)
	d.Members[1].Removed = true
	expect("after a removal", old)
	d.noteFirstKey(&wire.FirstKey{Member: 1, Hash: renewed[:]})
	expect("after a renewal", renewed)
}
