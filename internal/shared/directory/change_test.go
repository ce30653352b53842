package directory_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func withAuditors(spec directory.Spec, first, last int) directory.Spec {
	spec.Nodes = nil
	for i := range 3 {
		spec.Nodes = append(spec.Nodes, hosttest.Node(fmt.Sprint("relay-", i), directory.Relay))
	}
	for i := first; i <= last; i++ {
		spec.Nodes = append(spec.Nodes, hosttest.Node(fmt.Sprint("auditor-", i), directory.Auditor))
	}
	return spec
}

func TestAStepRemovesAtMostTwoAuditors(t *testing.T) {
	from := func(first int) *directory.Directory {
		return must.Get(directory.Sign(withAuditors(directory.Spec{}, first, 6), hosttest.Key("keeper")))
	}
	if two, three := directory.CheckStep(from(1), from(3)), directory.CheckStep(from(1), from(4)); two != nil || three == nil {
		t.Errorf("removing two: %v; removing three: %v", two, three)
	}
}

func TestAStepDoesNotGoBelowThreeAuditors(t *testing.T) {
	upTo := func(last int) *directory.Directory {
		return must.Get(directory.Sign(withAuditors(directory.Spec{}, 1, last), hosttest.Key("keeper")))
	}
	for step, safe := range map[[2]int]bool{{4, 3}: true, {4, 2}: false, {3, 2}: false, {3, 1}: false, {2, 1}: true} {
		if err := directory.CheckStep(upTo(step[0]), upTo(step[1])); (err == nil) != safe {
			t.Errorf("from %d auditors to %d: %v", step[0], step[1], err)
		}
	}
}

func TestBelowThreeAuditorsAStepDoesNotBothAddManyRelaysAndRemoveAnAuditor(t *testing.T) {
	old := must.Get(directory.Sign(withAuditors(directory.Spec{}, 1, 1), hosttest.Key("keeper")))
	for auditor, safe := range map[int]bool{1: true, 2: false} {
		next := withAuditors(directory.Spec{}, auditor, auditor)
		for i := range 8 {
			next.Nodes = append(next.Nodes, hosttest.Node(fmt.Sprint("new-", i), directory.Relay))
		}
		if err := directory.CheckStep(old, must.Get(directory.Sign(next, hosttest.Key("keeper")))); (err == nil) != safe {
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
			next.Nodes[i] = hosttest.Node(fmt.Sprint("new-", i), directory.Relay)
		}
		err := directory.CheckStep(must.Get(directory.Sign(old, hosttest.Key("keeper"))), must.Get(directory.Sign(next, hosttest.Key("keeper"))))
		if (err == nil) != c.safe {
			t.Errorf("replacing %+v: %v", c, err)
		}
	}
}

func TestAChangeOfKeeperKeepsOnlyAChosenQuorum(t *testing.T) {
	old, next := hosttest.Key("old"), hosttest.Key("next")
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
		return must.Get(directory.SignAt(withAuditors(directory.Spec{Serial: serial}, 1, auditors), hosttest.Key("keeper"), at))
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
