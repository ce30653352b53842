// Package pledge lets an auditor remember what it cosigned, even after losing
// its disk.
//
// Before a cosignature leaves the auditor, two thirds of its keepers have synced
// a signed pledge that names the head. At start it reads two thirds of them, so
// some keeper that it hears has the last pledge. A keeper can stay silent or
// forget, but cannot make a pledge up.
package pledge

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/peer"
)

// A keeper's methods.
const (
	// Put stores the caller's pledge and gives zero, or gives the number of a later one.
	Put peer.Method[Pledge, uint64] = "pledge.put/1"
	// Get gives the caller's pledge back.
	Get peer.Method[struct{}, Pledge] = "pledge.get/1"
)

// Pledge names the heads that all of an auditor's cosignatures are prefixes of.
type Pledge struct {
	_           struct{} `cbor:",toarray"`
	Number      uint64
	Checkpoints [][]byte
	Signature   []byte
}

func (p Pledge) message() []byte {
	p.Signature = nil
	return append([]byte("treepollen pledge 1\n"), peer.Encode(p)...)
}

const (
	auditorKeepers = 4
	relayKeepers   = 5
	callLimit      = 2 * time.Second
)

// ErrTooFewKeepers means that the auditor must not cosign for now.
var ErrTooFewKeepers = errors.New("too few of the auditor's peers answer")

func storeKey(auditor string) []byte { return kv.Key(kv.SpaceWitness, []byte(auditor)) }

func load(disk kv.Store, auditor string) Pledge {
	stored, _ := disk.Get(storeKey(auditor))
	p, _ := peer.Decode[Pledge](stored) // Having none is normal.
	return p
}

// Keep makes the node a keeper for the auditors that choose it.
func Keep(env host.Env) {
	var mu sync.Mutex
	Put.Handle(env.Mux, func(_ context.Context, from string, p Pledge) (uint64, error) {
		if node, _ := env.Directory.Get().Node(from); node.Role != directory.Auditor {
			return 0, errors.New("only auditors pledge")
		}
		mu.Lock()
		held := load(env.Store, from).Number
		if p.Number > held {
			var b kv.Batch
			b.Set(storeKey(from), peer.Encode(p))
			env.Store.Write(&b)
			held = 0
		}
		mu.Unlock()
		env.Store.WriteSync(&kv.Batch{})
		return held, nil
	})
	Get.Handle(env.Mux, func(_ context.Context, from string, _ struct{}) (Pledge, error) {
		return load(env.Store, from), nil
	})
}

// Book is an auditor's side. It is not safe for concurrent use.
type Book struct {
	env    host.Env
	number uint64
}

// NewBook makes the Book of env's auditor.
func NewBook(env host.Env) *Book { return &Book{env: env} }

func (b *Book) keepers() (keepers []directory.Node, quorum int) {
	d := b.env.Directory.Get()
	auditors, relays := d.After(b.env.Self, directory.Auditor), d.After(b.env.Self, directory.Relay)
	keepers = slices.Concat(auditors[:min(len(auditors), auditorKeepers)], relays[:min(len(relays), relayKeepers)])
	return keepers, (2*len(keepers) + 2) / 3
}

type answer[Reply any] struct {
	reply Reply
	err   error
}

// callAll gives one answer for each keeper. The calls outlive an early reader,
// so that slow keepers get the pledge too.
func callAll[Request, Reply any](ctx context.Context, b *Book, keepers []directory.Node, method peer.Method[Request, Reply], request Request) <-chan answer[Reply] {
	answers := make(chan answer[Reply], len(keepers))
	for _, keeper := range keepers {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, callLimit)
			defer cancel()
			reply, err := method.Call(ctx, b.env.Net, keeper.Name, request)
			answers <- answer[Reply]{reply, err}
		}()
	}
	return answers
}

// Recall returns the checkpoints of every pledge that the disk or a keeper has.
// It must succeed once before the first Make.
func (b *Book) Recall(ctx context.Context) ([][]byte, error) {
	keepers, quorum := b.keepers()
	answers := callAll(ctx, b, keepers, Get, struct{}{})
	var pledges []Pledge
	for range keepers {
		if a := <-answers; a.err == nil {
			pledges = append(pledges, a.reply)
		}
	}
	if len(pledges) < quorum {
		return nil, ErrTooFewKeepers
	}
	var checkpoints [][]byte
	public := ed25519.PublicKey(b.env.Key[ed25519.SeedSize:])
	for _, p := range append(pledges, load(b.env.Store, b.env.Self)) {
		if ed25519.Verify(public, p.message(), p.Signature) {
			checkpoints, b.number = append(checkpoints, p.Checkpoints...), max(b.number, p.Number)
		}
	}
	return checkpoints, nil
}

// maxSkip bounds how far a keeper's word moves the number on.
const maxSkip = 1 << 20

// Make replaces the pledge, and returns nil once a quorum has synced it.
func (b *Book) Make(ctx context.Context, checkpoints [][]byte) error {
	b.number++
	p := Pledge{Number: b.number, Checkpoints: checkpoints}
	p.Signature = ed25519.Sign(b.env.Key, p.message())
	keepers, quorum := b.keepers()
	answers := callAll(ctx, b, keepers, Put, p)
	var own kv.Batch
	own.Set(storeKey(b.env.Self), peer.Encode(p))
	b.env.Store.WriteSync(&own)
	for range keepers {
		switch a := <-answers; {
		case a.err != nil:
		case a.reply != 0:
			// An earlier life got further with this keeper, without a quorum.
			b.number = max(b.number, min(a.reply, p.Number+maxSkip))
		default:
			if quorum--; quorum == 0 {
				return nil
			}
		}
	}
	return ErrTooFewKeepers
}
