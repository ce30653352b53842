package client

import (
	"slices"
	"strings"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
)

// voucher decides, within one round, whether a relay's answer lets a head go.
type voucher struct {
	logs     *head.Logs
	auditors *head.Quorum
	checked  map[string]head.Head // by note; zero if the note fell short
}

// cover returns the cosigned head that the answer proves h a prefix of, or zero.
func (v voucher) cover(h head.Head, said api.Result, pollen []string) head.Head {
	notes := []string{said.Common}
	prefix := h.Origin() + "\n"
	if i := slices.IndexFunc(pollen, func(note string) bool { return strings.HasPrefix(note, prefix) }); i >= 0 {
		notes = append(notes, pollen[i])
	}
	for _, note := range notes {
		public := v.vouched(note)
		if public.Origin() == h.Origin() && head.CheckConsistency(h.Tree(), public.Tree(), said.Proof) == nil {
			return public
		}
	}
	return head.Head{}
}

// vouched returns the head in a note that its log and the quorum signed, or zero.
func (v voucher) vouched(note string) head.Head {
	public, ok := v.checked[note]
	if !ok {
		raw := []byte(note)
		if h, err := v.logs.Open(raw); err == nil && v.auditors.Met(h, raw) {
			public = h
		}
		v.checked[note] = public
	}
	return public
}
