package backup

import (
	"bytes"
	"fmt"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/apikey"
	"intentledger/internal/server/directory"
)

func isKey(secret string) func(*v1.CatalogKey) bool {
	hash := apikey.HashOf(secret)
	return func(k *v1.CatalogKey) bool { return bytes.Equal(k.Hash, hash[:]) }
}

// suspendKeys returns how many keys it has suspended. Any of them may have been revoked after the backup's time.
// It fails if that would leave nobody to confirm them. own is the secret of the key that restores.
func suspendKeys(catalog *v1.Catalog, confirmed []string, own string) (suspended int, err error) {
	for _, name := range confirmed {
		if !slices.ContainsFunc(catalog.Keys, func(k *v1.CatalogKey) bool { return k.Key.Name == name && !k.Key.Revoked }) {
			return 0, fmt.Errorf("--confirm-keys: the backup has no unrevoked key named %q", name)
		}
	}
	var ownRevoked, hasOperator bool
	for _, k := range catalog.Keys {
		k.Key.Suspended = !k.Key.Revoked && !isKey(own)(k) && !slices.Contains(confirmed, k.Key.Name)
		if k.Key.Suspended {
			suspended++
		}
		ownRevoked = ownRevoked || k.Key.Revoked && isKey(own)(k)
		hasOperator = hasOperator || directory.Operates(k.Key)
	}
	if ownRevoked && !hasOperator {
		return 0, fmt.Errorf("the old cluster had revoked the key that you restore with, so no key could operate the new one. "+
			"Name a key of the namespace %q that you trust in --confirm-keys, or give the nodes new certificates", directory.ClusterNamespace)
	}
	return suspended, nil
}
