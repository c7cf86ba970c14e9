package partition

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/wire"
)

// proposeReport first looks, beside the loop, for the task of a report that names only a token. That
// task is then loaded like any other. It is only a guess, since the store may change meanwhile.
func (p *Partition) proposeReport(q *replica.Request, report *v1.ReportRequest) {
	if report.Task != "" {
		p.propose(q)
		return
	}
	route, _ := ledger.RouteOfToken(report.Token)
	lead, store, unsaved := p.lead, p.tasks.env.Store, p.tasks.unsavedOn(route)
	var stored []ledger.Key
	p.replica.Fetch(func() { stored = ledger.TasksOn(store, route) }, func() {
		if p.lead != lead {
			q.Bounce()
			return
		}
		guess := ledger.Key{Namespace: q.Command.Namespace}
		for _, task := range slices.Concat(stored, unsaved) {
			if task.Namespace == guess.Namespace {
				guess = task
			}
		}
		p.proposeFor(guess, q)
	})
}

// withTask returns a report that names its task, or nil if no task of this partition has the token.
// It searches the token's route only if the guess, which may have no name, is wrong.
func (p *Partition) withTask(command *wire.Command, guess ledger.Key) *wire.Command {
	token := command.GetOp().GetReport().Token
	hasToken := func(task ledger.Key) bool {
		return task.Name != "" && task.Namespace == command.Namespace && p.tasks.get(task).task.Claim(token) != nil
	}
	task := guess
	if !hasToken(task) {
		route, _ := ledger.RouteOfToken(token)
		onRoute := slices.Concat(p.tasks.unsavedOn(route), ledger.TasksOn(p.tasks.env.Store, route))
		i := slices.IndexFunc(onRoute, hasToken)
		if i < 0 {
			return nil
		}
		task = onRoute[i]
	}
	command = command.CloneVT() // An envelope may still share the original.
	command.GetOp().GetReport().Task = task.Name
	return command
}

// unsavedOn lists the tasks with a route that the store may not show yet.
func (c *cache) unsavedOn(route ledger.Route) (tasks []ledger.Key) {
	search := func(routes []ledger.Route, entries []*entry) {
		for i := range entries {
			if routes[i] == route {
				tasks = append(tasks, entries[i].task.Key())
			}
		}
	}
	search(c.dirtyRoutes, c.dirty)
	search(c.savingRoutes, c.saving)
	return tasks
}
