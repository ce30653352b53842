package cli

import (
	"testing"

	"keelstone.example/treepollen/head/headtest"
)

func TestShowNamesDistrustedAndRetiredLogs(t *testing.T) {
	dir, config := t.TempDir(), headtest.NewSigner("log.example/a").Config()
	config.Distrusted, config.Retired = true, true
	expectRun(t, "", 0, "", "init", "--dir", dir, "--logs", scratchLogsFile(t, config))
	expectRun(t, "", 0, "distrusted, retired", "directory", "show", "--dir", dir)
}
