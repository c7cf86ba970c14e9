package ledger

import (
	"go/ast"
	"go/constant"
	"go/parser"
	gotoken "go/token"
	"go/types"
	"math/bits"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestNoTwoFlagsShareABit(t *testing.T) {
	names, _ := filepath.Glob("*.go")
	set := gotoken.NewFileSet()
	var files []*ast.File
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		file, err := parser.ParseFile(set, name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	// The constants need no imports, whose absence is all that the errors say.
	checked, _ := (&types.Config{IgnoreFuncBodies: true, Error: func(error) {}}).Check("ledger", set, files, nil)
	scope, owners := checked.Scope(), map[uint64]string{}
	for _, name := range scope.Names() {
		c, isConst := scope.Lookup(name).(*types.Const)
		if !isConst || c.Type() != scope.Lookup("flags").Type() {
			continue
		}
		if bit, _ := constant.Uint64Val(c.Val()); bits.OnesCount64(bit) == 1 {
			if owners[bit] != "" {
				t.Errorf("%s has the bit of %s", name, owners[bit])
			}
			owners[bit] = name
		}
	}
	if len(owners) == 0 {
		t.Error("no flag was found")
	}
}
