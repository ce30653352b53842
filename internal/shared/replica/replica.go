// Package replica keeps the same records at all holders of a shard.
//
// A record verifies itself, so it can come from anyone, and two values of one
// key merge, so their order does not matter. Holders compare digests,
// and each pulls what it lacks. A new disk, an old backup and a new duty are
// only large differences.
//
// Two rules decide the rest: when a holder is complete (complete.go), and when
// a node that is no holder lets a shard go (leave.go). No message removes a record.
//
// The package has no clock, network or goroutine. Its caller makes a [Pull] for
// each of the [Replica.Peers] now and then, carries the messages, and says when
// a peer is silent. Calls must not overlap.
package replica

import (
	"bytes"
	"hash/maphash"
	"maps"
	"slices"

	"keelstone.example/treepollen/internal/machine/recent"
	"keelstone.example/treepollen/internal/shared/placement"
)

// Edition is what a replica needs of the directory.
type Edition struct {
	Serial   uint64
	ID       uint64           // the same for two editions only if they have the same holders
	Holders  *placement.Table // auditors and relays together
	Auditors map[string]bool
	Liars    int // how many of a shard's relays may lie
	// LeavingLiars more may lie until the relays that are leaving have gone.
	LeavingLiars int
}

// Config is what a replica keeps for its whole run.
type Config struct {
	Self  string
	Rules Rules
	Disk  Disk
	// Life is drawn at random for each run, so that peers notice a disk that was changed while they read it.
	Life uint64
	// Remembered records, or up to twice as many, are recognised without the disk, at about 20 bytes each.
	Remembered int
	// Stem is the length of the start of a key by which records are looked up.
	Stem int
}

// Replica is one node's part of the store.
type Replica struct {
	limits
	config  Config
	edition Edition
	mark    Mark // as on the disk
	shards  [placement.Shards]shard
	floor   int64
	lingers bool
	scratch []byte
	recent  recent.Map[shortDigest, struct{}]
	seed    maphash.Seed
	// told has each peer's last summary, which it need not send again.
	told map[string][]Summary
	// pulls counts those begun, and so orders them with other events. The first stale ones are from earlier editions.
	pulls, stale uint64
}

type shard struct {
	sums
	life     uint64 // changes whenever records may have gone
	complete bool
	// short is set once some record could not be taken.
	short bool
	// standIns hold the shard for the while that some holders are lost.
	standIns []string
	// circle names the other present and previous holders, and the stand-ins.
	circle   []string
	held     bool
	standing map[string]standing
	// took has, for each peer, the last digest of which this run has taken everything.
	took map[string]Digest
	// guests are no holders and yet have records, as a stand-in does.
	guests  map[string]bool
	leaving leaving
	// offered is the most records that a peer has said it has. It is only shown, since a relay may lie.
	offered uint64
	// filler is the pull that is bringing full pages.
	filler *Pull
}

// New starts a replica on any disk: its own, an old one or an empty one.
func New(config Config, edition Edition) *Replica {
	r := &Replica{limits: usualLimits, config: config, seed: maphash.MakeSeed()}
	r.recent.Room = config.Remembered
	for i := range r.shards {
		s := &r.shards[i]
		s.life = config.Life
		config.Disk.Scan([]byte{byte(i)}, func(key, _ []byte) bool {
			s.unread = key[0] == byte(i)
			return false
		})
	}
	r.SetEdition(edition)
	return r
}

// SetEdition changes the holders. A node stays complete for the shards that it keeps, unless it left records that it may now take.
func (r *Replica) SetEdition(edition Edition) {
	r.edition, r.stale, r.told = edition, r.pulls, map[string][]Summary{}
	for i := range r.shards {
		s := &r.shards[i]
		s.standing, s.took, s.guests, s.leaving = map[string]standing{}, map[string]Digest{}, map[string]bool{}, leaving{}
		s.complete, s.short, s.standIns, s.offered = s.complete && !s.short, false, nil, 0
		r.drawCircle(byte(i))
	}
	r.carryMark()
}

// SetStandIns adds holders to a shard, in place of those added before. Each node has its own idea of them.
func (r *Replica) SetStandIns(shard byte, names []string) (changed bool) {
	s := &r.shards[shard]
	if slices.Equal(s.standIns, names) {
		return false
	}
	s.standIns, s.leaving = names, leaving{}
	if r.drawCircle(shard); !r.holds(shard) {
		s.complete = false
		clear(s.standing)
	}
	return true
}

// Linger puts off the letting go of records that the node took as a stand-in.
func (r *Replica) Linger(lingers bool) { r.lingers = lingers }

