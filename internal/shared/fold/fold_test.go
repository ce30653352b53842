package fold

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

var signer = headtest.NewSigner("example.com/log")

func signed(size int64) head.Head { return signer.Head(head.Tree{N: size, Hash: head.Hash{1}}) }

func start(c *hosttest.Cluster, name string, role directory.Role) (f *Folder) {
	c.Start(name, func(env host.Env) func(context.Context) {
		f = New(env, role, ledger.New(env, ledger.Options{}))
		f.Homes = &homesStub{}
		return nil
	})
	return f
}

type homesStub struct {
	Homes
	failing bool
}

func (*homesStub) IsAtRelays(feed.Record) bool { return true }

func (s *homesStub) Secure(_ context.Context, heads []head.Head) []bool {
	return slices.Repeat([]bool{!s.failing}, len(heads))
}

func TestARelayNeedsThreeAuditorsForEachTree(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := hosttest.New(t, 3, 6, signer.Config())
		// Each answers for three trees. An answer of another length, or an error, counts for none.
		for i, answer := range [][]bool{{true, true, false}, {true, true, false}, {true, false, true}, {true, true, true, true}, {true}, nil} {
			c.Start(fmt.Sprint("auditor-", i), func(env host.Env) func(context.Context) {
				if answer != nil {
					Vouch.Handle(env.Mux, func(context.Context, string, []Tree) ([]bool, error) { return answer, nil })
				}
				return nil
			})
		}
		if safe := start(c, "relay-0", directory.Relay).vouchedFor(t.Context(), make([]Tree, 3)); !slices.Equal(safe, []bool{true, false, false}) {
			t.Errorf("safe: %v", safe)
		}
	})
}

func TestAnAuditorVouchesOnlyForWhatItKeepsAndFoldsNothingUnresolved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := start(hosttest.New(t, 3, 3, signer.Config()), "auditor-0", directory.Auditor)
		tip, unresolved, log := signed(100), signed(50), signed(1).LogID()
		f.ledger.Mirrors.Of(log).Adopt(tip)
		f.ledger.KeepHeads([]ledger.Public{{Head: tip, Marks: feed.Marks(ledger.Consistent)}, {Head: unresolved}})
		f.Homes = &homesStub{failing: true}
		if got, _ := f.vouch(t.Context(), "relay-0", []Tree{{Log: log, Size: 50, Root: unresolved.Root()}}); got[0] {
			t.Error("it vouches for an unresolved head that no relay keeps")
		}
		f.Homes = &homesStub{}
		got, err := f.vouch(t.Context(), "relay-0", []Tree{
			{Log: log, Size: 100, Root: tip.Root()},
			{Log: log, Size: 50, Root: unresolved.Root()},
			{Log: log, Size: 100},
			{Log: log, Size: 50},
			{Log: log, Size: 60, Root: tip.Root()},
			{Log: log, Size: -1},
			{Size: 100, Root: tip.Root()},
		})
		if err != nil || !slices.Equal(got, []bool{true, true, false, false, false, false, false}) {
			t.Errorf("it vouches %v, %v", got, err)
		}
		if f.pass(t.Context(), time.Second, -1, time.Time{}); f.listed() != 2 {
			t.Error("it folded its newest head, or an unresolved one")
		}
	})
}
