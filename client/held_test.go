package client_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAHeadThatAnOlderEditionOpenedIsVerifiedAgain(t *testing.T) {
	next := headtest.NewSigner("next")
	rekeyed := head.LogConfig{Origin: victim.Origin(), Key: next.Config().Key}
	_, nextLine, _ := strings.Cut(string(next.SignText(string(victim.Text()))), "\n\n")
	for line, want := range map[string]error{nextLine: nil, "": client.ErrSetAside} {
		cfg := pinning(t, network{})
		c := open(t, cfg)
		must.Do(c.UseDirectory(must.Get(directory.Sign(edition(1, "key", "one", signer.Config()), keeper)).Bytes()))
		h := must.Get(c.OpenHeld(t.Context(), []byte(cosigned(victim, auditorA)+line)))
		must.Do(c.UseDirectory(must.Get(directory.Sign(edition(2, "key", "one", rekeyed), keeper)).Bytes()))
		if err := c.Add(h); !errors.Is(err, want) || len(c.Held())+c.SetAside() != 1 {
			t.Errorf("with %q: got %v, want %v", line, err, want)
		}
		if strings.Contains(string(must.Get(os.ReadFile(cfg.StateFile))), "— a ") {
			t.Error("the state has a cosignature, and so a time")
		}
	}
}
