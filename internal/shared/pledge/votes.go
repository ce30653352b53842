package pledge

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// swapVote stores the caller's vote unless that lacks some of the held one, and gives the one that is held then.
const swapVote peer.Method[signedVote, signedVote] = "pledge.vote"

// Ballot orders motions. The lot is random, so that a lost disk cannot repeat one.
type Ballot struct{ Round, Lot uint64 }

// Compare is like [cmp.Compare].
func (b Ballot) Compare(c Ballot) int {
	return cmp.Or(cmp.Compare(b.Round, c.Round), cmp.Compare(b.Lot, c.Lot))
}

// Vote is an auditor's stand on the first head of a log. Its holders keep that as they keep its pledge.
type Vote struct {
	Promised, Accepted Ballot
	First              *Claim
}

// Covers reports whether v has promised and accepted as much as other.
func (v Vote) Covers(other Vote) bool {
	return v.Promised.Compare(other.Promised) >= 0 && v.Accepted.Compare(other.Accepted) >= 0
}

// With returns the least vote that covers both.
func (v Vote) With(other Vote) Vote {
	if other.Promised.Compare(v.Promised) > 0 {
		v.Promised = other.Promised
	}
	if other.Accepted.Compare(v.Accepted) > 0 {
		v.Accepted, v.First = other.Accepted, other.First
	}
	return v
}

type signedVote struct {
	Log       head.LogID
	Vote      Vote
	Signature []byte
}

func (v signedVote) message() []byte {
	v.Signature = nil
	return append([]byte("treepollen vote 1\n"), peer.Encode(v)...)
}

func (h *Holder) serveVote(_ context.Context, from string, v signedVote) (signedVote, error) {
	d := h.env.Directory.Get()
	auditor, _ := d.Node(from)
	if _, listed := d.Logs().ByID(v.Log); !listed || auditor.Role != directory.Auditor {
		return signedVote{}, errors.New("only auditors vote, and only on listed logs")
	}
	key := kv.Key(kv.SpaceWitness, []byte("vote"), auditor.Key, v.Log[:])
	defer h.env.Store.WriteSync(&kv.Batch{})
	h.mu.Lock()
	defer h.mu.Unlock()
	stored, _ := h.env.Store.Get(key)
	if held, err := peer.Decode[signedVote](stored); err == nil && !v.Vote.Covers(held.Vote) {
		return held, nil
	}
	var b kv.Batch
	b.Set(key, peer.Encode(v))
	h.env.Store.Write(&b)
	return v, nil
}

// Cast returns v with all that the holders know of this auditor's earlier votes on the log.
// If v covers that, a quorum has synced it. If not, it must not be used.
func Cast(ctx context.Context, env host.Env, log head.LogID, v Vote) (known Vote, err error) {
	cast := signedVote{Log: log, Vote: v}
	cast.Signature = ed25519.Sign(env.Key, cast.message())
	holders := holdersOf(env.Directory.Get(), env.Self)
	missing := quorumOf(holders)
	for _, held := range replies(ctx, callAll(ctx, env.Net, ctx.Done(), holders, swapVote, cast)) {
		if held.Log != log || !ed25519.Verify(ed25519.PublicKey(env.Key[ed25519.SeedSize:]), held.message(), held.Signature) {
			continue
		}
		if v, missing = v.With(held.Vote), missing-1; missing == 0 {
			return v, nil
		}
	}
	return v, ErrTooFewHolders
}
