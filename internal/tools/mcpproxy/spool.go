package mcpproxy

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"intentledger/client"
	"intentledger/internal/common/durable"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// A call that cannot reach the ledger cannot leave its note there. But a host starts all of its proxies on one
// machine. So the note waits in the user's cache folder, and the task's next call takes it to the ledger first.

// A spooledNote has only the kind of its call and a short digest of its slot, since erasure does not reach this folder.
type spooledNote struct {
	failureNote
	Kind string `json:"kind"`
}

func (p *Proxy) spoolOf(task string) (string, error) {
	if p.config.overHTTP {
		return "", errors.New("a gateway keeps no notes of its own")
	}
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "intentledger", "failed-calls", fmt.Sprintf("%x", sha256.Sum256(jsondoc.Encode([]string{p.ledgerName, task})))), err
}

func (p *Proxy) spoolFailure(task string, intent *client.Intent) {
	folder, err := p.spoolOf(task)
	if err == nil {
		err = durable.MakeDir(folder)
	}
	if err == nil {
		note := jsondoc.Encode(spooledNote{failureNote{p.session.id, slotDigest(task, intent)}, intent.Kind})
		err = durable.WriteFile(filepath.Join(folder, fmt.Sprintf("%x", sha256.Sum256(note))), note, 0o600)
	}
	if err != nil {
		p.warnUnjournaled(task, err)
	}
}

func (p *Proxy) warnUnjournaled(task string, err error) {
	p.log.Warn("other proxies will not know that a call has failed", "task", task, "error", err)
}

// journalSpooled comes before any call, so that the history has a failure before what makes it good.
func (c *call) journalSpooled(ctx context.Context) error {
	folder, err := c.spoolOf(c.step.Task)
	if err != nil {
		return nil //nolint:nilerr // With no cache folder, there are no notes.
	}
	files, _ := os.ReadDir(folder)
	for _, file := range files {
		var note spooledNote
		path := filepath.Join(folder, file.Name())
		if text, err := os.ReadFile(path); errors.Is(err, fs.ErrNotExist) || json.Unmarshal(text, &note) != nil {
			continue // Another proxy has taken it, or is writing it.
		}
		if err := c.journalApart(ctx, c.step.Task, &client.Intent{Kind: note.Kind}, note.failureNote); rules.IsOutage(err) || ctx.Err() != nil {
			return cmp.Or(err, context.Cause(ctx))
		} else if err != nil {
			c.warnUnjournaled(c.step.Task, err)
		}
		_ = os.Remove(path) // A note that is journaled twice costs one more confirmation.
	}
	_ = os.Remove(folder)
	return nil
}
