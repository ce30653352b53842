package floods

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/test/harness"
)

func TestHeadersOfTinyFieldsDoNotFillAnAuditor(t *testing.T) {
	if os.Getenv("TREEPOLLEN_LONG") != "1" {
		t.Skip("set TREEPOLLEN_LONG=1, without the race detector, to flood a real auditor")
	}
	t.Setenv("GOMAXPROCS", "1")
	auditor := harness.Start(t, localnet.Config{Relays: 3, Auditors: 1, Logs: []head.LogConfig{headtest.NewSigner("log.example").Config()}}).Auditors[0]
	// The server counts less of a header that follows another request.
	const ready = "GET /readyz HTTP/1.1\r\nHost: node\r\n"
	for _, fields := range []int{1600, 2400, 3900} {
		var unfinished strings.Builder
		for i := range fields {
			fmt.Fprintf(&unfinished, "%c%c%c:\n", 'a'+i%26, 'a'+i/26%26, 'a'+i/26/26)
		}
		ctx, stop := context.WithTimeout(t.Context(), floodTime)
		flood{"tiny fields", 12, 1100, ready + "\r\n" + ready + unfinished.String(), false}.run(ctx, strings.TrimPrefix(auditor.URL, "http://"))
		stop()
		peak := must.Get(must.Get(procfs.NewProc(auditor.Pid())).NewStatus()).VmHWM
		if t.Logf("%d fields: peak %d MiB", fields, peak>>20); peak > auditorCap {
			t.Fatalf("headers of %d fields took the auditor past its memory", fields)
		}
	}
}
