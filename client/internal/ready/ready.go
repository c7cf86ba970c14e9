// Package ready lets the SDK recognize the ready checks of package checks, which reach it as plain
// functions. Without that, every user would have to state the provider's kind to be safe.
//
// A function is known by its code pointer. That is the same for all values of one method, so each
// ready check is a method value. TestReadyChecksGiveTheKind fails if a compiler changes this.
package ready

import "reflect"

// tokenChecks is written only while packages are initialized.
var tokenChecks = map[uintptr]bool{}

// MarkNeedsToken records that a check is for providers at which every call carries its token.
func MarkNeedsToken(check any) { tokenChecks[reflect.ValueOf(check).Pointer()] = true }

// NeedsToken reports whether check is a value of a method that was marked.
func NeedsToken(check any) bool { return tokenChecks[reflect.ValueOf(check).Pointer()] }
