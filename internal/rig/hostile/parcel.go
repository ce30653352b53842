package hostile

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cloudflare/circl/group"
	"github.com/cloudflare/circl/secretsharing"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/relay/custody"
)

// Custody offers no way to seal an unverified head or to open another relay's parcel, so this file
// does both from the format in docs/custody.md.
const (
	fixedHeader = 3 + 32 + 24 // version, threshold and slots; owner; salt
	hashSize    = len(custody.Name{})
	nonceSize   = 12
	serialSize  = 8
	minContents = 2 << 10
)

func nameOf(data []byte) custody.Name {
	sum := sha256.Sum256(data)
	return custody.Name(sum[:])
}

func boxOf(key custody.Key) cipher.AEAD {
	hashed := sha256.Sum256(key[:])
	return must.Get(cipher.NewGCM(must.Get(aes.NewCipher(hashed[:]))))
}

// madeUpEstate seals notes in the name of nobody.
func madeUpEstate(serial uint64, notes [][]byte) custody.BequeathRequest {
	contents := binary.BigEndian.AppendUint64(nil, serial)
	for _, note := range notes {
		contents = append(binary.BigEndian.AppendUint16(contents, uint16(len(note))), note...)
	}
	contents = append(contents, make([]byte, max(minContents, 1<<bits.Len(uint(len(contents))))-len(contents))...)

	var key custody.Key
	lock, nonce := append([]byte{3, 1, 1}, make([]byte, fixedHeader-3+hashSize)...), make([]byte, nonceSize)
	_, _ = rand.Read(lock[3:])
	_, _ = rand.Read(key[:])
	return custody.BequeathRequest{Bequests: []custody.Bequest{{Parcel: boxOf(key).Seal(slices.Concat(lock, nonce), nonce, contents, lock), Key: key}}}
}

// lockOf returns the lock with which a parcel begins, or nil.
func lockOf(parcel []byte) []byte {
	if len(parcel) < fixedHeader || parcel[1] == 0 {
		return nil
	}
	size := fixedHeader + int(parcel[2])*hashSize
	if parcel[0]%2 == 0 { // It also has a masked share for each slot.
		size += int(parcel[2]) * len(custody.Key{})
	}
	if size > len(parcel) {
		return nil
	}
	return parcel[:size]
}

func fits(lock []byte, share custody.Share) bool {
	return share[0] < lock[2] && nameOf(share[:]) == custody.Name(lock[fixedHeader+int(share[0])*hashSize:])
}

// combine needs distinct shares that fit.
func combine(lock []byte, shares []custody.Share) (key custody.Key, enough bool) {
	var points []secretsharing.Share
	for _, share := range shares {
		id, value := group.Ristretto255.NewScalar().SetUint64(uint64(share[0])+1), group.Ristretto255.NewScalar()
		if value.UnmarshalBinary(share[1:]) == nil {
			points = append(points, secretsharing.Share{ID: id, Value: value})
		}
	}
	secret, err := secretsharing.Recover(uint(lock[1]-1), points)
	if err != nil {
		return key, false
	}
	return custody.Key(must.Get(secret.MarshalBinary())), true
}

// openParcel returns the notes in a parcel, or none if the key is wrong.
func openParcel(parcel []byte, key custody.Key) (notes [][]byte) {
	lock := lockOf(parcel)
	box := parcel[len(lock):]
	if len(box) < nonceSize {
		return nil
	}
	contents, err := boxOf(key).Open(nil, box[:nonceSize], box[nonceSize:], lock)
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
