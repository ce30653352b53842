package custody

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// fetchNames is the most parcels that an owner asks for at a time.
	fetchNames = 256
	// fetchTurn bounds one reply, and the time in which one custodian is asked while others wait.
	fetchTurn = 10 * time.Second
)

// startRecovery fetches what a custodian has and this relay lacks, beside the lease's renewals.
func (o *owner) startRecovery(ctx context.Context, l *link, first bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if l.recovering || len(l.lacked) == 0 || l.isDown() || o.getsPiecesFrom(l.name) {
		if first {
			close(l.asked)
		}
		return
	}
	l.recovering = true
	o.tasks.Go(func() {
		for o.fetch(ctx, l) {
			continue
		}
		o.mu.Lock()
		defer o.mu.Unlock()
		if l.recovering = false; first {
			close(l.asked)
		}
	})
}

// stillLacked needs o.mu.
func (o *owner) stillLacked(l *link) []Name {
	l.lacked = slices.DeleteFunc(l.lacked, o.knows)
	return l.lacked
}

// fetch takes one turn with a custodian, and reports whether another is worth it. Custodians
// have much the same parcels, and replies that shared a slow link would all come too late. For
// the same reason the requests start small, and grow only while the replies are quick.
func (o *owner) fetch(ctx context.Context, l *link) (more bool) {
	select {
	case o.fetching <- struct{}{}:
		defer func() { <-o.fetching }()
	case <-ctx.Done():
		return false
	}
	o.mu.Lock()
	names := slices.Clone(o.stillLacked(l))
	o.mu.Unlock()
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for began, count := time.Now(), 1; len(names) > 0 && o.size() < 2*diskShare(o.env); {
		asked := time.Now()
		got, taken := o.fetchOnce(ctx, l.name, names[:min(len(names), count)])
		if !taken {
			return false // The next lease reports them again.
		}
		if time.Since(asked) < fetchTurn/8 {
			count = min(2*count, fetchNames)
		}
		if names = slices.DeleteFunc(names, func(name Name) bool { return got[name] }); time.Since(began) >= fetchTurn {
			return true
		}
	}
	return false
}

// fetchOnce returns the names that came, and whether any of those parcels was taken back.
func (o *owner) fetchOnce(ctx context.Context, custodian string, names []Name) (got map[Name]bool, taken bool) {
	reply, _ := call(ctx, o.env, fetchTurn, Fetch, custodian, FetchRequest{Owner: ownerKeyOf(o.env.Key), Names: names})
	got = map[Name]bool{}
	for _, raw := range reply.Parcels {
		p, err := parseParcel(raw)
		if err != nil || got[p.name] || !slices.Contains(names, p.name) || ctx.Err() != nil {
			return nil, false
		}
		got[p.name], taken = true, o.reclaim(p) || taken
	}
	return got, taken
}
