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

// Name is the hash of a parcel. It looks random, and whoever knows it cannot be
// handed another parcel in its place.
type Name [16]byte

// OwnerKey is an owner's public key. A relay with a new key is a new owner.
type OwnerKey [ed25519.PublicKeySize]byte

// Share is a slot number, from 0, and that slot's Shamir share of a secret.
type Share [1 + valueSize]byte

// A parcel is laid out as follows. All before the box is its header.
//
//	version, threshold, slots   1 byte each
//	owner's public key          32 bytes
//	salt                        24 bytes
//	hash of each slot's share   16 bytes each
//	each share, masked          32 bytes each, only in version 2
//	box                         AES-256-GCM of the contents, bound to the header
const (
	plainVersion  = 1
	escrowVersion = 2
	valueSize     = 32
	saltSize      = 24
	hashesAt      = 3 + len(OwnerKey{}) + saltSize
	hashSize      = len(Name{})
	tagSize       = 16
	maxSlots      = 8
)

var (
	errMalformed    = errors.New("custody: malformed parcel")
	errTooFewShares = errors.New("custody: too few good shares")
)

// parcel is a parcel whose layout has been checked.
type parcel struct {
	raw       []byte
	name      Name
	owner     OwnerKey
	threshold int
	slots     int
	escrow    bool
}

func shortHash(data []byte) Name {
	sum := sha256.Sum256(data)
	return Name(sum[:hashSize])
}

func parseParcel(raw []byte) (parcel, error) {
	if len(raw) < hashesAt || raw[0] != plainVersion && raw[0] != escrowVersion {
		return parcel{}, errMalformed
	}
	p := parcel{raw: raw, owner: OwnerKey(raw[3:]), threshold: int(raw[1]), slots: int(raw[2]), escrow: raw[0] == escrowVersion}
	size := len(raw) - p.boxAt() - tagSize
	if p.threshold < 1 || p.threshold > p.slots || p.slots > maxSlots || size > maxContents || size != padded(size) {
		return parcel{}, errMalformed
	}
	p.name = shortHash(raw)
	return p, nil
}

func (p parcel) escrowAt() int { return hashesAt + p.slots*hashSize }

func (p parcel) boxAt() int {
	if p.escrow {
		return p.escrowAt() + p.slots*valueSize
	}
	return p.escrowAt()
}

// fits reports whether the owner made this share for this parcel. Wrong shares
// are thus dropped one by one, with no search among their combinations.
func (p parcel) fits(s Share) bool {
	slot := int(s[0])
	return slot < p.slots && shortHash(s[:]) == Name(p.raw[hashesAt+slot*hashSize:])
}

// secretOf derives a parcel's secret from its owner's private key. That lets the
// owner open any one copy, so that custodians never have to return a share.
func secretOf(key ed25519.PrivateKey, header []byte) group.Scalar {
	return group.Ristretto255.HashToScalar(slices.Concat(key.Seed(), header[:hashesAt]), []byte("treepollen parcel secret 1"))
}

func ownerKeyOf(key ed25519.PrivateKey) OwnerKey { return OwnerKey(key[ed25519.SeedSize:]) }

// sealParcel encrypts contents so that threshold of the shares open it. escrow is
// empty, or has a pairing for each slot.
func sealParcel(key ed25519.PrivateKey, threshold, slots int, contents []byte, escrow ...pairing) (parcel, []Share) {
	p := parcel{owner: ownerKeyOf(key), threshold: threshold, slots: slots, escrow: len(escrow) > 0}
	header := make([]byte, hashesAt, p.boxAt())
	header[0], header[1], header[2] = plainVersion, byte(threshold), byte(slots)
	if p.escrow {
		header[0] = escrowVersion
	}
	copy(header[3:], p.owner[:])
	must.Get(rand.Read(header[hashesAt-saltSize:]))

	secret := secretOf(key, header)
	shares := make([]Share, slots)
	for slot, point := range secretsharing.New(rand.Reader, uint(threshold-1), secret).Share(uint(slots)) {
		shares[slot][0] = byte(slot)
		copy(shares[slot][1:], must.Get(point.Value.MarshalBinary()))
		hash := shortHash(shares[slot][:])
		header = append(header, hash[:]...)
	}
	for slot, with := range escrow {
		header = append(header, with.mask(header, shares[slot][1:])...)
	}
	p.raw = append(make([]byte, 0, len(header)+len(contents)+tagSize), header...)
	p.raw = cipherOf(secret).Seal(p.raw, zeroNonce(), contents, header)
	p.name = shortHash(p.raw)
	return p, shares
}

// openAsOwner returns the contents of a parcel that was sealed with key.
func (p parcel) openAsOwner(key ed25519.PrivateKey) ([]byte, error) {
	return p.open(secretOf(key, p.raw))
}

// openWithShares returns the contents if enough of the shares are right.
func (p parcel) openWithShares(shares []Share) ([]byte, error) {
	secret, err := p.valueAt(0, shares)
	if err != nil {
		return nil, errTooFewShares
	}
	return p.open(secret)
}

// shareOf works out a slot's share from enough of the others.
func (p parcel) shareOf(slot int, shares []Share) (Share, bool) {
	value, err := p.valueAt(uint64(slot)+1, shares)
	if err != nil {
		return Share{}, false
	}
	share := Share(append([]byte{byte(slot)}, must.Get(value.MarshalBinary())...))
	return share, p.fits(share)
}

// valueAt evaluates the shares' polynomial, by moving x to zero. No share may be for x itself.
func (p parcel) valueAt(x uint64, shares []Share) (group.Scalar, error) {
	scalar := func(n uint64) group.Scalar { return group.Ristretto255.NewScalar().SetUint64(n) }
	var points []secretsharing.Share
	var used [maxSlots]bool
	for _, s := range shares {
		value := group.Ristretto255.NewScalar()
		if p.fits(s) && !used[s[0]] && value.UnmarshalBinary(s[1:]) == nil {
			used[s[0]] = true
			id := scalar(uint64(s[0]) + 1)
			points = append(points, secretsharing.Share{ID: id.Sub(id, scalar(x)), Value: value})
		}
	}
	return secretsharing.Recover(uint(p.threshold-1), points)
}

func (p parcel) open(secret group.Scalar) ([]byte, error) {
	return cipherOf(secret).Open(nil, zeroNonce(), p.raw[p.boxAt():], p.raw[:p.boxAt()])
}

func cipherOf(secret group.Scalar) cipher.AEAD {
	key := sha256.Sum256(must.Get(secret.MarshalBinary()))
	return must.Get(cipher.NewGCM(must.Get(aes.NewCipher(key[:]))))
}

// zeroNonce is safe because each key seals one parcel.
func zeroNonce() []byte { return make([]byte, 12) }
