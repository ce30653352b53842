package head

import "keelstone.example/treepollen/head/internal/comb"

// A Batch opens checkpoints with the results of [Logs.Open], in two steps. Those
// that have had the first share the cost of the second, a quarter of an Ed25519
// check. The zero value is ready, for concurrent use.
type Batch struct{ signs comb.Batch }

// An Opening is a checkpoint between the steps. Only a holder of the log's private
// key can make one that fails the second.
type Opening struct {
	head Head
	sign *comb.Sign // nil if nothing is left to check
}

// Begin is the first step, and most of the work. The batch holds on to an Opening until one is finished.
func (b *Batch) Begin(ls *Logs, raw []byte) (Opening, error) {
	log, c, signatures, err := ls.parse(raw)
	if err != nil {
		return Opening{}, err
	}
	s := signatures[0]
	e, _ := s.key.scheme.(*ed25519Scheme)
	if e == nil || e.multiples == nil || len(signatures) > 1 || len(raw) >= MaxSize {
		h, err := log.verify(c, signatures)
		return Opened(h), err
	}
	sign, ok := e.begin(c.text, s.bytes)
	if !ok {
		return Opening{}, s.key.badSignature()
	}
	h, err := log.headOf(c, s, c.text)
	return Opening{h, b.signs.Add(sign)}, err
}

// Opened is the Opening of a head that needs no second step.
func Opened(h Head) Opening { return Opening{head: h} }

// Finish is the second step. The zero Opening gives the zero Head.
func (o Opening) Finish() (Head, error) {
	if o.sign != nil && !o.sign.Holds() {
		return Head{}, o.head.v.key.badSignature()
	}
	return o.head, nil
}
