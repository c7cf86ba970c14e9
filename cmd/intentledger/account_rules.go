package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/naming"
	"intentledger/internal/tools/apiclient"
)

const accountRequireHelp = `Usage: intentledger account require [--account NAME] [--exclusive] [--provider NAME] [--kind KIND] [--drop]

Makes an account or an exclusive slot compulsory for the claims at a provider, of a kind, or both,
so that no agent can leave it out. It needs an operator's key, and holds at every partition once the
command has ended. A name that ends in * has each claim name an account that begins so. Effects
from before the rule are not counted. With no flags, it lists the rules.

Examples:
  intentledger account require --account company-card --provider bank
  intentledger account require --account 'card/*' --kind payment
  intentledger account require --exclusive --kind lodging
  intentledger account require --exclusive --kind lodging --drop`

func runAccountRequire(ctx context.Context, args []string) error {
	f := newFlags("account require", accountRequireHelp)
	node, rule := addNamespacedFlags(f, reviewTimeout), &v1.AccountRule{}
	f.StringVar(&rule.Account, "account", "", "they count against the account with this `NAME`")
	f.BoolVar(&rule.Exclusive, "exclusive", false, "their slots are exclusive across tasks")
	f.StringVar(&rule.Provider, "provider", "", "for the claims at the provider with this `NAME`")
	f.StringVar(&rule.Kind, "kind", "", "for the claims of this `KIND`")
	drop := f.Bool("drop", false, "remove this rule")
	asJSON := f.Bool("json", false, "print JSON")
	if err := f.parse(args); err != nil {
		return err
	}
	rule.Kind = naming.Normalize(rule.Kind)
	edits := rule.SizeVT() > 0 || *drop
	if edits && (rule.Provider+rule.Kind == "" || rule.Account == "" && !rule.Exclusive) {
		return f.mistake("a rule has --account or --exclusive, and --provider or --kind")
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		listed, err := client.Review.ListProviders(ctx, &v1.ListProvidersRequest{})
		if err == nil && edits {
			err = editRules(ctx, client, listed, rule, *drop)
		}
		if err != nil {
			return err
		} else if *asJSON {
			return printJSON(&v1.ListProvidersResponse{AccountRules: listed.AccountRules, AccountRulesVersion: listed.AccountRulesVersion})
		}
		return printRules(listed.AccountRules)
	})
}

// editRules brings listed up to date. A misspelt name would leave claims unguarded, or refuse them all, so both must exist.
func editRules(ctx context.Context, client *apiclient.Client, listed *v1.ListProvidersResponse, rule *v1.AccountRule, drop bool) error {
	isNamed := func(p *v1.SetProviderRequest) bool { return p.Name == rule.Provider }
	switch {
	case drop && !slices.ContainsFunc(listed.AccountRules, rule.EqualVT):
		return errors.New("there is no such rule")
	case drop:
	case rule.Provider != "" && !slices.ContainsFunc(listed.Providers, isNamed):
		return fmt.Errorf("provider %s is not set", rule.Provider)
	case rule.Account != "" && !strings.HasSuffix(rule.Account, "*"):
		if _, err := client.Review.GetAccount(ctx, &v1.GetAccountRequest{Name: rule.Account}); err != nil {
			return err
		}
	}
	if listed.AccountRules = slices.DeleteFunc(listed.AccountRules, rule.EqualVT); !drop {
		listed.AccountRules = append(listed.AccountRules, rule)
	}
	version := listed.AccountRulesVersion
	set, err := client.Ledger.SetProvider(ctx, &v1.SetProviderRequest{Name: v1.AccountRulesName, AccountRules: listed.AccountRules, Version: version, IfVersion: &version})
	listed.AccountRulesVersion = set.GetVersion()
	return err
}

func printRules(rules []*v1.AccountRule) error {
	if len(rules) == 0 {
		_, err := fmt.Println("No account is compulsory.")
		return err
	}
	w := newTable()
	fmt.Fprintln(w, "PROVIDER\tKIND\tACCOUNT\tEXCLUSIVE")
	for _, r := range rules {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", cmp.Or(plain(r.Provider), "(any)"), cmp.Or(plain(r.Kind), "(any)"), plain(r.Account), either(r.Exclusive, "yes", "no"))
	}
	return w.Flush()
}
