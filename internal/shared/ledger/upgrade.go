package ledger

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// HandOver gives an auditor a piece of evidence.
const HandOver peer.Method[[]byte, struct{}] = "ledger.evidence"

// handedOver is in the store of a relay that has nothing left to hand over.
var handedOver = kv.Key(kv.SpaceFormat, []byte("handed over"))

// HandOverLegacy gives an auditor what a relay's store of format 2 has and the auditor lacks.
// Relays published then, and let go of a head that might not have reached an auditor yet. These
// heads are public already, so they need no crowd. offer returns once each has a receipt.
func (l *Ledger) HandOverLegacy(ctx context.Context, offer func(context.Context, []head.Head) error) {
	if _, done := l.env.Store.Get(handedOver); done {
		return
	}
	from := []byte{entry.KindEvidence}
	for ctx.Err() == nil {
		var keys []feed.Key
		l.Feed.Scan(from, []byte{entry.KindHead + 1}, func(record feed.Record) bool {
			if body, _ := entry.Decode(record.Body); record.Key[0] == entry.KindEvidence || len(body.Stamp) > 1 {
				keys = append(keys, record.Key)
			}
			return len(keys) < PageSize
		})
		if len(keys) == 0 {
			var b kv.Batch
			b.Set(handedOver, nil)
			l.env.Store.Write(&b)
			return
		}
		if auditors, _ := l.Feed.Upstream(); len(auditors) > 0 && l.handOver(ctx, offer, auditors[rand.IntN(len(auditors))], keys) == nil {
			from = slices.Concat(keys[len(keys)-1][:], []byte{0})
		} else {
			clock.Sleep(ctx, time.Second)
		}
	}
}

func (l *Ledger) handOver(ctx context.Context, offer func(context.Context, []head.Head) error, auditor string, keys []feed.Key) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	held, err := feed.Holds.Call(ctx, l.env.Net, auditor, keys)
	if err != nil || len(held) != len(keys) {
		return errors.Join(errors.New("the auditor does not say what it holds"), err)
	}
	var heads []head.Head
	for i, key := range keys {
		if held[i] {
			continue
		}
		if record, _ := l.Feed.Get(key); key[0] == entry.KindEvidence && l.isVerified(record) {
			_, failure := HandOver.Call(ctx, l.env.Net, auditor, record.Body)
			err = errors.Join(err, failure)
		} else if h, ok := l.Lookup(key); ok {
			heads = append(heads, h)
		}
	}
	return errors.Join(err, offer(ctx, heads))
}
