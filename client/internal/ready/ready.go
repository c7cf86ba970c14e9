// Package ready lets the SDK recognize the ready checks of package checks, which reach it as plain
// functions. Without that, every user would have to state the provider's kind to be safe.
//
// A function is known by its code pointer. That is the same for all values of one method, so each
// ready check is a method value. TestReadyChecksGiveTheKind fails if a compiler changes this.
package ready

import "reflect"

// needsToken has every ready check. It is written only while packages are initialized.
var needsToken = map[uintptr]bool{}

// Register records a ready check, and whether every call to its providers carries the token.
func Register(check any, token bool) { needsToken[reflect.ValueOf(check).Pointer()] = token }

// Is reports whether check is a value of a method that was registered.
func Is(check any) bool {
	_, registered := needsToken[reflect.ValueOf(check).Pointer()]
	return registered
}

// NeedsToken reports whether check is a ready one whose providers take no call without the token.
func NeedsToken(check any) bool { return needsToken[reflect.ValueOf(check).Pointer()] }
