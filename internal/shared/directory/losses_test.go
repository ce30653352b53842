package directory

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func inThreeZones(relays, auditors int) Spec {
	spec := specOf(relays, auditors)
	for i := range spec.Nodes {
		spec.Nodes[i].Zone = fmt.Sprint("zone-", i%3)
	}
	return spec
}

// edited signs the edition after d, with the entries of some nodes changed. One that loses its name is removed.
func edited(t *testing.T, d *Directory, nodes []Node, edit func(*Node)) *Directory {
	spec := d.Spec()
	for i, node := range spec.Nodes {
		if slices.Contains(names(nodes), node.Name) {
			edit(&spec.Nodes[i])
		}
	}
	spec.Serial++
	spec.Nodes = without(spec.Nodes, "")
	return mustSign(t, spec)
}

func remove(n *Node) { n.Name = "" }

func TestAnyOfThreeZonesMayBeLostOrRemoved(t *testing.T) {
	for _, size := range [][2]int{{6, 6}, {7, 6}, {9, 6}, {40, 9}, {60, 12}, {400, 80}, {1000, 80}} {
		d := mustSign(t, inThreeZones(size[0], size[1]))
		var want []string
		if size[0] == 7 { // Four relays are left, and each needs four others.
			want = []string{"zone zone-0 (relays: 3, auditors: 2): no new head is acknowledged"}
		}
		if losses := d.Losses(); !slices.Equal(losses[:len(losses)-1], want) {
			t.Errorf("%v would not survive %q", size, losses)
		}
		for zones, safe := range map[string]bool{"zone-1": true, "zone-1 zone-2": false} {
			gone := nameSet{}
			for _, node := range d.spec.Nodes {
				gone[node.Name] = strings.Contains(zones, node.Zone)
			}
			if l, lost := d.lossWithout(gone); lost == safe {
				t.Errorf("%v without %s loses %+v", size, zones, l)
			}
		}
	}
}

func TestARefusalNamesWhatWouldBeLost(t *testing.T) {
	d := mustSign(t, inThreeZones(60, 12))
	relays, auditors := d.Relays(), d.Auditors()
	pledged := slices.Concat(d.After(auditors[0].Name, Auditor)[:2], d.After(auditors[0].Name, Auditor)[3:4], d.After(auditors[0].Name, Relay)[:3])
	for cause, nodes := range map[string][]Node{
		"the pending heads of " + relays[0].Name: relays[:4],
		"the auditors' copies of shard":          auditors[:3],
		"the last pledge of ":                    pledged,
	} {
		if err := CheckStep(d, edited(t, d, nodes, remove)); err == nil || !strings.Contains(err.Error(), cause) || !strings.Contains(err.Error(), nodes[1].Name) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
	apart := []Node{relays[0], relays[10], relays[20], relays[30], relays[40], auditors[0], auditors[4], auditors[8]}
	if err := CheckStep(d, edited(t, d, apart, remove)); err != nil {
		t.Error(err)
	}
}

func TestNewKeysNeedTheirOverlap(t *testing.T) {
	d := mustSign(t, inThreeZones(60, 12))
	if CheckStep(d, edited(t, d, d.spec.Nodes, func(n *Node) { n.Key, _ = keyOf("new " + n.Name) })) == nil {
		t.Error("every key was replaced at one stroke")
	}
	both := edited(t, d, d.spec.Nodes, func(n *Node) {
		n.OldKey = n.Key
		n.Key, _ = keyOf("new " + n.Name)
	})
	if first, second := CheckStep(d, both), CheckStep(both, edited(t, both, d.spec.Nodes, func(n *Node) { n.OldKey = nil })); first != nil || second != nil {
		t.Errorf("the overlap begins with %v, and ends with %v", first, second)
	}
	spec := d.Spec()
	spec.Nodes[1].OldKey = spec.Nodes[0].Key
	if _, err := Sign(spec, keeperKey); err == nil {
		t.Error("a node's old key is another's key")
	}
}

func TestALeavingNodeHoldsNothingAndIsStillAPeer(t *testing.T) {
	d := mustSign(t, inThreeZones(60, 12))
	third, leave := d.Relays()[:20], func(n *Node) { n.Leaving = true }
	next := edited(t, d, third, leave)
	if first, second := CheckStep(d, next), CheckStep(next, edited(t, next, third, remove)); first != nil || second != nil {
		t.Errorf("leaving gives %v, and the removal %v", first, second)
	}
	if _, listed := next.Node(third[0].Name); !listed || len(next.Relays()) != 40 || next.After(third[0].Name, Relay)[0].Name != d.Relays()[20].Name {
		t.Errorf("listed: %v; the ring is %v", listed, names(next.Relays()))
	}
	for shard, was := range d.Shards(Relay) {
		for _, name := range was.Present {
			if now := next.Shards(Relay)[shard]; slices.Contains(names(third), name) && !slices.Contains(now.Previous, name) {
				t.Fatalf("shard %d went from %v to %v", shard, was, now)
			}
		}
	}
	if few := mustSign(t, specOf(9, 1)); CheckStep(few, edited(t, few, few.Relays()[:3], leave)) == nil {
		t.Error("all relays leave that keep a sole auditor's hashes")
	}
}

func TestAuditorsLeadAboutEquallyManyShards(t *testing.T) {
	for _, auditors := range []int{3, 4, 12, 80} {
		led := map[string]int{}
		for _, holders := range mustSign(t, inThreeZones(3, auditors)).Shards(Auditor) {
			if led[holders.Present[0]]++; led[holders.Present[0]] > 256/auditors+2 {
				t.Fatalf("%d auditors lead %v", auditors, led)
			}
		}
	}
}

func TestThreeEqualZonesWorkWithoutAnyOne(t *testing.T) {
	for relays := 6; relays <= 45; relays += 3 {
		for auditors := 3; auditors <= 15; auditors += 3 {
			d := mustSign(t, inThreeZones(relays, auditors))
			if losses := d.Losses(); len(losses) != 1 {
				t.Errorf("%d relays and %d auditors would not survive %q", relays, auditors, losses)
			}
		}
	}
}

func TestSpreadHoldersBearAsManyCrashesUpToTwo(t *testing.T) {
	spare := func(holders []string) int { return min(len(holders)-PledgeQuorum(len(holders)), maxRemoved) }
	for relays := MinRelays; relays <= 12; relays++ {
		for auditors := 1; auditors <= 7; auditors++ {
			plain, zoned := mustSign(t, specOf(relays, auditors)), mustSign(t, inThreeZones(relays, auditors))
			for _, name := range names(plain.Auditors()) {
				if !slices.Equal(plain.PledgeHolders(name), plain.NearestHolders(name)) || spare(zoned.PledgeHolders(name)) < spare(zoned.NearestHolders(name)) {
					t.Errorf("%d relays and %d auditors: %s has %v, and in zones %v", relays, auditors, name, plain.PledgeHolders(name), zoned.PledgeHolders(name))
				}
			}
		}
	}
}
