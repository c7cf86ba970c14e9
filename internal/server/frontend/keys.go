package frontend

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/apikey"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/rights"
	"intentledger/internal/server/wire"
)

func (a adminService) CreateKey(ctx context.Context, r *v1.CreateKeyRequest) (*v1.CreateKeyResponse, error) {
	who := requestOf(ctx).who
	key := &v1.Key{Name: r.Name, Namespace: cmp.Or(r.Namespace, who.ledgerNamespace()), Role: r.Role, ExpiresAtMs: r.ExpiresAtMs}
	if err := cmp.Or(who.needOperator(key.Namespace), checkKey(key), a.checkExpiry(key.ExpiresAtMs)); err != nil {
		return nil, err
	}
	all, err := a.allKeys(ctx)
	if err != nil {
		return nil, err
	}
	if key.Scope, err = tidyScope(r.Scope, key); err != nil {
		return nil, err
	}
	if refusal := directory.CheckNewKey(all, who.key.Name, key); refusal != nil { // The directory judges this again in its log.
		return nil, connectError(refusal)
	}
	key.MadeBy = who.key.Name
	secret := newSecret(all)
	hash := apikey.HashOf(secret)
	if err := a.putKey(ctx, &wire.StoredKey{Key: key, Hash: hash[:]}); err != nil {
		return nil, err
	}
	a.s.log.Info("created a key", "name", key.Name, "namespace", key.Namespace, "role", rights.RoleName(key.Role), "by", who.key.Name)
	return &v1.CreateKeyResponse{Key: key, Secret: secret}, nil
}

// newSecret returns one whose id no other key has, so that histories name it without doubt.
func newSecret(others []*wire.StoredKey) string {
	for {
		secret := apikey.New()
		id := apikey.HashOf(secret).ID()
		if id != 0 && !slices.ContainsFunc(others, func(k *wire.StoredKey) bool { return apikey.Hash(k.Hash).ID() == id }) {
			return secret
		}
	}
}

func (a adminService) checkExpiry(atMs int64) error {
	if now := a.s.host.Time(); atMs != 0 && (atMs <= now.UnixMilli() || atMs > now.AddDate(100, 0, 0).UnixMilli()) {
		return connect.NewError(connect.CodeInvalidArgument, "expires_at_ms: must be within the next 100 years, as Unix time in milliseconds")
	}
	return nil
}

func tidyScope(asked *v1.Scope, of *v1.Key) (*v1.Scope, error) {
	scope, err := rights.Tidy(asked, of.Role)
	if err != nil {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "scope: %v", err)
	}
	return scope, nil
}

func (a adminService) NarrowKey(ctx context.Context, r *v1.NarrowKeyRequest) (*v1.NarrowKeyResponse, error) {
	visible, at, err := a.findKey(ctx, r.Name)
	if err = cmp.Or(err, a.checkExpiry(r.ExpiresAtMs)); err != nil {
		return nil, err
	}
	if strings.HasPrefix(r.Name, apikey.FirstPrefix) {
		return nil, connect.NewError(connect.CodeInvalidArgument, "name: a first key cannot be narrowed; make other keys with it, and revoke it")
	}
	if r.Scope, err = tidyScope(r.Scope, visible[at].Key); err != nil {
		return nil, err
	}
	actor := requestOf(ctx).who.key.Name
	reply, err := a.s.command(ctx, &wire.Command{Kind: &wire.Command_NarrowKey{NarrowKey: r}, Actor: actor})
	if err != nil {
		return nil, err
	}
	a.s.log.Info("narrowed a key", "name", r.Name, "by", actor)
	keys := reply.Directory.Keys
	narrowed := keys[slices.IndexFunc(keys, func(k *wire.StoredKey) bool { return k.Key.Name == r.Name })]
	return &v1.NarrowKeyResponse{Key: narrowed.Key, Unreached: reply.Unreached}, nil
}

func (a adminService) RevokeKey(ctx context.Context, r *v1.RevokeKeyRequest) (*v1.RevokeKeyResponse, error) {
	visible, at, err := a.findKey(ctx, r.Name)
	if err != nil {
		return nil, err
	}
	// The directory judges this again in its log, once it knows the first keys.
	if refusal := directory.CheckRevocation(visible, r.Name); refusal != nil {
		return nil, connectError(refusal)
	}
	isFirst := strings.HasPrefix(r.Name, apikey.FirstPrefix)
	if isFirst {
		if err := a.putKey(ctx, visible[at].CloneVT()); err != nil {
			return nil, err
		}
	}
	keeps := isFirst // A first key exists to make the lasting ones, and then to be revoked.
	if r.KeepDescendants != nil {
		keeps = *r.KeepDescendants
	}
	actor := requestOf(ctx).who.key.Name
	reply, err := a.s.command(ctx, &wire.Command{
		Kind: &wire.Command_RevokeKey{RevokeKey: r.Name}, SuspendsDescendants: !keeps, Actor: actor,
	})
	if err != nil {
		return nil, err
	}
	a.s.log.Info("revoked a key", "name", r.Name, "by", actor)
	return &v1.RevokeKeyResponse{Unreached: reply.Unreached, Descendants: directory.Descendants(reply.Directory.GetKeys(), r.Name, "")}, nil
}

