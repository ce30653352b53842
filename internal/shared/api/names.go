package api

import (
	"cmp"
	"fmt"
	"strings"
)

// CompareNames orders nodes as people count them: relay-2 before relay-10.
func CompareNames(a, b string) int {
	same := 0
	for same < min(len(a), len(b)) && a[same] == b[same] {
		same++
	}
	// Where they part within a number, the shorter number is the smaller.
	from := same
	for from > 0 && isDigit(a[from-1]) {
		from--
	}
	widthA, widthB := leadingDigits(a[from:]), leadingDigits(b[from:])
	if widthA == 0 || widthB == 0 {
		return strings.Compare(a, b)
	}
	return cmp.Or(widthA-widthB, strings.Compare(a, b))
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func leadingDigits(s string) (count int) {
	for count < len(s) && isDigit(s[count]) {
		count++
	}
	return count
}

// maxNamed is how many nodes or logs one warning names.
const maxNamed = 8

func listed(names []string) string {
	if len(names) > maxNamed {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNamed], ", "), len(names)-maxNamed)
	}
	return strings.Join(names, ", ")
}
