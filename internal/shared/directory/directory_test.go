package directory

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
)

func keyOf(name string) (ed25519.PublicKey, ed25519.PrivateKey) {
	seed := sha256.Sum256([]byte(name))
	key := ed25519.NewKeyFromSeed(seed[:])
	return key.Public().(ed25519.PublicKey), key
}

var keeperPublic, keeperKey = keyOf("keeper")

func specOf(relays, auditors int) Spec {
	spec := Spec{Logs: []head.LogConfig{headtest.NewSigner("log.example/a").Config()}}
	for i := range relays + auditors {
		role := Relay
		if i >= relays {
			role = Auditor
		}
		name := fmt.Sprintf("%s-%d", role, i)
		key, _ := keyOf(name)
		spec.Nodes = append(spec.Nodes, Node{Name: name, Role: role, Key: key, Addr: name + ".example:7001", URL: "https://" + name + ".example"})
	}
	return spec
}

func mustSign(t testing.TB, spec Spec) *Directory {
	t.Helper()
	d, err := Sign(spec, keeperKey)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func names(nodes []Node) []string {
	var list []string
	for _, node := range nodes {
		list = append(list, node.Name)
	}
	return list
}

func TestAfterIsALapFromEachPlace(t *testing.T) {
	d := mustSign(t, specOf(9, 3))
	ring := names(d.Relays())
	for i, name := range ring {
		if got, want := names(d.After(name, Relay)), slices.Concat(ring[i+1:], ring[:i]); !slices.Equal(got, want) {
			t.Errorf("after %s: %v, want %v", name, got, want)
		}
		if got := d.After(name, Auditor); len(got) != 3 {
			t.Errorf("after %s: %d auditors", name, len(got))
		}
	}
	if got := mustSign(t, specOf(3, 0)).After("relay-0", Auditor); len(got) != 0 {
		t.Errorf("auditors out of nowhere: %v", got)
	}
}

func TestRemovingANodeMovesNoOther(t *testing.T) {
	full := mustSign(t, specOf(20, 0))
	for _, gone := range names(full.Relays()) {
		spec := specOf(20, 0)
		spec.Serial, spec.Placement = 2, full.Spec().Placement
		spec.Nodes = slices.DeleteFunc(spec.Nodes, func(n Node) bool { return n.Name == gone })
		slices.Reverse(spec.Nodes)
		smaller := mustSign(t, spec)
		for _, name := range names(full.Relays()) {
			want := slices.DeleteFunc(names(full.After(name, Relay)), func(n string) bool { return n == gone })
			if got := names(smaller.After(name, Relay)); !slices.Equal(got, want) {
				t.Fatalf("without %s, after %s: %v, want %v", gone, name, got, want)
			}
		}
	}
}

func TestAPredictableRingFollowsTheSaltAlone(t *testing.T) {
	spec := specOf(20, 0)
	spec.Salt, spec.Predictable = "pepper", true
	hash := func(name string) string {
		sum := sha256.Sum256([]byte("treepollen ring 1\npepper\n" + name))
		return string(sum[:])
	}
	want := names(spec.Nodes)
	slices.SortFunc(want, func(a, b string) int { return strings.Compare(hash(a), hash(b)) })
	if got := names(mustSign(t, spec).Relays()); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestSizingAndQuorum(t *testing.T) {
	for relays, want := range map[int]Sizing{
		3: {0}, 6: {0}, 7: {1}, 39: {1}, 40: {2},
	} {
		if got := mustSign(t, specOf(relays, 1)).Sizing(); got != want {
			t.Errorf("%d relays: %+v, want %+v", relays, got, want)
		}
	}
	for auditors, want := range []int{0, 1, 2, 2, 3, 3, 3} {
		if got := mustSign(t, specOf(3, auditors)).Quorum(); got != want {
			t.Errorf("%d auditors: quorum %d, want %d", auditors, got, want)
		}
	}
}

func TestChangesAndRiskySteps(t *testing.T) {
	old, spec := mustSign(t, specOf(8, 0)), specOf(9, 0)
	spec.Nodes = spec.Nodes[1:]
	spec.Nodes[0].Key, _ = keyOf("another")
	next := mustSign(t, spec)
	want := []string{"changed relay relay-1", "added relay relay-8", "removed relay relay-0"}
	if got := Changes(old, next); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	if err := CheckStep(old, next); err != nil {
		t.Errorf("two relays may go: %v", err)
	}
	spec.Nodes[1].Role = Auditor
	if CheckStep(old, mustSign(t, spec)) == nil {
		t.Error("three relays went at once")
	}
	salted := specOf(8, 0)
	salted.Salt = "new"
	if CheckStep(old, mustSign(t, salted)) == nil {
		t.Error("the ring was reordered")
	}
}

func BenchmarkOpen(b *testing.B) {
	for _, nodes := range []int{480, 1000} {
		signed := mustSign(b, specOf(nodes-80, 80)).Bytes()
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := Open(signed, keeperPublic); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(signed)), "file-bytes")
		})
	}
}

func BenchmarkAfter(b *testing.B) {
	d := mustSign(b, specOf(920, 80))
	b.ReportAllocs()
	for b.Loop() {
		d.After("relay-7", Relay)
	}
}
