package directory

import (
	"cmp"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/rights"
	"intentledger/internal/server/wire"
)

// The front door judges a change of keys by an earlier version of the directory. The sender's key may have been
// revoked since, or others made, so the leader judges it again at its place in the log.

// Limits on the keys that operators make. Revoked keys count.
const (
	MaxKeysPerNamespace = 1_000
	// maxKeysOfNamespaces leaves room for the keys that operate the cluster.
	maxKeysOfNamespaces = MaxKeys - MaxKeysPerNamespace
)

// checkKeyChange lets other commands pass, and those of a restore, which have no sender.
func (d draft) checkKeyChange(c *wire.Command) *v1.Error {
	made := c.GetPutKey().GetKey()
	_, isRepeat := d.ofKey[made.GetName()]
	switch {
	case c.Actor == "" || c.GetRevokeKey() == c.Actor || c.GetNarrowKey().GetName() == c.Actor: // A key may always give up its rights.
	case made != nil && !isRepeat:
		return cmp.Or(d.checkSender(c.Actor), CheckNewKey(Keys(d.Directory), c.Actor, made))
	case c.GetRevokeKey() != "" || c.GetNarrowKey() != nil || c.GetConfirmKey() != "":
		return d.checkSender(c.Actor)
	}
	return nil
}

func (d draft) checkSender(name string) *v1.Error {
	i, stored := d.ofKey[name]
	switch {
	case !stored: // A first key that nothing stands against.
		return nil
	case d.Keys[i].Key.Revoked:
		return wire.Errorf(connect.CodeUnauthenticated, "the API key has been revoked").GetError()
	case d.Keys[i].Key.Suspended:
		return wire.Errorf(connect.CodeUnavailable, "the API key %q has just been suspended", name).GetError()
	}
	return rights.Check(d.Keys[i].Key, &v1.CreateKeyRequest{})
}

// CheckNewKey refuses a key for which there is no room, or that would outlive its maker.
func CheckNewKey(all []*wire.StoredKey, maker string, made *v1.Key) *v1.Error {
	neighbours := 0
	for _, k := range all {
		if own := k.Key.ExpiresAtMs; k.Key.Name == maker && EarlierExpiry(own, made.ExpiresAtMs) != made.ExpiresAtMs {
			return wire.Errorf(connect.CodePermissionDenied,
				"the key %q expires at %s, so the keys that it makes must expire by then", maker, TimeInWords(own)).GetError()
		}
		if k.Key.Namespace == made.Namespace {
			neighbours++
		}
	}
	if neighbours >= MaxKeysPerNamespace || len(all) >= maxKeysOfNamespaces && made.Namespace != ClusterNamespace {
		return wire.Errorf(connect.CodeResourceExhausted,
			"a namespace may have %d keys and a cluster %d, revoked ones included", MaxKeysPerNamespace, maxKeysOfNamespaces).GetError()
	}
	return nil
}
