package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// The log shows two auditors a branch that then stands still. The third gets no hashes for a
// while, so that it may follow them there. The true tree then grows past a victim's head.
func TestALargerForkIsProvenThoughOtherAuditorsStandOnAFrozenView(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: plotStart})
		p := &plot{world: newWorld(t, 5, 3, directory.Timing{}, sim.Log{Log: log}), log: log}
		p.BootAll()
		p.Traffic(p.relays, 10)
		time.Sleep(20 * time.Second)
		branch := p.newBranch(plotStart).Lead(10)
		frozen := p.sign("view", branch, branch.Head())
		log.Show(branch, p.auditors[1:]...)
		time.Sleep(20 * time.Second)
		log.Set(simlog.Withhold)
		branch.Lead(frozen.Size() - log.Grow(plotGrowth).Size)
		time.Sleep(3 * time.Minute)
		log.Set()
		t.Logf("the third auditor's tip has size %d, and the view %d", p.logStatus(p.auditors[0]).Size, frozen.Size())

		fork := p.newBranch(plotStart + 5)
		victim := p.sign("larger fork", fork, fork.Sign(log.Size()+plotGrowth))
		if status := p.HandIn(p.relays[0], p.NewClient(), victim.Head).Status; status != api.Durable {
			t.Fatalf("the victim's head is %q", status)
		}
		branch.Lead(frozen.Size() - log.Grow(5*plotGrowth).Size)
		p.expect("prove", []signed{frozen, victim}, p.provesBranch)
	})
}
