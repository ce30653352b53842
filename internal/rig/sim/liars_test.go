package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

func TestLiarsBuryNothing(t *testing.T) {
	simulate(t, func(t *testing.T) { checkPlot(t, 1) })
}

func TestLiarsBuryNothingInManyPlots(t *testing.T) {
	needLong(t)
	seeds := []uint64{420, 452, 154, 125} // These have buried a fork, or left one unproven.
	for seed := range uint64(40) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, func(t *testing.T) { checkPlot(t, seed) })
		})
	}
}

func checkPlot(t *testing.T, seed uint64) {
	p := newPlot(t, seed)
	// A later move often brings out what an earlier one buried, so some plots are short.
	for number := range pickOf(p, 1, 1, 2, 4, 8, 12, 20) {
		p.move(number)
	}
	p.tag()
	pickOf(p, p.crash, p.cutOff, p.withhold)()
	for _, s := range p.signed {
		// Some views must get out by polls alone.
		if s.kind != "view" || p.oneIn(2) {
			p.giveToAny(s)
		}
	}
	p.mend()
	p.expect("hold or cover", p.acknowledged, p.covers)

	p.log.Set()
	p.growBy(5 * plotGrowth)
	time.Sleep(30 * time.Second)
	// The log has now passed every fork.
	forks := slices.DeleteFunc(slices.Clone(p.acknowledged), func(s signed) bool { return s.branch == p.log.Branch })
	for _, v := range p.views {
		if len(v.witnesses) > 0 {
			forks = append(forks, v.signed)
		}
	}
	p.expect("prove", forks, p.provesBranch)
	p.expectNoFalseFork()
	p.expectNoTagOut()
}

func (p *plot) expect(verb string, heads []signed, does func(auditor string, s signed) bool) {
	if err := p.within10Minutes(verb, heads, does); err != nil {
		p.t.Fatal(err)
	}
}

// within10Minutes gives every auditor 10 minutes to do something with every head.
func (p *plot) within10Minutes(verb string, heads []signed, does func(auditor string, s signed) bool) error {
	deadline := time.Now().Add(10 * time.Minute)
	for _, s := range heads {
		for _, auditor := range p.auditors {
			for !does(auditor, s) {
				if time.Now().After(deadline) {
					return fmt.Errorf("%s does not %s %v\n%s", auditor, verb, s, p.copiesOf(s.Head))
				}
				time.Sleep(5 * time.Second)
			}
		}
	}
	return nil
}

// copiesOf says who has h among its public heads.
func (p *plot) copiesOf(h head.Head) (text string) {
	for _, name := range p.all {
		env := p.Node(name).Env
		env.Store, env.Mux = p.Disk(name).CrashImage(), new(peer.Mux)
		if record, held := feed.New(env, feed.Options{}).Get(entry.HeadKey(h)); held {
			text += fmt.Sprintf("%s has it at position %d, with marks %08b\n", name, record.Position, record.Marks)
		}
	}
	return text
}

func (s signed) isOnBranch(tree head.Tree) bool {
	return tree.N < beyondReach && s.branch.Root(tree.N) == tree.Hash
}

// covers reports whether an auditor finds s, or holds a head that has s as a prefix.
func (p *plot) covers(auditor string, s signed) (covered bool) {
	from, to := entry.SizePrefix(entry.KindHead, s.LogID(), s.Size()), entry.SizePrefix(entry.KindHead, s.LogID(), beyondReach)
	p.Node(auditor).Auditor.Judge.Feed.Scan(from, to, func(record feed.Record) bool {
		tree, _ := entry.TreeOf(record.Entry)
		covered = s.isOnBranch(tree)
		return !covered
	})
	return covered || p.Verdict(auditor, s.Head) != ""
}

func (p *plot) provesBranch(auditor string, s signed) bool {
	return slices.ContainsFunc(p.Forks(auditor), func(e evidence.Evidence) bool {
		heads := e.Heads()
		return slices.ContainsFunc(heads[:], func(h head.Head) bool { return h.Size() > s.branch.Common() && s.isOnBranch(h.Tree()) })
	})
}

func (p *plot) expectNoFalseFork() {
	truth := signed{branch: p.log.Branch}
	for _, auditor := range p.auditors {
		for _, e := range p.Forks(auditor) {
			if truth.isOnBranch(e.Heads()[0].Tree()) && truth.isOnBranch(e.Heads()[1].Tree()) {
				p.t.Errorf("%s sets two true heads against each other", auditor)
			}
		}
	}
}

func (p *plot) expectNoTagOut() {
	time.Sleep(p.Directory().Timing().Grace + 30*time.Second)
	for i, tag := range p.tags {
		if out := slices.IndexFunc(p.all, func(name string) bool { return p.diskHas(name, tag.Bytes()) }); out >= 0 {
			p.t.Errorf("tag %d is public at %s", i, p.all[out])
		}
	}
}
