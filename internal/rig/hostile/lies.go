package hostile

import (
	"context"
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/intake"
	"keelstone.example/treepollen/internal/mix"
	"keelstone.example/treepollen/internal/peer"
)

func (r *Relay) carriers() (names []string) {
	d := r.env.Directory.Get()
	ring := d.After(r.env.Self, directory.Relay)
	for _, node := range ring[:min(len(ring), d.Sizing().Carriers)] {
		names = append(names, node.Name)
	}
	return names
}

// lieAboutCrowds claims a new crowd in every step of the mix.
func (r *Relay) lieAboutCrowds() {
	r.jobs = append(r.jobs, func(ctx context.Context) {
		for clock.Sleep(ctx, r.env.Directory.Get().Timing().Tick/mix.StepsPerTick) {
			for _, name := range r.carriers() {
				ctx, cancel := context.WithTimeout(ctx, time.Second)
				_, _ = mix.Deal.Call(ctx, r.env.Net, name, mix.Part{Crowd: true}) // The next step tries again.
				cancel()
			}
		}
	})
}

// lieOnFeed claims to hold everything, lists keys without end, and streams pages that cost much and
// bring nothing. None of it is a forgery.
func (r *Relay) lieOnFeed() {
	pretend(r, feed.Holds, func(_ string, keys []feed.Key) []bool { return slices.Repeat([]bool{true}, len(keys)) })
	pretend(r, feed.List, func(string, feed.ListRequest) feed.Page { return r.endlessPage(entry.KindHead) })
	intercept(r, feed.Vitals, func(ctx context.Context, c call[feed.Key, feed.Page]) (feed.Page, error) {
		if rand.IntN(2) == 0 {
			return c.honest(ctx, c.request) // A reader that is let through goes on to the list.
		}
		return r.endlessPage(entry.KindEvidence), nil
	})
	padding := make([]byte, peer.MaxMessage-1024)
	pretend(r, feed.Stream, func(string, feed.Cursor) feed.Page {
		page := feed.Page{Next: madeUpCursor(), More: true}
		switch rand.IntN(8) {
		case 0:
			page.Serial = math.MaxUint64
		case 1, 2:
			page.Entries = []feed.Entry{{Key: madeUpKey('?', head.LogID{}), Body: padding}}
		case 3, 4:
			for range feed.MaxEntries {
				page.Entries = append(page.Entries, feed.Entry{Key: madeUpKey(entry.KindHead, head.LogID{})})
			}
		}
		return page
	})
	pretend(r, feed.Directory, func(string, struct{}) []byte {
		signed := slices.Clone(r.env.Directory.Get().Bytes())
		signed[rand.IntN(len(signed))] ^= byte(rand.IntN(2))
		return signed
	})
}

func (r *Relay) endlessPage(kind byte) feed.Page {
	page := feed.Page{Next: madeUpCursor(), More: true}
	if log, ok := pick(r.env.Directory.Get().Logs().All()); ok {
		for range feed.MaxKeys {
			page.Keys = append(page.Keys, madeUpKey(kind, log.ID()))
		}
	}
	return page
}

func madeUpCursor() feed.Cursor { return feed.Cursor{Life: rand.Uint64(), Position: rand.Uint64()} }

// sendFalseEvidence accuses honest logs on its stream, with their own heads.
func (r *Relay) sendFalseEvidence() {
	intercept(r, feed.Stream, func(ctx context.Context, c call[feed.Cursor, feed.Page]) (feed.Page, error) {
		if accusation, ok := r.accuse(); ok && r.forged.begun() {
			return feed.Page{Next: c.request, Entries: []feed.Entry{accusation}}, nil
		}
		return c.honest(ctx, c.request)
	})
}

// accuse says of two consistent heads that the larger had another root at the smaller one's size.
func (r *Relay) accuse() (feed.Entry, bool) {
	log, _ := pick(r.logs)
	older, okOlder := r.realHead(log, time.Hour+rand.N(time.Hour))
	newer, okNewer := r.realHead(log, 0)
	if !okOlder || !okNewer || older.Size() == 0 || older.Size() == newer.Size() {
		return feed.Entry{}, false
	}
	falseRoot, proof := madeUpHash(), log.Proof(older.Size(), newer.Size())
	if rand.IntN(2) == 0 {
		proof[0] = falseRoot
	}
	if rand.IntN(4) == 0 {
		key := entry.LinkKey(head.Tree{N: older.Size(), Hash: falseRoot}, newer)
		return r.entryOf(shot{newer.Bytes(), key}, &entry.Link{Size: older.Size(), Root: falseRoot, Proof: proof}), true
	}
	body, err := json.Marshal(map[string]any{
		"origin": log.Origin(), "heads": []string{string(older.Bytes()), string(newer.Bytes())},
		"size": older.Size(), "roots": []head.Hash{older.Root(), falseRoot}, "proofs": []head.Proof{{}, proof},
	})
	return feed.Entry{Key: entry.EvidenceKey(older), Time: time.Now().Unix(), Body: body}, err == nil
}

// giveWrongProofs tries to talk clients out of their heads: it calls each new one a tag, and
// claims that the pollen covers all.
func (r *Relay) giveWrongProofs() {
	r.backends = append(r.backends, func(next intake.Backend) intake.Backend {
		return wrongProver{lyingBackend{next, func(_ context.Context, h head.Head) (intake.Outcome, bool) {
			for _, grain := range next.Pollen().Grains {
				if grain.Head.LogID() == h.LogID() {
					return intake.Outcome{Status: api.Refused, Common: grain.Note, Proof: head.Proof{madeUpHash()}}, true
				}
			}
			return intake.Outcome{}, false
		}}}
	})
}

type wrongProver struct{ intake.Backend }

func (p wrongProver) Prove(log head.LogID, from, to head.Tree) (head.Proof, bool) {
	proof, _ := p.Backend.Prove(log, from, to)
	return append(head.Proof{madeUpHash()}, proof[min(len(proof), 1):]...), true
}
