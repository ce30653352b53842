package client_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

// verdictAfter is a relay whose ticket brings nothing until a crowd has formed.
func verdictAfter(crowd time.Duration, verdict api.Collected) *relay {
	start := time.Now()
	return ticketing(func(w http.ResponseWriter, r *http.Request) {
		if time.Since(start) < crowd {
			collected(api.Collected{State: api.Waiting})(w, r)
		} else {
			collected(verdict)(w, r)
		}
	})
}

func sharing(r *relay, path string) client.Config {
	cfg := config(network{"relay": r}.relays("relay"), path)
	cfg.Wait, cfg.ShareStateFile = 8*time.Minute, true
	return cfg
}

// pollinateAside starts a round, and returns a minute into its wait.
func pollinateAside(t *testing.T, c *client.Client) <-chan error {
	done := make(chan error, 1)
	go func() {
		_, err := c.Pollinate(t.Context())
		done <- errors.Join(err, c.Close())
	}()
	time.Sleep(time.Minute)
	return done
}

func TestAWaitingRoundAndTheNextRunBothKeepTheirResults(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		proven := api.Collected{State: api.Consistent, Common: cosigned(public, auditorA, auditorB), Proof: history.Proof(7, 20)}
		cfg := sharing(verdictAfter(400*time.Second, proven), filepath.Join(t.TempDir(), "state"))
		done := pollinateAside(t, open(t, cfg, signer.Head(history.Tree(7))))
		next, err := client.Open(cfg)
		if err != nil {
			t.Errorf("the next run cannot keep its head: %v, and the first ends with %v", err, <-done)
			return
		}
		must.Do(next.Add(victim))
		time.Sleep(7*time.Minute + 20*time.Second) // The first run has its verdict, and needs the file.
		must.Do(errors.Join(next.Close(), <-done))
		if held := open(t, cfg).Held(); len(held) != 1 || held[0].Head.ID() != victim.ID() {
			t.Errorf("the file holds %v", held)
		}
	})
}

func TestAWaitingRoundDoesNotAccuseAHeadThatTheNextRunHasProven(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "state")
		slow := verdictAfter(400*time.Second, api.Collected{State: api.Conflicting, Evidence: accusation})
		done := pollinateAside(t, open(t, sharing(slow, path), public))
		next := open(t, sharing(verdictAfter(0, api.Collected{State: api.Consistent, Common: cosigned(public, auditorA, auditorB)}), path))
		must.Get(next.Pollinate(t.Context()))
		must.Do(next.Close())
		if err := <-done; !errors.Is(err, client.ErrForked) || errors.Is(err, client.ErrConflict) {
			t.Errorf("got %v", err)
		}
	})
}

func TestARoundThatCannotGetItsFileBackReportsItsForkAndWritesNothing(t *testing.T) {
	for name, meanwhile := range map[string]func(*testing.T, client.Config){
		"locked":  func(t *testing.T, cfg client.Config) { open(t, cfg, public) },
		"damaged": func(_ *testing.T, cfg client.Config) { must.Do(os.WriteFile(cfg.StateFile, []byte("{"), 0o600)) },
	} {
		bubble.Test(t, func(t *testing.T) {
			slow := verdictAfter(400*time.Second, api.Collected{State: api.Conflicting, Evidence: accusation})
			cfg := sharing(slow, filepath.Join(t.TempDir(), "state"))
			done := pollinateAside(t, open(t, cfg, victim))
			meanwhile(t, cfg)
			before := string(must.Get(os.ReadFile(cfg.StateFile)))
			err := <-done
			if after := string(must.Get(os.ReadFile(cfg.StateFile))); !errors.Is(err, client.ErrConflict) || after != before {
				t.Errorf("%s: got %v, and the file has %s", name, err, after)
			}
		})
	}
}

func TestARoundWhoseFileIsMovedOrRestoredKeepsItsHeadAndReportsItsFork(t *testing.T) {
	for name, meanwhile := range map[string]func(path string) error{
		"moved": os.Remove,
		"restored": func(path string) error {
			return os.WriteFile(path, []byte(`{"version": 1, "rounds": 0, "heads": []}`), 0o600)
		},
	} {
		bubble.Test(t, func(t *testing.T) {
			slow := verdictAfter(400*time.Second, api.Collected{State: api.Conflicting, Evidence: accusation})
			cfg := sharing(slow, filepath.Join(t.TempDir(), "state"))
			done := pollinateAside(t, open(t, cfg, victim))
			must.Do(meanwhile(cfg.StateFile))
			if err := <-done; !errors.Is(err, client.ErrConflict) || len(open(t, cfg).Held()) != 1 {
				t.Errorf("%s: got %v", name, err)
			}
		})
	}
}
