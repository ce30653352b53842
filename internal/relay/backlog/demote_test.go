package backlog

import (
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/receipt"
)

func handIn(b *Backlog, client uint64, sizes ...int64) (entries []Entry) {
	for _, size := range sizes {
		entries = append(entries, Entry{Head: busy.Head(head.Tree{N: size}), Lodged: true})
	}
	b.Add(client, entries, now)
	return entries
}

func TestHeadsWhoseSealFailedLetAcknowledgedOnesPass(t *testing.T) {
	for _, memory := range []int{0, 1 << 20} {
		for _, hasCrowd := range []bool{false, true} {
			b := Open(kv.NewMemory(), prefix, 1<<20, memory)
			handIn(b, 1, 1)
			failed := handIn(b, 2, 2, 3)
			handIn(b, 3, 4)
			if hasCrowd {
				b.Release(now, now)
			}
			b.Demote(failed)
			b.Demote(failed)
			b.Adopt([]Entry{{Head: failed[0].Head}}, now) // As custody does in each epoch.
			b.Release(now, now)
			if got := b.Counts(); got != (Counts{Waiting: 2, Spare: 2, Queued: 4}) || !b.Has(receipt.SubjectOf(failed[0].Head)) {
				t.Errorf("the counts are %+v", got)
			}
			if got := take(b, false, 9); !slices.Equal(got, []int64{1, 4, 2, 3}) {
				t.Errorf("the heads left as %v", got)
			}
			b.Demote(failed)
			if b.Bytes()+b.rooms[spare].Used()+b.spares.heads+len(b.copies)+len(b.releases) != 0 || b.Counts() != (Counts{Ended: 4}) {
				t.Errorf("something is left: %+v", b.Counts())
			}
		}
	}
}

func TestAFailedSealDelaysNoOtherCopyOfItsHead(t *testing.T) {
	for name, bring := range map[string]func(*Backlog, head.Head){
		"acknowledged": func(b *Backlog, h head.Head) { handIn(b, 2, h.Size()) },
		"inherited":    func(b *Backlog, h head.Head) { b.Adopt([]Entry{{Head: h, Inherited: true}}, now) },
		"conflicting":  func(b *Backlog, h head.Head) { b.Adopt([]Entry{{Head: h, Urgent: true}}, now) },
	} {
		b := Open(kv.NewMemory(), prefix, 1<<20, 1<<20)
		failed := handIn(b, 1, 7)
		b.Demote(failed)
		bring(b, failed[0].Head)
		b.Release(now, now)
		b.Demote(failed)
		if got := b.Counts(); got.Waiting+got.Urgent != 1 || got.Spare != 1 {
			t.Errorf("with a copy that is %s, the counts are %+v", name, got)
		}
	}
}

func TestAConflictingHeadKeepsItsPlaceThoughItsSealFailed(t *testing.T) {
	b, fork := Open(kv.NewMemory(), prefix, 1<<20, 1<<20), []Entry{{Head: busy.Head(head.Tree{N: 1}), Urgent: true}}
	b.Add(1, fork, now)
	b.Demote(fork)
	if got := take(b, true, 1); len(got) != 1 {
		t.Error("it is no longer urgent")
	}
}
