package ledger

import (
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/accounts/calendar"
	"intentledger/internal/server/wire"
)

// An account's settings are the history of a task, in a namespace that no key can have. So backups, restores and mending
// carry them like any other, and each change keeps its time and its author. The account's counts are not in it.
const accountsNamespace = "accounts:"

const changesShown = 20

// SettingsTask names the task that has an account's settings. It is in the account's partition.
func SettingsTask(namespace, account string) Key {
	return Key{Namespace: accountsNamespace + namespace, Name: account}
}

func namespaceOfAccount(task Key) (namespace string, isAccount bool) {
	return strings.CutPrefix(task.Namespace, accountsNamespace)
}

// IsAccount reports whether a key is that of a SettingsTask.
func IsAccount(task Key) bool { return strings.HasPrefix(task.Namespace, accountsNamespace) }

// lastSettings returns the latest facts of a SettingsTask, newest first, and their Unix times.
func (t *taskState) lastSettings(limit int) (told []*wire.AccountFact, atMs []int64) {
	for at := range t.factsBeyond(0, true) {
		var f fact
		t.read(at, &f)
		if one := decodeAccountFact(&f); one.Settings != nil {
			told, atMs = append(told, one), append(atMs, t.bornMs+f.ms)
		}
		if len(told) == limit {
			break
		}
	}
	return told, atMs
}

// LimitChanges is for a SettingsTask.
func (t *Task) LimitChanges() (changes []*v1.LimitChange) {
	t.enter()
	defer t.leave()
	told, atMs := t.lastSettings(changesShown)
	for i := range told {
		changes = append(changes, &v1.LimitChange{AtMs: atMs[i], Actor: told[i].Actor, Limit: told[i].Settings.Limit})
	}
	return changes
}

func (x *call) setAccount(r *v1.SetAccountRequest) *v1.Result {
	var current *v1.SetAccountRequest
	if told, _ := x.lastSettings(1); len(told) > 0 {
		current = told[0].Settings
	}
	switch {
	case current == nil:
	case r.Currency != current.Currency || r.Period != current.Period || r.TimeZone != current.TimeZone:
		return x.refuseSettings(current, "counts %s %s, and only its limit can change; open another account", current.Currency, calendar.InWords(current))
	case r.Limit == current.Limit:
		return x.done()
	case r.Version != current.Version:
		return x.refuseSettings(current, "has a limit of %d at version %d, and not version %d", current.Limit, current.Version, r.Version)
	}
	next := r.CloneVT()
	next.Version = current.GetVersion() + 1
	x.recordAccountFact(&wire.AccountFact{Settings: next, Actor: x.actor})
	return x.done()
}

// keepStarts adds the starts of periods to an account's settings.
func (x *call) keepStarts(starts []*wire.PeriodStart) *v1.Result {
	x.recordAccountFact(&wire.AccountFact{Starts: starts})
	return x.done()
}

func (x *call) refuseSettings(current *v1.SetAccountRequest, format string, args ...any) *v1.Result {
	result := x.refuse(v1.Reason_REASON_CONFLICT, nil, "account %s "+format, append([]any{current.Name}, args...)...)
	if refusal := result.GetError().GetRefusal(); refusal != nil {
		refusal.Version, refusal.Advice = current.Version, "Not done: the account has other settings."
	}
	return result
}
