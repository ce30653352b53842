package e2e

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/test/harness"
)

// That release placed each page at a few relays, and stored its contents in another form.
func TestThePagesOfAReleaseOutliveAnUpgrade(t *testing.T) {
	withReleases(t)
	u := newUpgrade(t, pagedRelease, 8, 3, "--lease", "4s", "--tick", "250ms")
	u.restart(u.Nodes()...)
	u.awaitMirrors()
	old := u.makePopular(u.log.Size()/3, func([]simlog.Head) bool {
		return len(slices.DeleteFunc(slices.Clone(u.Relays), func(relay *localnet.Node) bool { return !hasPages(relay) })) >= 3
	})
	u.await("the release answers from a page", func() bool {
		return slices.ContainsFunc(u.Relays, func(relay *localnet.Node) bool { return u.provesAtTheDoor(relay, old) })
	})
	u.stop(u.Relays...)
	u.restart(u.Relays...) // They forget their crowds.
	pending := u.log.Fork("pending", u.log.Size()/4-1).Sign(u.log.Size() / 4)
	u.acknowledged(0, u.Relays[2], pending)
	u.stop(u.Nodes()...)

	u.use(must.Get(os.Executable()))
	u.restart(u.Nodes()...)
	u.awaitProofsAtEveryDoor(old)
	u.traffic(u.Relays...)
	u.awaitProof(pending)
	late := u.makePopular(u.log.Size()/3+1, func(heads []simlog.Head) bool { return u.provesAtTheDoor(u.Relays[0], heads) })
	u.awaitProofsAtEveryDoor(slices.Concat(old, late))
	u.stop(u.Nodes()...)
	u.restart(u.Relays...)
	u.awaitProofsAtEveryDoor(slices.Concat(old, late, []simlog.Head{u.log.Head()}))
}

func hasPages(relay *localnet.Node) bool {
	return len(must.Get(filepath.Glob(filepath.Join(relay.Dir, "data", "almanac", "*")))) > 0
}

// makePopular hands in some old heads again and again, until that is enough.
func (u *upgrade) makePopular(first int64, isEnough func([]simlog.Head) bool) (heads []simlog.Head) {
	for i := range int64(16) {
		heads = append(heads, u.log.Sign(first+37*i))
	}
	u.crowdUntil("old heads are bound", u.log.Head(), func() bool {
		for _, relay := range u.Relays {
			_, _ = u.As(u.newClient(), relay).Submit(u.t.Context(), notesOf(heads))
		}
		return isEnough(heads)
	})
	return heads
}

func notesOf(heads []simlog.Head) (notes [][]byte) {
	for _, h := range heads {
		notes = append(notes, h.Note)
	}
	return notes
}

func (u *upgrade) awaitProofsAtEveryDoor(heads []simlog.Head) {
	u.t.Helper()
	for _, relay := range u.Relays {
		u.await(relay.Name+" proves the old heads at once", func() bool { return u.provesAtTheDoor(relay, heads) })
	}
}

// provesAtTheDoor shows that heads are in pages, if they are older than the mirror's hashes.
func (u *upgrade) provesAtTheDoor(relay *localnet.Node, heads []simlog.Head) bool {
	return !slices.ContainsFunc(heads, func(h simlog.Head) bool {
		request := must.Get(http.NewRequestWithContext(u.t.Context(), http.MethodPost, relay.URL+"/v1/pollinate?pollen=1", bytes.NewReader(h.Note)))
		_, body := harness.Do(http.DefaultClient, request)
		var answer api.Answer
		return json.Unmarshal(body, &answer) != nil || len(answer.Heads) != 1 || answer.Heads[0].Status != api.Durable || answer.Heads[0].Proof == nil
	})
}
