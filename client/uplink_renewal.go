package client

import (
	"cmp"
	"sync"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/renewal"
)

// A splitRenewal is one worker's Renew, of which a relay has sent each leader its part.
type splitRenewal struct {
	routes *table
	answer func(*v1.Result)

	mu     sync.Mutex
	split  *renewal.Split[*link]
	timeUp *time.Timer // Nil until a part has been answered.
}

func renewAtLeaders(routes *table, home *link, attempts []*v1.Attempt, answer func(*v1.Result)) {
	split := renewal.Divide(attempts, home, func(a *v1.Attempt) *link { return cmp.Or(routes.find(a.GetTask()).pick(nil), home) })
	r := &splitRenewal{routes: routes, answer: answer, split: split}
	for _, part := range split.Parts {
		part.To.pass(&v1.Op{Request: &v1.Op_Renew{Renew: part.Request}}, func(res *v1.Result) { r.hear(part, res) })
	}
}

func (r *splitRenewal) hear(part *renewal.Part[*link], res *v1.Result) {
	for _, missed := range res.GetRenew().GetUnreached() {
		r.routes.find(missed.Task).doubt(part.To.node)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch whole := r.split.Hear(part, res); {
	case whole != nil:
		if r.timeUp != nil {
			r.timeUp.Stop()
		}
		r.answer(whole)
	case r.timeUp == nil:
		r.timeUp = time.AfterFunc(renewal.StragglerWait, r.end)
	}
}

func (r *splitRenewal) end() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if whole := r.split.End(); whole != nil {
		r.answer(whole)
	}
}
