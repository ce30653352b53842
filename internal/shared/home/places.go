package home

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/placement"
	"keelstone.example/treepollen/internal/shared/replica"
	"keelstone.example/treepollen/internal/shared/source"
)

const (
	// Copies is how many honest disks have a head before it gets a receipt.
	Copies = 3
	// maxWalk bounds the relays that are tried for one shard.
	maxWalk = 16
)

// Spot orders the store. Its first byte is its shard.
type Spot uint64

// SpotOf is the place of a size. A range is one tile, so that only its homes ask the log for it.
func SpotOf(log head.LogID, size int64) Spot {
	var name [len(log) + 8]byte // This is called several times for each head, so it allocates nothing.
	binary.BigEndian.PutUint64(name[copy(name[:], log[:]):], uint64((size-1)/source.TileWidth))
	return Spot(hashOf(name[:]))
}

// SpotNamed is the place of anything else that one auditor should look after.
func SpotNamed(log head.LogID, name []byte) Spot { return Spot(hashOf(append(log[:], name...))) }

// Shard is the part of the store that has s.
func (s Spot) Shard() byte { return byte(s >> 56) }

func hashOf(data []byte) uint64 {
	sum := sha256.Sum256(data)
	return binary.BigEndian.Uint64(sum[:])
}

// walk gives a shard's holders of one role, and then those that would stand in for them.
func walk(d *directory.Directory, shard byte, role directory.Role) iter.Seq[string] {
	return func(yield func(string) bool) {
		holders := d.Shards(role)[shard].Present
		if len(holders) == 0 || slices.ContainsFunc(holders, func(name string) bool { return !yield(name) }) {
			return
		}
		others := d.After(holders[0], role)
		if role == directory.Relay {
			others = others[:min(len(others), maxWalk)]
		}
		for _, node := range others {
			if !slices.Contains(holders, node.Name) && !yield(node.Name) {
				return
			}
		}
	}
}

// Of names the first n auditors of a spot that up accepts.
func Of(d *directory.Directory, spot Spot, n int, up func(name string) bool) (names []string) {
	for name := range walk(d, spot.Shard(), directory.Auditor) {
		if up(name) {
			names = append(names, name)
		}
		if len(names) == n {
			break
		}
	}
	return names
}

// ShardsOf lists the shards of which name is a home, among the auditors that up accepts.
func ShardsOf(d *directory.Directory, name string, up func(name string) bool) (shards []byte) {
	for shard := range Spot(placement.Shards) {
		if slices.Contains(Of(d, shard<<56, Copies, up), name) {
			shards = append(shards, byte(shard))
		}
	}
	return shards
}

func anyone(string) bool { return true }

func namesOf(nodes []directory.Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

func only(names []string, keeps func(name string) bool) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !keeps(name) })
}

// layout is what the store needs of one edition.
type layout struct {
	*directory.Directory
	edition replica.Edition
	own     []byte // the shards that it gives this node
	// fellows has their other present and previous holders.
	fellows map[string]bool
	// roster changes with the auditors' shards, and duty with whatever may give a node other records.
	roster, duty uint64
	far          func() shardSet
	// labels has zones, operators or both, if there are enough of them to lose one.
	labels []func(directory.Node) string
}

func newLayout(d *directory.Directory, self string) *layout {
	l := &layout{Directory: d, fellows: map[string]bool{}, edition: replica.Edition{
		Serial: d.Serial(), Holders: new(placement.Table), Auditors: map[string]bool{}, Liars: d.Sizing().F, LeavingLiars: d.LeavingLiars(),
	}}
	l.far = sync.OnceValue(func() shardSet { return l.farShards(self) })
	auditors, relays := d.Shards(directory.Auditor), d.Shards(directory.Relay)
	for i := range l.edition.Holders {
		both := &l.edition.Holders[i]
		both.Present, both.Previous = slices.Concat(auditors[i].Present, relays[i].Present), slices.Concat(auditors[i].Previous, relays[i].Previous)
		for _, name := range slices.Concat(auditors[i].Present, auditors[i].Previous) {
			l.edition.Auditors[name] = true
		}
		if slices.Contains(both.Present, self) {
			l.own = append(l.own, byte(i))
			for _, name := range slices.Concat(both.Present, both.Previous) {
				l.fellows[name] = true
			}
		}
	}
	l.roster = hashOf(peer.Encode([]any{auditors, l.spares()})) | 1
	l.edition.ID = hashOf(peer.Encode([]any{l.roster, relays}))
	l.duty = hashOf(peer.Encode([]any{l.edition.ID, d.KnownKeys(), len(d.Logs().All())})) | 1
	nodes := slices.Concat(d.Auditors(), d.Relays())
	for _, labelOf := range []func(directory.Node) string{
		func(n directory.Node) string { return n.Zone }, func(n directory.Node) string { return n.Operator },
	} {
		distinct := map[string]bool{}
		for _, node := range nodes {
			distinct[labelOf(node)] = true
		}
		if delete(distinct, ""); len(distinct) >= 3 {
			l.labels = append(l.labels, labelOf)
		}
	}
	return l
}