func (a adminService) ConfirmKey(ctx context.Context, r *v1.ConfirmKeyRequest) (*v1.ConfirmKeyResponse, error) {
	if _, _, err := a.findKey(ctx, r.Name); err != nil {
		return nil, err
	}
	if _, err := a.s.command(ctx, &wire.Command{Kind: &wire.Command_ConfirmKey{ConfirmKey: r.Name}, Actor: requestOf(ctx).who.key.Name}); err != nil {
		return nil, err
	}
	a.s.log.Info("confirmed a key", "name", r.Name, "by", requestOf(ctx).who.key.Name)
	return &v1.ConfirmKeyResponse{}, nil
}

// findKey returns the keys that the caller administers, and the named one's place among them.
func (a adminService) findKey(ctx context.Context, name string) (visible []*wire.StoredKey, at int, err error) {
	if err := checkName("name", name); err != nil {
		return nil, 0, err
	}
	if visible, err = a.visibleKeys(ctx); err != nil {
		return nil, 0, err
	}
	if at = slices.IndexFunc(visible, func(k *wire.StoredKey) bool { return k.Key.Name == name }); at < 0 {
		return nil, 0, connect.Errorf(connect.CodeNotFound, "no key is named %q", name)
	}
	return visible, at, nil
}

func (a adminService) ListKeys(ctx context.Context, _ *v1.ListKeysRequest) (*v1.ListKeysResponse, error) {
	visible, err := a.visibleKeys(ctx)
	var keys []*v1.Key
	for _, k := range visible {
		keys = append(keys, k.Key)
	}
	slices.SortFunc(keys, func(a, b *v1.Key) int { return strings.Compare(a.Name, b.Name) })
	return &v1.ListKeysResponse{Keys: keys}, err
}

func (a adminService) visibleKeys(ctx context.Context) ([]*wire.StoredKey, error) {
	who := requestOf(ctx).who
	keys, err := a.allKeys(ctx)
	return slices.DeleteFunc(keys, func(k *wire.StoredKey) bool { return !who.sees(k.Key.Namespace) }), err
}

// allKeys reads the directory, and so also finds out whether the caller's key still stands:
// a node that is behind must not let a revoked key make another.
func (a adminService) allKeys(ctx context.Context) ([]*wire.StoredKey, error) {
	ring := a.s.keys
	if ring == nil {
		// Anyone on the machine could leave a key behind that works once the cluster is secured.
		return nil, connect.NewError(connect.CodeFailedPrecondition, "this node asks for no key, so it manages none; start the nodes with --certs")
	}
	if _, err := a.s.command(ctx, readDirectory()); err != nil {
		return nil, err
	}
	if err := ring.check(requestOf(ctx).who); err != nil {
		return nil, err
	}
	// A recovery suspends only the first keys that are listed, so no copy of the directory may have other keys before that.
	if d := a.s.host.Directory(); d.GetLevel() >= directory.FirstKeysLevel && !ring.firstIsListed(d) {
		if _, err := a.s.command(ctx, ring.listing()); err != nil {
			return nil, err
		}
	}
	return directory.WithKey(directory.Keys(a.s.host.Directory()), ring.first), nil
}

func (a adminService) putKey(ctx context.Context, key *wire.StoredKey) error {
	_, err := a.s.command(ctx, &wire.Command{Kind: &wire.Command_PutKey{PutKey: key}, Actor: key.Key.MadeBy})
	return err
}

func checkKey(key *v1.Key) error {
	switch {
	case strings.HasPrefix(key.Name, apikey.FirstPrefix):
		return connect.Errorf(connect.CodeInvalidArgument, "name: %q begins only the name of a first key", apikey.FirstPrefix)
	case key.Role == v1.Role_ROLE_UNSPECIFIED || v1.Role_name[int32(key.Role)] == "":
		return connect.NewError(connect.CodeInvalidArgument, "role: must be ROLE_METRICS, ROLE_READER, ROLE_AGENT or ROLE_OPERATOR")
	case key.Namespace != ClusterNamespace:
		return cmp.Or(checkName("name", key.Name), checkName("namespace", key.Namespace))
	case key.Role != v1.Role_ROLE_OPERATOR && key.Role != v1.Role_ROLE_METRICS:
		return connect.Errorf(connect.CodeInvalidArgument, "namespace: %q is only for the operator and metrics roles", ClusterNamespace)
	}
	return checkName("name", key.Name)
}

// These names appear in logs and terminals, where two that differ must look different.
var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)

func checkName(field, name string) error {
	if !plainName.MatchString(name) {
		return connect.Errorf(connect.CodeInvalidArgument, "%s: must be 1 to 64 of A-Z, a-z, 0-9 and ._@-, and begin with a letter or digit", field)
	}
	return nil
}
