package client_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"testing"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestNoHeadConflictsForWantOfAWait(t *testing.T) {
	waiting := api.Collected{State: api.Waiting}
	for _, test := range []struct {
		held    head.Head
		verdict api.Collected
		want    error
		takes   time.Duration
	}{
		{public, api.Collected{State: api.Consistent, Common: cosigned(public, auditorA, auditorB)}, client.ErrForked, 2 * time.Second},
		{victim, api.Collected{State: api.Conflicting, Evidence: accusation}, client.ErrConflict, 2 * time.Second},
		{victim, waiting, client.ErrConflict, client.DefaultWait},
		{signer.Head(history.Tree(7)), waiting, client.ErrForked, 0},
	} {
		bubble.Test(t, func(t *testing.T) {
			r, start := ticketing(collected(test.verdict)), time.Now()
			r.forked, r.routes["/v1/forks"] = []string{victim.Origin()}, knowingTheFork().routes["/v1/forks"]
			cfg := config(network{"relay": r}.relays("relay"), "")
			cfg.Wait = -1
			if _, err := open(t, cfg, test.held).Pollinate(t.Context()); !errors.Is(err, test.want) || time.Since(start) != test.takes {
				t.Errorf("%v: got %v after %v", test.held, err, time.Since(start))
			}
		})
	}
}

func TestADistrustIsToldIfNewsOfTheForkWasOnlySaved(t *testing.T) {
	listed := signer.Config()
	listed.Distrusted = true
	for killed, want := range map[bool]error{true: client.ErrDistrusted, false: nil} {
		bubble.Test(t, func(t *testing.T) {
			r := nodeOf(must.Get(directory.Sign(edition(1, "key", "one", signer.Config(), other.Config()), keeper)), "key")
			net := network{"seed": r, "one": r}
			cfg := pinning(t, net)
			var inTheWait []byte
			r.forked, r.routes["/v1/forks"] = []string{victim.Origin()}, knowingTheFork().routes["/v1/forks"]
			r.ticket, r.routes[api.CollectPath] = "ticket", func(w http.ResponseWriter, req *http.Request) {
				inTheWait = must.Get(os.ReadFile(cfg.StateFile))
				http.NotFound(w, req)
			}
			c := open(t, cfg)
			must.Do(errors.Join(c.Refresh(t.Context()), c.Add(public), c.Add(other.Head(history.Tree(30)))))
			if _, err := c.Pollinate(t.Context()); !errors.Is(err, client.ErrForked) || inTheWait == nil {
				t.Fatalf("the round that waits gives %v", err)
			}
			c.Close()
			if killed {
				must.Do(os.WriteFile(cfg.StateFile, inTheWait, 0o600))
			}
			net["one"] = nodeOf(must.Get(directory.Sign(edition(2, "key", "one", listed, other.Config()), keeper)), "key")
			c = open(t, cfg)
			for _, want := range []error{want, nil} {
				if _, err := c.Pollinate(t.Context()); !errors.Is(err, want) {
					t.Errorf("killed: %v: got %v, want %v", killed, err, want)
				}
			}
		})
	}
}

func TestARoundThatIsCutShortAccusesNoHead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := ticketing(collected(api.Collected{State: api.Waiting}))
		r.forked, r.routes["/v1/forks"] = []string{public.Origin()}, knowingTheFork().routes["/v1/forks"]
		c := open(t, config(network{"relay": r}.relays("relay"), ""), public)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := c.Pollinate(ctx); errors.Is(err, client.ErrConflict) || !errors.Is(err, client.ErrForked) || !errors.Is(err, ctx.Err()) {
			t.Errorf("the short round gives %v", err)
		}
		if _, err := c.Pollinate(t.Context()); !errors.Is(err, client.ErrConflict) {
			t.Errorf("a whole round gives %v", err)
		}
	})
}
