package certs

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"intentledger/internal/common/apikey"
)

const readEvery = time.Second

var errNewAuthority = errors.New("the new files and those in use do not trust each other, which would cut this node off " +
	"from its peers: give every node a " + CAFile + " with both authorities first, or restart them all")

// A Node is the content of one node's folder. Its methods are safe for concurrent use.
type Node struct {
	FirstKey apikey.Hash // Read once. Watch does not change it.

	dir     string
	dataDir string // See Recall.
	hosts   []string
	inUse   atomic.Pointer[identity]
	refused atomic.Bool
}

// LoadNode reads a node's folder, and checks that others will accept its certificate at
// each of the given hosts.
func LoadNode(dir string, hosts ...string) (*Node, error) {
	source, err := readFiles(dir)
	if err != nil {
		return nil, err
	}
	loaded, err := parseIdentity(source, hosts)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	first, err := loadHash(dir)
	if err != nil {
		return nil, err
	}
	n := &Node{FirstKey: first, dir: dir, hosts: hosts}
	n.inUse.Store(loaded)
	return n, nil
}

// ClientTLS returns the configuration of the port that clients use. It follows reloads.
func (n *Node) ClientTLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &n.inUse.Load().pair, nil },
	}
}

// PeerTLS returns the configuration for either end of one connection between nodes. Ask again
// for the next, since a tls.Config has no way to change the authorities that it trusts as a client.
func (n *Node) PeerTLS() *tls.Config {
	id := n.inUse.Load()
	return &tls.Config{
		Certificates: []tls.Certificate{id.pair},
		MinVersion:   tls.VersionTLS13,
		RootCAs:      id.pool,
		ClientCAs:    id.pool,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		// This follows reloads, so it can be asked again of a connection that is open.
		VerifyConnection: func(s tls.ConnectionState) error { return n.inUse.Load().revoked.check(s.PeerCertificates[0]) },
	}
}

// Expiry returns when the certificate in use expires, and when the authority that signed it does.
func (n *Node) Expiry() (node, authority time.Time) {
	id := n.inUse.Load()
	return id.pair.Leaf.NotAfter, id.issuer.NotAfter
}

// Refused reports whether the folder holds files that Watch would not take up.
func (n *Node) Refused() bool { return n.refused.Load() }

// Watch takes up changes to the certificate, the key and the authorities until ctx ends. It polls,
// because notifications miss folders that are swapped by a symbolic link, as Kubernetes does.
func (n *Node) Watch(ctx context.Context, log *slog.Logger) {
	w := watcher{node: n, log: log}
	w.remember()
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(readEvery):
			w.poll()
		}
	}
}

// A watcher remembers what one poll must tell the next.
type watcher struct {
	node   *Node
	log    *slog.Logger
	last   files
	warned bool // About last.

	remembered string // The lists of revocations that it last wrote.
}

func (w *watcher) poll() {
	source, err := readFiles(w.node.dir)
	// Files that are being copied in one by one get until the next poll to settle.
	if source != w.last {
		w.last, w.warned = source, false
		return
	}
	// Refused files are tried at every poll, since a certificate may become valid with time.
	if err == nil && source != w.node.inUse.Load().source {
		err = w.takeUp(source)
	}
	if err != nil && !w.warned {
		w.log.Warn("keeping the old certificates", "dir", w.node.dir, "err", err)
		w.warned = true
	}
	w.node.refused.Store(err != nil)
	w.remember()
}

func (w *watcher) takeUp(source files) error {
	next, err := parseIdentity(source, w.node.hosts)
	if err != nil {
		return err
	}
	// The peers have files like the old ones until their own turn comes.
	old := w.node.inUse.Load()
	if !old.trusts(next) || !next.trusts(old) {
		return errNewAuthority
	}
	w.node.inUse.Store(next.alsoRevoking(old.lists, old.revoked)) // An old folder that is copied in by mistake lets no thief back.
	w.log.Info("reloaded the certificates", "expires", next.pair.Leaf.NotAfter, "authorities", len(next.authorities), "revoked", len(next.revoked))
	return nil
}
