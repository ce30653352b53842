package directory_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func withAuditors(spec directory.Spec, first, last int) directory.Spec {
	spec.Nodes = nil
	for i := range 3 {
		spec.Nodes = append(spec.Nodes, nodeNamed(fmt.Sprint("relay-", i), directory.Relay))
	}
	for i := first; i <= last; i++ {
		spec.Nodes = append(spec.Nodes, nodeNamed(fmt.Sprint("auditor-", i), directory.Auditor))
	}
	return spec
}

func TestAStepRemovesAtMostTwoAuditors(t *testing.T) {
	from := func(first int) *directory.Directory {
		return must.Get(directory.Sign(withAuditors(directory.Spec{}, first, 6), keyNamed("keeper")))
	}
	if two, three := directory.CheckStep(from(1), from(3)), directory.CheckStep(from(1), from(4)); two != nil || three == nil {
		t.Errorf("removing two: %v; removing three: %v", two, three)
	}
}

func TestAStepDoesNotGoBelowThreeAuditors(t *testing.T) {
	upTo := func(last int) *directory.Directory {
		return must.Get(directory.Sign(withAuditors(directory.Spec{}, 1, last), keyNamed("keeper")))
	}
	for step, safe := range map[[2]int]bool{{4, 3}: true, {4, 2}: false, {3, 2}: false, {3, 1}: false, {2, 1}: true} {
		if err := directory.CheckStep(upTo(step[0]), upTo(step[1])); (err == nil) != safe {
			t.Errorf("from %d auditors to %d: %v", step[0], step[1], err)
		}
	}
}

func TestBelowThreeAuditorsAStepDoesNotBothAddManyRelaysAndRemoveAnAuditor(t *testing.T) {
	old := must.Get(directory.Sign(withAuditors(directory.Spec{}, 1, 1), keyNamed("keeper")))
	for auditor, safe := range map[int]bool{1: true, 2: false} {
		next := withAuditors(directory.Spec{}, auditor, auditor)
		for i := range 8 {
			next.Nodes = append(next.Nodes, nodeNamed(fmt.Sprint("new-", i), directory.Relay))
		}
		if err := directory.CheckStep(old, must.Get(directory.Sign(next, keyNamed("keeper")))); (err == nil) != safe {
			t.Errorf("with auditor %d: %v", auditor, err)
		}
	}
}

func TestBelowThreeAuditorsAStepRemovesAtMostTwoNodes(t *testing.T) {
	for _, c := range []struct {
		auditors, relays int
		safe             bool
	}{{1, 1, true}, {1, 2, false}, {2, 0, true}, {2, 1, false}} {
		old, next := withAuditors(directory.Spec{}, 1, c.auditors), withAuditors(directory.Spec{}, 5, 7)
		for i := range c.relays {
			next.Nodes[i] = nodeNamed(fmt.Sprint("new-", i), directory.Relay)
		}
		err := directory.CheckStep(must.Get(directory.Sign(old, keyNamed("keeper"))), must.Get(directory.Sign(next, keyNamed("keeper"))))
		if (err == nil) != c.safe {
			t.Errorf("replacing %+v: %v", c, err)
		}
	}
}

func TestAChangeOfKeeperKeepsOnlyAChosenQuorum(t *testing.T) {
	old, next := keyNamed("old"), keyNamed("next")
	for chosen, want := range map[int]int{0: 3, 1: 1} {
		d := must.Get(directory.Sign(withAuditors(directory.Spec{Quorum: chosen}, 1, 1), old))
		for how, source := range map[string][]byte{
			"a hand-over":           must.Get(must.Get(d.HandOver(old, next.Public().(ed25519.PublicKey))).Source()),
			"a copy of the edition": d.Bytes(),
		} {
			grown := withAuditors(must.Get(directory.ParseSource("source", source)), 1, 5)
			if got := must.Get(directory.Sign(grown, next)).Quorum(); got != want {
				t.Errorf("after %s, five auditors have a quorum of %d, want %d", how, got, want)
			}
		}
	}
}

func TestTwoEditionsUnderOneSerial(t *testing.T) {
	sign := func(serial uint64, auditors int, at time.Time) *directory.Directory {
		return must.Get(directory.SignAt(withAuditors(directory.Spec{Serial: serial}, 1, auditors), keyNamed("keeper"), at))
	}
	agree := func(a, b *directory.Live) error {
		err := errors.Join(a.Settle(b.Get().Bytes()), b.Settle(a.Get().Bytes()))
		if bytes.Equal(a.Get().Bytes(), b.Get().Bytes()) {
			return nil
		}
		if !strings.Contains(err.Error(), "sign again") {
			t.Errorf("no remedy in: %v", err)
		}
		return errors.New("two nodes that meet keep different editions")
	}
	early, late := time.Unix(1e9, 0), time.Unix(2e9, 0)
	for _, times := range [][2]time.Time{{early, late}, {late, early}, {{}, late}, {early, early}, {}} {
		first, second := sign(2, 1, times[0]), sign(2, 2, times[1])
		a, b := directory.NewLive(first, nil), directory.NewLive(second, nil)
		if err := a.Offer(second.Bytes()); !errors.Is(err, directory.ErrRival) || !strings.Contains(err.Error(), "sign again") {
			t.Errorf("a push of the other edition gives %v", err)
		}
		if err := agree(a, b); err != nil || !times[0].Equal(times[1]) && len(a.Get().Auditors()) == 2 != times[1].After(times[0]) {
			t.Errorf("signed at %v: %v; %d auditors", times, err, len(a.Get().Auditors()))
		}
		if a.Settle(first.Bytes()) == nil || a.Settle(second.Bytes()) == nil {
			t.Errorf("signed at %v: a replay moves the node", times)
		}
	}

	// To take the later one would drop three auditors at once.
	a, b := directory.NewLive(sign(2, 4, early), nil), directory.NewLive(sign(2, 1, late), nil)
	if agree(a, b) == nil {
		t.Error("a node took a step that could lose heads")
	}
	must.Do(a.Offer(sign(3, 2, early).Bytes()))
	if err := agree(a, b); err != nil {
		t.Errorf("after the next edition: %v", err)
	}
}

// hosttest has these two, but whatever this package's tests import ends up in the go.sum of the client's users.
func keyNamed(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

func nodeNamed(name string, role directory.Role) directory.Node {
	key := ed25519.PublicKey(keyNamed(name)[ed25519.SeedSize:])
	return directory.Node{Name: name, Role: role, Key: key, Addr: name + ".test:1", URL: "http://" + name + ".test"}
}
