// Package plaintext keeps text from a node, a log or a file from acting on the
// terminal or page that shows it.
package plaintext

import (
	"bytes"
	"errors"
	"strconv"
	"strings"
)

// IsUTF16 reports whether a file was saved as UTF-16, as some Windows shells do.
func IsUTF16(data []byte) bool {
	return bytes.HasPrefix(data, []byte("\xff\xfe")) || bytes.HasPrefix(data, []byte("\xfe\xff"))
}

// CheckUnpacked says why a file or a request's body is not plain UTF-8, if its first bytes show that.
func CheckUnpacked(data []byte) error {
	switch {
	case bytes.HasPrefix(data, []byte("\x1f\x8b")):
		return errors.New("is compressed with gzip; unpack it first")
	case bytes.HasPrefix(data, []byte("\x78\x9c")):
		return errors.New("is compressed with deflate; unpack it first")
	case bytes.HasPrefix(data, []byte("\x28\xb5\x2f\xfd")):
		return errors.New("is compressed with zstd; unpack it first")
	case IsUTF16(data):
		return errors.New("is UTF-16; save it as UTF-8")
	}
	return nil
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
