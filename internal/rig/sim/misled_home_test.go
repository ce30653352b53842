package sim_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/mirror"
)

func TestAForkedHeadIsProvenThoughItsFirstHomeFollowsThatFork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 1_000_000)
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		misled, branch := w.auditors[0], log.Fork("victim", 5000).Lead(7)
		log.Show(branch, misled)
		w.BootAll()
		log.Grow(1000)
		w.Traffic(w.relays, 20)
		time.Sleep(30 * time.Second)
		var heads []simlog.Head
		for i := range int64(24) {
			heads = append(heads, branch.Sign(6000+39_097*i))
			w.mustGive(w.relays[0], heads[i])
		}
		time.Sleep(time.Minute)
		for _, h := range heads {
			w.Within(0, fmt.Sprint("size ", h.Size, " is in evidence"), sim.Every(w.auditors[1:], func(name string) bool { return w.Proves(name, w.Open(h.Note)) }))
			if got := w.follow(w.relays[1], w.Open(h.Note), time.Minute); got.State != api.Conflicting {
				t.Errorf("the victim of size %d is told %q", h.Size, got.State)
			}
		}
	})
}

func TestAForkedCopyThatCameBeforeTheLogsFirstEvidenceIsProven(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const size, forkedSize = 1_000_000, 1_000_007
		log := logOfSize(simlog.Tiles, size)
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		branch := log.Fork("victim", 5000)
		// The copy is sent as by a misled first home, with a proof that leads up the fork.
		sendCopy := func(of int64) head.Head {
			h := w.Open(branch.Sign(of).Note)
			bridge := mirror.Bridge{From: h.Tree(), To: branch.Tree(forkedSize), Proof: branch.Proof(of, forkedSize)}
			w.Node(w.homesOf(h)[0]).Auditor.Judge.Homes.Keep(t.Context(), []home.Judged{{Head: h, Bridge: &bridge}})
			w.Within(time.Minute, "every home has the copy", func() bool { return w.copies(h) == 3 })
			return h
		}
		early := sendCopy(123_457)
		time.Sleep(time.Minute)
		if len(w.Forks(w.auditors[0])) > 0 {
			t.Fatal("the log has evidence already")
		}
		tip := branch.Sign(size)
		w.giveAmongCrowds(tip)
		w.exposed(time.Minute, tip)
		late := sendCopy(654_321)
		w.everyAuditor(time.Minute, "proves the copy that came after the evidence", func(name string) bool { return w.Proves(name, late) })
		time.Sleep(15 * time.Minute)
		var symptom error
		if !w.Proves(w.auditors[0], early) {
			symptom = errors.New("15 minutes after the log's first evidence, the copy that came before it is in none")
		}
		knownbug.Allow(t, "K882", symptom)
	})
}
