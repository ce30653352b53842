package replica

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

const (
	modelShards = 2
	liar        = "r-liar"
)

var (
	auditors = []string{"a1", "a2", "a3", "a4", "a5", "a6"}
	relays   = []string{"r1", "r2", "r3", "r4", "r5", "r6", "r7", liar}
	everyone = slices.Concat(auditors, relays)
	honest   = everyone[:len(everyone)-1]
)

// trial runs replicas under random faults, beside a model that is one map.
type trial struct {
	*world
	random *rand.Rand
	// acknowledged has the facts that were written to all present holders.
	acknowledged map[string]byte
	down         map[string]bool // cut off, but for each other
	backups      map[string]*mapDisk
	talks        []*talk
}

// A talk is a pull whose request or reply is on its way.
type talk struct {
	pull    *Pull
	request *Request
	reply   *Reply
}

func (t *trial) any(names []string) string { return names[t.random.IntN(len(names))] }

func (t *trial) some(names []string, count int) (chosen []string) {
	for _, i := range t.random.Perm(len(names))[:count] {
		chosen = append(chosen, names[i])
	}
	return chosen
}

func (t *trial) anyRecord() Record {
	return record(keyAt(byte(t.random.IntN(modelShards)), t.random.IntN(12)), 1<<t.random.IntN(8))
}

func (t *trial) write() {
	r := t.anyRecord()
	all := true
	for _, name := range t.edition.Holders[r.Key[0]].Present {
		if t.down[name] {
			name, all = t.any(honest), false
		}
		must.Do(t.put(name, r))
	}
	if all {
		t.acknowledged[string(r.Key)] |= r.Value[0]
	}
}

// allComplete is what an operator waits for before replacing a disk.
func (t *trial) allComplete() bool {
	for _, name := range honest {
		for shard := range byte(modelShards) {
			if n := t.nodes[name]; n.edition.Serial != t.edition.Serial || n.holds(shard) && !n.Complete(shard) {
				return false
			}
		}
	}
	return true
}

// replaceDisks may leave a shard one honest holder.
func (t *trial) replaceDisks() {
	if t.allComplete() {
		for _, name := range t.some(honest, 1+t.random.IntN(5)) {
			t.start(name, emptyDisk(), t.edition)
		}
	}
}

func (t *trial) restoreBackup(name string) {
	if backup := t.backups[name]; backup != nil && t.allComplete() {
		t.start(name, backup.clone(), t.edition)
	}
}

func (t *trial) fault() {
	switch name := t.any(everyone); t.random.IntN(24) {
	case 0:
		t.sign(byte(t.random.IntN(modelShards)), append(t.some(auditors, 3), t.some(relays, 4)...)...)
	case 1, 2:
		t.start(name, t.nodes[name].disk, t.nodes[name].edition)
	case 3, 4:
		for _, name := range t.some(everyone, t.random.IntN(9)) {
			t.down[name] = true
		}
	case 5, 6, 7, 8:
		clear(t.down)
	case 9, 10:
		t.replaceDisks()
	case 11, 12:
		t.backups[name] = t.nodes[name].disk.clone()
	case 13, 14, 15:
		t.restoreBackup(name)
	default:
		t.write()
	}
}

func (t *trial) beginTalk() {
	name := t.any(everyone)
	n := t.nodes[name]
	if n.edition.Serial != t.edition.Serial && t.random.IntN(2) == 0 && !t.down[name] {
		n.SetEdition(t.edition)
	}
	if peers := n.Peers(); len(peers) > 0 {
		peer := t.any(peers)
		if !slices.ContainsFunc(t.talks, func(k *talk) bool { return k.pull.r == n.Replica && k.pull.peer == peer }) {
			t.talks = append(t.talks, &talk{pull: n.Pull(peer)})
		}
	}
}

