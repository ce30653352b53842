package api

import (
	"cmp"
	"fmt"
	"strings"
)

// CompareNames orders nodes as people count them: relay-2 before relay-10.
func CompareNames(a, b string) int {
	const digits = "0123456789"
	same := 0
	for same < min(len(a), len(b)) && a[same] == b[same] {
		same++
	}
	// Where they part within a number, the shorter number is the smaller.
	from := len(strings.TrimRight(a[:same], digits))
	width := func(name string) int { return len(name) - from - len(strings.TrimLeft(name[from:], digits)) }
	if width(a) == 0 || width(b) == 0 {
		return strings.Compare(a, b)
	}
	return cmp.Or(width(a)-width(b), strings.Compare(a, b))
}

// maxNamed is how many nodes or logs one warning names.
const maxNamed = 8

func listed(names []string) string {
	if len(names) > maxNamed {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNamed], ", "), len(names)-maxNamed)
	}
	return strings.Join(names, ", ")
}
