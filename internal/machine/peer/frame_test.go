package peer

import (
	"bufio"
	"bytes"
	"context"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02\x00\x00\x00\x07\x01\x03a/1hi"))
	f.Add([]byte("\xff\xff\xff\xff\x00\x00\x00\x07\x02\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		read, err := readFrame(bytes.NewReader(data), func(_ frameKind, size int) error {
			if size > MaxMessage {
				t.Fatalf("asked for %d bytes", size)
			}
			return nil
		}, func() {})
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

// FuzzStreams feeds any frames to the end of a connection that takes two kinds of stream.
func FuzzStreams(f *testing.F) {
	var seed bytes.Buffer
	w := bufio.NewWriter(&seed)
	for _, kind := range []frameKind{kindOpen, kindMessage, kindPing, kindOpen, kindPong, kindClose, kindMessage} {
		must.Do(frame{call: 1, kind: kind, method: "a", body: []byte{1}}.writeTo(w))
	}
	must.Do(w.Flush())
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		ctx, hangUp := context.WithCancelCause(t.Context())
		defer hangUp(nil)
		var mux Mux
		for _, name := range []string{"a", "b"} {
			mux.HandleStream(name, func(s *Stream) (Receive, error) {
				return Decoding(func(*int) error {
					if s.Context().Err() != nil {
						t.Error("a message came after the stream's end")
					}
					return nil
				}), nil
			})
		}
		c := &streams{ctx: ctx, handler: &mux, out: &outbox{hangUp: hangUp, start: func(func()) {}}}
		for r := bytes.NewReader(data); ; {
			read, err := readFrame(r, func(frameKind, int) error { return nil }, func() {})
			if err != nil {
				return
			}
			if c.take(read); ctx.Err() == nil && (len(c.open) > 2 || len(c.out.frames) > maxOfStreams) {
				t.Fatalf("%d streams and %d frames are held", len(c.open), len(c.out.frames))
			}
		}
	})
}
