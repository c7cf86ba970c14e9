package nodes

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// each does something to several nodes at once.
func (c *Cluster) each(targets []int, do func(*node) error) error {
	errs := make([]error, len(targets))
	var group sync.WaitGroup
	for i, target := range targets {
		group.Go(func() {
			n := c.nodes[target]
			n.mu.Lock()
			defer n.mu.Unlock()
			errs[i] = do(n)
		})
	}
	group.Wait()
	return errors.Join(errs...)
}

// Kill ends the nodes that are running, without warning.
func (c *Cluster) Kill(targets []int) error {
	return c.each(targets, func(n *node) error {
		switch {
		case n.process == nil:
		case !n.Running():
			c.mourn(n, n.Wait())
		default:
			n.down()
			return n.Kill()
		}
		return nil
	})
}

// Restart kills the nodes, and starts them on the same data.
func (c *Cluster) Restart(targets []int) error {
	return c.restart(targets, func(*node) error { return nil })
}

// Wipe kills the nodes, and starts them with no data.
func (c *Cluster) Wipe(targets []int) error {
	return c.restart(targets, func(n *node) error { return os.RemoveAll(n.Data) })
}

// RollBack kills the nodes, and starts them on what Snapshot saved under the name.
func (c *Cluster) RollBack(targets []int, name string) error {
	return c.restart(targets, func(n *node) error {
		if err := os.RemoveAll(n.Data); err != nil {
			return err
		}
		return os.Rename(n.Data+"."+name, n.Data)
	})
}

func (c *Cluster) restart(targets []int, meanwhile func(*node) error) error {
	if err := c.Kill(targets); err != nil {
		return err
	}
	return c.each(targets, func(n *node) error {
		if err := meanwhile(n); err != nil {
			return err
		}
		if err := n.Start(); err != nil {
			return err
		}
		c.watch(n)
		return nil
	})
}

// Pause freezes the nodes for a while. Pauses may overlap, and a restart ends them.
func (c *Cluster) Pause(targets []int, d time.Duration) error {
	return c.each(targets, func(n *node) error {
		p := n.process
		if p == nil {
			return fmt.Errorf("%s is not running", n.Name)
		}
		time.AfterFunc(d, func() {
			n.mu.Lock()
			defer n.mu.Unlock()
			if p.pauses--; n.process == p && p.pauses == 0 {
				_ = n.Resume() // It fails only if the node has died, which its watcher reports.
			}
		})
		p.pauses++
		c.loans.borrow(p, n.cpus, d)
		return n.Pause()
	})
}

// CutOff holds all traffic between the nodes and the others for a while.
func (c *Cluster) CutOff(targets []int, d time.Duration) {
	time.AfterFunc(d, c.network.cut(targets))
}

// Snapshot saves the nodes' data as a crash at this moment would leave it.
func (c *Cluster) Snapshot(targets []int, name string) error {
	return c.each(targets, func(n *node) (err error) {
		if n.process != nil {
			if err := n.Pause(); err != nil {
				return err
			}
			if n.process.pauses == 0 {
				defer func() { err = errors.Join(err, n.Resume()) }()
			}
			for !frozen(n.Pid()) {
				time.Sleep(time.Millisecond)
			}
		}
		return copyTree(n.Data, n.Data+"."+name)
	})
}

// copyTree links table files, which never change, so that the node's freeze stays short.
func copyTree(from, to string) error {
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		copied := to + strings.TrimPrefix(path, from)
		switch {
		case path == from && errors.Is(err, fs.ErrNotExist): // A wiped node has yet to make it.
			return nil
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(copied, 0o700)
		case filepath.Ext(path) == ".sst":
			return os.Link(path, copied)
		}
		return copyFile(path, copied)
	})
}

func copyFile(from, to string) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(out, in)
	return errors.Join(err, out.Close())
}
