package feed

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
)

// A sketch stands for a set of keys. Whoever has nearly the same set can tell from it exactly which
// keys differ. It is an invertible Bloom table, in which each key is XORed into a few cells, with
// a sum of the keys' salted hashes. The table only proposes a difference: the sum proves it. The
// salt is new for each sketch, so nobody can prepare keys that cancel.
type sketch struct {
	sum    keyHash
	cells  []byte
	salted [len(Salt{}) + KeySize]byte
}

// Salt is a reader's secret for one sketch.
type Salt [16]byte

const (
	sumSize = 16
	// A cell is a key and seven bytes of its hash, which show when the key is alone there.
	cellSize = 40
	// Each key has a cell in each part of the table.
	sketchParts = 4
)

type keyHash [2]uint64

var wordOrder = binary.LittleEndian

// sketchSize is the length of a sketch with that many cells in each part.
func sketchSize(width int) int { return sumSize + sketchParts*width*cellSize }

func openSketch(encoded []byte, salt Salt) *sketch {
	s := &sketch{sum: keyHash{wordOrder.Uint64(encoded), wordOrder.Uint64(encoded[8:])}, cells: encoded[sumSize:]}
	copy(s.salted[:], salt[:])
	return s
}

// sketchOf encodes the sketch of keys.
func sketchOf(keys []Key, salt Salt, width int) []byte {
	encoded := make([]byte, sketchSize(width))
	s := openSketch(encoded, salt)
	for i := range keys {
		s.add(s.flip(&keys[i]), 1)
	}
	wordOrder.PutUint64(encoded, s.sum[0])
	wordOrder.PutUint64(encoded[8:], s.sum[1])
	return encoded
}

// difference gives the keys that only the sketch has, and those that only own has. It fails if
// they are too many for the sketch, which it uses up.
func difference(encoded []byte, salt Salt, own []Key) (onlyTheirs []Key, onlyOwn map[Key]bool, ok bool) {
	if width := len(encoded) / (sketchParts * cellSize); width == 0 || len(encoded) != sketchSize(width) {
		return nil, nil, false
	}
	s := openSketch(encoded, salt)
	for i := range own {
		s.add(s.flip(&own[i]), -1)
	}
	differing, onlyOwn := s.peel(), map[Key]bool{}
	for _, key := range own {
		if differing[key] {
			delete(differing, key)
			onlyOwn[key] = true
			s.add(s.hash(&key), 1)
		}
	}
	for key := range differing {
		onlyTheirs = append(onlyTheirs, key)
		s.add(s.hash(&key), -1)
	}
	return onlyTheirs, onlyOwn, s.sum == keyHash{}
}

// peel takes out each key that is alone in a cell, which may leave another alone.
func (s *sketch) peel() map[Key]bool {
	keys, count := map[Key]bool{}, len(s.cells)/cellSize
	due := make([]int, 0, count)
	for i := range count {
		due = append(due, i)
	}
	// Each key empties a cell, unless a liar made the table.
	for ; len(due) > 0 && len(keys) < count; due = due[1:] {
		cell := s.cells[due[0]*cellSize:][:cellSize]
		last := wordOrder.Uint64(cell[KeySize-1:])
		if key := Key(cell); last != 0 && last == lastWord(&key, s.hash(&key)) && !keys[key] {
			keys[key] = true
			places := s.places(s.flip(&key))
			due = append(due, places[:]...)
		}
	}
	return keys
}

func (s *sketch) hash(key *Key) keyHash {
	copy(s.salted[len(Salt{}):], key[:])
	h := sha256.Sum256(s.salted[:])
	return keyHash{wordOrder.Uint64(h[:]), wordOrder.Uint64(h[8:])}
}

// add does not XOR as the cells do, so that a key which is listed twice does not vanish.
func (s *sketch) add(h keyHash, times int) {
	s.sum[0] += uint64(times) * h[0]
	s.sum[1] += uint64(times) * h[1]
}

func lastWord(key *Key, h keyHash) uint64 { return h[0]<<8 | uint64(key[KeySize-1]) }

func (s *sketch) places(h keyHash) (places [sketchParts]int) {
	width, random := len(s.cells)/(sketchParts*cellSize), h[1]
	for part := range places {
		var column uint64
		column, random = bits.Mul64(random, uint64(width))
		places[part] = part*width + int(column)
	}
	return places
}

// flip puts a key into its cells, or takes it out.
func (s *sketch) flip(key *Key) keyHash {
	h := s.hash(key)
	for _, place := range s.places(h) {
		cell := (*[cellSize]byte)(s.cells[place*cellSize:])
		for i := 0; i < KeySize-1; i += 8 {
			wordOrder.PutUint64(cell[i:], wordOrder.Uint64(cell[i:])^wordOrder.Uint64(key[i:]))
		}
		wordOrder.PutUint64(cell[KeySize-1:], wordOrder.Uint64(cell[KeySize-1:])^lastWord(key, h))
	}
	return h
}
