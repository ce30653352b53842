package head

import (
	"bytes"
	"iter"
)

const byteOrderMark = "\ufeff"

// Split cuts a series of checkpoints into raw heads for [Logs.Open]. CRLF,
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

// withUnixNewlines ends every line in a bare newline. It copies only if it must.
func withUnixNewlines(b []byte) []byte {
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
	for rest = skipBlank(rest); bytes.HasPrefix(rest, []byte(signaturePrefix)); {
		_, rest = cutLine(rest)
		end = len(b) - len(rest)
	}
	return end
}

func startsLikeCheckpoint(b []byte) bool {
	origin, b := cutLine(b)
	size, b := cutLine(b)
	root, _ := cutLine(b)
	return len(origin) > 0 && isDigits(size) && len(root) == encodedHashLen
}

// onlyHead returns the one raw head in b, cleaned as by Split.
func onlyHead(b []byte) ([]byte, error) {
	if len(b) > MaxRawSize {
		return nil, refuse(Malformed, "a head with its signature lines may have at most %d bytes", MaxRawSize)
	}
	b = skipBlank(withUnixNewlines(b))
	if len(b) == 0 {
		return nil, refuse(Malformed, "the input is empty")
	}
	n := firstHeadLen(b)
	if len(skipBlank(b[n:])) > 0 {
		return nil, refuse(Malformed, "expected one checkpoint and no other text")
	}
	return b[:n], nil
}
