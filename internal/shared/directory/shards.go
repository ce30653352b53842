package directory

import (
	"fmt"
	"slices"

	"keelstone.example/treepollen/internal/shared/placement"
)

// shardsHeading begins the last part of an edition, which only nodes need.
const shardsHeading = "\n[shards]\n"

type shardsPart struct {
	// ShortSignature makes all that comes before this part an edition by itself.
	ShortSignature string      `toml:"short_signature"`
	Follows        []ancestor  `toml:"follows,omitempty"`
	Auditors       []holderSet `toml:"auditors,omitempty"`
	Relays         []holderSet `toml:"relays,omitempty"`
}

type holderSet struct {
	Shards   []int    `toml:"shards"`
	Present  []string `toml:"present"`
	Previous []string `toml:"previous,omitempty"`
}

// IsWhole is false for a short form. A running relay or auditor always has a whole edition.
func (d *Directory) IsWhole() bool { return d.spec.Placement.IsWhole() }

// copies is how many of so many nodes of a role should hold a shard.
func copies(role Role, nodes int) int {
	if role == Auditor {
		return maxRemoved + 1
	}
	return maxRemoved + 1 + sizingFor(nodes).F
}

// Shards says which nodes of a role hold each shard. It is nil only for a short form. Do not modify the result.
func (d *Directory) Shards(role Role) *placement.Table { return d.spec.Placement.shards[role] }

func (p Placement) shardsPart() *shardsPart {
	if p.shards == nil {
		return nil
	}
	return &shardsPart{Follows: p.follows, Auditors: setsOf(p.shards[Auditor]), Relays: setsOf(p.shards[Relay])}
}

func setsOf(table *placement.Table) (sets []holderSet) {
	for shard, holders := range table {
		at := slices.IndexFunc(sets, func(s holderSet) bool {
			return slices.Equal(s.Present, holders.Present) && slices.Equal(s.Previous, holders.Previous)
		})
		if at >= 0 {
			sets[at].Shards = append(sets[at].Shards, shard)
		} else if len(holders.Present) > 0 {
			sets = append(sets, holderSet{[]int{shard}, holders.Present, holders.Previous})
		}
	}
	return sets
}

func (part *shardsPart) tables() (tables map[Role]*placement.Table, err error) {
	if part == nil {
		return tables, nil
	}
	tables = map[Role]*placement.Table{Auditor: {}, Relay: {}}
	for role, sets := range map[Role][]holderSet{Auditor: part.Auditors, Relay: part.Relays} {
		for _, set := range sets {
			if err := set.enter(tables[role]); err != nil {
				return nil, fieldError("shards", 0, "", "%ss: %w", role, err)
			}
		}
	}
	return tables, nil
}

func (s holderSet) enter(table *placement.Table) error {
	names := slices.Concat(s.Present, s.Previous)
	if slices.Sort(names); len(s.Present) == 0 || len(slices.Compact(names)) != len(names) {
		return fmt.Errorf("the set %q is empty, or names a holder twice", s.Present)
	}
	for _, shard := range s.Shards {
		if shard < 0 || shard >= len(table) || table[shard].Present != nil {
			return fmt.Errorf("shard %d does not exist, or is in two sets", shard)
		}
		table[shard] = placement.Holders{Present: s.Present, Previous: s.Previous}
	}
	return nil
}

func (d *Directory) checkHolders(role Role, holders placement.Holders) error {
	if len(holders.Present) < min(maxRemoved+1, len(d.rings[role].seats)) {
		return fmt.Errorf("too few %ss hold it", role)
	}
	for _, name := range slices.Concat(holders.Present, holders.Previous) {
		if node, _ := d.Node(name); node.Role != role {
			return fmt.Errorf("%q is not one of the %ss", name, role)
		}
	}
	return nil
}
