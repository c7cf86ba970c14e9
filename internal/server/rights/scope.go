package rights

import (
	"fmt"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

// A nil scope allows all that its key's role does. A stored one is tidy: it has at most one right for each action, in
// the order of the actions, with sorted providers.

const (
	reader   = v1.Role_ROLE_READER
	agent    = v1.Role_ROLE_AGENT
	operator = v1.Role_ROLE_OPERATOR

	read        = v1.Action_ACTION_READ
	claim       = v1.Action_ACTION_CLAIM
	amend       = v1.Action_ACTION_AMEND
	cancel      = v1.Action_ACTION_CANCEL
	chores      = v1.Action_ACTION_CHORES
	settle      = v1.Action_ACTION_SETTLE
	report      = v1.Action_ACTION_REPORT
	setProvider = v1.Action_ACTION_SET_PROVIDER
	setTask     = v1.Action_ACTION_SET_TASK
	closeTask   = v1.Action_ACTION_CLOSE
	fence       = v1.Action_ACTION_FENCE
	setLimit    = v1.Action_ACTION_SET_LIMIT
	audit       = v1.Action_ACTION_AUDIT
	backup      = v1.Action_ACTION_BACKUP
)

// MaxScopeBytes bounds the names of a scope's providers, counted once for each action. Every node holds every scope.
const MaxScopeBytes = 1024

func takesProviders(action v1.Action) bool { return action < setTask }
func showsPayloads(action v1.Action) bool  { return action <= settle }

// leastRole is the first for which an action allows anything.
func leastRole(action v1.Action) v1.Role {
	switch action {
	case read:
		return reader
	case claim, amend, cancel, chores, report, setTask, closeTask:
		return agent
	}
	return operator
}

func find(scope *v1.Scope, action v1.Action) *v1.Right {
	for _, right := range scope.Rights {
		if right.Action == action {
			return right
		}
	}
	return nil
}

func reaches(right *v1.Right, provider string) bool {
	return right != nil && (len(right.Providers) == 0 || slices.Contains(right.Providers, provider))
}

func allows(scope *v1.Scope, action v1.Action, provider string) bool {
	return scope == nil || reaches(find(scope, action), provider)
}

// allowsEverywhere relies on no provider having the empty name.
func allowsEverywhere(scope *v1.Scope, action v1.Action) bool { return allows(scope, action, "") }

// Sees reports whether a key may be shown the requests and receipts of a provider.
func Sees(scope *v1.Scope, provider string) bool {
	return scope == nil || slices.ContainsFunc(scope.Rights, func(r *v1.Right) bool { return showsPayloads(r.Action) && reaches(r, provider) })
}

// SeesAll reports whether nothing is withheld from a key.
func SeesAll(scope *v1.Scope) bool { return scope == nil || Sees(scope, "") }

// Seen lists the providers that a key sees, in order. It is for one that does not see all.
func Seen(scope *v1.Scope) (providers []string) {
	for _, right := range scope.Rights {
		if showsPayloads(right.Action) {
			providers = append(providers, right.Providers...)
		}
	}
	slices.Sort(providers)
	return slices.Compact(providers)
}

// Tidy checks the scope that is asked for a key of a role, and returns it as it is stored.
func Tidy(asked *v1.Scope, role v1.Role) (tidy *v1.Scope, err error) {
	if asked == nil {
		return asked, nil
	}
	tidy = &v1.Scope{MustUseBudget: asked.MustUseBudget}
	for _, right := range asked.Rights {
		if err := checkRight(right, role); err != nil {
			return nil, err
		}
		switch had := find(tidy, right.Action); {
		case had == nil:
			tidy.Rights = append(tidy.Rights, &v1.Right{Action: right.Action, Providers: slices.Clone(right.Providers)})
		case len(had.Providers) == 0 || len(right.Providers) == 0:
			had.Providers = nil
		default:
			had.Providers = append(had.Providers, right.Providers...)
		}
	}
	size := 0
	for _, right := range tidy.Rights {
		slices.Sort(right.Providers)
		right.Providers = slices.Compact(right.Providers)
		size += len(strings.Join(right.Providers, ""))
	}
	if size > MaxScopeBytes {
		return nil, fmt.Errorf("its providers' names take %d bytes, counted once for each action, and the limit is %d", size, MaxScopeBytes)
	}
	slices.SortFunc(tidy.Rights, func(a, b *v1.Right) int { return int(a.Action - b.Action) })
	return tidy, nil
}

func checkRight(right *v1.Right, role v1.Role) error {
	switch action := right.GetAction(); {
	case action == 0 || v1.Action_name[int32(action)] == "":
		return fmt.Errorf("a right needs one of the actions %s", strings.Join(ActionNames(), ", "))
	case leastRole(action) > role:
		return fmt.Errorf("the action %s needs the %s role", ActionName(action), RoleName(leastRole(action)))
	case len(right.Providers) > 0 && !takesProviders(action):
		return fmt.Errorf("the action %s takes no provider", ActionName(action))
	case slices.Contains(right.Providers, ""):
		return fmt.Errorf("the action %s has a provider with no name", ActionName(action))
	}
	return nil
}

// Intersect returns what two tidy scopes both allow.
func Intersect(a, b *v1.Scope) *v1.Scope {
	if a == nil {
		return b
	}
	if b == nil {
		return a
	}
	both := &v1.Scope{MustUseBudget: a.MustUseBudget || b.MustUseBudget}
	for _, right := range a.Rights {
		other := find(b, right.Action)
		shared := slices.DeleteFunc(slices.Clone(right.Providers), func(provider string) bool { return !reaches(other, provider) })
		if len(shared) > 0 {
			both.Rights = append(both.Rights, &v1.Right{Action: right.Action, Providers: shared})
		} else if len(right.Providers) == 0 && other != nil {
			both.Rights = append(both.Rights, other)
		}
	}
	return both
}
