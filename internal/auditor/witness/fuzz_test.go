package witness

import (
	"bytes"
	"fmt"
	"testing"
)

func FuzzParseRequest(f *testing.F) {
	f.Add([]byte("old 0\n\nlog\n1\n"))
	f.Add([]byte("old 7\nPlRNCrwHpqhGrupue0L7gxbjbMiKA9temvuZZDDpkaw=\n\nlog\n"))
	f.Fuzz(func(t *testing.T, body []byte) {
		r, err := parseRequest(body)
		if err != nil {
			return
		}
		if !bytes.HasPrefix(body, fmt.Appendf(nil, "old %d\n", r.oldSize)) || !bytes.HasSuffix(body, r.checkpoint) || len(r.proof) > maxProofLines {
			t.Errorf("%q was read as %+v", body, r)
		}
	})
}
