package sim_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/feed"
)

func TestANodeThatCannotReadTheKeepersNewEditionSaysSo(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 3, 1, simlog.Tiles)
		envs := map[string]host.Env{}
		w.Prepare = func(env *host.Env) { envs[env.Self] = *env }
		w.startBusy()
		_, body, _ := bytes.Cut(w.Directory().Bytes(), []byte("\n"))
		later := strings.NewReplacer("version = 1", "version = 2", fmt.Sprint("serial = ", w.Directory().Serial()), "serial = 99").Replace(string(body))
		signature := ed25519.Sign(hosttest.Key("keeper"), []byte("treepollen directory\n"+later))
		signed := "# treepollen directory signature: " + base64.StdEncoding.EncodeToString(signature) + "\n" + later
		must.Get(feed.Give.Call(t.Context(), envs[w.relays[0]].Net, w.auditors[0], feed.Gift{Directory: []byte(signed)}))
		if status := w.Status(w.auditors[0]); status.Ready || !strings.Contains(status.Problem, "cannot read directory 99") {
			t.Errorf("ready: %v, problem: %q", status.Ready, status.Problem)
		}
	})
}
