package directory

import (
	"net/url"
	"slices"
	"strings"
)

// A site is the relays that share a URL. One proxy speaks for all their clients, so they count as one.
// Each takes hand-ins and owns its parcels, but only the first that is listed holds anything for other relays.

// sites has the relays of each site, under each of their names, with those that leave last. A relay that is alone has no entry.
type sites map[string][]Node

// SiteURL gives all spellings of a URL one form.
func SiteURL(text string) string {
	u, err := url.Parse(text)
	if err != nil || text == "" {
		return text
	}
	usualPort := map[string]string{"http": ":80", "https": ":443"}[u.Scheme]
	return u.Scheme + "://" + strings.TrimSuffix(strings.ToLower(u.Host), usualPort) + strings.TrimRight(u.EscapedPath(), "/")
}

func (s Spec) sites() sites {
	byURL := map[string][]Node{}
	for _, leaving := range []bool{false, true} {
		for _, node := range s.Nodes {
			if node.Role == Relay && node.URL != "" && node.Leaving == leaving {
				key := SiteURL(node.URL)
				byURL[key] = append(byURL[key], node)
			}
		}
	}
	all := sites{}
	for _, relays := range byURL {
		if len(relays) == 1 {
			continue
		}
		for _, relay := range relays {
			all[relay.Name] = relays
		}
	}
	return all
}

func (s sites) of(name string) string {
	if relays := s[name]; relays != nil {
		return relays[0].Name
	}
	return name
}

// holding lists the nodes of a role that hold for others. A head needs three disks, so with fewer sites every relay does.
func (s Spec) holding(role Role) []Node {
	sites, all := s.sites(), s.withRole(role)
	firsts := slices.DeleteFunc(slices.Clone(all), func(n Node) bool { return sites.of(n.Name) != n.Name })
	if len(firsts) < MinRelays {
		return all
	}
	return firsts
}

// Site names a relay's site, by its first relay. One with no URL, or a URL of its own, is a site by itself.
func (d *Directory) Site(relay string) string { return d.sites.of(relay) }

// SiteRelays lists all relays of a relay's site, or is nil if it is alone there. Do not modify the result.
func (d *Directory) SiteRelays(relay string) []Node { return d.sites[relay] }

// CountSites counts the sites that stay, and those whose relays are all leaving.
func (d *Directory) CountSites() (staying, leaving int) { return d.stayingSites, d.leavingSites }

func (d *Directory) countSites() {
	for _, node := range d.spec.Nodes {
		switch {
		case node.Role != Relay || d.Site(node.Name) != node.Name:
		case node.Leaving:
			d.leavingSites++
		default:
			d.stayingSites++
		}
	}
}

// Holding lists, in ring order, the relays that hold copies and key shares for others: the first of
// each site. All sizes follow from their number. Do not modify the result.
func (d *Directory) Holding() []Node { return d.holding.all() }

// passedBy names the relay of an owner's own site that would else hold for it, or is empty. A leaver's disk is no copy, so it passes none by.
func (d *Directory) passedBy(owner string) string {
	if site := d.Site(owner); site != owner && d.stayingSites >= MinRelays && !d.IsLeaving(owner) {
		return site
	}
	return ""
}

// After lists the nodes of a role that may hold for name, in ring order from its place: one relay of each
// other site. A removed node keeps its place, and every other name has one too. Do not modify the result.
func (d *Directory) After(name string, role Role) []Node {
	if role != Relay {
		return d.Others(name, role)
	}
	ring := d.holding.after(d.spec.Placement.seatOf(name))
	if own := d.passedBy(name); own != "" {
		return slices.DeleteFunc(slices.Clone(ring), func(n Node) bool { return n.Name == own })
	}
	return ring
}

// Before lists the relays for which [Directory.After] has a relay's place among its first n. Do not modify the result.
func (d *Directory) Before(relay string, n int) (owners []Node) {
	others := d.Others(relay, Relay)
	if len(d.Holding()) == len(d.Relays()) {
		return others[max(0, len(others)-n):]
	}
	var between []string
	for i := len(others) - 1; i >= 0 && len(between) <= n; i-- {
		owner, rank := others[i], len(between)
		own := d.passedBy(owner.Name)
		if slices.Contains(between, own) {
			rank--
		}
		if rank < n && own != relay {
			owners = append(owners, owner)
		}
		if own == "" {
			between = append(between, owner.Name)
		}
	}
	slices.Reverse(owners)
	return owners
}
