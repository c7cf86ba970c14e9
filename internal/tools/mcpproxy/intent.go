package mcpproxy

import (
	"fmt"

	"intentledger/client"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// effect maps a call's arguments to its step and its effect, less the request and the call.
// Its errors are for the model.
func (t *tool) effect(args object) (client.Step, client.Effect, error) {
	if err := t.refuseLookalikes(args); err != nil {
		return client.Step{}, client.Effect{}, err
	}
	rule := t.Rule
	rule.Amount = t.statedAmount()
	step, e, err := rule.Effect(rules.Scope{rules.FromArgs: args})
	e.InLoop = t.InLoop
	return step, e, err
}

// refuseLookalikes guards the arguments that the proxy reads or sets. Some servers ignore the case
// of a name, and would act on another value than the ledger has.
func (t *tool) refuseLookalikes(args object) error {
	paths := append(rules.Sorted(t.Amends), t.Token)
	for _, field := range t.templates() {
		for _, ref := range field.Refs() {
			paths = append(paths, ref.Path)
		}
	}
	for _, path := range paths {
		if other := jsondoc.Lookalike(args, path); other != "" {
			return fmt.Errorf("the argument %q could be taken for %q", other, path)
		}
	}
	return nil
}
