package directory

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
)

func withRelay(spec Spec, name string) Spec {
	key, _ := keyOf(name)
	spec.Nodes = append(spec.Nodes, Node{Name: name, Role: Relay, Key: key, Addr: name + ":1"})
	spec.Serial++
	return spec
}

func without(nodes []Node, name string) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Name == name })
}

func TestAnApplicantCannotChooseItsPlaceByItsName(t *testing.T) {
	d := mustSign(t, specOf(40, 0))
	var ground, reused int
	for i, former := range names(d.Relays())[:20] {
		name := fmt.Sprint("applicant-", i)
		if mustSign(t, withRelay(d.Spec(), name)).After(name, Relay)[0].Name == d.After(name, Relay)[0].Name {
			ground++
		}
		left := d.Spec()
		left.Serial, left.Nodes = 2, without(left.Nodes, former)
		if mustSign(t, withRelay(mustSign(t, left).Spec(), former)).After(former, Relay)[0].Name == d.After(former, Relay)[0].Name {
			reused++
		}
	}
	if ground > 4 || reused > 4 || len(d.PlacedByName()) > 0 {
		t.Errorf("of 20 applicants, %d foresaw the place of a new name, and %d that of a used one", ground, reused)
	}
}

func TestAnApplicantsEntryCannotBringAPlace(t *testing.T) {
	source := string(must.Get(specOf(3, 0).Source()))
	for _, extra := range []string{"[places]\nrelay-1 = '0000000000000000'\n", "[shards]\n", "[[former_node]]\nname = 'a'\n"} {
		if _, err := ParseSource("source", []byte(source+extra)); err == nil || !strings.Contains(err.Error(), "only sign writes") {
			t.Errorf("%q gives %v", extra, err)
		}
	}
	if spec := must.Get(ParseSource("source", []byte(source+lastNodePrefix+"relay relay-1 key\n"))); !spec.Placement.isZero() {
		t.Error("a note in an entry has placed it")
	}
}

// The file was signed by d59e502, and the order is what its "directory show" printed.
func TestAnEditionWithoutPlacesKeepsItsRingAndComments(t *testing.T) {
	keeper := must.Get(ParseKey(strings.TrimSpace(string(must.Get(os.ReadFile("testdata/unplaced.keeper"))))))
	old := must.Get(Open(must.Get(os.ReadFile("testdata/unplaced.directory")), keeper))
	const ring = "[relay-7 relay-6 relay-3 relay-1 relay-5 relay-4 relay-8 relay-2] [auditor-1 auditor-3 auditor-2]"
	if got := fmt.Sprint(names(old.Relays()), names(old.Auditors())); got != ring || old.signedAt.Year() != 2027 {
		t.Fatalf("got %s, signed at %v", got, old.signedAt)
	}
	handed := old.Spec()
	handed.Handovers = []string{"a hand-over"}
	for how, spec := range map[string]Spec{
		"the same keeper": old.Spec(),
		"a copy":          must.Get(ParseSource("source", old.Bytes())),
		"a hand-over":     must.Get(ParseSource("source", append(old.StepNotes(handed), must.Get(old.Spec().Source())...))),
	} {
		for i := range spec.Nodes {
			spec.Nodes[i].Zone = fmt.Sprint(i % 3)
		}
		next := must.Get(SignAt(withRelay(spec, "joiner"), keeperKey, time.Unix(2e9, 0)))
		for _, node := range spec.Nodes {
			for _, role := range []Role{Relay, Auditor} {
				if got := names(without(next.After(node.Name, role), "joiner")); !slices.Equal(got, names(old.After(node.Name, role))) {
					t.Errorf("by %s, after %s: %v", how, node.Name, got)
				}
			}
		}
		if err := CheckStep(old, next); err != nil || len(next.PlacedByName()) != 8 || len(next.Known().All()) != 2 || !old.quorumIsDefault {
			t.Errorf("by %s: %v; placed by name: %v; former keys: %v", how, err, next.PlacedByName(), next.spec.Former)
		}
		for shard, was := range old.Shards(Relay) {
			now := next.Shards(Relay)[shard]
			for _, name := range slices.Concat(was.Present, was.Previous) {
				if !slices.Contains(slices.Concat(now.Present, now.Previous), name) {
					t.Fatalf("by %s, shard %d has forgotten %s", how, shard, name)
				}
			}
		}
		if bytes.Contains(next.Bytes(), []byte("\n#")) {
			t.Errorf("by %s, there is a comment in:\n%s", how, next.Bytes())
		}
	}
}

