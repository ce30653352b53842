package auditor

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// judged is a stored head with this auditor's verdict.
type judged struct {
	feed.Entry
	verdict ledger.Verdict
}

func (a *Auditor) pageOf(heads []judged) api.Heads {
	page := ledger.NewHeadsPage()
	for _, h := range heads {
		if !a.Judge.AddJudged(page, h.Entry, h.verdict) {
			break
		}
	}
	return page.Heads
}

// heads lists the public heads of a size, and those that its homes keep.
func (a *Auditor) heads(ctx context.Context, q ledger.Question) (any, error) {
	size, err := strconv.ParseInt(q.Values.Get("size"), 10, 64)
	if err != nil || size < 0 {
		return nil, errors.New("size must be a whole number that is not negative")
	}
	log := q.Logs[0].ID()
	// Public heads are read before and after, since one may leave for its homes meanwhile.
	found := a.public(log, size, q.After)
	copies, complete := a.Judge.Homes.Find(ctx, log, size, q.After)
	a.Judge.RecoverVerdict(ctx, log, size)
	found = append(a.public(log, size, q.After), found...)
	a.Judge.LinkCopies(ctx, copies...)
	for _, e := range copies {
		found = append(found, judged{e, a.Judge.VerdictOnCopy(e)})
	}
	if !slices.ContainsFunc(found, func(h judged) bool { return h.verdict == ledger.Consistent }) {
		bound, sure := a.bound(ctx, q.Logs[0], size, q.After)
		found, complete = append(found, bound...), complete && sure
	}
	slices.SortStableFunc(found, func(x, y judged) int { return ledger.CompareKeys(x.Key, y.Key) })
	found = slices.CompactFunc(found, func(x, y judged) bool { return x.Key == y.Key })
	if len(found) == 0 && !complete {
		return nil, fmt.Errorf("too many nodes that may have a head of that size are away; %w", ledger.ErrUnavailable)
	}
	page := a.pageOf(a.withoutRenamed(found[:min(len(found), home.FoundAtOnce)], found))
	if page.Partial = !complete; page.Next == "" && len(found) >= home.FoundAtOnce {
		page.Next = hex.EncodeToString(found[home.FoundAtOnce-1].Key[:])
	}
	page.Root = a.coveredRoot(log, size)
	return page, nil
}

// withoutRenamed leaves out a copy under a former name, if its head is public, or among all, under the present one.
func (a *Auditor) withoutRenamed(heads, all []judged) []judged {
	return slices.DeleteFunc(slices.Clone(heads), func(h judged) bool {
		present := entry.PresentKey(a.env.Directory.Get().Logs(), h.Entry)
		if present == h.Key {
			return false
		}
		_, public := a.Judge.Feed.Get(present)
		return public || slices.ContainsFunc(all, func(other judged) bool { return other.Key == present })
	})
}

// coveredRoot is what stays of a folded head. It is nil unless this auditor could fold one of that size.
func (a *Auditor) coveredRoot(log head.LogID, size int64) []byte {
	if m := a.Judge.Mirrors.Of(log); m != nil {
		if root, known := m.RootAt(size); known && a.Judge.Covers(log, head.Tree{N: size, Hash: root}) {
			return root[:]
		}
	}
	return nil
}

// bound returns the heads of a size that are in the almanac.
func (a *Auditor) bound(ctx context.Context, log *head.Log, size int64, after feed.Key) (found []judged, sure bool) {
	heads, sure := a.editor.Find(ctx, log, size)
	for _, h := range heads {
		verdict := ledger.Consistent
		if !a.editor.IsConsistent(log.ID()) {
			verdict = a.Judge.Check(log.ID(), h.Tree())
		}
		if key := entry.HeadKey(h); ledger.CompareKeys(key, after) > 0 {
			found = append(found, judged{feed.Entry{Key: key, Body: entry.Encode(h, nil)}, verdict})
		}
	}
	return found, sure
}

func (a *Auditor) public(log head.LogID, size int64, after feed.Key) (found []judged) {
	prefix := entry.SizePrefix(entry.KindHead, log, size)
	if first := slices.MaxFunc([][]byte{prefix, append(after[:], 0)}, bytes.Compare); bytes.HasPrefix(first, prefix) {
		a.Judge.Feed.Scan(first, kv.End(prefix), func(record feed.Record) bool {
			record.Body = slices.Clone(record.Body)
			found = append(found, judged{record.Entry, ledger.VerdictOf(record)})
			return len(found) < home.FoundAtOnce
		})
	}
	return found
}

func (a *Auditor) unresolved(_ context.Context, q ledger.Question) (any, error) {
	page, keys := ledger.NewHeadsPage(), a.Judge.Unresolved(q.Logs[0].ID(), q.After, ledger.PageSize)
	for _, key := range keys {
		record, _ := a.Judge.Feed.Get(key)
		if !page.Add(record.Entry, api.Unresolved) {
			return page.Heads, nil
		}
	}
	if len(keys) == ledger.PageSize {
		page.Next = hex.EncodeToString(keys[len(keys)-1][:])
	}
	return page.Heads, nil
}

// rateAtOnce bounds the heads that one answer fetches from their homes.
const rateAtOnce = 256

func (a *Auditor) rate(ctx context.Context, q ledger.Question) (any, error) {
	keys := slices.DeleteFunc(a.Judge.ReportedHeads(q.Logs[0].ID()), func(key feed.Key) bool { return ledger.CompareKeys(key, q.After) <= 0 })
	found, err := a.gather(ctx, keys[:min(len(keys), rateAtOnce)])
	page := a.pageOf(found)
	if page.Next == "" && len(keys) > rateAtOnce {
		page.Next = hex.EncodeToString(keys[rateAtOnce-1][:])
	}
	return page, err
}

// gather finds the heads of keys, here or at their homes. It leaves out those that were folded.
func (a *Auditor) gather(ctx context.Context, keys []feed.Key) ([]judged, error) {
	found := make([]judged, len(keys))
	var finding errgroup.Group
	finding.SetLimit(32)
	renamed := a.Judge.PresentNames(keys)
	for i, key := range keys {
		record, public := a.Judge.Feed.Get(key)
		if !public {
			record, public = a.Judge.Feed.Get(renamed[key])
			record.Key = key // Pages follow the report's order.
		}
		if public {
			found[i] = judged{record.Entry, ledger.VerdictOf(record)}
			continue
		}
		finding.Go(func() error {
			e, kept, complete := a.Judge.Homes.FindOne(ctx, key)
			if kept {
				a.Judge.LinkCopies(ctx, e)
				found[i] = judged{e, a.Judge.VerdictOnCopy(e)}
			} else if !complete {
				return fmt.Errorf("too many nodes that may have some head are away; %w", ledger.ErrUnavailable)
			}
			return nil
		})
	}
	err := finding.Wait()
	return slices.DeleteFunc(found, func(h judged) bool { return h.Body == nil }), err
}
