package head

import (
	"bytes"
	"iter"
	"slices"
)

const byteOrderMark = "\ufeff"

// A log may sign blank lines, and after them whatever looks like the end of one
// head and the start of the next. No canonical head has a tab, so in a series of heads a
// line with one tab stands for a blank line that was signed.
const (
	blankLine   = "\n\n"
	escapedLine = "\n\t\n"
)

// Split cuts a series of checkpoints into raw heads for [Logs.Open]. CRLF or CR throughout,
// byte-order marks, blank lines between heads and a missing last newline make no
// difference. Text that is no checkpoint comes out as a piece of its own, so
// that it does not spoil its neighbours. The pieces may point into body.
func Split(body []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		rest := withUnixNewlines(body)
		for {
			if rest = skipBlank(rest); len(rest) == 0 {
				return
			}
			n := firstHeadLen(rest)
			if !yield(rest[:n:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// Tail returns the last checkpoint that starts within a piece of [Split], or nil. A head that has lost its
// blank line reads like one whose extensions hold the next head, and only the signature tells
// them apart. So try the tail of a piece that does not verify.
func Tail(piece []byte) (tail []byte) {
	for _, rest := cutLine(piece); len(rest) > 0; _, rest = cutLine(rest) {
		if startsLikeCheckpoint(rest) {
			tail = rest
		}
	}
	return tail
}

// InSeries returns one checkpoint, such as [Head.Bytes], as it must stand in a
// series of heads so that [Split] gives it back whole. That is the checkpoint
// itself, unless the log has signed a blank line.
func InSeries(checkpoint []byte) []byte {
	end := bytes.LastIndex(checkpoint, []byte(blankLine)) + 1
	if !bytes.Contains(checkpoint[:end], []byte(blankLine)) {
		return checkpoint
	}
	return slices.Concat(replaceLines(checkpoint[:end], blankLine, escapedLine), checkpoint[end:])
}

// unescaped undoes InSeries for a text.
func unescaped(text []byte) []byte {
	if bytes.IndexByte(text, '\t') < 0 {
		return text
	}
	return replaceLines(text, escapedLine, blankLine)
}

// replaceLines takes two passes, because neighbouring lines share a newline.
func replaceLines(text []byte, old, with string) []byte {
	return bytes.ReplaceAll(bytes.ReplaceAll(text, []byte(old), []byte(with)), []byte(old), []byte(with))
}

// withUnixNewlines ends every line in a bare newline. It copies only if it must.
func withUnixNewlines(b []byte) []byte {
	if end := bytes.IndexByte(b, '\n'); (end < 0 || end == len(b)-1) && bytes.Contains(b, []byte("\r\r")) {
		b = bytes.ReplaceAll(b, []byte("\r"), []byte("\n")) // With no newline inside, no CR can be signed.
	}
	if len(b) > 0 && b[len(b)-1] != '\n' {
		b = append(b[:len(b):len(b)], '\n')
	}
	if bytes.IndexByte(b, '\r') >= 0 {
		b = bytes.ReplaceAll(b, []byte("\r\n"), []byte("\n"))
	}
	return b
}

// skipBlank skips byte-order marks and lines of white space.
func skipBlank(b []byte) []byte {
	for {
		b = bytes.TrimPrefix(b, []byte(byteOrderMark))
		rest := b
		for len(rest) > 0 && (rest[0] == ' ' || rest[0] == '\t') {
			rest = rest[1:]
		}
		if len(rest) == 0 || rest[0] != '\n' {
			return b
		}
		b = rest[1:]
	}
}

// firstHeadLen measures the text at the start of b and the signature lines after it.
func firstHeadLen(b []byte) int {
	junk := !startsLikeCheckpoint(b)
	rest := b
	for len(rest) > 0 && rest[0] != '\n' {
		_, rest = cutLine(rest)
		if junk && startsLikeCheckpoint(rest) {
			return len(b) - len(rest)
		}
	}
	end := len(b) - len(rest)
	if rest = skipBlank(rest); !junk {
		rest = skipExtensions(rest)
	}
	for isSignatureLine(rest) {
		_, rest = cutLine(rest)
		end = len(b) - len(rest)
	}
	return end
}

// skipExtensions goes from after a blank line to the signatures, or to the next
// head if none come before it.
func skipExtensions(b []byte) []byte {
	for afterBlank := true; len(b) > 0; {
		if signs := isSignatureLine(b); signs && afterBlank || !signs && startsLikeCheckpoint(b) {
			break
		}
		afterBlank = b[0] == '\n'
		_, b = cutLine(b)
	}
	return b
}

func isSignatureLine(b []byte) bool { return bytes.HasPrefix(b, []byte(signaturePrefix)) }

func startsLikeCheckpoint(b []byte) bool {
	origin, b := cutLine(b)
	size, b := cutLine(b)
	root, _ := cutLine(b)
	return len(origin) > 0 && isDigits(size) && len(root) == encodedHashLen
}

// tidy returns b with bare newlines, and without the blank lines around it.
func tidy(b []byte) []byte {
	b = skipBlank(withUnixNewlines(b))
	last := len(bytes.TrimRight(b, " \t\n"+byteOrderMark))
	return b[:last+bytes.IndexByte(b[last:], '\n')+1]
}
