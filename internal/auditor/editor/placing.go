package editor

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/home"
)

const (
	// maxMoved bounds the bytes of old pages that one renewal carries to new holders, and placingTime the time for any pages.
	maxMoved    = 16 << 20
	placingTime = time.Minute
	// A relay that has failed is not asked for shunTime.
	shunTime = 10 * time.Second
)

// An errand is one page's way to its holders.
type errand struct {
	label *almanac.Label
	page  []byte // nil until a relay lacks it

	spot         home.Spot
	tried, took  []string
	refusals     int
	isOutOfReach bool
}

// A visit asks one relay about some errands.
type visit struct {
	errands []*errand
	answers []almanac.Answer
	failed  bool
}

// place gets promises for each page from the first relays of its spot that give them, and names them in its label if they suffice.
func (s sitting) place(ctx context.Context, errands []*errand, renewal uint64) {
	relays, moved, deadline := home.RelaysOf(s.directory), int64(0), time.Now().Add(placingTime)
	for _, e := range errands {
		e.spot = e.label.Spot(s.id)
	}
	for visits := s.nextVisits(relays, errands); len(visits) > 0 && ctx.Err() == nil; visits = s.nextVisits(relays, errands) {
		inParallel(visits, func(to string, v *visit) { v.answers, v.failed = s.ask(ctx, to, renewal, v.errands, false) })
		for _, v := range visits {
			for i, answer := range v.answers {
				if e := v.errands[i]; answer == almanac.Lacking && e.page == nil && !e.isOutOfReach {
					if moved < maxMoved && time.Now().Before(deadline) {
						e.page, moved = s.fetch(ctx, relays, e.label), moved+e.label.Bytes
					}
					e.isOutOfReach = e.page == nil
				}
			}
		}
		inParallel(visits, func(to string, v *visit) { s.deliver(ctx, to, renewal, v) })
		for to, v := range visits {
			s.conclude(to, v)
		}
	}
	s.nameHolders(relays, errands)
}

func inParallel(visits map[string]*visit, do func(to string, v *visit)) {
	var visiting sync.WaitGroup
	for to, v := range visits {
		visiting.Go(func() { do(to, v) })
	}
	visiting.Wait()
}

func (s sitting) nextVisits(relays home.Relays, errands []*errand) map[string]*visit {
	visits, liars := map[string]*visit{}, s.directory.Sizing().F
	for _, e := range errands {
		if e.refusals > liars || relays.Suffice(e.spot, e.took) {
			continue
		}
		for _, name := range relays.Next(e.spot, e.took, func(name string) bool { return !slices.Contains(e.tried, name) && !s.shuns(name) }) {
			if visits[name] == nil {
				visits[name] = &visit{}
			}
			e.tried, visits[name].errands = append(e.tried, name), append(visits[name].errands, e)
		}
	}
	return visits
}

func (s sitting) ask(ctx context.Context, to string, renewal uint64, errands []*errand, withPages bool) (answers []almanac.Answer, failed bool) {
	request := almanac.Request{Log: s.id, Renewal: renewal, Pages: make([]almanac.Wanted, len(errands))}
	for i, e := range errands {
		if request.Pages[i] = (almanac.Wanted{Digest: e.label.Digest, Bytes: e.label.Bytes}); withPages {
			request.Pages[i].Page = e.page
		}
	}
	ctx, cancel := context.WithTimeout(peer.Brief(ctx), almanac.CallLimit)
	defer cancel()
	answers, err := almanac.Keep.Call(ctx, s.env.Net, to, request)
	if err != nil || len(answers) != len(errands) {
		return nil, true
	}
	return answers, false
}

// deliver sends a relay the pages that it lacks.
func (s sitting) deliver(ctx context.Context, to string, renewal uint64, v *visit) {
	ctx, cancel := context.WithTimeout(ctx, placingTime/4)
	defer cancel()
	for i, answer := range v.answers {
		if answer == almanac.Lacking && v.errands[i].page != nil && !v.failed {
			var got []almanac.Answer
			got, v.failed = s.ask(ctx, to, renewal, v.errands[i:i+1], true)
			copy(v.answers[i:], got)
		}
	}
}

func (s sitting) conclude(to string, v *visit) {
	if v.failed {
		s.shun(to)
	}
	for i, answer := range v.answers {
		if e := v.errands[i]; answer == almanac.Promised {
			e.took = append(e.took, to)
		} else if !v.failed {
			e.refusals++
		}
	}
}

func (s sitting) nameHolders(relays home.Relays, errands []*errand) {
	places := map[string]uint16{}
	for i, relay := range s.directory.Relays() {
		places[relay.Name] = uint16(i)
	}
	for _, e := range errands {
		var holders []uint16
		if relays.Suffice(e.spot, e.took) {
			for _, name := range e.took {
				holders = append(holders, places[name])
			}
		}
		if slices.Sort(holders); !slices.Equal(holders, e.label.Holders) {
			e.label.Holders, e.label.Serial = holders, 0
		}
	}
}

// fetch gets a page from the relays. Auditors keep none.
func (s sitting) fetch(ctx context.Context, relays home.Relays, label *almanac.Label) []byte {
	return almanac.Fetch(ctx, s.env.Net, label.Digest, slices.DeleteFunc(relays.Around(label.Spot(s.id)), s.shuns), s.shun)
}

// isCutOff reports whether half the relays that were asked since a time were silent. Then the editor cannot tell that a page is lost.
func (d *desk) isCutOff(errands []*errand, since time.Time) bool {
	answered, silent := map[string]bool{}, 0
	for _, e := range errands {
		for _, name := range e.tried {
			answered[name] = true
		}
	}
	for name, until := range d.shunned {
		if until.After(since) {
			delete(answered, name)
			silent++
		}
	}
	return silent >= len(answered)
}

func (d *desk) shun(name string) { d.shunned[name] = time.Now().Add(shunTime) }

func (d *desk) shuns(name string) bool {
	until, failed := d.shunned[name]
	return failed && time.Now().Before(until)
}
