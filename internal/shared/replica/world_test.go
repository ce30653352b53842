package replica

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/placement"
)

var errForged = errors.New("forged")

// A value is a set of eight facts, such as signatures, and its complement as the proof.
func record(key string, facts byte) Record { return Record{[]byte(key), []byte{facts, ^facts}} }

func keyAt(shard byte, i int) string {
	return string([]byte{shard, byte(i % 5 * 3 / 2)}) + fmt.Sprint(i)
}

type factRules struct{ unknown, unwelcome string }

func (f *factRules) Verify(r Record) error {
	if len(r.Value) < 2 || r.Value[0] != ^r.Value[1] {
		return errForged
	}
	if string(r.Key) == f.unknown {
		return ErrNotYet
	}
	return nil
}
func (*factRules) State(dst, value []byte) []byte  { return append(dst, value[0]) }
func (*factRules) Merge(a, b []byte) []byte        { return append(record("", a[0]|b[0]).Value, a[2:]...) }
func (*factRules) Height(value []byte) int64       { return int64(value[0]) }
func (f *factRules) HasRoom(r Record, _ bool) bool { return string(r.Key) != f.unwelcome }
func (*factRules) Changed(_, _, _ []byte)          {}

func verify(r *Replica, records []Record) (offers []Offer) {
	rules, _ := r.config.Rules.(interface{ Verify(r Record) error })
	for _, record := range records {
		offers = append(offers, Offer{Record: record, Err: rules.Verify(record)})
	}
	return offers
}

type mapDisk struct {
	facts    map[string]byte
	listings map[string][]byte
	keys     []string // in order
	mark     Mark
	uses     int
	read     int // records
}

func (d *mapDisk) Get(key []byte) ([]byte, bool) {
	facts, held := d.facts[string(key)]
	if held {
		d.read++
	}
	return record("", facts).Value, held
}

// keysFrom allows changes during a visit.
func (d *mapDisk) keysFrom(lo []byte) iter.Seq[string] {
	d.uses++
	return func(yield func(string) bool) {
		for next := string(lo); ; {
			at, _ := slices.BinarySearch(d.keys, next)
			if at == len(d.keys) {
				return
			}
			key := d.keys[at]
			if !yield(key) {
				return
			}
			next = key + "\x00"
		}
	}
}

func (d *mapDisk) Scan(lo []byte, visit func(key, value []byte) bool) {
	for key := range d.keysFrom(lo) {
		d.read++
		if r := record(key, d.facts[key]); !visit(r.Key, r.Value) {
			return
		}
	}
}

func (d *mapDisk) ScanListings(lo []byte, visit func(key, value []byte) bool) {
	for key := range d.keysFrom(lo) {
		if listing, listed := d.listings[key]; listed && !visit([]byte(key), listing) {
			return
		}
	}
}

func (d *mapDisk) Write(records, listings []Record) {
	for _, r := range records {
		d.facts[string(r.Key)] = r.Value[0]
		if at, found := slices.BinarySearch(d.keys, string(r.Key)); !found {
			d.keys = slices.Insert(d.keys, at, string(r.Key))
		}
	}
	for _, l := range listings {
		d.listings[string(l.Key)] = l.Value
	}
}

func (d *mapDisk) Delete(keys [][]byte) {
	for _, key := range keys {
		if at, found := slices.BinarySearch(d.keys, string(key)); found {
			d.keys = slices.Delete(d.keys, at, at+1)
		}
		delete(d.facts, string(key))
		delete(d.listings, string(key))
	}
}

func (d *mapDisk) Mark() Mark     { return d.mark }
func (d *mapDisk) SetMark(m Mark) { d.mark, d.uses = m, d.uses+1 }

func emptyDisk() *mapDisk { return &mapDisk{facts: map[string]byte{}, listings: map[string][]byte{}} }
func (d *mapDisk) clone() *mapDisk {
	return &mapDisk{facts: maps.Clone(d.facts), listings: maps.Clone(d.listings), keys: slices.Clone(d.keys), mark: d.mark}
}

type node struct {
	*Replica
	disk  *mapDisk
	rules *factRules
}

// In a world, the names of auditors begin with an a.
type world struct {
	nodes   map[string]node
	edition Edition
	lives   uint64
}

func newWorld(liars int, names ...string) *world {
	w := &world{nodes: map[string]node{}, edition: Edition{Liars: liars, Auditors: map[string]bool{}, Holders: &placement.Table{}}}
	for _, name := range names {
		w.edition.Auditors[name] = strings.HasPrefix(name, "a")
		w.start(name, emptyDisk(), w.edition)
	}
	return w
}

func (w *world) start(name string, disk *mapDisk, edition Edition) {
	w.lives += 1 << 32
	rules := &factRules{}
	w.nodes[name] = node{New(Config{Self: name, Rules: rules, Disk: disk, Life: w.lives, Remembered: 8, Stem: 4}, edition), disk, rules}
	w.nodes[name].limits = limits{pageBytes: 12, maxHave: 4}
}

// sign makes an edition in which a shard has other holders.
func (w *world) sign(shard byte, present ...string) {
	table := *w.edition.Holders
	previous := slices.Concat(table[shard].Present, table[shard].Previous)
	table[shard] = placement.Holders{Present: present, Previous: slices.DeleteFunc(previous, func(name string) bool { return slices.Contains(present, name) })}
	w.edition.Serial, w.edition.ID, w.edition.Holders = w.edition.Serial+1, w.edition.ID+1, &table
}

// assign gives shard 0 to some nodes, and tells everyone.
func (w *world) assign(present ...string) {
	w.sign(0, present...)
	for _, n := range w.nodes {
		n.SetEdition(w.edition)
	}
}

func (w *world) put(name string, r Record) error {
	offers := verify(w.nodes[name].Replica, []Record{r})
	w.nodes[name].Put(offers)
	return offers[0].Err
}

func (w *world) fill(name string, count int) {
	for i := range count {
		must.Do(w.put(name, record(keyAt(0, i), 1)))
	}
}

func take(p *Pull, reply Reply) error { return p.Take(reply, verify(p.r, reply.Records)) }

// call makes a pull's next call, if it has one.
func (w *world) call(p *Pull) (made bool, err error) {
	request, made := p.Next()
	if made {
		err = take(p, must.Get(w.nodes[p.peer].Answer(p.r.config.Self, request)))
	}
	return made, err
}

func (w *world) pull(name string, peers ...string) (calls int) {
	for _, peer := range peers {
		for p := w.nodes[name].Pull(peer); must.Get(w.call(p)); {
			calls++
		}
	}
	return calls
}

func (w *world) rounds(count int) {
	for range count {
		for _, name := range slices.Sorted(maps.Keys(w.nodes)) {
			w.pull(name, w.nodes[name].Peers()...)
		}
	}
}
