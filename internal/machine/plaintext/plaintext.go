// Package plaintext keeps text from a node, a log or a file from acting on the
// terminal or page that shows it.
package plaintext

import (
	"bytes"
	"strconv"
	"strings"
)

// IsUTF16 reports whether a file was saved as UTF-16, as some Windows shells do.
func IsUTF16(data []byte) bool {
	return bytes.HasPrefix(data, []byte("\xff\xfe")) || bytes.HasPrefix(data, []byte("\xfe\xff"))
}

// Escape spells out whatever is not printable: control characters, line ends,
// and the marks that hide text or reverse it.
func Escape(text string) string {
	var out strings.Builder
	for _, r := range text {
		if strconv.IsPrint(r) {
			out.WriteRune(r)
		} else {
			out.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		}
	}
	return out.String()
}
