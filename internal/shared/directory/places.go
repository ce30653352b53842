package directory

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"keelstone.example/treepollen/internal/shared/placement"
)

// maxDeparted bounds the removed nodes whose places an edition remembers.
const maxDeparted = 128

// Placement is who holds what in one edition. Signing starts from the last edition's, and changes little.
type Placement struct {
	salt   string // under which the places were drawn
	places placement.Places
	shards map[Role]*placement.Table
	// departed has the latest first. A removed relay's custodians must still find each other.
	departed []seat
	byName   bool // the edition wrote nothing down
	// follows has the editions that led to this one, the latest first.
	follows []ancestor
}

func (p Placement) isZero() bool { return p.places == nil }

// IsWhole reports whether p has all that some edition placed. That of a short form lacks the shards.
func (p Placement) IsWhole() bool { return p.shards != nil }

func (p Placement) seatOf(name string) seat {
	if place, listed := p.places[name]; listed {
		return seat{place, name}
	}
	if at := slices.IndexFunc(p.departed, func(s seat) bool { return s.name == name }); at >= 0 {
		return p.departed[at]
	}
	return seat{placement.Lot(p.salt).Draw(name), name}
}

// PlacedByName lists the relays whose places follow from their names, which they may have chosen to that end.
func (d *Directory) PlacedByName() (names []string) {
	for _, s := range d.rings[Relay].seats {
		if s.place == placement.Lot(d.Salt()).Draw(s.name) {
			names = append(names, s.name)
		}
	}
	return names
}

// lot follows from the keeper's private key. It differs by edition, or a name that was listed once would bring a known place.
func (s Spec) lot(keeper ed25519.PrivateKey) placement.Lot {
	if s.Predictable {
		return placement.Lot(s.Salt)
	}
	secret := hmac.New(sha256.New, keeper.Seed())
	secret.Write(fmt.Appendf(nil, "treepollen lot\n%d\n%s", s.Serial, s.Salt))
	return placement.Lot(secret.Sum(nil))
}

// placed gives the placement that follows s.Placement for the nodes of s.
func (s Spec) placed(lot placement.Lot) Placement {
	last := s.Placement
	if last.salt != s.Salt {
		last.places = nil
	}
	next := Placement{salt: s.Salt, places: placement.Places{}, shards: map[Role]*placement.Table{}, follows: last.follows}
	for role, deal := range map[Role]placement.Deal{
		Auditor: {Ceiling: 2},
		// Some relays lie, about their zones too.
		Relay: {Ceiling: 1.25},
	} {
		var members []placement.Member
		for _, node := range s.withRole(role) {
			members = append(members, placement.Member{Name: node.Name, Zone: node.Zone, Operator: node.Operator})
		}
		ring, places := placement.Seat(members, last.places, lot)
		maps.Copy(next.places, places)
		holding := NamesOf(s.holding(role))
		for _, member := range ring {
			if slices.Contains(holding, member.Name) {
				deal.Ring = append(deal.Ring, member)
			} else {
				deal.Leaving = append(deal.Leaving, member.Name)
			}
		}
		for _, node := range s.Nodes {
			if node.Leaving && node.Role == role {
				next.places[node.Name], deal.Leaving = last.seatOf(node.Name).place, append(deal.Leaving, node.Name)
			}
		}
		deal.Last, deal.Seated = last.shards[role], last.places
		deal.Lot, deal.Serial, deal.Copies = lot+placement.Lot(role), s.Serial, copies(role, len(holding))
		next.shards[role] = deal.Table()
	}
	for _, name := range slices.Sorted(maps.Keys(last.places)) {
		next.departed = append(next.departed, last.seatOf(name))
	}
	next.departed = slices.DeleteFunc(append(next.departed, last.departed...), func(s seat) bool {
		_, listed := next.places[s.name]
		return listed
	})
	next.departed = next.departed[:min(len(next.departed), maxDeparted)]
	return next
}

type formerNode struct {
	Name  string `toml:"name"`
	Place string `toml:"place"`
}

func formatPlace(place placement.Place) string { return fmt.Sprintf("%016x", uint64(place)) }

func parsePlace(text string) (placement.Place, error) {
	place, err := strconv.ParseUint(text, 16, 64)
	if err != nil || formatPlace(placement.Place(place)) != text {
		return 0, fmt.Errorf("%q is not 16 hexadecimal digits", text)
	}
	return placement.Place(place), nil
}

func (doc *document) setPlacement(p Placement) {
	if p.isZero() || p.byName {
		return
	}
	doc.Placed, doc.Places, doc.Shards = true, make(map[string]string, len(p.places)), p.shardsPart()
	for name, place := range p.places {
		doc.Places[name] = formatPlace(place)
	}
	for _, s := range p.departed {
		doc.FormerNodes = append(doc.FormerNodes, formerNode{s.name, formatPlace(s.place)})
	}
}

func (doc *document) placement() (p Placement, err error) {
	if !doc.Placed {
		if doc.Places != nil || doc.FormerNodes != nil || doc.Shards != nil {
			return p, errors.New("only sign writes [places], [[former_node]] and [shards]: delete them, and see whose entry brought them")
		}
		return p, nil
	}
	p = Placement{salt: doc.Salt, places: make(placement.Places, len(doc.Places))}
	for name, text := range doc.Places {
		if p.places[name], err = parsePlace(text); err != nil {
			return p, fieldError("places", 0, name, "%w", err)
		}
	}
	for i, node := range doc.FormerNodes {
		place, err := parsePlace(node.Place)
		if err != nil {
			return p, fieldError("former_node", i, "place", "%w", err)
		}
		p.departed = append(p.departed, seat{place, node.Name})
	}
	if doc.Shards != nil {
		p.follows = doc.Shards.Follows
	}
	p.shards, err = doc.Shards.tables()
	return p, err
}

// checkPlacement holds for a signed edition. A source has the last edition's placement, and may have other nodes.
func (d *Directory) checkPlacement() error {
	for _, node := range d.spec.Nodes {
		if _, placed := d.spec.Placement.places[node.Name]; !placed {
			return fieldError("places", 0, "", "%s has no place", node.Name)
		}
	}
	for role, table := range d.spec.Placement.shards {
		for shard, holders := range table {
			if err := d.checkHolders(role, holders); err != nil {
				return fieldError("shards", 0, "", "shard %d: %w", shard, err)
			}
		}
	}
	return nil
}