func (k *Holder) layout() *layout {
	d, l := k.env.Directory.Get(), k.lastLayout.Load()
	if l == nil || l.Directory != d {
		l = newLayout(d, k.env.Self)
		k.lastLayout.Store(l)
	}
	return l
}

func (l *layout) isAuditor(name string) bool {
	node, _ := l.Node(name)
	return node.Role == directory.Auditor
}

// auditors also names those that are leaving, and may still have copies.
func (l *layout) auditors() []string { return slices.Sorted(slices.Values(namesOf(l.Authors()))) }

func (l *layout) withRole(role directory.Role, names []string) []string {
	return only(names, func(name string) bool { return l.isAuditor(name) == (role == directory.Auditor) })
}

// spares names the relays that keep hashes in place of missing auditors.
func (l *layout) spares() []string {
	return namesOf(l.Holding()[:min(l.relaysFor(len(l.Auditors())), len(l.Holding()))])
}

// relaysFor is how many relays make up the copies beside so many auditors. Some relays may lie.
func (l *layout) relaysFor(auditors int) int {
	if auditors >= Copies {
		return 0
	}
	return Copies - auditors + l.edition.Liars
}

// exposure finds a zone or operator whose loss would leave no honest one among some holders, though it
// would among those that were placed. It returns a test for the nodes outside it, or nil.
func (l *layout) exposure(holders, placed []string) (isOutside func(name string) bool) {
	for _, labelOf := range l.labels {
		for _, holder := range holders {
			node, _ := l.Node(holder)
			if lost := labelOf(node); lost != "" && !l.outlasts(holders, labelOf, lost) && l.outlasts(placed, labelOf, lost) {
				return func(name string) bool {
					node, _ := l.Node(name)
					return labelOf(node) != lost
				}
			}
		}
	}
	return nil
}

// outlasts reports whether some holders still have an honest one, once those with a label are lost.
func (l *layout) outlasts(holders []string, labelOf func(directory.Node) string, lost string) bool {
	left := 0
	for _, name := range holders {
		if node, _ := l.Node(name); labelOf(node) != lost {
			if left++; left > l.edition.Liars || l.isAuditor(name) {
				return true
			}
		}
	}
	return false
}

// more names the next usable nodes of a role, until with those of have there are count, and no exposure.
func (l *layout) more(shard byte, role directory.Role, have []string, count int, usable func(name string) bool) []string {
	all := l.withRole(role, have)
	had := len(all)
	for name := range walk(l.Directory, shard, role) {
		helps := anyone
		if len(all) >= count {
			if helps = l.exposure(all, l.Shards(role)[shard].Present); helps == nil {
				break
			}
		}
		if !slices.Contains(all, name) && helps(name) && usable(name) {
			all = append(all, name)
		}
	}
	return all[had:]
}

// standIns names the nodes that take the places of a shard's lost holders.
func (l *layout) standIns(shard byte, lost []string) (names []string) {
	isLeft := func(name string) bool { return !slices.Contains(lost, name) }
	for _, role := range []directory.Role{directory.Auditor, directory.Relay} {
		if placed := l.Shards(role)[shard].Present; len(lost) > 0 {
			names = append(names, l.more(shard, role, only(placed, isLeft), len(placed), isLeft)...)
		}
	}
	return names
}
