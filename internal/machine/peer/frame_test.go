package peer

import (
	"bufio"
	"bytes"
	"testing"
)

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02\x00\x00\x00\x07\x01\x03a/1hi"))
	f.Add([]byte("\xff\xff\xff\xff\x00\x00\x00\x07\x02\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		read, err := readFrame(bytes.NewReader(data), func(size int) error {
			if size > MaxMessage {
				t.Fatalf("asked for %d bytes", size)
			}
			return nil
		})
		if err != nil {
			return
		}
		var written bytes.Buffer
		w := bufio.NewWriter(&written)
		if read.writeTo(w) != nil || w.Flush() != nil || !bytes.HasPrefix(data, written.Bytes()) {
			t.Errorf("%q came back as %q", data, written.Bytes())
		}
	})
}
