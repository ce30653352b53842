package directory

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
)

func privateOf(name string) ed25519.PrivateKey {
	_, key := keyOf(name)
	return key
}

// proposed puts last under two of the members.
func proposed(last *Directory, members ...string) (*Proposal, error) {
	spec := must.Get(ParseSource("source", must.Get(last.Source())))
	spec.Keepers = Group{Needed: 2}
	for _, name := range members {
		key, _ := keyOf(name)
		spec.Keepers.Members = append(spec.Keepers.Members, FormatKey(key))
	}
	return Propose(last, spec, privateOf(members[0]), time.Unix(1e9, 0))
}

// approved passes a proposal's file along the keepers.
func approved(p *Proposal, keepers ...string) *Proposal {
	for _, name := range keepers {
		p = must.Get(OpenProposal(must.Get(p.Bytes()), p.from()))
		must.Do(p.Approve(privateOf(name)))
	}
	return p
}

// threeEditions are by a alone, by two of a, b and c, and by two of b, c and d.
func threeEditions() (alone, shared, replaced *Directory) {
	alone = must.Get(Sign(specOf(5, 3), privateOf("a")))
	shared = must.Get(approved(must.Get(proposed(alone, "a", "b", "c")), "a", "b").Edition())
	return alone, shared, must.Get(approved(must.Get(proposed(shared, "b", "c", "d")), "b", "c", "d").Edition())
}

func TestReadersFollowAGroupAndDropAReplacedKey(t *testing.T) {
	alone, shared, replaced := threeEditions()
	spec := alone.Spec()
	spec.Serial = 100
	byFormerGroup := shared
	for range 2 {
		byFormerGroup = must.Get(approved(must.Get(proposed(byFormerGroup, "a", "b", "c")), "a", "b").Edition())
	}
	for _, start := range []*Directory{alone, shared} {
		live := NewLive(start, nil)
		if _, err := Open(replaced.Short(), start.Keeper()); err != nil || live.Offer(replaced.Bytes()) != nil {
			t.Fatalf("a reader of edition %d cannot follow: %v", start.Serial(), err)
		}
		for _, stolen := range []*Directory{must.Get(Sign(spec, privateOf("a"))), byFormerGroup} {
			if err := live.Offer(stolen.Bytes()); !errors.Is(err, ErrBadSignature) {
				t.Errorf("a replaced key was believed: %v", err)
			}
		}
	}
	if _, err := proposed(replaced, "b", "a", "c"); err == nil {
		t.Error("a former group came back")
	}
}

func TestAGroupsSignatureCoversTheShards(t *testing.T) {
	_, d, _ := threeEditions()
	for _, changed := range []string{string(d.Bytes()) + "# more\n", string(d.Short()) + shardsHeading, string(d.Short()) + "# more\n"} {
		if _, err := Open([]byte(changed), d.Keeper()); !errors.Is(err, ErrBadSignature) {
			t.Errorf("got %v", err)
		}
	}
	if live := NewLive(must.Get(Open(d.Short(), d.Keeper())), nil); live.Offer(d.Bytes()) != nil || !live.Get().IsWhole() {
		t.Error("the whole did not replace the short form")
	}
}

func TestOneEditionWithOtherSignersIsNoRival(t *testing.T) {
	_, shared, _ := threeEditions()
	begun := approved(must.Get(proposed(shared, "a", "b", "c")), "a")
	if _, err := approved(begun, "a").Edition(); err == nil {
		t.Error("one keeper counted twice")
	}
	one, other := must.Get(approved(begun, "b").Edition()), must.Get(approved(begun, "c").Edition())
	if err := NewLive(one, nil).Offer(other.Bytes()); !errors.Is(err, ErrNotNewer) || errors.Is(err, ErrRival) || !bytes.Equal(one.Content(), other.Content()) {
		t.Errorf("got %v", err)
	}
}

func TestAProposerCannotHideAChange(t *testing.T) {
	_, shared, _ := threeEditions()
	honest := must.Get(proposed(shared, "a", "b", "c"))
	reopened := func(edit func(*Spec)) *Proposal {
		spec, p := must.Get(ParseSource("source", []byte(honest.file.Source))), *honest
		edit(&spec)
		p.file.Source = string(must.Get(spec.Source()))
		return must.Get(OpenProposal(must.Get(p.Bytes()), shared.Keeper()))
	}
	chosen := must.Get(Sign(specOf(5, 3), privateOf("z"))).spec.Placement
	if reopened(func(s *Spec) { s.Placement, s.Handovers = chosen, []string{"a b c"} }).Code() != honest.Code() {
		t.Error("the proposer chose places or hand-overs")
	}
	moved := reopened(func(s *Spec) { s.Nodes[0].Addr = "elsewhere:1" })
	if listed := ChangesInFull(shared, moved.Next()); moved.Code() == honest.Code() || !slices.Contains(listed, "  + addr = 'elsewhere:1'") || len(listed) != 3 {
		t.Errorf("the review lists:\n%s", strings.Join(listed, "\n"))
	}
}

func FuzzOpenProposal(f *testing.F) {
	_, shared, _ := threeEditions()
	f.Add(must.Get(approved(must.Get(proposed(shared, "b", "c", "d")), "b").Bytes()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := OpenProposal(data, nil); err == nil && p.Approve(privateOf("b")) == nil {
			if d, err := p.Edition(); err == nil && NewLive(shared, nil).Offer(d.Bytes()) == nil {
				t.Error("one keeper was enough")
			}
		}
	})
}

func FuzzJointSignature(f *testing.F) {
	_, shared, _ := threeEditions()
	f.Add(make([]byte, 2*shareSize))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, signature := range [][]byte{data, append(shared.Keepers().roster(), data...)} {
			if checkSignature(shared.Keeper(), nil, signature) == nil {
				t.Error("it verifies")
			}
		}
	})
}
