package hostile

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/cloudflare/circl/group"
	"github.com/cloudflare/circl/secretsharing"

	"keelstone.example/treepollen/internal/relay/custody"
)

// Custody offers no way to seal an unverified head or to open another relay's parcel, so this file
// does both from the format in docs/custody.md.
const (
	fixedHeader = 3 + 32 + 24 // version, threshold and slots; owner; salt
	serialSize  = 8
	minContents = 2 << 10
)

var zeroNonce [12]byte

func nameOf(data []byte) custody.Name {
	sum := sha256.Sum256(data)
	return custody.Name(sum[:])
}

func boxOf(secret group.Scalar) (cipher.AEAD, []byte) {
	encoded, err := secret.MarshalBinary()
	key := sha256.Sum256(encoded)
	block, blockErr := aes.NewCipher(key[:])
	box, boxErr := cipher.NewGCM(block)
	if err := errors.Join(err, blockErr, boxErr); err != nil {
		panic(err) // All sizes are fixed.
	}
	return box, encoded
}

// madeUpParcel seals notes so that one share opens them. That share is the secret itself.
func madeUpParcel(serial uint64, notes [][]byte) (parcel []byte, share custody.Share) {
	contents := binary.BigEndian.AppendUint64(nil, serial)
	for _, note := range notes {
		contents = append(binary.BigEndian.AppendUint16(contents, uint16(len(note))), note...)
	}
	contents = append(contents, make([]byte, max(minContents, 1<<bits.Len(uint(len(contents))))-len(contents))...)

	box, secret := boxOf(group.Ristretto255.RandomScalar(rand.Reader))
	copy(share[1:], secret)
	header, hash := append([]byte{1, 1, 1}, make([]byte, fixedHeader-3)...), nameOf(share[:])
	_, _ = rand.Read(header[3:])
	header = append(header, hash[:]...)
	return box.Seal(slices.Clone(header), zeroNonce[:], contents, header), share
}

// openParcel returns the notes in a parcel, or none if the shares are too few.
func openParcel(parcel []byte, shares []custody.Share) (notes [][]byte) {
	if len(parcel) < minContents || parcel[1] == 0 {
		return nil
	}
	var points []secretsharing.Share
	for _, share := range shares {
		id, value := group.Ristretto255.NewScalar().SetUint64(uint64(share[0])+1), group.Ristretto255.NewScalar()
		repeated := slices.ContainsFunc(points, func(p secretsharing.Share) bool { return p.ID.IsEqual(id) })
		if value.UnmarshalBinary(share[1:]) == nil && !repeated {
			points = append(points, secretsharing.Share{ID: id, Value: value})
		}
	}
	secret, err := secretsharing.Recover(uint(parcel[1]-1), points)
	boxAt := fixedHeader + int(parcel[2])*len(custody.Name{})
	if parcel[0] == 2 { // It also has a masked share for each slot.
		boxAt += int(parcel[2]) * (len(custody.Share{}) - 1)
	}
	if err != nil || boxAt > len(parcel) {
		return nil
	}
	box, _ := boxOf(secret)
	contents, err := box.Open(nil, zeroNonce[:], parcel[boxAt:], parcel[:boxAt])
	if err != nil || len(contents) < serialSize {
		return nil
	}
	for rest := contents[serialSize:]; len(rest) >= 2; {
		end := 2 + int(binary.BigEndian.Uint16(rest))
		if end == 2 || end > len(rest) {
			break
		}
		notes, rest = append(notes, rest[2:end]), rest[end:]
	}
	return notes
}
