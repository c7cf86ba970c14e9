package directory

import (
	"bytes"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// MaxKeys keeps the directory, which every node holds, small.
const MaxKeys = 10_000

func (d draft) putKey(key *wire.StoredKey) *v1.Result {
	switch i, known := d.ofKey[key.Key.GetName()]; {
	case known && !bytes.Equal(d.Keys[i].Hash, key.Hash):
		return wire.Errorf(connect.CodeAlreadyExists, "a key named %q exists, or once did", key.Key.GetName())
	case known: // a repeat, which must not undo a revocation
	case len(d.Keys) >= MaxKeys:
		return wire.Errorf(connect.CodeInvalidArgument, "the cluster already has its limit of %d keys", MaxKeys)
	default:
		d.Keys = append(d.Keys, key)
		d.extend(d.Directory)
	}
	return nil
}

func (d draft) revokeKey(name string) *v1.Result {
	i, known := d.ofKey[name]
	if !known {
		return wire.Errorf(connect.CodeNotFound, "there is no key named %q", name)
	}
	d.Keys[i] = d.Keys[i].CloneVT()
	d.Keys[i].Key.Revoked = true
	return nil
}
