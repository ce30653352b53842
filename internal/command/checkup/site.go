package checkup

import (
	"context"
	"fmt"
	"slices"

	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// fewestDraws finds the relays behind a URL that the directory does not say they share.
	fewestDraws = 6
	// Among other clients' requests, a balancer's turns are random. So many draws for each relay miss one once in a million times.
	drawsPerRelay = 14
	// mostRelays ends the search at a URL that keeps giving new names.
	mostRelays = 100
)

// NewConnection is the header after which a balancer of connections draws again.
var NewConnection = []string{"Connection", "close"}

// Draws is how often to ask a URL until a given one of its relays must have answered.
func Draws(relays int) int { return drawsPerRelay * relays }

// A sighting is a node's answer to a plain request, and how one arrived there that claimed to be another client's.
type sighting struct {
	api.Check
	claiming visitor.Arrival
}

func indexOf(nodes []sighting, name string) int {
	return slices.IndexFunc(nodes, func(s sighting) bool { return s.Status.Name == name })
}

// meet asks the URL so many times, and adds the nodes that are new.
func (c *checkup) meet(ctx context.Context, nodes []sighting, draws int) ([]sighting, error) {
	for range draws {
		var plain api.Check
		if err := c.getJSON(ctx, c.url, api.CheckPath, &plain, NewConnection...); err != nil {
			return nodes, err
		}
		if indexOf(nodes, plain.Status.Name) >= 0 {
			continue
		}
		claiming, err := c.claimAt(ctx, plain.Status.Name)
		if err != nil {
			return nodes, err
		}
		nodes = append(nodes, sighting{plain, claiming})
	}
	return nodes, nil
}

// claimAt poses as another client until the given node answers, since each has its own trusted_proxies.
func (c *checkup) claimAt(ctx context.Context, name string) (visitor.Arrival, error) {
	header := append([]string{"X-Forwarded-For", visitor.Probe.String()}, NewConnection...)
	var others []string
	for drawn := 0; drawn < Draws(len(others)+1) && len(others) < mostRelays; drawn++ {
		var claiming api.Check
		if err := c.getJSON(ctx, c.url, api.CheckPath, &claiming, header...); err != nil || claiming.Status.Name == name {
			return claiming.Arrival, err
		}
		if !slices.Contains(others, claiming.Status.Name) {
			others = append(others, claiming.Status.Name)
		}
	}
	return visitor.Arrival{}, fmt.Errorf("%s has answered at %s once, and then no more", name, c.url)
}

// meetSite finds the other relays behind the URL. They must be those that share it in the directory.
func (c *checkup) meetSite(ctx context.Context, d *directory.Directory, nodes []sighting) []sighting {
	first := nodes[0].Status.Name
	var listed []directory.Node
	if self, _ := d.Node(first); directory.SiteURL(self.URL) == directory.SiteURL(c.url) { // Else this goes round the balancer.
		listed = d.SiteRelays(first)
	}
	isUnmet := func(n directory.Node) bool { return !n.Leaving && indexOf(nodes, n.Name) < 0 }
	nodes, err := c.meet(ctx, nodes, fewestDraws)
	for left := Draws(len(listed)); left > 0 && err == nil && slices.ContainsFunc(listed, isUnmet); left-- {
		nodes, err = c.meet(ctx, nodes, 1)
	}
	if err != nil {
		c.say(Fail, "site", "the URL does not always answer: %v", err)
		return nodes
	}
	slices.SortFunc(nodes, func(a, b sighting) int { return api.CompareNames(a.Status.Name, b.Status.Name) })
	before := len(c.findings)
	for _, relay := range listed {
		if isUnmet(relay) {
			c.say(Fail, "site", "%s has this URL, and never answers at it: it is down, or the balancer does not take the relays in turn", relay.Name)
		}
	}
	for _, node := range nodes {
		if name := node.Status.Name; d.Site(name) != d.Site(first) {
			c.say(Fail, "site", "%s and %s both answer here, but do not share a url in the directory, so clients lose their tickets", first, name)
		}
	}
	if len(nodes) > 1 && len(c.findings) == before {
		c.say(OK, "site", "%d relays answer here, as the directory says", len(nodes))
	}
	return nodes
}
