package custody

import (
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// An owner on a new disk may be unable to fetch parcels that only a few custodians have. Those get no key, since
// liars would look the same. But a key holder that keeps its share back is in touch with the owner. So an heir
// without a key gives the parcels back through the key holders, in pieces that fit any link. No lease depends on it.

// GiveBack carries a piece of a parcel from a custodian to its owner, through one other relay.
const GiveBack peer.Method[Piece, PieceReply] = "custody.giveback"

const (
	// A piece doubles while the replies come within quickPiece, and halves when one fails.
	leastPiece, quickPiece = 1 << 10, callTimeout / 4
	// largestParcel has room for the largest lock.
	largestParcel = maxContents + 2<<10
	// wayTurn bounds the time for which one way is used, since it may be slow on purpose.
	wayTurn = 20 * time.Second
	// assemblyTime is how long an owner waits for a parcel's next piece.
	assemblyTime = 3 * time.Minute
)

var errBadPiece = errors.New("custody: the piece is malformed, or not signed by its custodian")

// Piece is a part of a parcel. One without data only asks how much the owner has.
type Piece struct {
	Owner, Custodian string
	Parcel           Name
	Size, Offset     int
	Data             []byte
	// SentAt orders a custodian's pieces, so that an old one cannot displace a newer parcel.
	SentAt    int64
	Signature []byte
}

// PieceReply is the owner's word on a parcel.
type PieceReply struct {
	// Has is the number of its bytes that need not be sent.
	Has       int
	Free      bool
	Signature []byte
}

func (p Piece) message() []byte {
	p.Signature = nil
	return slices.Concat([]byte("treepollen piece 1\n"), peer.Encode(p))
}

func (r PieceReply) message(to Piece) []byte {
	r.Signature = to.Signature
	return slices.Concat([]byte("treepollen piece reply 1\n"), peer.Encode(r))
}

// assembly is the start of the one parcel that a custodian is giving back.
type assembly struct {
	name    Name
	data    []byte
	sentAt  int64
	grownAt time.Time
}

func (o *owner) serveGiveBack(ctx context.Context, from string, piece Piece) (reply PieceReply, err error) {
	if err := o.admitDetour(ctx, from, piece.Owner); err != nil {
		return reply, err
	}
	custodian, listed := relayNamed(o.env.Directory.Get(), piece.Custodian)
	if !listed || piece.Size > largestParcel || piece.Offset < 0 || piece.Offset > piece.Size || len(piece.Data) > piece.Size-piece.Offset ||
		!custodian.Signed(piece.message(), piece.Signature) {
		return reply, errBadPiece
	}
	if piece.Owner != o.env.Self {
		if from != piece.Custodian {
			return reply, errBadPiece
		}
		if reply, err = call(peer.Brief(ctx), o.env, callTimeout, GiveBack, piece.Owner, piece); len(reply.Signature) > ed25519.SignatureSize {
			return PieceReply{}, errSwollen
		}
		return reply, err
	}
	if !o.isRunning() {
		return reply, errNotRunning
	}
	if o.size() >= 2*diskShare(o.env) {
		return reply, ErrFull
	}
	reply, whole := o.assemble(piece)
	if p, err := parseParcel(whole); err == nil {
		o.reclaim(p) // If that fails, the custodian's next pass brings it again.
	}
	reply.Signature = ed25519.Sign(o.env.Key, reply.message(piece))
	return reply, nil
}

// assemble also returns the parcel if this piece completes it.
func (o *owner) assemble(piece Piece) (reply PieceReply, whole []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.knows(piece.Parcel) {
		return PieceReply{Has: piece.Size, Free: o.retired.has(piece.Parcel)}, nil
	}
	maps.DeleteFunc(o.assemblies, func(_ string, a assembly) bool { return time.Since(a.grownAt) > assemblyTime })
	a := o.assemblies[piece.Custodian]
	if a.name != piece.Parcel {
		a = assembly{name: piece.Parcel, sentAt: a.sentAt}
	}
	if piece.SentAt >= a.sentAt && piece.Offset == len(a.data) && len(piece.Data) > 0 {
		a.data, a.sentAt, a.grownAt = append(a.data, piece.Data...), piece.SentAt, time.Now()
		if len(a.data) == piece.Size {
			whole, a.data = a.data, nil
		}
		o.assemblies[piece.Custodian] = a
	}
	return PieceReply{Has: len(a.data) + len(whole)}, whole
}

// getsPiecesFrom reports whether a custodian is giving parcels back. Fetches that come too late would only take the link from those. It needs o.mu.
func (o *owner) getsPiecesFrom(custodian string) bool {
	return time.Since(o.assemblies[custodian].grownAt) < wayTurn
}

// giveBack begins a pass over parcels that lack a key, unless one is under way.
func (p *pursuit) giveBack(ctx context.Context, names []Name) {
	d := p.env.Directory.Get()
	ways := slices.DeleteFunc(namesOf(d.After(p.account.name, directory.Relay)), func(name string) bool { return !slices.Contains(p.far, name) })
	if len(ways) == 0 || !p.isListed(p.account.tenant) || !p.givingBack.CompareAndSwap(false, true) {
		return
	}
	owner, _ := d.Node(p.account.name)
	p.passes.Go(func() {
		defer p.givingBack.Store(false)
		c := courier{vault: p.vault, owner: owner, ways: ways, turnBegan: time.Now(), pieceSize: leastPiece}
		for _, name := range names {
			if kept, err := p.parcel(name); err == nil && c.deliver(ctx, kept).Free {
				p.release(p.account, []Name{name})
			}
			if c.isStuck(ctx) {
				return
			}
		}
	})
}

// courier makes one pass.
type courier struct {
	*vault
	owner     directory.Node
	ways      []string // The first is in use.
	turnBegan time.Time
	// failures counts those since the owner last had more of a parcel than ever, which is furthest.
	failures, furthest int
	pieceSize          int
}

func (c *courier) isStuck(ctx context.Context) bool {
	return c.failures >= len(c.ways) || ctx.Err() != nil
}

// deliver returns the owner's last word on a parcel.
func (c *courier) deliver(ctx context.Context, p parcel) (last PieceReply) {
	c.furthest = -1
	for size := 0; last.Has < len(p.raw) && !c.isStuck(ctx); {
		reply, heard := c.send(ctx, Piece{Parcel: p.name, Size: len(p.raw), Offset: last.Has, Data: firstOf(p.raw[last.Has:], size)})
		if heard {
			last = reply
		}
		if heard || size > 0 {
			size = c.pieceSize
		}
	}
	return last
}

// send also chooses the size and the way of the next piece.
func (c *courier) send(ctx context.Context, piece Piece) (reply PieceReply, heard bool) {
	began := time.Now()
	piece.Owner, piece.Custodian, piece.SentAt = c.owner.Name, c.env.Self, began.UnixNano()
	piece.Signature = ed25519.Sign(c.env.Key, piece.message())
	reply, err := call(peer.Brief(ctx), c.env, callTimeout, GiveBack, c.ways[0], piece)
	heard = err == nil && reply.Has >= 0 && c.owner.Signed(reply.message(piece), reply.Signature)
	failed := !heard || reply.Has < piece.Offset+len(piece.Data)
	if failed {
		c.failures, c.pieceSize = c.failures+1, max(c.pieceSize/2, leastPiece)
		clock.Sleep(ctx, paceOf(c.env).step)
	} else if time.Since(began) < quickPiece {
		c.pieceSize = max(c.pieceSize, 2*len(piece.Data))
	}
	if !failed && reply.Has > c.furthest {
		c.failures, c.furthest = 0, reply.Has
	}
	if failed || time.Since(c.turnBegan) >= wayTurn {
		c.ways, c.turnBegan = append(c.ways[1:], c.ways[0]), time.Now()
	}
	return reply, heard
}
