package custody

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/cloudflare/circl/group"
	"github.com/cloudflare/circl/secretsharing"

	"keelstone.example/treepollen/internal/machine/must"
)

// Name is the hash of a parcel, or of a key's lock. It looks random, and whoever
// knows it cannot be handed another in its place.
type Name [16]byte

// OwnerKey is an owner's public key. A relay with a new key is a new owner.
type OwnerKey [ed25519.PublicKeySize]byte

// Key opens the parcels of one epoch.
type Key [valueSize]byte

// Share is a slot number, from 0, and that slot's Shamir share of a key. The zero value is no share.
type Share [1 + valueSize]byte

// A parcel is laid out as follows. All before the nonce is its lock, which is the
// same for all parcels under one key. A key holder keeps the lock alone.
//
//	version, threshold, slots   1 byte each
//	owner's public key          32 bytes
//	salt                        16 bytes
//	mark of the relays' layout  8 bytes, or more salt
//	hash of each slot's share   16 bytes each
//	each share, masked          32 bytes each, only in even versions
//	nonce                       12 bytes, from version 3
//	box                         AES-256-GCM of the contents, bound to the lock
//
// Versions 1 and 2 are only read. Each has a key of its own, and a nonce of zeros.
const (
	plainVersion  = 3
	escrowVersion = 4
	valueSize     = 32
	saltSize      = 16
	markAt        = 3 + len(OwnerKey{}) + saltSize
	hashesAt      = markAt + len(layoutMark{})
	hashSize      = len(Name{})
	nonceSize     = 12
	tagSize       = 16
	maxSlots      = 32
)

var (
	errMalformed    = errors.New("custody: malformed parcel")
	errTooFewShares = errors.New("custody: too few good shares")
)

// lock is the public side of a key: it says whose the key is, and which shares are right.
type lock struct {
	header    []byte
	keyName   Name
	owner     OwnerKey
	threshold int
	slots     int
	escrow    bool
}

// parcel is a parcel whose layout has been checked, or a bare lock.
type parcel struct {
	lock
	raw  []byte
	name Name
}

func shortHash(data []byte) Name {
	sum := sha256.Sum256(data)
	return Name(sum[:hashSize])
}

func parseParcel(raw []byte) (parcel, error) {
	if len(raw) < hashesAt || raw[0] < 1 || raw[0] > escrowVersion {
		return parcel{}, errMalformed
	}
	l := lock{owner: OwnerKey(raw[3:]), threshold: int(raw[1]), slots: int(raw[2]), escrow: raw[0]%2 == 0}
	if l.threshold < 1 || l.threshold > l.slots || l.slots > maxSlots || len(raw) < l.size() {
		return parcel{}, errMalformed
	}
	l.header = raw[:l.size()]
	l.keyName = shortHash(l.header)
	if len(raw) == l.size() {
		return l.bare(), nil
	}
	if size := len(raw) - l.boxAt() - tagSize; size > maxContents || size != padded(size) {
		return parcel{}, errMalformed
	}
	return parcel{l, raw, shortHash(raw)}, nil
}

func (l lock) bare() parcel { return parcel{l, l.header, l.keyName} }

func (l lock) mark() layoutMark { return layoutMark(l.header[markAt:]) }

func (p parcel) isBare() bool { return p.name == p.keyName }

func (l lock) escrowAt() int { return hashesAt + l.slots*hashSize }

func (l lock) size() int {
	if l.escrow {
		return l.escrowAt() + l.slots*valueSize
	}
	return l.escrowAt()
}

func (l lock) boxAt() int {
	if l.header[0] < plainVersion {
		return l.size()
	}
	return l.size() + nonceSize
}

// fits reports whether the owner made this share for this key. Wrong shares
// are thus dropped one by one, with no search among their combinations.
func (l lock) fits(s Share) bool {
	slot := int(s[0])
	return slot < l.slots && shortHash(s[:]) == Name(l.header[hashesAt+slot*hashSize:])
}