// Retake has the next pulls fetch again what the node took and has dropped since, as after a start.
func (r *Replica) Retake() {
	for i := range r.shards {
		clear(r.shards[i].took)
	}
}

// SetFloor says which records the node does without. It removes none.
func (r *Replica) SetFloor(floor int64) { r.floor = floor }

// isPlaced reports whether the edition gives this node a shard.
func (r *Replica) isPlaced(shard byte) bool {
	return slices.Contains(r.edition.Holders[shard].Present, r.config.Self)
}

func (r *Replica) holds(shard byte) bool { return r.shards[shard].held }

func (r *Replica) drawCircle(shard byte) {
	s, holders := &r.shards[shard], r.edition.Holders[shard]
	s.circle, s.held = nil, r.isPlaced(shard) || slices.Contains(s.standIns, r.config.Self)
	if !s.held {
		return
	}
	for _, name := range slices.Concat(holders.Present, holders.Previous, s.standIns) {
		if name != r.config.Self && !slices.Contains(s.circle, name) {
			s.circle = append(s.circle, name)
		}
	}
}

// awaitedBy names the holders that must confirm a shard, if this node has one to let go.
func (r *Replica) awaitedBy(shard byte) []string {
	if s := &r.shards[shard]; !s.held && (s.unread || s.whole.count > 0 && !r.lingers || r.mark.Former[shard]) {
		return r.edition.Holders[shard].Present
	}
	return nil
}

// Wants reports whether the node has business with a peer, even if nothing has changed since they last compared.
func (r *Replica) Wants(peer string) bool {
	for i := range r.shards {
		if s := &r.shards[i]; s.guests[peer] || s.lacks(peer, silent) || slices.Contains(r.awaitedBy(byte(i)), peer) {
			return true
		}
	}
	return false
}

// lacks reports whether an incomplete shard has got no further than most with one of its circle.
func (s *shard) lacks(peer string, most standing) bool {
	return !s.complete && slices.Contains(s.circle, peer) && s.standing[peer] <= most
}

// IsGuest reports whether a peer that is no holder has asked to be pulled from.
func (r *Replica) IsGuest(peer string) bool {
	for i := range r.shards {
		if r.shards[i].guests[peer] {
			return true
		}
	}
	return false
}

// Peers names the nodes to pull from.
func (r *Replica) Peers() (names []string) {
	for i := range r.shards {
		s := &r.shards[i]
		if i == 0 || !slices.Equal(s.circle, r.shards[i-1].circle) {
			names = append(names, s.circle...)
		}
		names = slices.AppendSeq(append(names, r.awaitedBy(byte(i))...), maps.Keys(s.guests))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Put stores records of any shard; the holders fetch those that are not this node's.
// A record whose Err stays nil is on the disk, or below the floor.
func (r *Replica) Put(offers []Offer) { r.put(offers, false) }

func (r *Replica) put(offers []Offer, pulled bool) {
	var writes, listings []Record
	latest := map[string][]byte{}
	for i := range offers {
		o := &offers[i]
		if o.checkKey(); o.Err != nil {
			continue
		}
		r.read(o.Key[0])
		own, held := latest[string(o.Key)]
		if !held {
			own, held = r.get(o.Key)
		}
		switch {
		case held:
			if o.Value = r.config.Rules.Merge(own, o.Value); bytes.Equal(o.Value, own) {
				r.remember(r.recordDigest(o.Key, own))
				continue
			}
		case r.floor > 0 && isBelow(r.floor, heightOf(r.config.Rules, o.Value)):
			continue
		case !r.config.Rules.HasRoom(o.Record, pulled):
			o.Err = ErrNotYet
			continue
		default:
			own, o.IsNew = nil, true
		}
		listings = append(listings, r.change(o.Key, own, o.Value).under(o.Key))
		writes, latest[string(o.Key)], o.Gained = append(writes, o.Record), o.Value, true
	}
	if len(writes) > 0 {
		r.config.Disk.Write(writes, listings)
	}
	for _, written := range writes {
		r.renewStems(written.Key)
	}
}

// Drop deletes records that the node, by its own knowledge, can do without. It spares those that have changed.
func (r *Replica) Drop(records []Record) {
	var keys [][]byte
	dropped := map[string]bool{}
	for _, record := range records {
		r.read(record.Key[0])
		own, held := r.get(record.Key)
		if held && !dropped[string(record.Key)] && r.listingOf(record.Key, own) == r.listingOf(record.Key, record.Value) {
			r.change(record.Key, own, nil)
			keys, dropped[string(record.Key)] = append(keys, record.Key), true
		}
	}
	r.config.Disk.Delete(keys)
}
