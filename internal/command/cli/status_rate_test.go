package cli

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/shared/api"
)

func TestAnUnknownRateIsNeverPrintedAsFine(t *testing.T) {
	for role, detail := range map[string]string{"auditor": "it is not polled", "relay": ""} {
		var out strings.Builder
		printLogs(&out, api.Status{Role: role, Logs: []api.LogStatus{{HeadsPerHour: 120, Rate: api.RateUnknown, RateDetail: detail}}}, time.Now())
		if got := out.String(); strings.Contains(got, "of 120") || strings.Contains(got, " ok") || !strings.Contains(got, detail) {
			t.Errorf("at the %s:\n%s", role, got)
		}
	}
}
