package alert_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/auditor/alert"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestALogRaisesNoAlertsWhileItIsDistrusted(t *testing.T) {
	simulate(t, func(t *testing.T, b *bench) {
		sink := &inbox{name: "sink"}
		b.boot(sink)
		b.hold(api.LogStatus{Distrusted: true, Forks: 1, OverBudget: true, Withholding: true}, 2*time.Hour)
		sink.expect(t)
		b.hold(api.LogStatus{Forks: 1}, time.Minute)
		sink.expect(t, alert.Fork)
	})
}
