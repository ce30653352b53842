package pledge

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	auditorKeepers = 4
	relayKeepers   = 5
	callLimit      = 2 * time.Second
	// maxLives bounds Earlier. A pledge of a life that has dropped out is merely
	// taken in again.
	maxLives = 256
	// recallPause keeps a keeper that refuses every pledge from slowing the auditor.
	recallPause = time.Minute
)

// ErrTooFewKeepers means that the auditor must not cosign for now.
var ErrTooFewKeepers = errors.New("too few of the auditor's peers answer")

// Book is an auditor's side. It is not safe for concurrent use.
type Book struct {
	env    host.Env
	public ed25519.PublicKey
	// last has the marks of this life's last pledge.
	last Pledge

	// search is the recall that is under way, or nil.
	search        *search
	recalled      time.Time
	recalledUnder uint64 // A directory's serial.
	// established is set once a quorum has taken a pledge of this life.
	established bool
}

// NewBook makes the Book of a new life of env's auditor.
func NewBook(env host.Env) *Book {
	var life [8]byte
	_, _ = rand.Read(life[:]) // It never fails.
	return &Book{
		env: env, public: ed25519.PublicKey(env.Key[ed25519.SeedSize:]),
		last: Pledge{Mark: Mark{Life: binary.BigEndian.Uint64(life[:])}}, search: &search{},
	}
}

func keepersOf(d *directory.Directory, auditor string) (names []string) {
	auditors, relays := d.After(auditor, directory.Auditor), d.After(auditor, directory.Relay)
	for _, node := range slices.Concat(auditors[:min(len(auditors), auditorKeepers)], relays[:min(len(relays), relayKeepers)]) {
		names = append(names, node.Name)
	}
	return names
}

func quorumOf(keepers []string) int { return (2*len(keepers) + 2) / 3 }

type answer[Reply any] struct {
	from  string
	reply Reply
	err   error
}

// callAll gives one answer for each keeper. The calls outlive an early reader,
// so that slow keepers get the pledge too.
func callAll[Request, Reply any](ctx context.Context, b *Book, keepers []string, method peer.Method[Request, Reply], request Request) <-chan answer[Reply] {
	answers := make(chan answer[Reply], len(keepers))
	for _, keeper := range keepers {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, callLimit)
			defer cancel()
			reply, err := method.Call(ctx, b.env.Net, keeper, request)
			answers <- answer[Reply]{keeper, reply, err}
		}()
	}
	return answers
}

// Make replaces the pledge, and returns nil once a quorum has synced it. Recall
// must have succeeded just before, and claims must cover all that it ever gave.
func (b *Book) Make(ctx context.Context, claims []Claim) error {
	d := b.env.Directory.Get()
	if !b.established && b.recalledUnder != d.Serial() {
		b.search = &search{} // The last one may have asked the wrong keepers.
		return errOldDirectory
	}
	b.last.Mark.Number++
	p := Pledge{Mark: b.last.Mark, Earlier: slices.Clone(b.last.Earlier), Serial: d.Serial(), Keepers: keepersOf(d, b.env.Self), Claims: claims}
	p.Signature = ed25519.Sign(b.env.Key, p.message())
	answers := callAll(ctx, b, p.Keepers, Put, p)
	b.env.Store.WriteSync(storing(b.public, p))

	missing, refused := quorumOf(p.Keepers), false
	for range p.Keepers {
		if a := <-answers; a.err == nil && a.reply != 0 {
			refused = true
		} else if a.err == nil {
			missing--
		}
		if missing == 0 {
			break
		}
	}
	if refused && (missing > 0 || time.Since(b.recalled) > recallPause) {
		b.search = &search{}
	}
	if missing > 0 {
		return ErrTooFewKeepers
	}
	b.established = true
	return nil
}
