package client

import "keelstone.example/treepollen/head"

// voucher opens the public heads that relays show, each once a round.
type voucher struct {
	network
	checked map[string]vouched // by note
}

type vouched struct {
	head     head.Head
	cosigned bool
}

func newVoucher(n network) voucher { return voucher{network: n, checked: map[string]vouched{}} }

// open returns the head in a note, or zero, and whether a quorum cosigned it.
func (v voucher) open(note string) (h head.Head, cosigned bool) {
	known, ok := v.checked[note]
	if !ok {
		h, err := v.logs.Open([]byte(note))
		known = vouched{h, err == nil && v.auditors != nil && v.auditors.Met(h, []byte(note))}
		v.checked[note] = known
	}
	return known.head, known.cosigned
}
