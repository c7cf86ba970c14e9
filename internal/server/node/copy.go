package node

import (
	"slices"
	"sync"
	"sync/atomic"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

// A node can send a delta to one that is at most this many versions behind.
const versionsKept = 32

// directoryCopy is the newest version of the directory that a node has heard of. Any loop may use
// it, so that a reply which carries a version is given only after the node has learned it.
type directoryCopy struct {
	newest atomic.Pointer[directory.Map] // nil until the node belongs to a cluster
	// rival is a version of another history, which lacks some of newest's changes and has others. Neither
	// replaces the other until the directory has merged them.
	rival   atomic.Pointer[wire.Directory]
	publish func(*wire.Directory)

	mu      sync.Mutex
	earlier []*wire.Directory
}

func (c *directoryCopy) start(first *directory.Map) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.newest.Store(first)
	c.publish(first.Directory)
}

func (c *directoryCopy) isNews(d *wire.Directory) bool {
	newest := c.newest.Load()
	return d.Cluster == newest.Cluster && !directory.Includes(newest.Directory, d.Version)
}

func (c *directoryCopy) learn(d *wire.Directory) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isNews(d) {
		return
	}
	old := c.newest.Load().Directory
	if !directory.Includes(d, old.Version) {
		c.rival.Store(d)
		return
	}
	if rival := c.rival.Load(); rival != nil && directory.Includes(d, rival.Version) {
		c.rival.Store(nil)
	}
	d = directory.Patch(old, detach(directory.Diff(old, d))) // So that the versions kept share their memory.
	c.earlier = append(c.earlier[max(len(c.earlier)+1-versionsKept, 0):], old)
	c.publish(d) // First, since a loop that finds the version in newest tells the front door that it has it.
	c.newest.Store(c.newest.Load().Next(d))
}

// detach copies a delta out of the frame that brought it. Each new key would otherwise keep a whole directory
// in memory. CloneVT would not do, since it shares strings.
func detach(delta *wire.Delta) *wire.Delta {
	own := &wire.Delta{}
	if err := own.UnmarshalVT(wire.Encode(delta)); err != nil {
		panic(err)
	}
	return own
}

// tell puts in an envelope what a node at an earlier version lacks.
func (c *directoryCopy) tell(e *wire.Envelope, version uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	newest := c.newest.Load().Directory
	i := slices.IndexFunc(c.earlier, func(d *wire.Directory) bool { return d.Version == version })
	if i < 0 {
		e.Directory = newest
		return
	}
	e.Delta = directory.Diff(c.earlier[i], newest)
}
