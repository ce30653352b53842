package foldbench

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/custody"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/fold"
	"keelstone.example/treepollen/internal/mix"
	"keelstone.example/treepollen/internal/peer"
)

// standIns plays all of a node's peers. A call that has nothing to bring waits
// without a time limit, which saves millions of idle rounds.
type standIns struct {
	peer.Mux
	life  context.Context
	pages chan []feed.Entry
	taken chan struct{} // gets one value for each page
}

func (s *standIns) Call(ctx context.Context, _, method string, request []byte) ([]byte, error) {
	if method != string(feed.Stream) {
		return s.ServePeer(s.life, "", method, request)
	}
	select {
	case entries := <-s.pages:
		if ctx.Err() != nil {
			s.pages <- entries // The caller has given up, and will call again.
			return nil, ctx.Err()
		}
		s.taken <- struct{}{}
		return peer.Encode(feed.Page{Entries: entries}), nil
	case <-s.life.Done():
		return nil, s.life.Err()
	}
}

func newStandIns(life context.Context) *standIns {
	s := &standIns{life: life, pages: make(chan []feed.Entry, 64), taken: make(chan struct{}, 64)}
	started := time.Now()
	feed.List.Handle(&s.Mux, func(ctx context.Context, _ string, _ feed.ListRequest) (feed.Page, error) {
		if time.Since(started) > time.Second {
			<-ctx.Done()
		}
		return feed.Page{}, ctx.Err()
	})
	answerEmpty(&s.Mux, feed.Vitals)
	answerCustody(&s.Mux)
	answerEmpty(&s.Mux, mix.Deal)
	answerEmpty(&s.Mux, mix.Pass)
	answerYes(&s.Mux, feed.Holds)
	answerYes(&s.Mux, fold.Vouch)
	return s
}

func answerCustody(mux *peer.Mux) {
	answerEmpty(mux, custody.Store)
	answerEmpty(mux, custody.Lease)
}

func answerEmpty[Request, Reply any](mux *peer.Mux, method peer.Method[Request, Reply]) {
	method.Handle(mux, func(context.Context, string, Request) (reply Reply, err error) { return reply, nil })
}

func answerYes[Item any](mux *peer.Mux, method peer.Method[[]Item, []bool]) {
	method.Handle(mux, func(_ context.Context, _ string, items []Item) ([]bool, error) {
		return slices.Repeat([]bool{true}, len(items)), nil
	})
}

// stream spreads heads over the steady peers, and returns how many pages they make.
func (s *standIns) stream(heads []signed) (pages int) {
	const steadyPeers = 6
	for page := range slices.Chunk(heads, min(len(heads)/steadyPeers+1, feed.MaxEntries)) {
		var entries []feed.Entry
		for _, h := range page {
			entries = append(entries, h.entry)
		}
		s.pages <- entries
		pages++
	}
	return pages
}
