package e2e

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestBadHeadsAreRefusedBesideGoodOnes(t *testing.T) {
	w := newWorld(t, 4, 2)
	size := w.log.Size()
	good, alsoGood := w.log.Sign(size-1), w.log.Sign(size-2)
	forged := w.log.Fork("forged", 5).Sign(size - 1)
	text, _, _ := bytes.Cut(forged.Note, []byte("\n\n"))
	_, signature, _ := bytes.Cut(good.Note, []byte("\n\n"))
	forged.Note = slices.Concat(text, []byte("\n\n"), signature)
	stranger := simlog.New(simlog.Config{Origin: w.log.Origin(), Seed: 1}).Fork("stranger", 0).Sign(size)
	malformed := w.log.Fork("malformed", 5).Sign(42)
	malformed.Note = bytes.Replace(malformed.Note, []byte("\n42\n"), []byte("\n+42\n"), 1)

	notes := [][]byte{forged.Note, good.Note, stranger.Note, malformed.Note, alsoGood.Note}
	var results []client.Result
	w.await("the relay answers for good", func() bool {
		var err error
		results, err = w.As(w.newClient(), w.Relays[0]).Submit(t.Context(), notes)
		return err == nil
	})
	for i, want := range []string{"refused " + api.BadSignature, "durable ", "refused " + api.UnknownKey, "refused " + api.Malformed, "durable "} {
		if got := results[i].Status + " " + results[i].Reason; got != want {
			t.Errorf("head %d: got %q, want %q", i, got, want)
		}
	}
	if output, err := w.command(forged.Note, "submit", "--relay", w.Relays[1].URL, "-"); err == nil || !strings.Contains(output, api.BadSignature) {
		t.Errorf("submit: got %v and %q", err, output)
	}

	w.traffic(w.Relays...)
	w.awaitVerdict(good, api.Consistent)
	w.awaitVerdict(alsoGood, api.Consistent)
	for _, node := range w.Nodes() {
		for _, bad := range []simlog.Head{forged, stranger, malformed} {
			if w.lists(node, bad) || onDisk(node, bad) {
				t.Errorf("%s has a refused head of size %d", node.Name, bad.Size)
			}
		}
	}
	for _, auditor := range w.Auditors {
		var page api.Forks
		if must.Do(auditor.Get(t.Context(), "/v1/forks", &page)); len(page.Forks) > 0 {
			t.Errorf("%s reports a fork of an honest log", auditor.Name)
		}
	}
}
