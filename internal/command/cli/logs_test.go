package cli

import (
	"path/filepath"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestLogsImportAddsToABase(t *testing.T) {
	mine, listed := headtest.NewSigner("mine").Config(), headtest.NewSigner("listed").Config()
	mine.URL = "https://log.example/"
	list := "logs/v0\nvkey " + mine.Key + "\nqpd 86400\nvkey " + listed.Key + "\nqpd 1\nvkey junk\nqpd 1\n"
	out := filepath.Join(t.TempDir(), "logs.toml")
	expectRun(t, list, 0, "left out: -:6:", "logs", "import", "--base", scratchLogsFile(t, mine), "--out", out, "-")
	logs, err := head.LoadLogs(out)
	if err != nil {
		t.Fatal(err)
	}
	if all := logs.All(); len(all) != 2 || all[0].URL != mine.URL || all[0].HeadsPerHour != 120 || all[1].Origin != "listed" {
		t.Errorf("got %+v", logs.Configs())
	}
	expectRun(t, list, 1, "exists", "logs", "import", "--out", out, "-")
}

func TestAStrangersListCannotAddAKey(t *testing.T) {
	mine, stranger := headtest.NewSigner("mine"), headtest.NewSigner("stranger")
	list := "logs/v0\nvkey " + stranger.Config().Key + "\norigin mine\nqpd 86400\n"
	forged := stranger.SignText("mine\n1\n" + head.Hash{}.String() + "\n")
	for note, flags := range map[string][]string{"kept as it was": nil, "updated": {"--update", "mine"}} {
		out := filepath.Join(t.TempDir(), "logs.toml")
		expectRun(t, list, 0, note, append([]string{"logs", "import", "--base", scratchLogsFile(t, mine.Config()), "--out", out, "-"}, flags...)...)
		if _, err := must.Get(head.LoadLogs(out)).Open(forged); (err == nil) != (flags != nil) {
			t.Errorf("%s: %v", note, err)
		}
	}
	base := scratchLogsFile(t, mine.Config())
	expectRun(t, "logs/v0\n", 0, mine.Config().Key, "logs", "import", "--base", base, "-")
	expectRun(t, list, 1, "no log has the origin", "logs", "import", "--base", base, "--update", "mien", "-")
}

func TestLogsAddWritesWellKnownLogs(t *testing.T) {
	expectRun(t, "", 0, "go.sum database tree", "logs", "add", "go", "rekor")
	expectRun(t, "", 1, "choose from", "logs", "add", "golang")
}
