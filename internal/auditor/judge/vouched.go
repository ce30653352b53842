package judge

import (
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Newcomers may outnumber the auditors that a log answered before it ended or went back. So a
// cosigned tree needs only as many backers as were a majority when those polled or cosigned it.

// backing is an auditor's answer.
type backing struct {
	Size int64
	// Majority is set if it cosigned that much for the pollen, when so many were one.
	Majority int `cbor:",omitempty"`
}

// vouched is the record behind that.
type vouched struct {
	Tree     head.Tree
	Majority int
}

func vouchedKey(log head.LogID) []byte { return kv.Key(kv.SpaceJudge, []byte("majority"), log[:]) }

// cosigningMajority lets leavers speak for their successors, whom a log that has ended will never answer.
func cosigningMajority(d *directory.Directory) int {
	return max(len(d.Auditors()), len(d.Leavers(directory.Auditor)))/2 + 1
}

func (j *Judge) storedVouched(log head.LogID) vouched {
	stored, _ := j.env.Store.Get(vouchedKey(log))
	v, _ := peer.Decode[vouched](stored) // Having none is normal.
	return v
}

func (j *Judge) noteMajority(b *kv.Batch, h head.Head) {
	now := vouched{h.Tree(), cosigningMajority(j.env.Directory.Get())}
	j.with(h.LogID(), func(d *docket) {
		if d.largestPoll.Tree == now.Tree {
			now.Majority = min(now.Majority, d.largestPoll.Majority)
		}
	})
	if before := j.storedVouched(h.LogID()); before.Tree != now.Tree || before.Majority > now.Majority {
		b.Set(vouchedKey(h.LogID()), peer.Encode(now))
	}
}

// backingToCosign is the answer for a size that this auditor backs.
func (j *Judge) backingToCosign(log head.LogID, size int64) backing {
	if v := j.storedVouched(log); size <= v.Tree.N && j.vouches(log, v.Tree) {
		return backing{size, v.Majority}
	}
	return backing{Size: size}
}

// mostBacked returns the largest size that enough answers reach, or 0.
func mostBacked(answers []backing, majority int) (size int64) {
	for _, candidate := range answers {
		var needs []int
		for _, a := range answers {
			if a.Size >= candidate.Size && a.Majority > 0 {
				needs = append(needs, min(a.Majority, majority))
			} else if a.Size >= candidate.Size {
				needs = append(needs, majority)
			}
		}
		slices.Sort(needs)
		for i, need := range needs {
			if need <= i+1 {
				size = max(size, candidate.Size)
			}
		}
	}
	return size
}
