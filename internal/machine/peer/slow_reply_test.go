package peer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestAReplyThatKeepsArrivingIsNotSilence(t *testing.T) {
	if err := callOverSlowLink(t, silenceLimit/2); err != nil {
		t.Fatal(err)
	}
	err := callOverSlowLink(t, 2*silenceLimit)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal(err)
	}
	knownbug.Expect(t, "K254", err)
}

// callOverSlowLink gets a reply that comes evenly, over some time.
func callOverSlowLink(t *testing.T, length time.Duration) (err error) {
	const pieces, pieceSize = 200, 4096
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		r := &route{conn: near, queue: make(chan frame, 1), dialed: make(chan struct{}), open: map[uint32]chan frame{}}
		r.ctx, r.fail = context.WithCancelCause(t.Context())
		close(r.dialed)
		var running sync.WaitGroup
		defer running.Wait()
		defer near.Close()
		running.Go(func() { r.fail(writeFrames(r.ctx, near, r.queue)) })
		running.Go(func() { r.fail(new(TLS).readReplies(r)) })
		running.Go(func() {
			request := must.Get(readFrame(far, func(frameKind, int) error { return nil }))
			var reply bytes.Buffer
			w := bufio.NewWriter(&reply)
			must.Do(errors.Join(frame{call: request.call, kind: kindReply, body: make([]byte, pieces*pieceSize)}.writeTo(w), w.Flush()))
			for piece := range slices.Chunk(reply.Bytes(), pieceSize) {
				time.Sleep(length / pieces)
				_, _ = far.Write(piece) // The caller may have hung up.
			}
		})
		var reply []byte
		if reply, err = r.call(t.Context(), "test.large", nil); err == nil && len(reply) != pieces*pieceSize {
			t.Errorf("the reply has %d bytes", len(reply))
		}
	})
	return err
}
