package pledge

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
)

// A pledge covers all logs, and few of them move between two. So its signature is on a digest of the claims,
// and a holder that has the pledge before gets only those that changed. It still holds a whole, signed pledge.

// Amend is Put for a holder that has an earlier pledge of the same life.
const Amend peer.Method[Amendment, Held] = "pledge.amend"

const (
	// catchUpPause bounds the work for a holder that always says that it is behind.
	catchUpPause = 100 * time.Millisecond
	// framing is room for a pledge's signature, and for what a message adds to it.
	framing = 1 << 10
)

var (
	errBehind   = errors.New("the holder lacks earlier pledges")
	errTooLarge = errors.New("the checkpoints of all logs together are too large for a pledge")
)

// Amendment is a pledge with only the claims of the logs that have changed since the pledge of a number.
type Amendment struct {
	Pledge Pledge
	Since  uint64
}

// Held is what a holder has synced after an amendment.
type Held struct {
	// Number is that of its pledge of this life, or 0. Lost is as from Put.
	Number, Lost uint64
}

// draft is a life's last pledge. It is safe for concurrent use.
type draft struct {
	mu     sync.Mutex
	signed Pledge // without its claims
	// logs is in the order of their IDs.
	logs []logClaims
	size int
}

type logClaims struct {
	log    head.LogID
	claims []Claim
	hash   [sha256.Size]byte
	size   int
	// number is that of the pledge that last changed them.
	number uint64
}

func compareLogs(a, b head.LogID) int { return bytes.Compare(a[:], b[:]) }

// byLog yields the runs of claims on one log.
func byLog(claims []Claim) iter.Seq2[head.LogID, []Claim] {
	return func(yield func(head.LogID, []Claim) bool) {
		for start, end := 0, 1; end <= len(claims); end++ {
			if end < len(claims) && claims[end].Log == claims[start].Log {
				continue
			}
			if !yield(claims[start].Log, claims[start:end]) {
				return
			}
			start = end
		}
	}
}

// summarize is for the claims on one log.
func summarize(claims []Claim) logClaims {
	encoded := peer.Encode(claims)
	return logClaims{log: claims[0].Log, hash: sha256.Sum256(encoded), size: len(encoded)}
}

func digestOf(logs []logClaims) []byte {
	digest := sha256.New()
	for i := range logs {
		digest.Write(logs[i].hash[:])
	}
	return digest.Sum(nil)
}

func (p Pledge) digestMessage(logs []logClaims) []byte {
	p.Claims, p.Signature = nil, nil
	return slices.Concat([]byte("treepollen pledge 3\n"), digestOf(logs), peer.Encode(p))
}

// sign makes p the last pledge. Its claims replace those on the same logs, and the others stay.
// The whole must fit in a message, or nobody could recall it.
func (d *draft) sign(key ed25519.PrivateKey, p Pledge) (Amendment, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	changed, size := d.changes(p)
	p.Claims, p.SignedByDigest = nil, true
	if size+len(peer.Encode(p))+framing > peer.MaxMessage {
		return Amendment{}, errTooLarge
	}
	var claims []Claim
	for _, l := range changed {
		at, found := d.find(l.log)
		if !found {
			d.logs = slices.Insert(d.logs, at, logClaims{})
		}
		d.logs[at], claims = l, append(claims, l.claims...)
	}
	p.Signature = ed25519.Sign(key, p.digestMessage(d.logs))
	since := d.signed.Mark.Number
	d.signed, d.size, p.Claims = p, size, claims
	return Amendment{p, since}, nil
}

// changes returns the logs on which p has other claims, and the size of all claims with those.
func (d *draft) changes(p Pledge) (changed []logClaims, size int) {
	size = d.size
	for log, claims := range byLog(slices.SortedStableFunc(slices.Values(p.Claims), func(a, b Claim) int { return compareLogs(a.Log, b.Log) })) {
		var old logClaims
		if at, found := d.find(log); found {
			old = d.logs[at]
		}
		if l := summarize(claims); l.hash != old.hash {
			l.claims, l.number = slices.Clone(claims), p.Mark.Number
			changed, size = append(changed, l), size+l.size-old.size
		}
	}
	return changed, size
}

func (d *draft) find(log head.LogID) (at int, found bool) {
	return slices.BinarySearchFunc(d.logs, log, func(l logClaims, log head.LogID) int { return compareLogs(l.log, log) })
}

// since gives the last pledge to a holder of an earlier one. Since 0, that is the whole pledge.
func (d *draft) since(number uint64) Amendment {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.signed
	for _, l := range d.logs {
		if l.number > number {
			p.Claims = append(p.Claims, l.claims...)
		}
	}
	return Amendment{p, number}
}

func (d *draft) number() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.signed.Mark.Number
}

// deliver is Put for a pledge, or a later one. A holder that has missed some gets what it lacks, one call at a time.
func (b *Book) deliver(ctx context.Context, holder string, a Amendment) (lost uint64, err error) {
	for {
		held, err := b.send(ctx, holder, a)
		if !errors.Is(err, errBehind) {
			return held.Lost, err
		}
		if _, isBusy := b.catchingUp.LoadOrStore(holder, true); !isBusy {
			held, err = b.send(ctx, holder, b.draft.since(held.Number))
			time.AfterFunc(catchUpPause, func() { b.catchingUp.Delete(holder) })
			return held.Lost, err
		}
		if !clock.Sleep(ctx, catchUpPause) || b.draft.number() > a.Pledge.Mark.Number {
			return 0, errBehind
		}
	}
}

func (b *Book) send(ctx context.Context, holder string, a Amendment) (held Held, err error) {
	if a.Since == 0 {
		held.Lost, err = Put.Call(ctx, b.env.Net, holder, a.Pledge)
		return held, err
	}
	held, err = Amend.Call(ctx, b.env.Net, holder, a)
	if held.Number > b.draft.number() { // This process may come from a snapshot of its memory. Put finds that out.
		held.Number = 0
	}
	if err == nil && held.Lost == 0 && held.Number < a.Pledge.Mark.Number {
		err = errBehind
	}
	return held, err
}

// appliesTo reports whether the amendment turns the pledge of a mark into its own.
func (a Amendment) appliesTo(held Mark) bool {
	own := a.Pledge.Mark
	return held.Life == own.Life && 0 < a.Since && a.Since <= held.Number && held.Number <= own.Number
}
