package daemon

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestANodeWorksAndStopsThoughNobodyReadsItsLog(t *testing.T) {
	t.Parallel()
	relay, _ := newNetwork(t)
	unread, log := io.Pipe()
	defer unread.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- Run(ctx, relay.Dir, Options{Log: log}) }()
	select {
	case err := <-done:
		must.Do(err)
	case <-time.After(45 * time.Second):
		t.Error("the node hangs on a log line")
	}
}

func TestAStalledLogCostsOneWaitAndCountsWhatItDrops(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		reader, out := io.Pipe()
		q := newLogQueue(out, func(dropped int64) {
			fmt.Fprintln(out, "dropped", dropped)
			out.Close()
		})
		defer q.close()
		start := time.Now()
		for i := range queuedLines + 11 {
			fmt.Fprintln(q, i)
		}
		if waited := time.Since(start); waited != logPatience {
			t.Errorf("the writer waited for %v", waited)
		}
		if got := string(must.Get(io.ReadAll(reader))); !strings.HasPrefix(got, "0\n1\n") || !strings.HasSuffix(got, fmt.Sprintf("\n%d\ndropped 10\n", queuedLines)) {
			t.Errorf("the log ends with %q", got[max(len(got)-40, 0):])
		}
	})
}

func TestDraftsOfAKilledNodeOrKeeperAreRemoved(t *testing.T) {
	t.Parallel()
	relay, _ := newNetwork(t)
	keeper := nodedir.Keeper{Dir: filepath.Dir(relay.Dir)}
	must.Do(os.MkdirAll(relay.path(nodedir.DataDir), 0o700))
	drafts := []string{relay.path("data/.directory.1234567"), relay.path("data/.keeper.1234567"), filepath.Join(keeper.Dir, ".directory.1234567")}
	for _, draft := range drafts {
		must.Do(os.WriteFile(draft, nil, 0o600))
	}
	relay.start()
	_, _, err := keeper.Sign(false)
	must.Do(err)
	for _, draft := range drafts {
		if _, err := os.Stat(draft); err == nil {
			t.Errorf("%s is left", draft)
		}
	}
}
