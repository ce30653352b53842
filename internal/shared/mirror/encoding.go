package mirror

import (
	"encoding/binary"
	"errors"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
)

const hashSize = len(head.Hash{})

// Hashes travel as one string of bytes. CBOR would copy each array a byte at a time, by
// reflection, which for a receipt costs a third as much as its head's signature.
type Hashes []head.Hash

// MarshalBinary implements encoding.BinaryMarshaler.
func (hashes Hashes) MarshalBinary() ([]byte, error) {
	return hashes.appendTo(make([]byte, 0, len(hashes)*hashSize)), nil
}

func (hashes Hashes) appendTo(data []byte) []byte {
	for i := range hashes {
		data = append(data, hashes[i][:]...)
	}
	return data
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (hashes *Hashes) UnmarshalBinary(data []byte) error {
	if len(data)%hashSize != 0 {
		return errors.New("a hash is cut short")
	}
	if *hashes = nil; len(data) > 0 {
		*hashes = make(Hashes, len(data)/hashSize)
	}
	for i := range *hashes {
		(*hashes)[i] = head.Hash(data[i*hashSize:])
	}
	return nil
}

const treeSize = 8 + hashSize

// MarshalBinary gives the two trees, each as a big-endian size and a root, and then the proof.
func (b Bridge) MarshalBinary() ([]byte, error) {
	data := make([]byte, 0, 2*treeSize+len(b.Proof)*hashSize)
	for _, tree := range [2]head.Tree{b.From, b.To} {
		data = append(binary.BigEndian.AppendUint64(data, uint64(tree.N)), tree.Hash[:]...)
	}
	return Hashes(b.Proof).appendTo(data), nil
}

// UnmarshalBinary checks only the length.
func (b *Bridge) UnmarshalBinary(data []byte) error {
	if len(data) < 2*treeSize {
		return errors.New("a bridge is cut short")
	}
	for i, tree := range [2]*head.Tree{&b.From, &b.To} {
		*tree = head.Tree{N: int64(binary.BigEndian.Uint64(data[i*treeSize:])), Hash: head.Hash(data[i*treeSize+8:])}
	}
	return (*Hashes)(&b.Proof).UnmarshalBinary(data[2*treeSize:])
}

// storedRow is a Row as pledges and archives keep it.
type storedRow struct {
	_      struct{} `cbor:",toarray"`
	Lo     int64
	Pieces []byte
	Tail   tail
	Held   spanSet
}

func (r Row) stored() []byte {
	return peer.Encode(storedRow{Lo: r.Lo, Pieces: r.Pieces, Tail: r.Tail, Held: r.Held})
}

func decodeStoredRow(stored []byte) (Row, error) {
	r, err := peer.Decode[storedRow](stored)
	return Row{Lo: r.Lo, Pieces: r.Pieces, Tail: r.Tail, Held: r.Held}, err
}
