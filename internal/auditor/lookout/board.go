package lookout

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/canary"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// read asks an auditor for all the findings that it has, its own or not.
	read peer.Method[struct{}, []row] = "canary.findings"
	// nudge asks an auditor to read the caller's findings now.
	nudge peer.Method[struct{}, struct{}] = "canary.nudge"

	// A finding that nobody has renewed for freshPauses, and the time that a door can take, says nothing.
	freshPauses = 3
	maxText     = 200
)

// A finding is an auditor's latest word on a relay.
type finding struct {
	api.Exposure
	made, lastOut time.Time
}

// A row is a finding as it travels. It has ages, since clocks differ.
type row struct {
	Relay   string        `cbor:"r"`
	State   api.Outlook   `cbor:"s"`
	Tenths  uint32        `cbor:"t,omitzero"` // of a second
	AtLeast bool          `cbor:"l,omitzero"`
	Detail  string        `cbor:"d,omitzero"`
	Age     time.Duration `cbor:"a"`
	OutAge  time.Duration `cbor:"o,omitzero"`
}

// board has the latest finding on each relay. Each auditor reads a random other's now and then, so
// its calls do not grow with the network.
type board struct {
	env host.Env
	// newBlame has a token when a relay has been found to drop since the last nudges.
	newBlame chan struct{}
	// saved names the relays that the disk blames.
	saved []string

	mu       sync.Mutex
	findings map[string]finding
}

func newBoard(env host.Env) *board {
	b := &board{env: env, newBlame: make(chan struct{}, 1), findings: map[string]finding{}}
	b.loadBlamed()
	read.Handle(env.ForAuditors(), func(_ context.Context, _ string, _ struct{}) ([]row, error) {
		return b.rows(time.Now()), nil
	})
	nudge.Handle(env.ForAuditors(), func(ctx context.Context, from string, _ struct{}) (struct{}, error) {
		b.readFrom(ctx, from)
		return struct{}{}, nil
	})
	return b
}

// spreadBlame hurries the news that a relay drops. Auditor i nudges 2i and 2i+1, who do likewise, so
// it reaches all from anywhere. The random reads make up for those that are down.
func (b *board) spreadBlame(ctx context.Context) {
	var calls sync.WaitGroup
	defer must.Wait(&calls)
	for clock.Sleep(ctx, canary.Pause(b.env.Directory.Get())/looksPerPause) {
		select {
		case <-ctx.Done():
			return
		case <-b.newBlame:
		}
		auditors := b.env.Directory.Get().Auditors()
		self := slices.IndexFunc(auditors, func(n directory.Node) bool { return n.Name == b.env.Self })
		for i := 2 * self; self >= 0 && i <= 2*self+1; i++ {
			if next := i % len(auditors); next != self {
				calls.Go(func() {
					ctx, cancel := context.WithTimeout(ctx, doorTimeout)
					defer cancel()
					_, _ = nudge.Call(ctx, b.env.Net, auditors[next].Name, struct{}{}) // It only saves time.
				})
			}
		}
	}
}

func (b *board) readAnother(ctx context.Context) {
	if others := b.env.Directory.Get().After(b.env.Self, directory.Auditor); len(others) > 0 {
		b.readFrom(ctx, others[rand.IntN(len(others))].Name)
	}
}

func (b *board) readFrom(ctx context.Context, auditor string) {
	ctx, cancel := context.WithTimeout(ctx, doorTimeout)
	defer cancel()
	// Ages count from the question, so that no finding gets younger by travelling.
	asked := time.Now()
	if rows, err := read.Call(ctx, b.env.Net, auditor, struct{}{}); err == nil {
		b.merge(rows, asked)
	}
}

func (b *board) life() time.Duration {
	return freshPauses*canary.Pause(b.env.Directory.Get()) + 2*doorTimeout
}

func (b *board) rows(now time.Time) []row {
	life := b.life()
	b.mu.Lock()
	defer b.mu.Unlock()
	rows := make([]row, 0, len(b.findings))
	for relay, f := range b.findings {
		r := row{Relay: relay, State: f.State, Tenths: uint32(10*f.Seconds + 0.5), AtLeast: f.AtLeast, Detail: f.Detail, Age: now.Sub(f.made)}
		if !f.lastOut.IsZero() {
			r.OutAge = max(now.Sub(f.lastOut), 1)
		}
		if r.Age < life {
			rows = append(rows, r)
		} else {
			delete(b.findings, relay)
		}
	}
	return rows
}

func (b *board) merge(rows []row, asked time.Time) {
	d := b.env.Directory.Get()
	for _, r := range rows {
		if node, _ := d.Node(r.Relay); node.Role != directory.Relay || !slices.Contains(api.Outlooks(), r.State) {
			continue
		}
		f := finding{Exposure: api.Exposure{State: r.State, Seconds: float64(r.Tenths) / 10, AtLeast: r.AtLeast, Detail: r.Detail}, made: asked.Add(-max(r.Age, 0))}
		if r.OutAge > 0 {
			f.lastOut = asked.Add(-r.OutAge)
		}
		b.post(r.Relay, f)
	}
}

// clip bounds a text that another node wrote.
func clip(text string) string {
	if len(text) <= maxText {
		return text
	}
	return strings.Clone(text[:maxText])
}

func (b *board) post(relay string, f finding) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !f.made.Before(b.findings[relay].made) {
		f.Detail = strings.ToValidUTF8(clip(f.Detail), "")
		if f.State == api.Dropping && b.findings[relay].State != api.Dropping {
			select {
			case b.newBlame <- struct{}{}:
			default:
			}
		}
		b.findings[relay] = f
	}
}

func (b *board) blames(relay string) bool {
	life := b.life()
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.findings[relay].State == api.Dropping && time.Since(b.findings[relay].made) < life
}

// othersGotOut reports whether a canary that was sent since a time has come out of any other relay.
func (b *board) othersGotOut(relay string, since time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for other, f := range b.findings {
		if other != relay && f.lastOut.After(since) {
			return true
		}
	}
	return false
}

// manyAreBusy reports whether more relays say "retry" than can be liars.
func (b *board) manyAreBusy() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	busy, detail := 0, api.Refuses+errBusy.Error()
	for _, f := range b.findings {
		if f.Detail == detail {
			busy++
		}
	}
	return busy > max(len(b.findings)/10, 1)
}

// describe gives each relay of the roll its exposure.
func (b *board) describe(roll []api.NodeStatus) {
	oldest := time.Now().Add(-b.life())
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range roll {
		switch node, f := &roll[i], b.findings[roll[i].Name]; {
		case node.Role != string(directory.Relay):
		case node.URL == "":
			node.Exposure = api.Exposure{State: api.Unknown, Detail: "it has no URL in the directory"}
		case f.made.Before(oldest):
			node.Exposure = api.Exposure{State: api.Unknown, Detail: "there is no recent news of canaries"}
		case f.State == api.OnTime && node.Problem == api.Unheard: // Its next canary may be minutes away.
			node.Exposure = api.Exposure{State: api.Unknown, Detail: api.Unheard}
		default:
			node.Exposure = f.Exposure
		}
	}
}
