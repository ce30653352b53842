// Package alert tells an auditor's operator when a log misbehaves, and any
// operator when the node protects nobody.
//
// A log decides how often it misbehaves, so it must not decide how often a
// phone rings. Signs of one kind from one log that are less than an hour apart
// form an episode, and only the start of an episode makes an alert. New evidence of
// a fork always makes one, but waits until the last is an hour old.
//
// The episode and its alert reach the disk in one write, and the alert leaves
// the disk only after every sink has taken it. So a crash can repeat an alert,
// under the same ID, but cannot lose one.
package alert

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/shared/api"
)

const formatVersion = 1

// Kind is what an alert is about.
type Kind string

// The kinds of alert.
const (
	Fork        Kind = "fork"
	OverBudget  Kind = "over-budget"
	Withholding Kind = "withholding"
	Quiet       Kind = "quiet"
	Stuck       Kind = "stuck"
	Dropping    Kind = "dropping"
	Problem     Kind = "problem"
	Test        Kind = "test"
)

// Alert is what a sink gets, as JSON.
type Alert struct {
	Version int `json:"version"`
	// ID is the same in every delivery of one alert.
	ID   string    `json:"id"`
	Kind Kind      `json:"kind"`
	Time time.Time `json:"time"`
	// Auditor names the node, which for Quiet, Stuck and Problem may be a relay.
	Auditor string `json:"auditor"`
	// URL is the node's, if the directory lists one.
	URL     string `json:"url,omitempty"`
	Summary string `json:"summary"`
	// Text is the alert as a chat message, with Slack's escapes. Send sets it.
	Text string `json:"text"`
	// Log is the log's status when the episode began.
	Log api.LogStatus `json:"log,omitzero"`
	// Evidence is the newest proof of a fork.
	Evidence json.RawMessage `json:"evidence,omitempty"`
	// Heads are checkpoints that show a log's excess, or that it fails to prove.
	Heads []string `json:"heads,omitempty"`
}

// chatEscapes keep an origin from mentioning a channel, or hiding a link.
var chatEscapes = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

func (a Alert) text() string {
	return chatEscapes.Replace(strings.TrimSpace("treepollen " + a.Auditor + ": " + a.Summary + " " + a.URL))
}

// NewTest makes an alert that is about no log.
func NewTest(auditor string, now time.Time) Alert {
	return newAlert(Test, auditor, api.LogStatus{}, now)
}

func newAlert(kind Kind, auditor string, log api.LogStatus, now time.Time) Alert {
	id := sha256.Sum256(fmt.Appendf(nil, "%s\n%s\n%s\n%d", auditor, kind, log.Origin, now.UnixNano()))
	return Alert{
		Version: formatVersion, ID: hex.EncodeToString(id[:16]), Kind: kind, Time: now.UTC().Truncate(time.Second),
		Auditor: auditor, Summary: summarize(kind, log), Log: log,
	}
}

func summarize(kind Kind, log api.LogStatus) string {
	switch kind {
	case Fork:
		return fmt.Sprintf("The log %q has signed two conflicting histories.", log.Origin)
	case OverBudget:
		if log.Rate == api.RateProven {
			return fmt.Sprintf("The log %q has signed more than its budget of %d heads an hour. Its signed times prove that.", log.Origin, log.HeadsPerHour)
		}
		return fmt.Sprintf("The log %q seems to have signed more than its budget of %d heads an hour. Only polls suggest that.", log.Origin, log.HeadsPerHour)
	case Withholding:
		return fmt.Sprintf("The log %q does not serve the proofs for heads that it signed.", log.Origin)
	default:
		return "This is a test. No log has misbehaved."
	}
}
