package directory_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestReadersFollowHandOversAndDropTheOldKey(t *testing.T) {
	var public [4]ed25519.PublicKey
	var private [4]ed25519.PrivateKey
	var spec directory.Spec
	for i := range public {
		public[i], private[i], _ = ed25519.GenerateKey(nil)
		spec.Nodes = append(spec.Nodes, directory.Node{Name: fmt.Sprint("r", i), Role: directory.Relay, Key: public[i], Addr: fmt.Sprint("r:", i+1)})
	}
	editions := []*directory.Directory{must.Get(directory.Sign(spec, private[0]))}
	for i := range 2 {
		source := must.Get(must.Get(editions[i].HandOver(private[i], public[i+1])).Source())
		editions = append(editions, must.Get(directory.Sign(must.Get(directory.ParseSource("source", source)), private[i+1])))
	}
	last := editions[2]
	for pinned := range 2 {
		live := directory.NewLive(editions[pinned], nil)
		if err := live.Offer(last.Bytes()); err != nil || !live.Get().Keeper().Equal(public[2]) || live.Get().Salt() != editions[0].Salt() {
			t.Fatalf("pinned key %d: %v", pinned, err)
		}
		// A thief has the first key, and signs on or hands over to himself.
		spec.Serial = 100
		stolen := must.Get(directory.Sign(spec, private[0]))
		diverted := must.Get(directory.Sign(must.Get(stolen.HandOver(private[0], public[3])), private[3]))
		for _, forged := range []*directory.Directory{stolen, diverted} {
			if err := live.Offer(forged.Bytes()); !errors.Is(err, directory.ErrBadSignature) {
				t.Errorf("a retired key was believed: %v", err)
			}
		}
	}

	if _, err := directory.Sign(last.Spec(), private[3]); err == nil || !strings.Contains(err.Error(), "delete the hand-over lines") {
		t.Errorf("a key that nobody named signed an edition with hand-overs, or got no remedy: %v", err)
	}
	if _, err := last.HandOver(private[2], public[0]); err == nil {
		t.Error("a retired key came back")
	}
	forgetful := last.Spec()
	forgetful.Handovers = nil
	if directory.CheckStep(last, must.Get(directory.Sign(forgetful, private[2]))) == nil {
		t.Error("dropping the hand-overs would strand readers of the old keys")
	}
}
