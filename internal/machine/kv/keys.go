package kv

import (
	"bytes"
	"encoding/binary"
)

// The first byte of a key names the package that owns it.
const (
	SpaceFormat   = '!'
	SpaceAlert    = 'a'
	SpaceBudget   = 'b'
	SpaceCustody  = 'c'
	SpaceFeed     = 'f'
	SpaceHome     = 'h'
	SpaceListing  = 'i'
	SpaceJudge    = 'j'
	SpaceLookout  = 'l'
	SpaceMirror   = 'm'
	SpacePollen   = 'o'
	SpaceAlmanac  = 'p'
	SpaceSafe     = 'r'
	SpaceSequence = 's'
	SpaceVault    = 'v'
	SpaceWitness  = 'w'
	SpaceMix      = 'x'
)

// Key joins a space and parts into a new key.
func Key(space byte, parts ...[]byte) []byte {
	size := 1
	for _, part := range parts {
		size += len(part)
	}
	key := append(make([]byte, 0, size), space)
	for _, part := range parts {
		key = append(key, part...)
	}
	return key
}

// Uint encodes a number that is not negative so that byte order is number order.
func Uint[N ~int | ~int64 | ~uint64](n N) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(n))
}

// End is the first key past all that start with prefix.
func End(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for i := len(end) - 1; i >= 0; i-- {
		if end[i]++; end[i] != 0 {
			return end[:i+1]
		}
	}
	panic("kv: a key must start with its space")
}
