package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/source"
)

var (
	errMisfit = errors.New("the log's hashes do not fit the branch that this node follows")
	// errUnspooled is no failure of the log, so it counts like a question that only queued.
	errUnspooled = fmt.Errorf("a tile was lost before it could be kept: %w", source.ErrThrottled)
)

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

// Fetch is Consult, and then keeps the tiles in the branch, so that RootAt(tree.N) works.
// The hashes are durable with the store's next sync.
func (m *Mirror) Fetch(ctx context.Context, tree head.Tree) error {
	if err := m.Consult(ctx, tree); err != nil {
		return err
	}
	r := m.spoolReader(m.view.Load().branch)
	defer r.close()
	if _, known := r.hash(span{0, tree.N}); !known {
		return errUnspooled
	}
	if p := r.patch(); len(p.tiles) > 0 {
		m.update(0, func() bool { return m.branch.graft(p) })
	}
	return nil
}

// Consult asks the log for just what BridgeFrom(tree.N) lacks. The root of tree is only
// a guess that may save a request. Concurrent calls share requests.
func (m *Mirror) Consult(ctx context.Context, tree head.Tree) error {
	log, err := m.askable()
	if err != nil {
		return err
	}
	v := m.view.Load()
	if !v.shows(tree.N) || tree.N < 0 {
		return errNotReached
	}
	if m.canBridge(tree.N) { // This reads the tiles above, so that the lock seldom waits for the disk.
		return nil
	}
	at, _ := dividing(tree.N)
	client := m.source(log)

	m.mu.Lock()
	r := m.spoolReader(m.branch)
	_, known := r.hash(span{0, tree.N})
	places, fetch := m.branch.lacking(at, r.node), m.fetchTile(client)
	if r.close(); known {
		m.mu.Unlock()
		return nil
	}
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
	if m.canBridge(tree.N) {
		return nil
	}
	return cmp.Or(err, errMisfit)
}

func (m *Mirror) canBridge(size int64) bool {
	r := m.spoolReader(m.view.Load().branch)
	defer r.close()
	_, known := r.hash(span{0, size})
	return known
}

type fetcher func(context.Context, place) (patch, error)

// fetchTile gets finished tiles. The low ones from before the branch began go to the spool,
// if that takes them. The others are verified as they are grafted. It needs the lock.
func (m *Mirror) fetchTile(client *source.Source) fetcher {
	began := m.began
	return func(ctx context.Context, at place) (patch, error) {
		data, err := client.FullTile(ctx, at.level, at.index)
		if err != nil || at.level < spooledLevels && at.entries().Hi <= began && m.set.spool.put(data) {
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
