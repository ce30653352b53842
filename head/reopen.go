package head

import (
	"bytes"
	"crypto"
	"encoding/asn1"
	"math/big"

	"keelstone.example/treepollen/internal/machine/vouched"
)

// Reopen serves the network's own nodes. It gives what [Logs.Open] would, with no signature check,
// if raw spells the very head and signature that were verified before. If not, Open must decide.
func (ls *Logs) Reopen(raw []byte, before vouched.Checkpoint) (Head, bool) {
	if len(raw) > MaxRawSize {
		return Head{}, false
	}
	log, c, err := ls.parse(raw)
	if err != nil {
		return Head{}, false
	}
	signatures, err := log.ownSignatures(c.signatures)
	if err != nil || len(signatures) != 1 {
		return Head{}, false
	}
	if h, ok := log.unchecked(c, signatures[0]); ok && bytes.Equal(h.Bytes(), before.Bytes()) {
		return h, true
	}
	return Head{}, false
}

// unchecked gives the head of a signature that was verified before.
func (l *Log) unchecked(c checkpoint, s signature) (Head, bool) {
	unchecking := *s.key
	unchecking.scheme = speller{s.key.scheme}
	message, canonical, ok := unchecking.verify(c, s.bytes)
	if !ok {
		return Head{}, false
	}
	return l.headOf(c, signature{s.key, canonical}, message), true
}

// A speller gives a signature its canonical spelling, and takes it for valid.
type speller struct{ scheme }

func (s speller) verify(_ crypto.Hash, _, sig []byte) ([]byte, bool) {
	e, isECDSA := s.scheme.(ecdsaScheme)
	if !isECDSA {
		return sig, true
	}
	var pair struct{ R, S *big.Int }
	if _, err := asn1.Unmarshal(sig, &pair); err != nil {
		return nil, false
	}
	if strict, err := asn1.Marshal(pair); err != nil || !bytes.Equal(strict, sig) {
		return nil, false
	}
	if flipped := new(big.Int).Sub(e.key.Params().N, pair.S); flipped.Cmp(pair.S) < 0 {
		pair.S = flipped
	}
	canonical, err := asn1.Marshal(pair)
	return canonical, err == nil
}