func (t *trial) advance(k *talk) (goesOn bool, err error) {
	name, peer := k.pull.r.config.Self, k.pull.peer
	switch {
	case t.nodes[name].Replica != k.pull.r:
		return false, nil
	case k.reply != nil:
		err = take(k.pull, *k.reply)
		if k.request, k.reply = nil, nil; peer == liar || errors.Is(err, ErrChanged) {
			err = nil
		}
		return true, err
	case k.request == nil:
		request, more := k.pull.Next()
		k.request = &request
		return more, nil
	case t.down[name] != t.down[peer]:
		k.pull.Fail()
		return false, nil
	}
	reply, err := t.nodes[peer].Answer(name, *k.request)
	if k.reply = &reply; peer == liar {
		t.lie(k)
	}
	return true, err
}

// lie claims to be complete with nothing, and to have taken everything, or sends nonsense.
func (t *trial) lie(k *talk) {
	if compare := k.request.Compare; compare != nil && t.random.IntN(4) > 0 {
		k.reply.Edition, k.reply.Summaries = k.pull.r.edition.ID, nil
		for _, shard := range compare.Shards {
			k.reply.Summaries = append(k.reply.Summaries, Summary{Complete: true, Took: k.pull.r.digest(shard)})
		}
	} else if k.reply.Records = nil; t.random.IntN(2) == 0 {
		k.reply.Records = []Record{{append(t.anyRecord().Key, "forged"...), []byte{1, 1}}}
	}
}

func (t *trial) step() error {
	// Earlier talks are drawn more often, so that some messages are very late.
	switch i := t.random.IntN(1 + t.random.IntN(12)); {
	case t.random.IntN(60) == 0:
		t.fault()
	case len(t.talks) < 12 && t.random.IntN(3) == 0 || i >= len(t.talks):
		t.beginTalk()
	default:
		goesOn, err := t.advance(t.talks[i])
		if !goesOn {
			t.talks = slices.Delete(t.talks, i, i+1)
			return t.checkAcknowledged()
		}
		return err
	}
	return nil
}

func (t *trial) checkAcknowledged() error {
	for key, facts := range t.acknowledged {
		var anywhere byte
		for _, name := range honest {
			n := t.nodes[name]
			if anywhere |= n.disk.facts[key]; n.edition.Serial == t.edition.Serial && n.Complete(key[0]) && n.disk.facts[key]&facts != facts {
				return fmt.Errorf("%s is complete without %q", name, key)
			}
		}
		if anywhere&facts != facts {
			return fmt.Errorf("%q is lost", key)
		}
	}
	return nil
}

// heal ends the faults. Then holders must have just what all disks had together, and the others nothing.
func (t *trial) heal() error {
	for _, k := range t.talks {
		if t.nodes[k.pull.r.config.Self].Replica == k.pull.r {
			k.pull.Fail()
		}
	}
	union := maps.Clone(t.acknowledged)
	for _, n := range t.nodes {
		n.SetEdition(t.edition)
		for key, facts := range n.disk.facts {
			if len(key) < len("forged") {
				union[key] |= facts
			}
		}
	}
	t.rounds(7)
	for name, n := range t.nodes {
		want := maps.Clone(union)
		maps.DeleteFunc(want, func(key string, _ byte) bool { return !n.holds(key[0]) })
		if !maps.Equal(n.disk.facts, want) || !t.allComplete() {
			return fmt.Errorf("%s has %q, want %q; all are complete: %v", name, n.disk.facts, want, t.allComplete())
		}
	}
	return nil
}

func FuzzRandomFaultsAndEditions(f *testing.F) {
	for seed := range uint64(30) {
		f.Add(seed)
	}
	f.Fuzz(func(test *testing.T, seed uint64) {
		t := &trial{
			world: newWorld(1, everyone...), random: rand.New(rand.NewPCG(seed, 0)),
			acknowledged: map[string]byte{}, down: map[string]bool{}, backups: map[string]*mapDisk{},
		}
		for shard := range byte(modelShards) {
			t.sign(shard, append(t.some(auditors, 3), t.some(relays, 4)...)...)
		}
		for i := range 12_000 {
			if err := t.step(); err != nil {
				test.Fatalf("step %d: %v", i, err)
			}
		}
		if err := t.heal(); err != nil {
			test.Fatal(err)
		}
	})
}
