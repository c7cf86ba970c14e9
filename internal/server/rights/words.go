package rights

import (
	"fmt"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

// RoleName is a role as people write it.
func RoleName(role v1.Role) string {
	return strings.ToLower(strings.TrimPrefix(role.String(), "ROLE_"))
}

// ActionName is an action as people write it, such as set-task.
func ActionName(action v1.Action) string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(action.String(), "ACTION_")), "_", "-")
}

// ActionNames lists all, in the order of their numbers, which start at 1.
func ActionNames() (names []string) {
	for action := 1; action < len(v1.Action_name); action++ {
		names = append(names, ActionName(v1.Action(action)))
	}
	return names
}

// Words writes a tidy scope such as "read:flights claim,cancel:hotels". Parse reads each of its parts.
func Words(scope *v1.Scope) string {
	if scope == nil {
		return "do all that its role may"
	}
	if len(scope.Rights) == 0 {
		return "see tasks without their payloads"
	}
	var places []string
	actionsAt := map[string][]string{}
	for _, right := range scope.Rights {
		place := ""
		if len(right.Providers) > 0 {
			place = ":" + strings.Join(right.Providers, ",")
		}
		if actionsAt[place] == nil {
			places = append(places, place)
		}
		actionsAt[place] = append(actionsAt[place], ActionName(right.Action))
	}
	for i, place := range places {
		places[i] = strings.Join(actionsAt[place], ",") + place
	}
	if scope.MustUseBudget {
		places = append(places, "(with a budget)")
	}
	return strings.Join(places, " ")
}

// Parse reads ACTION,...[:PROVIDER,...].
func Parse(text string) (parsed []*v1.Right, err error) {
	actions, at, limited := strings.Cut(text, ":")
	var providers []string
	if limited {
		for provider := range strings.SplitSeq(at, ",") {
			providers = append(providers, strings.TrimSpace(provider))
		}
	}
	for name := range strings.SplitSeq(actions, ",") {
		i := slices.Index(ActionNames(), strings.ReplaceAll(strings.ToLower(strings.TrimSpace(name)), "_", "-"))
		if i < 0 {
			return nil, fmt.Errorf("%q is not one of the actions %s", name, strings.Join(ActionNames(), ", "))
		}
		parsed = append(parsed, &v1.Right{Action: v1.Action(i + 1), Providers: providers})
	}
	return parsed, nil
}
