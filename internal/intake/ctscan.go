package intake

import (
	"bytes"

	"keelstone.example/treepollen/internal/api"
)

// scanSTHs is the fast path's stand-in for decodeSTHs. It fills x.items if the
// body is one array of flat objects, as real clients write it.
//
// It only looks for the brace that ends each object, so its items are a guess.
// But the table holds valid JSON objects alone: if it holds all of them, then
// the body was valid too, and decodeSTHs would have found the same.
func (x *exchange) scanSTHs() (draft05, ok bool) {
	s := scanner(x.body)
	if !s.skip("{") {
		return false, false
	}
	if draft05 = s.skip(`"v1"`); !draft05 && !s.skip(`"sths"`) || !s.skip(":") || !s.skip("[") {
		return false, false
	}
	for more := true; more; more = s.skip(",") {
		s.skipSpace()
		end := bytes.IndexByte(s, '}') + 1
		if end == 0 || len(x.items) == api.MaxHeads {
			return false, false
		}
		x.items = append(x.items, item{format: ctJSON, raw: s[:end]})
		s = s[end:]
	}
	closed := s.skip("]") && s.skip("}")
	s.skipSpace()
	return draft05, closed && len(s) == 0
}

// A scanner is the JSON that is left to read.
type scanner []byte

func (s *scanner) skipSpace() { *s = bytes.TrimLeft(*s, " \t\r\n") }

// skip moves past token, if it comes next.
func (s *scanner) skip(token string) (found bool) {
	s.skipSpace()
	*s, found = bytes.CutPrefix(*s, []byte(token))
	return found
}
