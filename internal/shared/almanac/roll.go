package almanac

import (
	"context"
	"errors"
	"math"
	"math/bits"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// Presence is how long a holder counts after it has said that it has its pages.
	Presence = 30 * time.Second
	// CheckInPause leaves most of that for the word to spread, also around a lost auditor.
	CheckInPause = Presence / 6
	spreadPause  = 2 * time.Second

	rollCall  peer.Method[checkIn, []byte] = "almanac.roll"
	rollLimit                              = 2 * time.Second
	// The reply has each relay's silence in ageUnits, so that no two clocks need agree.
	ageUnit = time.Second / 4
)

type checkIn struct {
	Roster uint64
	// HasPages is set by a relay that lacks none of those that it has promised.
	HasPages bool `cbor:",omitempty"`
}

// A Roll says when each relay of one roster last had its pages, by its place. It never changes.
type Roll struct {
	roster uint64
	heard  []time.Time
}

// Present reports whether a relay has had its pages within the last Presence.
func (r *Roll) Present(roster uint64, place uint16, now time.Time) bool {
	return r != nil && r.roster == roster && int(place) < len(r.heard) && silence(r.heard[place], now) < Presence
}

// silence goes by both clocks, as a lease does.
func silence(heard, now time.Time) time.Duration {
	return min(max(now.Sub(heard), now.Round(0).Sub(heard), 0), math.MaxUint8*ageUnit)
}

// CheckIn returns an auditor's roll. A slow answer only makes the silences longer.
func CheckIn(ctx context.Context, net peer.Caller, auditor string, roster uint64, hasPages bool) (*Roll, error) {
	ctx, cancel := context.WithTimeout(ctx, rollLimit)
	defer cancel()
	asked := time.Now()
	ages, err := rollCall.Call(ctx, net, auditor, checkIn{roster, hasPages})
	if err != nil {
		return nil, err
	}
	roll := &Roll{roster, make([]time.Time, len(ages))}
	for place, age := range ages {
		roll.heard[place] = asked.Add(-time.Duration(age) * ageUnit)
	}
	return roll, nil
}

// A Register keeps an auditor's roll: what relays have told it, and what they have told the other auditors.
type Register struct {
	env host.Env

	mu        sync.Mutex
	directory *directory.Directory
	roster    uint64
	heard     map[string]time.Time
}

// NewRegister answers other nodes.
func NewRegister(env host.Env) *Register {
	r := &Register{env: env, heard: map[string]time.Time{}}
	rollCall.Handle(env.Mux, r.serve)
	return r
}

// relays needs r.mu.
func (r *Register) relays() (_ []directory.Node, roster uint64) {
	if d := r.env.Directory.Get(); d != r.directory {
		r.directory, r.roster = d, RosterOf(d)
	}
	return r.directory.Relays(), r.roster
}

var errOtherRoster = errors.New("the two directories list different relays")

func (r *Register) serve(_ context.Context, from string, c checkIn) ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	relays, roster := r.relays()
	if c.Roster != roster {
		return nil, errOtherRoster
	}
	now, ages := time.Now(), make([]byte, len(relays))
	for place, relay := range relays {
		if relay.Name == from && c.HasPages {
			r.heard[from] = now
		}
		ages[place] = byte((silence(r.heard[relay.Name], now) + ageUnit - 1) / ageUnit)
	}
	return ages, nil
}

// Run takes the rolls of the auditors 1, 2, 4, ... places further on.
// So a relay's word reaches all in a few steps. A network without pages makes no calls.
func (r *Register) Run(ctx context.Context, hasPages func() bool) {
	for ctx.Err() == nil {
		others := r.env.Directory.Get().After(r.env.Self, directory.Auditor)
		began := time.Now()
		if hasPages() {
			var asking sync.WaitGroup
			for step := range bits.Len(uint(len(others))) {
				asking.Go(func() { r.take(ctx, others[1<<step-1].Name) })
			}
			asking.Wait()
		}
		clock.Sleep(ctx, time.Until(began.Add(spreadPause)))
	}
}

func (r *Register) take(ctx context.Context, auditor string) {
	r.mu.Lock()
	relays, roster := r.relays()
	r.mu.Unlock()
	roll, err := CheckIn(ctx, r.env.Net, auditor, roster, false)
	if err != nil || len(roll.heard) != len(relays) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for place, heard := range roll.heard {
		if name := relays[place].Name; heard.After(r.heard[name]) {
			r.heard[name] = heard
		}
	}
}
