package directory_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/knownbug"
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
	sign := func(serial uint64, auditors int) *directory.Directory {
		return must.Get(directory.Sign(withAuditors(directory.Spec{Serial: serial}, 1, auditors), hosttest.Key("keeper")))
	}
	a, b := directory.NewLive(sign(2, 1), nil), directory.NewLive(sign(2, 2), nil)
	agree := func() error {
		err := errors.Join(a.Offer(b.Get().Bytes()), b.Offer(a.Get().Bytes()))
		if bytes.Equal(a.Get().Bytes(), b.Get().Bytes()) {
			return nil
		}
		if !strings.Contains(err.Error(), "sign again") {
			t.Errorf("no remedy in: %v", err)
		}
		return errors.New("two nodes that meet keep different editions")
	}
	knownbug.Expect(t, "K54", agree())
	must.Do(a.Offer(sign(3, 2).Bytes()))
	if err := agree(); err != nil {
		t.Errorf("after the next edition: %v", err)
	}
}
