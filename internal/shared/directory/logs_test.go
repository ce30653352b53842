package directory

import (
	"crypto/ed25519"
	"os"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestADirectoryOfTheFirstReleaseOpens(t *testing.T) {
	keeper := must.Get(ParseKey(strings.TrimSpace(string(must.Get(os.ReadFile("testdata/release-1.keeper"))))))
	d := must.Get(Open(must.Get(os.ReadFile("testdata/release-1.directory")), keeper))
	if log := d.Logs().All()[0]; len(d.Relays()) != 3 || log.Origin != "lvfs" || log.Poll != 0 || log.Retired || log.MinIndex != 0 {
		t.Errorf("got %+v", d.Spec())
	}
}

func TestLaterEditionsKeepTheVerifierAndALogsSettings(t *testing.T) {
	signer, checks := headtest.NewSigner("log.example"), 0
	counting := func(key ed25519.PublicKey) func(message, sig []byte) bool {
		return func(message, sig []byte) bool { checks++; return ed25519.Verify(key, message, sig) }
	}
	spec := specOf(3, 1)
	live := NewLive(mustSign(t, spec).WithVerifier(counting), nil)
	config := signer.Config()
	config.Poll, config.Retired, config.MinIndex = "5m", true, 1024
	spec.Serial, spec.Logs = 2, []head.LogConfig{config}
	must.Do(live.Offer(mustSign(t, spec).Bytes()))
	log := must.Get(live.Get().Logs().Open(signer.Sign(head.Tree{N: 1}))).Log()
	if checks != 1 || log.Poll != 5*time.Minute || !log.Retired || log.MinIndex != 1024 {
		t.Errorf("%d checks, and %+v", checks, log.Config())
	}
}
