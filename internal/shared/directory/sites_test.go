package directory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// behind gives the relays of a spec these URLs, in order.
func behind(urls ...string) Spec {
	spec := specOf(len(urls), 3)
	for i := range spec.Nodes {
		if spec.Nodes[i].Role == Relay {
			spec.Nodes[i].URL, urls = urls[0], urls[1:]
		}
	}
	return spec
}

func sitesOf(d *Directory, relays []string) (sites []string) {
	for _, name := range relays {
		node, _ := d.Node(name)
		sites = append(sites, node.URL)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

func TestNoSiteGetsTwoCopiesOrTwoShares(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		urls, sites := []string(nil), MinRelays+random.IntN(45)
		for site := range sites {
			for range 1 + random.IntN(2)*random.IntN(5) {
				urls = append(urls, fmt.Sprintf("https://site-%d.example", site))
			}
		}
		random.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
		d := mustSign(t, behind(urls...))
		for _, owner := range names(d.Relays()) {
			custodians, holders := d.CustodyHolders(owner)
			sizes := CustodyFor(sites)
			if len(custodians) != sizes.Custodians || len(holders) != sizes.Holders || len(sitesOf(d, append(holders, owner))) != len(holders)+1 {
				t.Fatalf("seed %d: of %d sites, %s has the custodians %v and the key holders %v", seed, sites, owner, custodians, holders)
			}
		}
		for _, holder := range names(d.Holding()) {
			n := 1 + random.IntN(sites)
			want := slices.DeleteFunc(names(d.Others(holder, Relay)), func(owner string) bool {
				return !slices.Contains(names(firstOf(d.After(owner, Relay), n)), holder)
			})
			if got := names(d.Before(holder, n)); !slices.Equal(got, want) {
				t.Fatalf("seed %d: %s is among the first %d of %v, and Before says %v", seed, holder, n, want, got)
			}
		}
		for shard, holders := range d.Shards(Relay) {
			if len(sitesOf(d, holders.Present)) != 3+sizingFor(sites).F {
				t.Fatalf("seed %d: of %d sites, shard %d is with %v", seed, sites, shard, holders.Present)
			}
		}
	}
}

func TestWhichRelaysAreOneSite(t *testing.T) {
	for _, c := range []struct {
		urls           []string
		sites, holding int
	}{
		{[]string{"", "", "", ""}, 4, 4},
		{[]string{"https://a.example", "https://A.example:443/", "https://a.example//", "", "https://b.example"}, 3, 3},
		{[]string{"https://a.example/x", "https://a.example/X", "http://a.example/x", "https://a.example:80/x"}, 4, 4},
		{[]string{"https://a.example", "https://a.example", "https://a.example"}, 1, 3},
		{[]string{"https://a.example", "https://a.example", "https://a.example", "https://b.example"}, 2, 4},
	} {
		d := mustSign(t, behind(c.urls...))
		if sites, _ := d.CountSites(); sites != c.sites || len(d.Holding()) != c.holding {
			t.Errorf("%q are %d sites, and %d relays hold", c.urls, sites, len(d.Holding()))
		}
		for _, relay := range names(d.Relays()) {
			if after := d.After(relay, Relay); len(after) != c.holding-1 {
				t.Errorf("%q: after %s come %v", c.urls, relay, names(after))
			}
		}
	}
}

func TestASiteGrowsWithoutMovingAnythingAndItsFirstRelayCanLeave(t *testing.T) {
	const url = "https://a.example"
	d := mustSign(t, behind(url, "", ""))
	first, grown := d.Spec().Nodes[slices.IndexFunc(d.Spec().Nodes, func(n Node) bool { return n.URL == url })].Name, withRelay(d.Spec(), "a")
	grown.Nodes[len(grown.Nodes)-1].URL = url
	next := mustSign(t, grown)
	if !slices.Equal(names(next.Holding()), names(d.Holding())) || fmt.Sprint(next.Shards(Relay)) != fmt.Sprint(d.Shards(Relay)) {
		t.Fatalf("a second relay at %s has changed who holds what", url)
	}
	last := edited(t, next, next.SiteRelays(first)[:1], func(n *Node) { n.Leaving = true })
	parcel, _ := last.CustodyQuorums(first)
	if custodians, _ := last.CustodyHolders(first); !parcel.IsMetBy(custodians) {
		t.Errorf("the leaver has only the custodians %v", custodians)
	}
	for shard, holders := range last.Shards(Relay) {
		if !slices.Contains(holders.Present, "a") || !slices.Equal(holders.Previous, []string{first}) {
			t.Fatalf("shard %d is with %+v", shard, holders)
		}
	}
}
