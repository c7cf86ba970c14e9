package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/rights"
	"intentledger/internal/tools/apiclient"
)

const scopeHelp = `With --allow, the key may do only what is named, and sees only those providers' requests and receipts.
  At some providers, or at all:  read, claim, amend, cancel, chores, report, settle, set-provider
  With no provider:              set-task, close, fence, set-limit, audit, backup`

// keyLimits are the flags that narrow a key's role.
type keyLimits struct {
	allowed       []*v1.Right
	all           bool
	mustUseBudget bool
	expiresAtMs   int64
}

func addKeyLimits(f flags) *keyLimits {
	l := &keyLimits{}
	f.Func("allow", "`RIGHTS` such as claim,cancel:hotels,flights; may be repeated", func(text string) error {
		if strings.EqualFold(strings.TrimSpace(text), "all") {
			l.all = true
			return nil
		}
		parsed, err := rights.Parse(text)
		l.allowed = append(l.allowed, parsed...)
		return err
	})
	f.BoolVar(&l.mustUseBudget, "must-use-budget", false, "with --allow: each of its claims must name a budget")
	f.Func("expires", "when it stops working: a `TIME` from now, such as 24h or 90d, or one such as 2030-05-01T00:00:00Z", l.setExpiry)
	return l
}

func (l *keyLimits) setExpiry(text string) error {
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if at, err := time.Parse(layout, text); err == nil && at.After(time.Now()) {
			l.expiresAtMs = at.UnixMilli()
			return nil
		}
	}
	var life period
	if life.Set(text) != nil || life == 0 {
		return errors.New("want a time in the future, such as 24h, 90d or 2030-05-01T00:00:00Z")
	}
	l.expiresAtMs = time.Now().Add(time.Duration(life)).UnixMilli()
	return nil
}

// scope is nil unless --allow names actions.
func (l *keyLimits) scope(f flags) (scope *v1.Scope, err error) {
	switch {
	case l.all && len(l.allowed) > 0:
		err = f.mistake("give either --allow all, or the actions that the key needs")
	case len(l.allowed) > 0:
		scope = &v1.Scope{Rights: l.allowed, MustUseBudget: l.mustUseBudget}
	case l.mustUseBudget:
		err = f.mistake("--must-use-budget needs --allow with its actions, or the key could raise the budget itself")
	}
	return scope, err
}

const keyNarrowHelp = `Usage: intentledger key narrow NAME [--allow ACTION,...[:PROVIDER,...]]... [--must-use-budget] [--expires TIME]

Takes rights or time from a key, which keeps its secret. Its workers reconnect by themselves.
Nothing gives rights back: make a new key for that.

` + scopeHelp + `

Examples:
  intentledger key narrow booking-workers --allow claim,amend,cancel,chores:hotels
  intentledger key narrow old-workers --expires 24h`

func runKeyNarrow(ctx context.Context, args []string) error {
	f := newFlags("key narrow", keyNarrowHelp)
	node, limits := addClientFlags(f, keyTimeout), addKeyLimits(f)
	name, err := f.parseName(args, "key")
	if err != nil {
		return err
	}
	request := &v1.NarrowKeyRequest{Name: name, ExpiresAtMs: limits.expiresAtMs}
	if request.Scope, err = limits.scope(f); err != nil {
		return err
	}
	if limits.all {
		return f.mistake("--allow must name the actions that the key keeps, since nothing gives rights back")
	}
	if request.Scope == nil && request.ExpiresAtMs == 0 {
		return f.mistake("give --allow or --expires")
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		response, err := client.Admin.NarrowKey(ctx, request)
		if err != nil {
			return err
		}
		k := response.Key
		fmt.Printf("The key %s may now %s%s.\n", name, plain(rights.Words(k.Scope)), either(k.ExpiresAtMs == 0, "", " until "+clock(k.ExpiresAtMs)))
		if len(response.Unreached) > 0 {
			fmt.Fprintf(os.Stderr, "These nodes have not confirmed that, and may honour its old rights until they hear from a peer: %q\n", response.Unreached)
		}
		return nil
	})
}
