package client

import (
	"cmp"
	"maps"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// Once one leader has answered its part of a renewal, the others have stragglerWait. So a lost one delays few leases.
// A straggler still renews its leases, though nobody hears of it.
const stragglerWait = 250 * time.Millisecond

// A splitRenewal is one worker's Renew, of which a relay sends each leader its part. The parts of different
// workers share packets but not requests, since one bad attempt fails its whole request.
type splitRenewal struct {
	routes *table

	mu         sync.Mutex
	answer     func(*v1.Result)        // Nil once it has been called.
	unanswered map[*link][]*v1.Attempt // The parts.
	whole      v1.RenewResponse
	timeUp     *time.Timer
}

func renewAtLeaders(routes *table, home *link, attempts []*v1.Attempt, answer func(*v1.Result)) {
	parts := map[*link][]*v1.Attempt{}
	for _, a := range attempts {
		l := cmp.Or(routes.find(a.GetTask()).pick(nil), home)
		parts[l] = append(parts[l], a)
	}
	if len(parts) == 0 {
		parts[home] = nil
	}
	r := &splitRenewal{routes: routes, answer: answer, unanswered: maps.Clone(parts)}
	for l, part := range parts {
		l.pass(&v1.Op{Request: &v1.Op_Renew{Renew: &v1.RenewRequest{Attempts: part}}}, func(res *v1.Result) { r.hear(l, res) })
	}
}

func (r *splitRenewal) hear(from *link, res *v1.Result) {
	for _, missed := range res.GetRenew().GetUnreached() {
		r.routes.find(missed.Task).doubt(from.node)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch e := res.GetError(); {
	case r.answer == nil:
		return
	case e != nil && !mayPass(connect.Code(e.Code)):
		r.end(res)
		return
	case e != nil:
		r.whole.Unreached = append(r.whole.Unreached, r.unanswered[from]...)
	}
	r.whole.Fenced = append(r.whole.Fenced, res.GetRenew().GetFenced()...)
	r.whole.Unreached = append(r.whole.Unreached, res.GetRenew().GetUnreached()...)
	if delete(r.unanswered, from); len(r.unanswered) == 0 {
		r.endWithWhole()
	} else if r.timeUp == nil {
		r.timeUp = time.AfterFunc(stragglerWait, func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.endWithWhole()
		})
	}
}

// endWithWhole needs r.mu, as does end.
func (r *splitRenewal) endWithWhole() {
	if r.answer == nil {
		return
	}
	for _, part := range r.unanswered {
		r.whole.Unreached = append(r.whole.Unreached, part...)
	}
	r.end(&v1.Result{Response: &v1.Result_Renew{Renew: &r.whole}})
}

func (r *splitRenewal) end(res *v1.Result) {
	if r.timeUp != nil {
		r.timeUp.Stop()
	}
	r.answer(res)
	r.answer = nil
}

func mayPass(code connect.Code) bool {
	return code == connect.CodeUnavailable || code == connect.CodeCanceled || code == connect.CodeDeadlineExceeded || code == connect.CodeResourceExhausted
}
