package backlog

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"hash/maphash"
	"slices"
	"strings"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/machine/vouched"
)

// entryBytes is what an entry takes in memory beside its checkpoint.
const entryBytes = 400

// shelf keeps entries by number: in memory while that has room, and else sealed on the disk.
type shelf struct {
	store  kv.Store
	prefix []byte
	seal   cipher.AEAD
	seed   maphash.Seed

	// The Backlog's lock guards the rest.
	last     uint64
	inMemory map[uint64]Entry
	memory   int
	// reserve is the memory that spare heads leave to the others.
	reserve int
}

type record struct {
	Entry
	Checkpoint []byte `cbor:"c"`
	// Keys stands for those that its log had when it was verified.
	Keys uint64 `cbor:"k"`
}

func newShelf(store kv.Store, prefix []byte, memory int) *shelf {
	store.Scan(prefix, kv.End(prefix), func(_, _ []byte) bool {
		var b kv.Batch
		b.DeleteRange(prefix, kv.End(prefix))
		store.Write(&b)
		return false
	})
	var key [32]byte
	_, _ = rand.Read(key[:]) // It never fails.
	seal := must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(key[:]))))
	return &shelf{store: store, prefix: prefix, seal: seal, seed: maphash.MakeSeed(), inMemory: map[uint64]Entry{}, memory: memory, reserve: memory / 2}
}

func (s *shelf) key(number uint64) []byte { return slices.Concat(s.prefix, kv.Uint(number)) }

func (s *shelf) keysOf(h head.Head) uint64 {
	log := h.Log().Config()
	return maphash.String(s.seed, strings.Join(append(log.Keys, log.Key), "\n"))
}

func (s *shelf) put(e Entry) (number uint64) {
	s.last++
	if left := s.memory - len(e.Head.Bytes()) - entryBytes; left >= s.reserve || left >= 0 && !e.Spare {
		s.inMemory[s.last], s.memory = e, left
		return s.last
	}
	var b kv.Batch
	b.Set(s.key(s.last), s.seal.Seal(nil, nil, peer.Encode(record{e, e.Head.Bytes(), s.keysOf(e.Head)}), nil))
	s.store.Write(&b)
	return s.last
}

// takeFromMemory returns the zero Entry for one that is on the disk.
func (s *shelf) takeFromMemory(number uint64) Entry {
	e, found := s.inMemory[number]
	if found {
		delete(s.inMemory, number)
		s.memory += len(e.Head.Bytes()) + entryBytes
	}
	return e
}

// takeFromDisk needs no lock. Like any other error of the disk, a damaged record ends the process.
func (s *shelf) takeFromDisk(number uint64, logs *head.Logs) Entry {
	sealed, _ := s.store.Get(s.key(number))
	r := must.Get(peer.Decode[record](must.Get(s.seal.Open(nil, nil, sealed, nil))))
	var b kv.Batch
	b.Delete(s.key(number))
	s.store.Write(&b)
	// The seal shows that this process has verified the head. That holds while its log has the same keys.
	var ok bool
	if r.Head, ok = logs.Reopen(r.Checkpoint, vouched.For(r.Checkpoint)); !ok || s.keysOf(r.Head) != r.Keys {
		r.Head, _ = logs.Open(r.Checkpoint)
	}
	return r.Entry
}
