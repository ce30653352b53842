package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headfile"
	"keelstone.example/treepollen/internal/command/loglist"
	"keelstone.example/treepollen/internal/shared/source"
)

// fetchTime is how long a log can keep the round waiting, with all its retries.
const fetchTime = 20 * time.Second

// refusedAnswer keeps a log's answer for a newer directory, since the log need not show it again.
type refusedAnswer struct {
	error
	read reading
}

// fetchHeads asks all logs at once, and calls got for one at a time.
func fetchHeads(ctx context.Context, logs *head.Logs, got func(head.Head, error)) {
	ctx, cancel := context.WithTimeout(ctx, fetchTime)
	defer cancel()
	var mu sync.Mutex
	var fetches sync.WaitGroup
	for _, log := range logs.All() {
		if log.URL == "" || log.Retired || log.Distrusted {
			continue
		}
		fetches.Go(func() {
			heads, err := fetchHeadsOf(ctx, logs, log)
			mu.Lock()
			defer mu.Unlock()
			tellFetched(log, heads, err, got)
		})
	}
	fetches.Wait()
}

func tellFetched(log *head.Log, heads []head.Head, err error, got func(head.Head, error)) {
	if err != nil {
		got(head.Head{}, fmt.Errorf("fetching the head of %q: %w", log.Origin, err))
	}
	for _, h := range heads {
		got(h, nil)
	}
}

func fetchHeadsOf(ctx context.Context, logs *head.Logs, log *head.Log) (heads []head.Head, err error) {
	var unread error
	var again reading
	// The default client does not name itself, so the log cannot show pollinators an honest face.
	err = source.New(log, nil).ReadLatest(ctx, func(answer []byte) error {
		answer = slices.Clone(answer)
		again = func(logs *head.Logs, got func(head.Head, error)) {
			heads, err := headsInAnswer(logs, log, answer)
			tellFetched(log, heads, err, got)
		}
		if heads, unread = headsInAnswer(logs, log, answer); len(heads) == 0 {
			return unread
		}
		return nil
	})
	if err = cmp.Or(err, unread); unread != nil {
		err = refusedAnswer{err, again}
	}
	return heads, err
}

// headsInAnswer reads a log's answer as a file is read, since other clients may see any head in it.
func headsInAnswer(logs *head.Logs, log *head.Log, answer []byte) ([]head.Head, error) {
	if log.API == head.APIRekor && !loglist.NamesItsTree(log.Origin) {
		if shards, err := source.RekorCheckpoints(answer); err == nil && len(shards) > 1 {
			answer = shards[0] // A closed shard is another tree under the same origin.
		}
	}
	heads, unread := headfile.Open(logs, answer)
	if heads = slices.DeleteFunc(heads, func(h head.Head) bool { return h.LogID() != log.ID() }); len(heads) == 0 {
		return nil, cmp.Or(unread, errors.New("the head is of another log"))
	}
	// Rekor's other shards need not be listed, and a head's own lines need not be heads.
	if _, err := headfile.OpenWhole(logs, answer); err == nil && !errors.Is(unread, headfile.ErrPassedOver) || log.API == head.APIRekor {
		unread = nil
	}
	return heads, unread
}
