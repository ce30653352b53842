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

// Fetch is Consult, and then keeps the tiles in the branch, so that RootAt(tree.N) works.
// The hashes are durable with the store's next sync.
func (m *Mirror) Fetch(ctx context.Context, tree head.Tree) error {
	b, err := m.consult(ctx, tree)
	if err != nil {
		return err
	}
	// Whole tiles also decide the open heads beside this one.
	r := m.spoolReader(m.view.Load().branch)
	defer r.close()
	r.hash(span{0, tree.N})
	if p := r.patch(); len(p.tiles) > 0 {
		m.update(0, func() bool { return m.branch.graft(p) })
	}
	if !m.Graft(b) {
		return errMisfit
	}
	return nil
}

// Consult asks the log for just what BridgeFrom(tree.N) lacks. The root of tree is only
// a guess that may save a request. Concurrent calls share requests.
func (m *Mirror) Consult(ctx context.Context, tree head.Tree) error {
	growStack(0)
	_, err := m.consult(ctx, tree)
	return err
}

func (m *Mirror) consult(ctx context.Context, tree head.Tree) (Bridge, error) {
	log, err := m.askable()
	if err != nil {
		return Bridge{}, err
	}
	if !m.view.Load().shows(tree.N) || tree.N < 0 {
		return Bridge{}, errNotReached
	}
	at, _ := dividing(tree.N)
	v := m.view.Load()
	v.lacking(at, v.reader().node) // reads the tiles above, so that the lock seldom waits for the store
	ctx = source.Question(ctx)
	flights, lent := m.boardFor(ctx, log, tree)
	err = m.land(ctx, flights, nil)
	if err == nil && len(lent) > 0 {
		err = m.land(ctx, m.boardLent(ctx, log, lent), nil)
	}
	if b, known := m.BridgeFrom(tree.N); known {
		return b, nil
	}
	return Bridge{}, cmp.Or(err, errMisfit)
}

// boardFor looks again under the lock, since a flight may have landed meanwhile. It leaves out a tile that is to be borrowed:
// that needs the one above to verify it, and would waste its lender's turn if the one below got none.
func (m *Mirror) boardFor(ctx context.Context, log *head.Log, tree head.Tree) (flights []*flight, lent []place) {
	client := m.source(log)
	m.mu.Lock()
	defer m.mu.Unlock()
	r := m.spoolReader(m.branch)
	defer r.close()
	_, cached := m.set.bridges.get(m.view.Load(), tree.N)
	if _, known := r.hash(span{0, tree.N}); known || cached {
		return nil, nil
	}
	at, _ := dividing(tree.N)
	places := m.branch.lacking(at, r.node)
	if !source.HasTiles(log) || len(places) == 0 {
		return m.board(ctx, []place{{linkLevel, tree.N}}, m.fetchLink(client, tree)), nil
	}
	if i := slices.IndexFunc(places, m.isLent); i >= 0 && client.IsLimited() {
		lent = []place{places[i]}
		places = slices.Delete(places, i, i+1)
	}
	return m.board(ctx, places, m.fetchTile(client)), lent
}

// boardLent gets tiles from their lenders, or else from the log.
func (m *Mirror) boardLent(ctx context.Context, log *head.Log, places []place) []*flight {
	client := m.source(log)
	m.mu.Lock()
	defer m.mu.Unlock()
	r := m.spoolReader(m.branch)
	defer r.close()
	fetch := m.fetchTile(client)
	return m.board(ctx, slices.DeleteFunc(places, r.load), func(ctx context.Context, at place) (patch, error) {
		if m.borrow(ctx, at) {
			return patch{}, nil
		}
		return fetch(source.Admitted(ctx), at)
	})
}

// fetchLink gets the proof from tree to the tip. One from before the branch began stays out of it, like
// a spooled tile. It needs the lock.
func (m *Mirror) fetchLink(client *source.Source, tree head.Tree) fetcher {
	tip, staysOut := m.shown.Tree(), tree.N < m.began
	return func(ctx context.Context, _ place) (patch, error) {
		from, proof, err := client.Link(ctx, tree, tip)
		if err != nil {
			return patch{}, err
		}
		b := Bridge{From: from, To: tip, Proof: proof}
		if _, hangs := m.Renew(b); hangs && staysOut {
			return patch{}, nil
		}
		return b.patch(), nil
	}
}

type fetcher func(context.Context, place) (patch, error)

// fetchTile gets finished tiles. The low ones from before the branch began go to the spool.
// The others are verified as they are grafted. It needs the lock.
func (m *Mirror) fetchTile(client *source.Source) fetcher {
	began := m.began
	return func(ctx context.Context, at place) (patch, error) {
		t, _ := flatTiles.Get().(*flatTile)
		defer flatTiles.Put(t)
		if err := client.FullTile(ctx, at.level, at.index, (*[source.TileBytes]byte)(t.slots())); err != nil {
			return patch{}, err
		}
		if at.level < spooledLevels && at.entries().Hi <= began {
			m.set.spool.put(m.shelf.log, at, t.slots())
			return patch{}, nil
		}
		return patch{tiles: map[place]*tile{at: slotsTile(t.slots())}}, nil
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
				growStack(0)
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
			if f.patch.tiles != nil {
				arrived = append(arrived, f.patch)
			} else if f.err != nil && (err == nil || source.IsThrottled(err)) { // a failure says more than a pause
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
		return len(arrived) > 0
	})
	return err
}

// meetStranger links the branch to the tips that followers got from other auditors,
// which in a log without tiles are sizes that this one never saw. A follower may
// name any size, so only recent ones are asked about, and one in each poll.
func (m *Mirror) meetStranger(ctx context.Context) {
	var tree head.Tree
	select {
	case tree = <-m.strangers:
	default:
		return
	}
	log, listed := m.log()
	if _, known := m.RootAt(tree.N); known || !listed || !m.set.polls(log) {
		return
	}
	m.mu.Lock()
	oldest, _ := m.timeline.sizeAt(clock.Now().Add(-denseFor))
	m.mu.Unlock()
	if tree.N >= oldest {
		_ = m.Fetch(ctx, tree) // the follower will say so again
		clock.Sleep(ctx, m.set.timing().Poll)
	}
}
