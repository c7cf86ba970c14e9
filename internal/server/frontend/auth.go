package frontend

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/common/apikey"
	"intentledger/internal/server/budget"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/node"
	"intentledger/internal/server/wire"
)

const (
	// ClusterNamespace is the namespace of a key that administers the whole cluster.
	ClusterNamespace = directory.ClusterNamespace
	// DefaultNamespace holds the tasks and providers of such keys, and of keyless callers.
	DefaultNamespace = "default"
)

// An identity is who sent a request.
type identity struct {
	key  *v1.Key
	hash apikey.Hash
	// chosen is the namespace that an operator of the whole cluster has asked to work in, or empty.
	chosen string
	needs  node.Freshness // For its request.
}

var keyless = &identity{key: &v1.Key{Name: "keyless", Namespace: ClusterNamespace, Role: v1.Role_ROLE_OPERATOR}}

// sees reports whether the key may know of things in a namespace.
func (who *identity) sees(namespace string) bool {
	return who.key.Namespace == ClusterNamespace || who.key.Namespace == namespace
}

// needOperator returns an error unless the key is an operator's, over namespace. Package rights has judged its scope.
func (who *identity) needOperator(namespace string) error {
	if who.key.Role == v1.Role_ROLE_OPERATOR && who.sees(namespace) {
		return nil
	}
	return connect.Errorf(connect.CodePermissionDenied,
		"this needs an operator of the whole cluster, and the key %q operates only the namespace %q", who.key.Name, who.key.Namespace)
}

func (who *identity) ledgerNamespace() string {
	if who.key.Namespace == ClusterNamespace {
		return cmp.Or(who.chosen, DefaultNamespace)
	}
	return who.key.Namespace
}

// choosesNamespace reports whether the key may work in any namespace. It could as well make itself a key for each.
func (who *identity) choosesNamespace() bool {
	return who != keyless && who.key.Namespace == ClusterNamespace
}

func (who *identity) searchesEverywhere() bool { return who.choosesNamespace() && who.chosen == "" }

// choose takes the namespace of a header such as Authorization: Bearer KEY@travel. A header of its own would
// be ignored by a node of an earlier release, which would then act in the wrong namespace.
func (who *identity) choose(namespace string) error {
	if !who.choosesNamespace() && namespace != who.key.Namespace {
		return connect.Errorf(connect.CodePermissionDenied, "the key %q works only in the namespace %q", who.key.Name, who.key.Namespace)
	}
	who.chosen = namespace
	return checkName("namespace", namespace)
}

// A keyring checks keys against the node's cache of the directory. A nil keyring is that of
// a keyless node.
//
// The first key, whose hash comes with the node's certificates, counts as being in the directory until
// the directory has its own entry for it, which it gets on being suspended or revoked. Other nodes may have another,
// and this one never honours that.
type keyring struct {
	host  Host
	first *wire.StoredKey
	index atomic.Pointer[keyIndex]

	trustFor time.Duration
	readAt   atomic.Pointer[time.Time] // When the last lookup that succeeded was sent. See trust.go.

	waiting *budget.Budget
	turn    sync.Mutex // Held for a lookup and the pause after it.
	mu      sync.Mutex
	next    *lookup // The one that has not been sent yet.
}

type keyIndex struct {
	of     *wire.Directory
	byHash map[apikey.Hash]*v1.Key
	names  map[uint32]string // By id.
}

// A lookup is one read of the directory, for all who asked before it was sent.
type lookup struct {
	done   chan struct{}
	failed *v1.Error
}

var (
	errNoKey      = connect.NewError(connect.CodeUnauthenticated, "this node needs an API key, in the header Authorization: Bearer KEY")
	errUnknownKey = connect.NewError(connect.CodeUnauthenticated, "the API key is unknown")
	errRevokedKey = connect.NewError(connect.CodeUnauthenticated, "the API key has been revoked")
	errNoCluster  = connect.NewError(connect.CodeUnavailable, "this node is in no cluster yet; if there is none, run intentledger init")
)

func newKeyring(host Host, first apikey.Hash) *keyring {
	k := &keyring{
		trustFor: DefaultTrustKeysFor,
		host:     host,
		first:    directory.FirstKey(first),
		waiting:  budget.NewCount("node", maxKeyLookups, "requests with keys that it has to look up"),
	}
	k.readAt.Store(new(time.Now()))
	return k
}

// listFirstKey tells the directory which first key this node honours, so that every node can list and
// revoke it. A recovery may lose that, so it keeps watch.
func (k *keyring) listFirstKey(ctx context.Context) {
	for told := false; ctx.Err() == nil; time.Sleep(keyLookupEvery) {
		d := k.host.Directory()
		if d.GetLevel() < directory.FirstKeysLevel || told && k.firstIsListed(d) {
			continue
		}
		replies := make(chan *wire.Reply, 1)
		k.host.Submit(&node.Call{Command: k.listing(), Done: func(reply *wire.Reply) { replies <- reply }})
		told = (<-replies).GetResult().GetError() == nil
	}
}

func (k *keyring) firstIsListed(d *wire.Directory) bool {
	return slices.ContainsFunc(d.FirstKeys, func(use *wire.FirstKeyUse) bool { return bytes.Equal(use.Hash, k.first.Hash) })
}

func (k *keyring) listing() *wire.Command {
	return &wire.Command{Kind: &wire.Command_FirstKey{FirstKey: &wire.FirstKey{Hash: k.first.Hash}}}
}

