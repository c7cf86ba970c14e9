package relay

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"intentledger/client"
)

// An uplink outlasts its last user by keptFor, so that workers which live for one job need no handshake.
const keptFor = 10 * time.Minute

// The nodes cannot count the workers behind relays, so a relay takes more than this many of its own for a crowd.
const fewWorkers = 16

// An uplink is what the workers of one key share.
type uplink struct {
	*client.Uplink
	relay   *Relay
	door    *Door
	open    context.Context // Its workers' requests end with it.
	end     context.CancelCauseFunc
	reached atomic.Bool // Some node has accepted its key.
	users   int         // Under Relay.mu.
	expiry  *time.Timer
}

// inCrowd is what the workers are told. In a crowd they poll later and less, and are sent fewer keep-alives.
func (u *uplink) inCrowd() bool { return u.relay.workers.Load() > fewWorkers || u.Crowded() }

// reach returns a key's uplink once some node has accepted the key. The caller must leave it.
func (r *Relay) reach(ctx context.Context, key string) (*uplink, error) {
	for {
		u, err := r.join(key)
		if err != nil {
			return nil, connect.NewError(connect.CodeUnauthenticated, err.Error())
		}
		failure := u.Reach(ctx)
		if failure == nil {
			u.reached.Store(true)
			return u, nil
		}
		if r.leave(u, errors.Is(failure, client.ErrDenied)); !u.Outlived() || ctx.Err() != nil {
			return nil, connect.NewError(failure.Code, "the relay, with its own settings and this key: "+failure.Message)
		}
	}
}

func (r *Relay) join(key string) (*uplink, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if u := r.uplinks[key]; u == nil || u.Outlived() || !u.reached.Load() {
		r.followLedger()
	}
	u := r.uplinks[key]
	if u == nil {
		o := r.cluster
		o.Key = key
		opened, err := client.NewUplink(o)
		if err != nil {
			return nil, err
		}
		u = &uplink{Uplink: opened, relay: r, door: NewDoor(o.Silence)}
		u.open, u.end = context.WithCancelCause(r.open)
		u.expiry = time.AfterFunc(keptFor, func() { r.dropIfUnused(key, u) })
		r.uplinks[key] = u
	}
	u.users++
	return u, nil
}

// followLedger drops every uplink once any has been outlived. Each worker then judges the new cluster for itself. It needs r.mu.
func (r *Relay) followLedger() {
	var outlived *uplink
	for _, u := range r.uplinks {
		if r.learnAddrs(u); u.Outlived() {
			outlived = u
		}
	}
	if outlived == nil {
		return
	}
	for key, u := range r.uplinks {
		r.drop(key, u)
	}
	addrs, _ := outlived.Addrs() // The restore is where the ledger was last, or where it was at first.
	r.cluster.Addrs, r.moves = slices.Concat(r.given, addrs), 0
}

// learnAddrs has new uplinks start where an old one has followed the ledger to. It needs r.mu.
func (r *Relay) learnAddrs(u *uplink) {
	if addrs, moves := u.Addrs(); moves > r.moves {
		r.cluster.Addrs, r.moves = addrs, moves
	}
}

// leave does not keep the uplink of a key that was denied, since that would go on dialling.
func (r *Relay) leave(u *uplink, denied bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if u.users--; denied {
		u.expiry.Reset(time.Second)
	} else {
		u.expiry.Reset(keptFor)
	}
}

func (r *Relay) dropIfUnused(key string, u *uplink) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.followLedger(); u.users == 0 && r.uplinks[key] == u {
		r.drop(key, u)
	}
}

// drop needs r.mu.
func (r *Relay) drop(key string, u *uplink) {
	delete(r.uplinks, key)
	u.end(errOtherEra)
	go u.Close()
}
