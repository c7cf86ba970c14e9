package partition

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

// A tokenSearch looks, beside the loop, for the task of a report that names only a token. A token is
// granted before it is reported, so its task is among the unsaved ones then, or else in the store.
type tokenSearch struct {
	request *call.Request
	route   taskstore.Route
	tasks   []ledger.Key // on the route
}

// tokenSearches go to the readers one batch at a time, so that a flood of them holds up no new task's load.
type tokenSearches struct {
	waiting []*tokenSearch
	out     bool
}

const searchesPerBatch = 64

func (p *Partition) proposeReport(q *call.Request, report *v1.ReportRequest) {
	if report.Task != "" {
		p.proposeAs(call.Ongoing, q)
		return
	}
	route, _ := taskstore.RouteOfToken(report.Token)
	p.lead.searches.waiting = append(p.lead.searches.waiting, &tokenSearch{q, route, p.tasks.UnsavedOn(route)})
	p.lead.searchForTokens()
}

func (l *leadership) searchForTokens() {
	s := &l.searches
	if s.out || len(s.waiting) == 0 {
		return
	}
	size, store := min(len(s.waiting), searchesPerBatch), l.tasks.Env.Store
	batch := slices.Clone(s.waiting[:size])
	clear(s.waiting[:size])
	s.waiting, s.out = s.waiting[size:], true
	l.replica.Fetch(func() {
		for _, search := range batch {
			search.tasks = append(taskstore.TasksOn(store, search.route), search.tasks...)
		}
	}, func() {
		s.out = false
		if l.lead != l {
			for _, search := range slices.Concat(batch, s.waiting) {
				search.request.Bounce()
			}
			return
		}
		for _, search := range batch {
			l.proposeFound(search)
		}
		l.searchForTokens()
	})
}

// proposeFound takes one of the route's tasks for a guess, which is then loaded like any other.
func (l *leadership) proposeFound(search *tokenSearch) {
	q := search.request
	guess := ledger.Key{Namespace: q.Command.Namespace}
	for _, task := range search.tasks {
		if task.Namespace == guess.Namespace {
			guess = task
		}
	}
	q.SetTask(guess)
	class := call.Background
	if guess.Name == "" { // It will only be refused, so like a retry it gets only spare time. That slows a flood of them.
		class = call.Retry
	}
	l.proposeAs(class, q)
}

// withTask returns a report that names its task, or nil if no task of this partition has the token.
// A guess with no name means that the token's route has no task. If the guess is wrong, the route is searched again.
func (p *Partition) withTask(command *wire.Command, guess ledger.Key) *wire.Command {
	token := command.GetOp().GetReport().Token
	task := guess.Name
	if task != "" && p.tasks.Get(guess).Task.Claim(token) == nil {
		claim, _ := p.findByToken(command.Namespace, &wire.TokenQuery{Token: token})
		task = claim.GetTask()
	}
	if task == "" {
		return nil
	}
	command = command.CloneVT() // An envelope may still share the original.
	command.GetOp().GetReport().Task = task
	return command
}

// findByToken searches the tasks on a token's route. It returns nil if none has the token.
func (p *Partition) findByToken(namespace string, query *wire.TokenQuery) (claim *v1.Claim, foundIn string) {
	route, _ := taskstore.RouteOfToken(query.Token)
	for _, task := range slices.Concat(p.tasks.UnsavedOn(route), taskstore.TasksOn(p.tasks.Env.Store, route)) {
		if task.Namespace != namespace && !query.EveryNamespace {
			continue
		}
		if c := p.tasks.Get(task).Task.ClaimWithVersion(query.Token); c != nil {
			return c, task.Namespace
		}
	}
	return nil, ""
}
