package witness

import (
	"bytes"
	"fmt"
	"testing"
)

func FuzzParseRequest(f *testing.F) {
	f.Add([]byte("old 0\n\nlog\n1\n"))
	f.Add([]byte("old 7\nPlRNCrwHpqhGrupue0L7gxbjbMiKA9temvuZZDDpkaw=\n\nlog\n"))
	f.Add([]byte("old 7\nPlRNCrwHpqhGrupue0L7gxbjbMiKA9temvuZZDDpkax=\n\nlog\n"))
	f.Add([]byte("old 7\nPlRNCrwHpqhGrupue0L7gxbjbMiKA9temvuZZDDpkaw=\r\n\nlog\n"))
	f.Add([]byte("old 7\nPlRNCrwHpqhGrupue0L7\rgxbjbMiKA9temvuZZDDpkaw=\n\nlog\n"))
	f.Fuzz(func(t *testing.T, body []byte) {
		r, err := parseRequest(body)
		if err != nil {
			return
		}
		spelled := fmt.Appendf(nil, "old %d\n", r.oldSize)
		for _, hash := range r.proof {
			spelled = fmt.Appendf(spelled, "%v\n", hash)
		}
		if !bytes.Equal(body, fmt.Appendf(spelled, "\n%s", r.checkpoint)) || len(r.proof) > maxProofLines {
			t.Errorf("%q was read as %+v", body, r)
		}
	})
}
