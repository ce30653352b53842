package observe

import (
	"testing"

	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestAVictimsHeadIsNeverThinnedOutHoweverItIsSigned(t *testing.T) {
	log := simlog.New(simlog.Config{Origin: "example.com/ct", API: simlog.StaticCT, Size: 9})
	victim := log.Sign(5)
	o := New(nil, Config{Nodes: []record.Node{{Role: record.Auditor}}, Follows: func(string, int64, []byte) bool { return false }})
	o.Watch(victim.Note)
	var p page
	for _, h := range []simlog.Head{log.Head(), log.Tag(simlog.TagSignature, victim, 1), log.Tag(simlog.TagTimestamp, victim, 1)} {
		p.Heads = append(p.Heads, listed{Checkpoint: string(h.Note), Verdict: "unresolved"})
	}
	if got := o.watchers[0].thinned(p).Heads; len(got) != 2 || got[1].Checkpoint != p.Heads[1].Checkpoint {
		t.Errorf("got %v, want the largest head and the victim's", got)
	}
}
