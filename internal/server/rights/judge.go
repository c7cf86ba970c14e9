package rights

import (
	"cmp"
	"fmt"
	"reflect"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// Check refuses a request that a key may not send.
func Check(key *v1.Key, request any) *v1.Error {
	j := judge{name: key.Name, role: key.Role, scope: key.Scope}
	j.request(request)
	return j.denied
}

// CheckCaller refuses a key that may send no request at all.
func CheckCaller(key *v1.Key) *v1.Error {
	j := judge{name: key.Name, role: key.Role}
	j.hasRole(reader)
	return j.denied
}

// CheckInTask completes Check, for a key that has a scope. providerOf is empty for a token that the task lacks.
func CheckInTask(scope *v1.Scope, request any, providerOf func(token string) string) *v1.Error {
	j := judge{role: operator, scope: scope, providerOf: providerOf}
	j.request(request)
	return j.denied
}

// CheckBase judges a claim that would replace or swap an effect at a provider, whether or not it names that effect.
func CheckBase(scope *v1.Scope, provider string) *v1.Error {
	j := judge{role: agent, scope: scope, what: "a claim that replaces an effect"}
	j.at(agent, cancel, provider)
	return j.denied
}

// CheckHanding judges a claim that would be handed an effect at a provider. With its receipt withheld,
// the caller would be told "done" with an empty answer.
func CheckHanding(scope *v1.Scope, provider string) *v1.Error {
	j := judge{role: agent, scope: scope, what: "taking over the effect that holds this slot"}
	j.holdsClaimAt(provider)
	return j.denied
}

// NeedsOperator reports whether no agent may send a request.
func NeedsOperator(request any) bool {
	j := judge{role: agent}
	j.request(request)
	return j.denied != nil
}

// A judge holds one key to one request's needs, and keeps the first that is unmet.
type judge struct {
	name       string // Of the key. A leader does not know it.
	role       v1.Role
	scope      *v1.Scope                 // Nil if the key has all the rights of its role.
	providerOf func(token string) string // Nil at the front door.
	what       string                    // Begins the refusal, if "this" would be unclear.
	denied     *v1.Error
}

// deny gives, for example: this needs the operator role, and the key "workers" has the agent role.
func (j *judge) deny(needs, has string) {
	key := "the key"
	if j.name != "" {
		key = fmt.Sprintf("the key %q", j.name)
	}
	message := fmt.Sprintf("%s needs %s, and %s %s", cmp.Or(j.what, "this"), needs, key, has)
	j.denied = cmp.Or(j.denied, &v1.Error{Code: uint32(connect.CodePermissionDenied), Message: message})
}

func (j *judge) denyRight(right string) {
	if j.denied == nil { // A request may have thousands of parts.
		j.deny("the right "+right, "may only "+Words(j.scope))
	}
}

func (j *judge) lacksRule(request any) {
	j.denied = &v1.Error{Code: uint32(connect.CodeInternal), Message: fmt.Sprintf("no rule says who may send a %v", reflect.TypeOf(request))}
}

func (j *judge) hasRole(role v1.Role) {
	if j.role < role && j.denied == nil {
		j.deny("the "+RoleName(role)+" role", "has the "+RoleName(j.role)+" role")
	}
}

func (j *judge) administers() {
	if j.hasRole(operator); j.scope != nil {
		j.deny("an operator with no scope", "may only "+Words(j.scope))
	}
}

func (j *judge) at(role v1.Role, action v1.Action, provider string) {
	if j.hasRole(role); !allows(j.scope, action, provider) {
		j.denyRight(fmt.Sprintf("%s at %.256q", ActionName(action), provider))
	}
}

func (j *judge) everywhere(role v1.Role, action v1.Action) {
	switch j.hasRole(role); {
	case allowsEverywhere(j.scope, action):
	case takesProviders(action):
		j.denyRight(ActionName(action) + " at every provider")
	default:
		j.denyRight(ActionName(action))
	}
}

// onClaim needs an action at a claim's provider. While that is unknown, any provider will do.
func (j *judge) onClaim(role v1.Role, action v1.Action, token string) {
	if j.hasRole(role); j.scope == nil || token == "" {
		return
	}
	if provider := j.provider(token); provider != "" {
		j.at(role, action, provider)
	} else if find(j.scope, action) == nil {
		j.denyRight(ActionName(action))
	}
}

func (j *judge) provider(token string) string {
	if j.providerOf == nil || token == "" {
		return ""
	}
	return j.providerOf(token)
}

func (j *judge) runsSteps() {
	if j.hasRole(agent); j.scope != nil && cmp.Or(find(j.scope, claim), find(j.scope, amend), find(j.scope, cancel)) == nil {
		j.denyRight("claim, amend or cancel")
	}
}

// holdsClaim is for a request that says how a call ended, or keeps its effect.
func (j *judge) holdsClaim(token string) {
	j.runsSteps()
	if provider := j.provider(token); provider != "" {
		j.holdsClaimAt(provider)
	}
}

func (j *judge) holdsClaimAt(provider string) {
	if !allows(j.scope, amend, provider) {
		j.at(agent, claim, provider)
	}
}

func (j *judge) namesBudget(named bool) {
	if j.scope.GetMustUseBudget() && !named {
		j.deny("a budget", "must name one in every claim")
	}
}
