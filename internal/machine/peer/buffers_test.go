package peer

import (
	"bytes"
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/semaphore"

	"keelstone.example/treepollen/internal/machine/bubble"
)

func TestALoanWastesAtMostAnEighth(t *testing.T) {
	for size := 0; size < 2*mostLent; size += 1 + size/50 {
		got, l := borrow(size)
		if len(got) != size || l != nil && len(l.bytes) > size+size/8 {
			t.Fatalf("%d bytes were asked for, and %d given", size, len(got))
		}
		l.end()
	}
}

type callerFunc func(context.Context, []byte) ([]byte, error)

func (f callerFunc) Call(ctx context.Context, _, _ string, request []byte) ([]byte, error) {
	return f(ctx, request)
}

func TestAnUnsentRequestIsNotOverwritten(t *testing.T) {
	const store Method[[]byte, int] = "store"
	own, another := bytes.Repeat([]byte{1}, 4000), bytes.Repeat([]byte{2}, 4000)
	for name, strike := range map[string]func(*route, context.CancelFunc){
		"the peer replies early": func(r *route, _ context.CancelFunc) { r.open[1].reply <- frame{kind: kindReply, body: Encode(0)} },
		"the caller gives up":    func(_ *route, cancel context.CancelFunc) { cancel() },
		"the connection fails":   func(r *route, _ context.CancelFunc) { r.fail(errors.New("lost")) },
	} {
		bubble.Test(t, func(t *testing.T) {
			r := &route{dialed: make(chan struct{}), open: map[uint32]*openCall{}, window: semaphore.NewWeighted(lane{}.bytesInHand())}
			r.ctx, r.fail = context.WithCancelCause(t.Context())
			r.conn, _ = net.Pipe()
			leaving := make(chan frame)
			r.streams = &streams{out: &outbox{start: startAnew, flush: func() {}, write: func(f frame) {
				leaving <- f
				<-t.Context().Done()
			}}}
			close(r.dialed)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			slow := callerFunc(func(ctx context.Context, request []byte) ([]byte, error) { return r.call(ctx, "store", request) })
			go func() { _, _ = store.Call(ctx, slow, "a", own) }()
			unsent := <-leaving
			strike(r, cancel)
			synctest.Wait()
			quick := callerFunc(func(context.Context, []byte) ([]byte, error) { return nil, errors.New("keeps its buffer") })
			for range 64 {
				go func() { _, _ = store.Call(t.Context(), quick, "b", another) }()
			}
			if synctest.Wait(); !bytes.Equal(unsent.body, Encode(own)) {
				t.Errorf("%s: it would be sent another peer's request", name)
			}
		})
	}
}
