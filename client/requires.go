package client

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

func (s *Step) validateRequires() error {
	for i, need := range s.Requires {
		emptySpan := need.GetSpan() != nil && need.Span.From >= need.Span.To
		if foldName(need.GetKind()) == "" || emptySpan {
			return invalidf("Step.Requires[%d] needs a kind, and a span that is absent or not empty", i)
		}
	}
	return nil
}

// unmetRequirement is Finish's ErrUnmet.
type unmetRequirement struct {
	intent *Intent
	why    string
}

func (e *unmetRequirement) Error() string { return ErrUnmet.Error() + ": " + e.why }

func (e *unmetRequirement) Unwrap() error { return ErrUnmet }

// checkRequires returns ErrUnmet unless the task's effects meet all that the step requires, and no
// replacement has been left half done.
func (a *Attempt) checkRequires(ctx context.Context) error {
	forgotten := a.forgottenReplacements()
	if len(a.step.Requires) == 0 && len(forgotten) == 0 {
		return nil
	}
	// One pass will do, and a busy task may never keep still for a whole one.
	all, _, err := a.client.readStanding(ctx, a.ref.Task)
	if err != nil {
		return err
	}
	var standing []*Claim
	for _, effect := range all.Effects {
		if effect.Claim.State == committed {
			standing = append(standing, effect.Claim)
		}
	}
	for _, need := range a.step.Requires {
		if !met(need, standing) {
			return &unmetRequirement{need, fmt.Sprintf("%s/%s requires %s", a.ref.Task, a.ref.Step, describeIntent(need))}
		}
	}
	for _, r := range forgotten {
		if err := a.checkReplacement(ctx, r, standing); err != nil {
			return err
		}
	}
	return nil
}

// met reports whether effects of the need's kind and subject together cover its span.
func met(need *Intent, standing []*Claim) bool {
	fitting := slices.DeleteFunc(slices.Clone(standing), func(c *Claim) bool { return !overlap(need, c.Intent) })
	if need.Span == nil {
		return len(fitting) > 0
	}
	return len(Free(need.Span, fitting)) == 0
}

func overlap(a, b *Intent) bool {
	x, y := a.GetSpan(), b.GetSpan()
	apart := x != nil && y != nil && (x.To <= y.From || y.To <= x.From)
	ours, theirs := foldName(a.GetSubject()), foldName(b.GetSubject())
	otherSubject := ours != "" && theirs != "" && ours != theirs
	return !apart && !otherSubject && foldName(a.GetKind()) == foldName(b.GetKind())
}

func sameSlot(a, b *Intent) bool {
	sameNames := foldName(a.GetKind()) == foldName(b.GetKind()) && foldName(a.GetSubject()) == foldName(b.GetSubject())
	return sameNames && a.GetSpan().EqualVT(b.GetSpan())
}

// foldName makes a kind or subject comparable with one that the ledger has normalized. Both go
// through it, so it need only erase the differences that the ledger erases.
func foldName(name string) string {
	folded := norm.NFKC.String(cases.Fold().String(norm.NFKC.String(name)))
	plain := strings.Map(func(r rune) rune {
		switch {
		case unicode.IsSpace(r):
			return ' '
		case unicode.In(r, unicode.Cc, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point):
			return -1
		case unicode.Is(unicode.Dash, r):
			return '-'
		case strings.ContainsRune("‘’‛ʼ", r):
			return '\''
		}
		return r
	}, folded)
	return strings.Join(strings.Fields(plain), " ")
}

func describeIntent(intent *Intent) string {
	text := fmt.Sprintf("%q", intent.Kind)
	if intent.Subject != "" {
		text += fmt.Sprintf(" for %q", intent.Subject)
	}
	if intent.Span != nil {
		text += fmt.Sprintf(" over [%d, %d)", intent.Span.From, intent.Span.To)
	}
	return text
}
