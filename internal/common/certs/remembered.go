package certs

import (
	"encoding/pem"
	"fmt"
	"slices"
	"strings"
)

// A node keeps every list of revocations that it has seen in its data folder. Its own folder may lose one while the
// list's authority is still trusted, as when a new authority's node.crt is copied in, and may be read-only.

// Recall adds the revocations that a data folder has, and lets Watch keep new ones there. It must come before
// the first connection, and the folder must be the node's own by the time that Watch begins.
func (n *Node) Recall(dataDir string) error {
	text, revoked, err := readList(dataDir)
	if err != nil {
		return fmt.Errorf("%w; replace it with the authority's %s", err, RevokedFile)
	}
	n.dataDir = dataDir
	n.inUse.Store(n.inUse.Load().alsoRevoking(string(text), revoked))
	return nil
}

// alsoRevoking takes some lists as text, and what they name.
func (id *identity) alsoRevoking(lists string, revoked revocations) *identity {
	both := *id
	both.lists, both.revoked = joinLists(id.lists, lists), slices.Concat(id.revoked, revoked)
	return &both
}

// joinLists adds each new list among some PEM blocks.
func joinLists(lists, blocks string) string {
	for block, rest := pem.Decode([]byte(blocks)); block != nil; block, rest = pem.Decode(rest) {
		if text := string(pem.EncodeToMemory(block)); block.Type == listBlock && !strings.Contains(lists, text) {
			lists += text
		}
	}
	return lists
}

// remember tries again at each poll, until the data folder has the lists.
func (w *watcher) remember() {
	lists := w.node.inUse.Load().lists
	if w.node.dataDir == "" || lists == w.remembered {
		return
	}
	if err := write(w.node.dataDir, RevokedFile, []byte(lists), public); err != nil {
		w.log.Warn("the revocations could not be kept in the data folder", "err", err)
		return
	}
	w.remembered = lists
}
