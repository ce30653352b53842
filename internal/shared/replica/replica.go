// Package replica keeps the same records at all holders of a shard.
//
// A record verifies itself, so it can come from anyone, and two values of one
// key merge, so their order does not matter. Holders compare digests for ever,
// and each pulls what it lacks. A new disk, an old backup and a new duty are
// only large differences.
//
// Two rules decide the rest: when a holder is complete (complete.go), and when
// a node that is no holder lets a shard go (leave.go). No message removes a record.
//
// The package has no clock, network or goroutine. Its caller makes a [Pull] for
// each of the [Replica.Peers] now and then, carries the messages, and says when
// a peer is silent. Calls must not overlap, except those of [Verify].
package replica

import (
	"bytes"
	"maps"
	"slices"

	"keelstone.example/treepollen/internal/shared/placement"
)

// Edition is what a replica needs of the directory.
type Edition struct {
	Serial   uint64
	Holders  *placement.Table // auditors and relays together
	Auditors map[string]bool
	Liars    int // how many of a shard's relays may lie
}

// Config is what a replica keeps for its whole run.
type Config struct {
	Self  string
	Rules Rules
	Disk  Disk
	// Life is drawn at random for each run, so that peers notice a disk that was changed while they read it.
	Life uint64
}

// Replica is one node's part of the store.
type Replica struct {
	limits
	config   Config
	edition  Edition
	mark     Mark // as on the disk
	shards   [placement.Shards]shard
	prepared byte // the shard that Prepare last looked at
	// told has each peer's last summary, which it need not send again.
	told map[string][]Summary
	// pulls counts those begun, and so orders them with other events. The first stale ones are from earlier editions.
	pulls, stale uint64
}

type shard struct {
	digests
	life     uint64 // changes whenever records may have gone
	complete bool
	standing map[string]standing
	// took has, for each peer, the last digest of which this run has taken everything.
	took map[string]Digest
	// guests are no holders and yet have records, as a stand-in does.
	guests  map[string]bool
	leaving leaving
	// filler is the pull that is bringing full pages.
	filler *Pull
}

// New starts a replica on any disk: its own, an old one or an empty one.
func New(config Config, edition Edition) *Replica {
	r := &Replica{limits: usualLimits, config: config}
	for i := range r.shards {
		s := &r.shards[i]
		s.life = config.Life
		config.Disk.Scan([]byte{byte(i)}, func(key, _ []byte) bool {
			for bucket := 0; bucket < buckets && key[0] == byte(i); bucket++ {
				s.touch(byte(bucket))
			}
			return false
		})
	}
	r.SetEdition(edition)
	return r
}

// SetEdition changes the holders. A node stays complete for the shards that it keeps.
func (r *Replica) SetEdition(edition Edition) {
	r.edition, r.stale, r.told = edition, r.pulls, map[string][]Summary{}
	for i := range r.shards {
		s := &r.shards[i]
		s.standing, s.took, s.guests, s.leaving = map[string]standing{}, map[string]Digest{}, map[string]bool{}, leaving{}
	}
	r.carryMark()
}

func (r *Replica) holds(shard byte) bool {
	return slices.Contains(r.edition.Holders[shard].Present, r.config.Self)
}

// circle names the other present and previous holders.
func (r *Replica) circle(shard byte) []string {
	holders := r.edition.Holders[shard]
	return slices.DeleteFunc(slices.Concat(holders.Present, holders.Previous), func(name string) bool { return name == r.config.Self })
}

func (r *Replica) peersOf(shard byte) []string {
	switch {
	case r.holds(shard):
		return slices.AppendSeq(r.circle(shard), maps.Keys(r.shards[shard].guests))
	case r.digest(shard) != Digest{}:
		return r.edition.Holders[shard].Present
	}
	return nil
}

// Peers names the nodes to pull from.
func (r *Replica) Peers() (names []string) {
	for shard := range r.shards {
		names = append(names, r.peersOf(byte(shard))...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Put stores records of any shard; the holders fetch those that are not this node's.
// A record whose error is nil is on the disk, or folded.
func (r *Replica) Put(v Verified) []error {
	errs, _ := r.put(v)
	return errs
}

func (r *Replica) put(v Verified) (errs []error, gained bool) {
	errs = slices.Clone(v.errs)
	writes, latest := make([]Record, 0, len(v.records)), make(map[string][]byte, len(v.records))
	for i, record := range v.records {
		if errs[i] != nil {
			continue
		}
		own, held := latest[string(record.Key)]
		if !held && r.shards[record.Key[0]].mayHave(record.Key[1]) {
			own, held = r.config.Disk.Get(record.Key)
		}
		switch {
		case held:
			if record.Value = r.config.Rules.Merge(record.Key, own, record.Value); bytes.Equal(record.Value, own) {
				continue
			}
		case r.config.Rules.Folded(record):
			continue
		case !r.config.Rules.HasRoom(record):
			errs[i] = ErrNotYet
			continue
		}
		writes, latest[string(record.Key)] = append(writes, record), record.Value
	}
	for _, record := range writes {
		r.shards[record.Key[0]].touch(record.Key[1])
	}
	if len(writes) > 0 {
		r.config.Disk.Write(writes)
	}
	return errs, len(writes) > 0
}

// Fold deletes the folded among a page of records. It returns where to go on, or nil at the end.
func (r *Replica) Fold(from []byte) (next []byte) {
	const page = 1024
	var folded [][]byte
	seen := 0
	r.config.Disk.Scan(from, func(key, value []byte) bool {
		if seen++; seen > page {
			next = slices.Clone(key)
		} else if r.config.Rules.Folded(Record{key, value}) {
			folded = append(folded, slices.Clone(key))
			r.shards[key[0]].touch(key[1])
		}
		return next == nil
	})
	if len(folded) > 0 {
		r.config.Disk.Delete(folded)
	}
	return next
}