// secretOf derives a key from its owner's private key. That lets the owner open
// any one copy, so that no share ever has to return to it.
func (l lock) secretOf(private ed25519.PrivateKey) group.Scalar {
	return group.Ristretto255.HashToScalar(slices.Concat(private.Seed(), l.header[:hashesAt]), []byte("treepollen parcel secret 1"))
}

func (l lock) keyOf(private ed25519.PrivateKey) Key { return asKey(l.secretOf(private)) }

func asKey(secret group.Scalar) Key { return Key(must.Get(secret.MarshalBinary())) }

func ownerKeyOf(key ed25519.PrivateKey) OwnerKey { return OwnerKey(key[ed25519.SeedSize:]) }

// newLock makes a key that threshold of the shares give. escrow is empty, or has a pairing for each slot.
func newLock(private ed25519.PrivateKey, under layout, threshold, slots int, escrow ...pairing) (lock, []Share) {
	return makeLock(private, plainVersion, under.mark(), threshold, slots, escrow)
}

func makeLock(private ed25519.PrivateKey, version byte, mark layoutMark, threshold, slots int, escrow []pairing) (lock, []Share) {
	l := lock{owner: ownerKeyOf(private), threshold: threshold, slots: slots, escrow: len(escrow) > 0}
	l.header = make([]byte, hashesAt, l.size())
	l.header[0], l.header[1], l.header[2] = version, byte(threshold), byte(slots)
	if l.escrow {
		l.header[0]++
	}
	copy(l.header[3:], l.owner[:])
	must.Get(rand.Read(l.header[markAt-saltSize : markAt]))
	copy(l.header[markAt:], mark[:])

	shares := make([]Share, slots)
	for slot, point := range secretsharing.New(rand.Reader, uint(threshold-1), l.secretOf(private)).Share(uint(slots)) {
		shares[slot][0] = byte(slot)
		copy(shares[slot][1:], must.Get(point.Value.MarshalBinary()))
		hash := shortHash(shares[slot][:])
		l.header = append(l.header, hash[:]...)
	}
	for slot, with := range escrow {
		l.header = append(l.header, with.mask(l.header, shares[slot][1:])...)
	}
	l.keyName = shortHash(l.header)
	return l, shares
}

func (l lock) seal(key Key, contents []byte) parcel {
	raw := make([]byte, l.boxAt(), l.boxAt()+len(contents)+tagSize)
	nonce := raw[copy(raw, l.header):]
	must.Get(rand.Read(nonce))
	raw = key.cipher().Seal(raw, nonce, contents, l.header)
	return parcel{l, raw, shortHash(raw)}
}

func (p parcel) open(key Key) ([]byte, error) {
	if p.isBare() {
		return nil, errMalformed
	}
	var nonce [nonceSize]byte
	copy(nonce[:], p.raw[p.size():p.boxAt()])
	return key.cipher().Open(nil, nonce[:], p.raw[p.boxAt():], p.header)
}

// openAsOwner returns the contents of a parcel that the holder of private sealed.
func (p parcel) openAsOwner(private ed25519.PrivateKey) ([]byte, error) {
	return p.open(p.keyOf(private))
}

// combine returns the key if enough of the shares are right.
func (l lock) combine(shares []Share) (Key, error) {
	var points []secretsharing.Share
	var used [maxSlots]bool
	for _, s := range shares {
		value := group.Ristretto255.NewScalar()
		if l.fits(s) && !used[s[0]] && value.UnmarshalBinary(s[1:]) == nil {
			used[s[0]] = true
			points = append(points, secretsharing.Share{ID: group.Ristretto255.NewScalar().SetUint64(uint64(s[0]) + 1), Value: value})
		}
	}
	secret, err := secretsharing.Recover(uint(l.threshold-1), points)
	if err != nil {
		return Key{}, errTooFewShares
	}
	return asKey(secret), nil
}

func (k Key) cipher() cipher.AEAD {
	key := sha256.Sum256(k[:])
	return must.Get(cipher.NewGCM(must.Get(aes.NewCipher(key[:]))))
}
