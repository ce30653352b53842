package mirror

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/source"
)

var errMisfit = errors.New("the log's hashes do not fit the branch that this node follows")

// linkLevel is the level of a place that stands for the link from the size in its index.
const linkLevel = -1

// flight is a request to the log. It stays listed until each caller that shares
// it has taken its hashes, so that nobody asks for them a second time.
type flight struct {
	at      place
	callers int
	cancel  context.CancelFunc

	done  chan struct{}
	patch patch
	err   error
}

// Fetch asks the log for just what RootAt(tree.N) lacks, and keeps it. The root of
// tree is only a guess that may save a request. Concurrent calls share requests.
// The hashes are durable with the store's next sync.
func (m *Mirror) Fetch(ctx context.Context, tree head.Tree) error {
	log, err := m.askable()
	if err != nil {
		return err
	}
	v := m.view.Load()
	if !v.shows(tree.N) || tree.N < 0 {
		return errNotReached
	}
	if _, known := v.rootAt(tree.N); known {
		return nil
	}
	at, _ := dividing(tree.N)
	v.lacking(at) // reads the tiles above, so that the lock seldom waits for the disk
	client := m.source(log)

	m.mu.Lock()
	if _, known := m.branch.rootAt(tree.N); known {
		m.mu.Unlock()
		return nil
	}
	places, fetch := m.branch.lacking(at), fetchTile(client)
	if !source.HasTiles(log) || len(places) == 0 {
		tip := m.shown.Tree()
		places, fetch = []place{{linkLevel, tree.N}}, func(ctx context.Context, _ place) (patch, error) {
			from, proof, err := client.Link(ctx, tree, tip)
			if err != nil {
				return patch{}, err
			}
			return Bridge{From: from, To: tip, Proof: proof}.patch(), nil
		}
	}
	flights := m.board(ctx, places, fetch)
	m.mu.Unlock()

	err = m.land(ctx, flights, nil)
	if _, known := m.RootAt(tree.N); known {
		return nil
	}
	return cmp.Or(err, errMisfit)
}

type fetcher func(context.Context, place) (patch, error)

// fetchTile gets finished tiles. They are verified as they are grafted.
func fetchTile(client *source.Source) fetcher {
	return func(ctx context.Context, at place) (patch, error) {
		data, err := client.FullTile(ctx, at.level, at.index)
		if err != nil {
			return patch{}, err
		}
		return patch{tiles: map[place]*tile{at: slotsTile(data)}}, nil
	}
}

// board joins or starts the flights for some places, with parents first. It needs the lock.
func (m *Mirror) board(ctx context.Context, places []place, fetch fetcher) []*flight {
	slices.SortFunc(places, place.compare)
	ctx = source.Question(context.WithoutCancel(ctx))
	var flights []*flight
	for _, at := range slices.Compact(places) {
		f := m.flights[at]
		if f == nil {
			// It ends when its last caller leaves, which need not be the first.
			flightCtx, cancel := context.WithCancel(ctx)
			f = &flight{at: at, cancel: cancel, done: make(chan struct{})}
			m.flights[at] = f
			go func() {
				defer close(f.done)
				f.patch, f.err = fetch(flightCtx, at)
			}()
		}
		f.callers++
		flights = append(flights, f)
	}
	return flights
}

// land waits for flights and keeps what they brought, even if some failed. It
// calls took, if that is not nil, under the lock for each patch.
func (m *Mirror) land(ctx context.Context, flights []*flight, took func(patch)) (err error) {
	var arrived []patch
	for _, f := range flights {
		select {
		case <-f.done:
			if f.err == nil {
				arrived = append(arrived, f.patch)
			} else if err == nil || source.IsThrottled(err) { // a failure says more than a pause
				err = f.err
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	m.update(0, func() bool {
		for _, p := range arrived {
			if m.branch.absorb(p); took != nil {
				took(p)
			}
		}
		for _, f := range flights {
			if f.callers--; f.callers == 0 {
				f.cancel()
				delete(m.flights, f.at)
			}
		}
		return true
	})
	return err
}

// meetStrangers links the branch to the tips that followers got from other auditors,
// which in a log without tiles are sizes that this one never saw. A follower may
// name any size, so only recent ones are asked about, and one in each poll.
func (m *Mirror) meetStrangers(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case tree := <-m.strangers:
			log, listed := m.log()
			if _, known := m.RootAt(tree.N); known || !listed || !m.set.polls(log) {
				continue
			}
			m.mu.Lock()
			oldest, _ := m.timeline.sizeAt(clock.Now().Add(-denseFor))
			m.mu.Unlock()
			if tree.N >= oldest {
				_ = m.Fetch(ctx, tree) // the follower will say so again
				clock.Sleep(ctx, m.set.timing().Poll)
			}
		}
	}
}
