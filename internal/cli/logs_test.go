package cli

import (
	"path/filepath"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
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
	if all := logs.All(); len(all) != 2 || all[0].URL != mine.URL || all[0].HeadsPerHour != 7200 || all[1].Origin != "listed" {
		t.Errorf("got %+v", logs.Configs())
	}
	expectRun(t, list, 1, "exists", "logs", "import", "--out", out, "-")
}
