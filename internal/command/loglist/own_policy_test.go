package loglist

import (
	"bytes"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

// throughPolicy gives the logs that a policy with these reads back as.
func throughPolicy(configs ...head.LogConfig) *head.Logs {
	_, witness := headtest.NewCosigner("auditor")
	policy, _ := head.FormatPolicy(must.Get(head.NewLogs(configs)), []head.Witness{{Key: witness}}, 1)
	return must.Get(head.NewLogs(must.Get(Parse("policy", policy)).Logs))
}

func TestAPolicyGivesARetiredLogNoURL(t *testing.T) {
	config := headtest.NewSigner("log.example").Config()
	config.URL = "https://log.example/"
	for _, config.Retired = range []bool{false, true} {
		policy, _ := head.FormatPolicy(must.Get(head.NewLogs([]head.LogConfig{config})), nil, 0)
		if bytes.Contains(policy, []byte(config.URL)) == config.Retired {
			t.Errorf("retired: %v, and the policy is\n%s", config.Retired, policy)
		}
	}
}

func TestAPolicySaysThatALogIsDistrusted(t *testing.T) {
	config := headtest.NewSigner("log.example").Config()
	config.Distrusted = true
	if log, listed := throughPolicy(config, headtest.NewSigner("other.example").Config()).ByOrigin(config.Origin); !listed {
		t.Error("its reader takes the log for removed, so a bystander's alarm never ends")
	} else if !log.Distrusted {
		t.Error("its reader trusts the log")
	}
}
