package head

import (
	"fmt"
	"testing"
)

func TestAPinIsASizeAndARoot(t *testing.T) {
	root := Hash{1}.String()
	if tree, ok := parsePin("500 " + root); !ok || tree != (Tree{N: 500, Hash: Hash{1}}) {
		t.Errorf("got %v, %v", tree, ok)
	}
	for _, bad := range []string{"500", root, "0 " + root, "-1 " + root, "+5 " + root, "05 " + root, "5  " + root, "5 AAAA", "4611686018427387904 " + root} {
		if _, ok := parsePin(bad); ok {
			t.Errorf("%q is taken", bad)
		}
	}
}

func FuzzPin(f *testing.F) {
	f.Add("500 " + Hash{1}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if tree, ok := parsePin(text); ok && (tree.N < 1 || fmt.Sprint(tree.N, " ", tree.Hash) != text) {
			t.Errorf("%q gives %v", text, tree)
		}
	})
}
