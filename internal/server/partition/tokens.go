package partition

import (
	"slices"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// withTask returns a report that names its task, which it finds by the token's route. It returns
// nil if no task of this partition has the token.
func (p *Partition) withTask(command *wire.Command) *wire.Command {
	token := command.GetOp().GetReport().Token
	route, _ := ledger.RouteOfToken(token)
	for _, key := range slices.Concat(p.tasks.unsavedOn(route), ledger.TasksOn(p.tasks.env.Store, route)) {
		if key.Namespace == command.Namespace && p.tasks.get(key).task.Claim(token) != nil {
			command = command.CloneVT() // An envelope may still share the original.
			command.GetOp().GetReport().Task = key.Name
			return command
		}
	}
	return nil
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
