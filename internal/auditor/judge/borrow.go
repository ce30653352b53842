package judge

import (
	"context"
	"errors"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// lend asks the auditor that leads a head what it has learned from the log.
const lend peer.Method[loanRequest, loan] = "judge.lend"

type loanRequest struct {
	Key feed.Key
	// Tip is the borrower's. Without tiles, a proof to any other tree may hang from nothing there.
	Tip head.Tree
}

type loan struct {
	// Bridge leads from the head's size on the lender's branch, if it knows that.
	Bridge *mirror.Bridge
	// Open is set while the lender goes on asking the log, and has not been failed or told to pause. It may be the only one that is.
	Open bool
}

func (j *Judge) serveLend(_ context.Context, _ string, request loanRequest) (loan, error) {
	key := request.Key
	m := j.Mirrors.Of(entry.LogOf(key))
	if m == nil {
		return loan{}, errors.New("only proofs of listed logs are lent")
	}
	j.recall(key)
	if bridge, ok := m.BridgeTo(max(entry.SizeOf(key), 0), request.Tip); ok {
		return loan{Bridge: &bridge}, nil
	}
	state, open := j.env.Store.Get(openKey(key))
	asks := open && decodeQuestion(state).Failed == 0 && time.Until(m.PausedUntil()) < callLimit
	return loan{Open: !j.CaughtUp() || asks && j.leads(home.SpotOf(entry.LogOf(key), entry.SizeOf(key)))}, nil
}

func (j *Judge) requestLoan(ctx context.Context, auditor string, key feed.Key) (loan, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	request := loanRequest{Key: key}
	if m := j.Mirrors.Of(entry.LogOf(key)); m != nil {
		request.Tip = m.Anchor()
	}
	return lend.Call(ctx, j.env.Net, auditor, request)
}

// borrow takes an open head's proof from its lead. It asks the log only if the lead does not,
// asks in vain, or has a proof that hangs from nothing here, as happens near the tip of a log without tiles.
func (j *Judge) borrow(ctx context.Context, key feed.Key) error {
	lead := home.Of(j.env.Directory.Get(), home.SpotOf(entry.LogOf(key), entry.SizeOf(key)), 1, j.Homes.Up)
	if len(lead) == 0 || lead[0] == j.env.Self {
		return j.ask(ctx, key)
	}
	got, err := j.requestLoan(ctx, lead[0], key)
	switch {
	case err != nil:
		j.Homes.Failed(lead[0])
	case j.graft(entry.LogOf(key), got.Bridge):
		if h, ok := j.Lookup(key); ok {
			j.decide([]head.Head{h})
		}
	case !got.Open:
		err := j.ask(ctx, key)
		if h, ok := j.Lookup(key); ok && got.Bridge == nil && j.Check(h.LogID(), h.Tree()) == ledger.Consistent {
			j.clearLater(h)
		}
		return err
	}
	return errNotAsked
}

// askHomes looks for a proof that the log does not give. A head's lead may lack what its other homes have.
func (j *Judge) askHomes(ctx context.Context, h head.Head) {
	if j.Recall(h) || j.borrowFromAny(ctx, entry.HeadKey(h), home.Copies) {
		j.decide([]head.Head{h})
	}
}

// borrowFromAny asks the first few auditors of a head's shard at once, and reports whether one's proof hangs from the branch.
func (j *Judge) borrowFromAny(ctx context.Context, key feed.Key, auditors int) bool {
	names := home.Of(j.env.Directory.Get(), home.SpotOf(entry.LogOf(key), entry.SizeOf(key)), auditors, j.Homes.Up)
	others := slices.DeleteFunc(names, func(name string) bool { return name == j.env.Self })
	ask := func(ctx context.Context, name string) (loan, error) { return j.requestLoan(ctx, name, key) }
	for _, got := range peer.Gather(ctx, others, ask) {
		if j.graft(entry.LogOf(key), got.Bridge) {
			return true
		}
	}
	return false
}
