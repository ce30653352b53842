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
	// Version is the release that the node runs.
	Version string `json:"version"`
	// Problem says, for people, why the node cannot do its job.
	Problem string `json:"problem,omitempty"`
	// OnOldKey is set until the node has switched to the new key that the directory lists.
	OnOldKey bool `json:"on_old_key,omitempty"`
	// Exposure is what canaries show: at a relay of itself, and at an auditor of the worst relay that is known.
	Exposure Exposure `json:"exposure,omitzero"`
	// GetsCanaries is set while canaries come through a relay's URL. Without them, it cannot tell whether hand-ins do.
	GetsCanaries bool `json:"gets_canaries,omitempty"`
	// Refill is set while the node is getting the old heads of its shards.
	Refill *Refill `json:"refill,omitempty"`
	// Quiet is set while there is too little traffic to expose a fork in time: a
	// relay's crowds are slow to form, or an auditor has long seen no round and no head from a client.
	Quiet bool `json:"quiet"`
	// Stuck is set while heads that are handed to a relay take minutes to get out.
	Stuck Stuck `json:"stuck,omitempty"`
	// ShortOfCopies is set while a relay finds too few custodians to acknowledge a new head.
	ShortOfCopies bool `json:"short_of_copies,omitempty"`
	// LastFromClients is when a head from a client last reached this auditor.
	LastFromClients time.Time `json:"last_from_clients,omitzero"`
	// Directory is the serial number of the directory in use.
	Directory uint64       `json:"directory"`
	Logs      []LogStatus  `json:"logs"`
	Peers     []PeerStatus `json:"peers"`
	// Nodes is an auditor's roll of every node of the directory.
	Nodes []NodeStatus `json:"nodes,omitempty"`
	// Forgers are the peers that have sent this node a forgery since it started.
	Forgers []string `json:"forgers"`
}

// Refill is how far a node has got with its old heads.
type Refill struct {
	// Done counts those of its Shards that it has.
	Shards int `json:"shards"`
	Done   int `json:"done"`
	// Heads counts those that it has fetched so far.
	Heads int64 `json:"heads"`
	// Left is about how many are to come, by its peers' word.
	Left int64 `json:"left"`
}

// Stuck is what a relay's heads wait for.
type Stuck string

// The causes.
const (
	NoCrowd    Stuck = "no-crowd"
	NoReceipts Stuck = "no-receipts"
)

// LogStatus is what a node knows about one log, from public heads alone.
type LogStatus struct {
	Origin string `json:"origin"`
	// Size is the size of the branch that the node follows.
	Size       int64 `json:"size"`
	Forks      int   `json:"forks"`
	Unresolved int   `json:"unresolved"`
	OverBudget bool  `json:"over_budget"`
	// Rate says what is known of the log's rate, and RateDetail why, for people.
	Rate       Rate   `json:"rate"`
	RateDetail string `json:"rate_detail,omitempty"`
	// Withholding is set when the log has left heads unresolved for long.
	Withholding   bool `json:"withholding"`
	HeadsLastHour int  `json:"heads_last_hour"`
	HeadsPerHour  int  `json:"heads_per_hour"`
	// FromClients and FromPolls count the heads that reached this auditor each way since it started.
	FromClients int `json:"from_clients"`
	FromPolls   int `json:"from_polls"`
	// Throttled is set while the log asks this auditor to slow down, which is no fault of the log's.
	Throttled bool `json:"throttled"`
	// Retired is set for a log that is not blamed, nor polled on a timer.
	Retired bool `json:"retired"`
	// Distrusted is set for a log whose heads clients refuse. It raises no alarm.
	Distrusted bool `json:"distrusted"`
	// FirstFork is when the oldest evidence was first seen.
	FirstFork time.Time `json:"first_fork,omitzero"`
	// LastPoll is when the log last answered, and PollError why it did not since.
	LastPoll  time.Time `json:"last_poll,omitzero"`
	PollError string    `json:"poll_error,omitempty"`
}

// Rate is what a node knows of whether a log keeps its budget.
type Rate string

// The log is over budget with RateSuspected, by polls, and with RateProven, by the times that it signed.
// Only an auditor counts heads, so only an auditor says RateWithin.
const (
	RateWithin    Rate = "within-budget"
	RateUnknown   Rate = "unknown"
	RateSuspected Rate = "excess-suspected"
	RateProven    Rate = "excess-proven"
)

// PeerStatus is the health of a peer whose feed the node follows steadily.
type PeerStatus struct {
	Name      string    `json:"name"`
	Role      string    `json:"role"`
	Connected bool      `json:"connected"`
	CutOff    bool      `json:"cut_off"`
	LastHeard time.Time `json:"last_heard,omitzero"`
	// OtherProtocol is set if the peer runs a release that this one cannot talk to.
	OtherProtocol bool `json:"other_protocol"`
}

// NodeStatus is the latest news of a node, at first hand or through others.
type NodeStatus struct {
	Name string `json:"name"`
	Role string `json:"role"`
	URL  string `json:"url,omitempty"`
	// Version is the node's own claim. It is empty, and LastHeard zero, if there is no news.
	Version   string    `json:"version,omitempty"`
	LastHeard time.Time `json:"last_heard,omitzero"`
	// Problem says, for people, why the node cannot do its job or gets no heads out.
	Problem string `json:"problem,omitempty"`
	// Exposure is what auditors' canaries show of a relay.
	Exposure Exposure `json:"exposure,omitzero"`
}

// An auditor's verdicts on a head.
const (
	Consistent  = "consistent"
	Unresolved  = "unresolved"
	Conflicting = "conflicting"
	// Linked is for a head above the log's checkpoint, which the log has proven to extend that. Its next checkpoint may still conflict with it.
	Linked = "linked"
	// Contested is for a rival of such a head.
	Contested = "contested"
)

// HeldHead is a public head. Only auditors give a verdict.
type HeldHead struct {
	Checkpoint string `json:"checkpoint"`
	Verdict    string `json:"verdict,omitempty"`
	// Provisional is set with Linked and Contested.
	Provisional bool `json:"provisional,omitempty"`
}

// Heads is the answer to GET /v1/heads, /v1/unresolved, /v1/rate and /v1/feed.
type Heads struct {
	Heads []HeldHead `json:"heads"`
	// Next, passed as ?after=, gives the following page. /v1/feed always has
	// one; the others only while there may be more.
	Next string `json:"next,omitempty"`
	// Partial is set by /v1/heads if no home of the size answered or the auditor may be cut off: old heads may be missing.
	Partial bool `json:"partial,omitempty"`
	// Root is set by /v1/heads to the root at that size, if this auditor keeps the hashes from there to a public head.
	Root []byte `json:"root,omitempty"`
}

// Forks is the answer to GET /v1/forks. Each is one evidence object.
type Forks struct {
	Forks []json.RawMessage `json:"forks"`
	Next  string            `json:"next,omitempty"`
	// News has only Partial, unless the list is the brief one.
	News
}
