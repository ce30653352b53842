package feed

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func numberedKey(number uint64) (key Key) {
	binary.BigEndian.PutUint64(key[9:], number)
	return key
}

func setOf(keys []Key) map[Key]bool {
	set := map[Key]bool{}
	for _, key := range keys {
		set[key] = true
	}
	return set
}

// Keys that count up cancel under XOR in fours, as a log could make its heads do.
func TestASketchGivesTheExactDifferenceOrFails(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var small, solved int
	for range 3000 {
		var salt Salt
		binary.BigEndian.PutUint64(salt[:], random.Uint64())
		width, next := minWidth<<random.IntN(4), uint64(0)
		draw := func(limit int) (keys []Key) {
			for range random.IntN(limit) {
				keys, next = append(keys, numberedKey(next)), next+1
			}
			return keys
		}
		wantTheirs, wantOwn, shared := draw(3*width), draw(3*width), draw(100)
		theirs := slices.Concat(shared, wantTheirs)
		twice := len(wantTheirs) > 0 && random.IntN(10) == 0
		if twice {
			theirs = append(theirs, wantTheirs[0])
		}
		gotTheirs, gotOwn, ok := difference(sketchOf(theirs, salt, width), salt, slices.Concat(wantOwn, shared))
		if ok && (!maps.Equal(setOf(gotTheirs), setOf(wantTheirs)) || !maps.Equal(gotOwn, setOf(wantOwn))) {
			t.Fatalf("found %d and %d keys, for %d and %d", len(gotTheirs), len(gotOwn), len(wantTheirs), len(wantOwn))
		}
		if !twice && len(wantTheirs)+len(wantOwn) <= 3*width/2 {
			if small++; ok {
				solved++
			}
		}
	}
	if solved < small*95/100 {
		t.Errorf("only %d of %d small differences were found", solved, small)
	}
}

// FuzzSketch changes a true sketch. Unless the sum changes too, no key of it may be lost.
func FuzzSketch(f *testing.F) {
	own, theirs := []Key{numberedKey(1), numberedKey(2)}, []Key{numberedKey(2), numberedKey(3)}
	honest := sketchOf(theirs, Salt{}, minWidth)
	f.Add(honest)
	f.Add(slices.Concat(honest[:sumSize], sketchOf(own, Salt{}, 1)[sumSize:]))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		onlyTheirs, _, ok := difference(slices.Clone(data), Salt{}, own)
		if ok && slices.Equal(data[:sumSize], honest[:sumSize]) && !slices.Equal(onlyTheirs, theirs[1:]) {
			t.Errorf("the difference is %x", onlyTheirs)
		}
	})
}

func BenchmarkSketch(b *testing.B) {
	keys := make([]Key, 400)
	for i := range keys {
		keys[i] = numberedKey(uint64(i))
	}
	for b.Loop() {
		difference(sketchOf(keys[2:], Salt{}, minWidth), Salt{}, keys[:len(keys)-2])
	}
}
