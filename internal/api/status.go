package api

import (
	"encoding/json"
	"time"
)

// Status is the answer to GET /v1/status. It says nothing about pending heads.
type Status struct {
	Name  string `json:"name"`
	Role  string `json:"role"`
	Ready bool   `json:"ready"`
	// Directory is the serial number of the directory in use.
	Directory uint64       `json:"directory"`
	Logs      []LogStatus  `json:"logs"`
	Peers     []PeerStatus `json:"peers"`
	// Forgers are the peers that have sent this node a forgery since it started.
	Forgers []string `json:"forgers"`
}

// LogStatus is what a node knows about one log, from public heads alone.
type LogStatus struct {
	Origin string `json:"origin"`
	// Size is the size of the branch that the node follows.
	Size       int64 `json:"size"`
	Forks      int   `json:"forks"`
	Unresolved int   `json:"unresolved"`
	OverBudget bool  `json:"over_budget"`
	// Withholding is set when the log has left heads unresolved for long.
	Withholding   bool `json:"withholding"`
	HeadsLastHour int  `json:"heads_last_hour"`
	HeadsPerHour  int  `json:"heads_per_hour"`
	// LastPoll is when the log last answered, and PollError why it did not since.
	LastPoll  time.Time `json:"last_poll,omitzero"`
	PollError string    `json:"poll_error,omitempty"`
}

// PeerStatus is the health of a peer whose feed the node follows steadily.
type PeerStatus struct {
	Name      string    `json:"name"`
	Role      string    `json:"role"`
	Connected bool      `json:"connected"`
	CutOff    bool      `json:"cut_off"`
	LastHeard time.Time `json:"last_heard,omitzero"`
}

// An auditor's verdicts on a head.
const (
	Consistent  = "consistent"
	Unresolved  = "unresolved"
	Conflicting = "conflicting"
)

// HeldHead is a public head. Only auditors give a verdict.
type HeldHead struct {
	Checkpoint string `json:"checkpoint"`
	Verdict    string `json:"verdict,omitempty"`
}

// Heads is the answer to GET /v1/heads, /v1/unresolved, /v1/rate and /v1/feed.
type Heads struct {
	Heads []HeldHead `json:"heads"`
	// Next, passed as ?after=, gives the following page. /v1/feed always has
	// one; the others only while there may be more.
	Next string `json:"next,omitempty"`
}

// Forks is the answer to GET /v1/forks. Each is one evidence object.
type Forks struct {
	Forks []json.RawMessage `json:"forks"`
	Next  string            `json:"next,omitempty"`
}