// freshnessFor is what a request needs of the node's copy of the directory. An operator must be able to
// watch and mend a node that finds no majority.
func freshnessFor(path string) node.Freshness {
	switch path {
	case ledgerv1connect.AdminInitProcedure, ledgerv1connect.AdminStatusProcedure:
		return node.Borrowed
	case ledgerv1connect.AdminVouchProcedure, "/metrics":
		return node.Stored
	}
	return node.Current
}

// authenticate judges a request's Authorization header.
func (k *keyring) authenticate(r *http.Request) (*identity, error) {
	if k == nil {
		return keyless, nil
	}
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, errNoKey
	}
	secret, namespace, chooses := strings.Cut(strings.TrimSpace(secret), "@")
	if !apikey.WellFormed(secret) {
		return nil, errUnknownKey
	}
	// Without a directory, as on an emptied disk, nothing says whether the first key was revoked.
	needed := freshnessFor(r.URL.Path)
	if k.host.Directory() == nil && needed > node.Borrowed {
		return nil, errNoCluster
	}
	who := &identity{hash: apikey.HashOf(secret), needs: needed}
	inDoubt := func() bool {
		return k.host.Freshness() < needed || k.find(who.hash) == nil || k.find(who.hash).Suspended
	}
	if inDoubt() || k.distrusts(who) {
		// The key may have been made or confirmed a moment ago through another node, or revoked while this one was down.
		if err := k.refresh(r.Context()); err != nil && inDoubt() {
			return nil, err
		}
	}
	who.key = k.find(who.hash)
	if err := k.check(who); err != nil || !chooses {
		return who, err
	}
	return who, who.choose(namespace)
}

// check returns an error unless the key is good at this moment.
func (k *keyring) check(who *identity) error {
	if k == nil {
		return nil
	}
	switch key := k.find(who.hash); {
	case key == nil || who.key == nil:
		return errUnknownKey
	case key.Revoked:
		return errRevokedKey
	case key.ExpiresAtMs != 0 && k.host.Time().UnixMilli() >= key.ExpiresAtMs:
		if k.host.Time().Add(-k.host.TimeDoubt()).UnixMilli() < key.ExpiresAtMs {
			return connect.Errorf(connect.CodeUnavailable, "the nodes' clocks disagree on whether the API key %q has expired; correct them, or start another node", key.Name)
		}
		return connect.Errorf(connect.CodeUnauthenticated, "the API key %q expired at %s; an operator must make a new one", key.Name, directory.TimeInWords(key.ExpiresAtMs))
	case !key.Scope.EqualVT(who.key.Scope): // Its next request is judged by the new scope.
		return connect.Errorf(connect.CodeUnavailable, "the API key %q has just been narrowed; send the request again", key.Name)
	case key.Suspended: // Agents wait that out, as they do a hold.
		return connect.Errorf(connect.CodeUnavailable, "the API key %q is suspended until an operator runs intentledger key confirm", key.Name)
	case k.distrusts(who):
		return errDistrust
	}
	return nil
}

// find takes no care over timing, which could reveal only part of a hash.
func (k *keyring) find(hash apikey.Hash) *v1.Key { return k.indexed().byHash[hash] }

func (k *keyring) indexed() *keyIndex {
	d, index := k.host.Directory(), k.index.Load()
	if index != nil && index.of == d {
		return index
	}
	index = &keyIndex{of: d, byHash: map[apikey.Hash]*v1.Key{apikey.Hash(k.first.Hash): k.first.Key}, names: pastFirstKeys(d)}
	for _, stored := range d.GetKeys() {
		if !directory.IsFirstKey(stored.Key) || stored.Key.Revoked || bytes.Equal(stored.Hash, k.first.Hash) {
			index.byHash[apikey.Hash(stored.Hash)] = stored.Key
		}
		index.names[apikey.Hash(stored.Hash).ID()] = stored.Key.Name
	}
	for _, known := range directory.WithKey(directory.Keys(d), k.first) {
		index.names[apikey.Hash(known.Hash).ID()] = known.Key.Name
	}
	k.index.Store(index)
	return index
}

// refresh returns once the cache has every key that existed when it was called.
func (k *keyring) refresh(ctx context.Context) error {
	if full := k.waiting.Take(budget.Plain, 1, budget.Urgent); full != nil {
		return connectError(full)
	}
	defer k.waiting.Return(budget.Plain, 1)
	k.mu.Lock()
	if k.next == nil {
		k.next = &lookup{done: make(chan struct{})}
		go k.look(k.next)
	}
	l := k.next
	k.mu.Unlock()
	select {
	case <-l.done:
	case <-ctx.Done():
		return whyEnded(ctx)
	}
	if l.failed != nil {
		return connect.NewError(connect.CodeUnavailable, "this node cannot tell whether the API key is good, and cannot ask the directory at present")
	}
	return nil
}

func (k *keyring) look(l *lookup) {
	k.turn.Lock()
	k.mu.Lock()
	k.next = nil
	k.mu.Unlock()
	sentAt := time.Now()
	k.host.Submit(&node.Call{Command: readDirectory(), Done: func(reply *wire.Reply) {
		if l.failed = reply.GetResult().GetError(); l.failed == nil {
			k.readAt.Store(&sentAt)
		}
		close(l.done)
		time.AfterFunc(keyLookupEvery, k.turn.Unlock)
	}})
}

func readDirectory() *wire.Command { return wire.ReadDirectoryCommand() }