func TestAStepMovesAtMostTwoRelays(t *testing.T) {
	redrawn := specOf(8, 0)
	redrawn.Serial = 2
	if CheckStep(mustSign(t, specOf(8, 0)), mustSign(t, redrawn)) == nil {
		t.Error("every relay has a new place")
	}
}

func TestTheShortFormIsAnEditionThatGivesWayToTheWhole(t *testing.T) {
	whole := mustSign(t, specOf(400, 80))
	short := must.Get(Open(whole.Short(), keeperPublic))
	t.Logf("%d bytes whole, %d short", len(whole.Bytes()), len(short.Bytes()))
	if bytes.Contains(short.Bytes(), []byte("shards")) || short.Spec().Placement.IsWhole() || !reflect.DeepEqual(short.Relays(), whole.Relays()) {
		t.Error("the short form has shards, or another ring")
	}
	live := NewLive(short, nil)
	if err := live.Offer(whole.Bytes()); err != nil || len(live.Get().Shards(Auditor)[255].Present) != 3 || len(live.Get().Shards(Relay)[0].Present) != 5 {
		t.Errorf("the whole is not taken: %v", err)
	}
	if err := live.Settle(short.Bytes()); !errors.Is(err, ErrNotNewer) || errors.Is(err, ErrRival) {
		t.Errorf("the short form after the whole gives %v", err)
	}
}

func TestABadPlacementIsUnreadable(t *testing.T) {
	_, body, _ := bytes.Cut(mustSign(t, specOf(3, 1)).Bytes(), []byte("\n"))
	for _, c := range []struct{ old, bad, cause string }{
		{"\nrelay-1 = ", "\nrelay-9 = ", "relay-1 has no place"},
		{"\nrelay-1 = '", "\nrelay-1 = '0", "16 hexadecimal"},
		{"shards = [0,", "shards = [256,", "does not exist"},
		{"shards = [0,", "shards = [1,", "two sets"},
		{"shards = [0,", "shards = [", "too few auditors"},
		{"['auditor-3'", "['relay-1'", "not one of the auditors"},
		{"['auditor-3'", "['auditor-3', 'auditor-3'", "twice"},
	} {
		bad := bytes.Replace(body, []byte(c.old), []byte(c.bad), 1)
		_, err := Open(append(signatureLine(ed25519.Sign(keeperKey, signedMessage(bad))), bad...), keeperPublic)
		if err == nil || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("%q gives %v", c.bad, err)
		}
	}
}

// Released stores keep a head at the nodes from its spot's arc on, and with under three auditors at the first relays too.
func TestTheTableOfAnEditionWithoutPlacesNamesEveryReleasedHolder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, size := range []struct{ relays, auditors, safes, spares int }{{3, 0, 3, 3}, {5, 1, 3, 2}, {8, 2, 4, 2}, {60, 12, 5, 0}, {1000, 80, 5, 0}} {
		d := must.Get(build(specOf(size.relays, size.auditors).withDefaults(keeperPublic), nil))
		for range 20000 {
			spot := random.Uint64()
			want := slices.Clone(d.Relays()[:size.spares])
			for role, copies := range map[Role]int{Auditor: 3, Relay: size.safes} {
				ring := d.rings[role].all()
				arc, _ := bits.Mul64(spot, uint64(len(ring)))
				for i := range min(copies, len(ring)) {
					want = append(want, ring[(int(arc)+i)%len(ring)])
				}
			}
			for _, node := range want {
				if holders := d.Shards(node.Role)[spot>>56]; !slices.Contains(holders.Present, node.Name) && !slices.Contains(holders.Previous, node.Name) {
					t.Fatalf("in %+v, spot %x is at %s, and the table has %v", size, spot, node.Name, holders)
				}
			}
		}
	}
}

func TestANodeWithTheWholeTakesNoShortForm(t *testing.T) {
	first := mustSign(t, specOf(3, 1))
	live, second := NewLive(first, nil), mustSign(t, withRelay(first.Spec(), "joiner"))
	if err := live.Offer(second.Short()); !errors.Is(err, ErrShort) || live.Get() != first || live.IsSplit() {
		t.Errorf("got %v, and edition %d", err, live.Get().Serial())
	}
}
