package round

import (
	"context"
	"errors"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// Method carries a relay's question to an auditor.
	Method peer.Method[Question, Answer] = "round.ask"
	// gather carries an auditor's batch to the gatherer.
	gather peer.Method[batch, News] = "round.gather"
	// ping asks an auditor whom it follows.
	ping peer.Method[probe, string] = "round.ping"

	// maxHold is how long an auditor keeps a question that waits for news.
	maxHold = 2 * time.Second
	// slack is how much longer a node may take.
	slack = 1500 * time.Millisecond
	// maxOpen and perSecond bound one relay's questions at a node.
	maxOpen, perSecond = 4, 100
	// maxCarried keeps others' questions from filling a relay's own connection upstream.
	maxCarried = 128
)

var (
	errNoRelay   = errors.New("round: only a relay of the directory may ask")
	errSignature = errors.New("round: bad signature")
	errBusy      = errors.New("round: the relay has too many questions open")
	errCircle    = errors.New("round: this auditor follows the caller")
	errNoNews    = errors.New("round: this auditor has not reached the gatherer yet")
	errNoWay     = errors.New("round: no auditor is in reach")
)

// probe is a ping.
type probe struct {
	// Detour is set if the caller seeks a way to the gatherer through the auditor that it asks.
	Detour bool `cbor:",omitzero"`
}

// Question is a relay's report, and its request for news.
type Question struct {
	Relay string `cbor:",omitzero"`
	// Serial grows with each question, so that its answer cannot be replayed.
	Serial uint64 `cbor:",omitzero"`
	Report Report `cbor:",omitzero"`
	// Wait asks to be answered when the next round closes.
	Wait bool `cbor:",omitzero"`
	// Signature is there if the question goes through other relays.
	Signature []byte `cbor:",omitzero"`
}

// Answer is the news, signed by an auditor if the question was signed.
type Answer struct {
	News      News   `cbor:",omitzero"`
	Auditor   string `cbor:",omitzero"`
	Signature []byte `cbor:",omitzero"`
}

// batch is an auditor's one question for all its relays.
type batch struct {
	Round     uint64     `cbor:",omitzero"`
	Wait      bool       `cbor:",omitzero"`
	Questions []Question `cbor:",omitzero"`
}

// message lists what is signed, so that a field which is added later spoils no signature.
func (q Question) message() []byte {
	r := q.Report
	return append([]byte("treepollen crowd 2\n"), peer.Encode([]any{q.Relay, q.Serial, r.Round, r.Crowd, r.Spread, r.Until, q.Wait})...)
}

func (a Answer) message(q Question) []byte {
	n := a.News
	return append([]byte("treepollen round 2\n"), peer.Encode([]any{n.Round, n.Frees, n.Cutoff, n.Clock, q.message()})...)
}

func signedBy(d *directory.Directory, name string, role directory.Role, message, signature []byte) bool {
	node, _ := d.Node(name)
	return node.Role == role && node.Signed(message, signature)
}

// gate admits the questions that relays bring, their own or others'.
type gate struct {
	env    host.Env
	shares *peer.Shares

	mu   sync.Mutex
	open map[asker]int
}

// asker keeps replays of a relay's questions from using up its room for direct ones.
type asker struct {
	relay  string
	direct bool
}

func newGate(env host.Env) *gate {
	return &gate{env: env, shares: peer.NewShares(perSecond, perSecond), open: map[asker]int{}}
}

// pass calls serve if q is its relay's, and within that relay's bounds. The bound on open
// questions also ends one that goes round in a circle.
func (g *gate) pass(ctx context.Context, from string, q Question, serve func() (Answer, error)) (Answer, error) {
	d, who := g.env.Directory.Get(), asker{q.Relay, from == q.Relay}
	if node, _ := d.Node(q.Relay); node.Role != directory.Relay {
		return Answer{}, errNoRelay
	}
	// A relay passes the signature on, and pays upstream for its bytes.
	if (!who.direct || len(q.Signature) > 0) && !signedBy(d, q.Relay, directory.Relay, q.message(), q.Signature) {
		return Answer{}, errSignature
	}
	defer g.count(who, -1)
	if g.count(who, 1) > maxOpen {
		return Answer{}, errBusy
	}
	if err := g.shares.Wait(ctx, q.Relay, 1); err != nil {
		return Answer{}, err
	}
	return serve()
}

func (g *gate) count(who asker, change int) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.open[who] += change
	return g.open[who]
}
