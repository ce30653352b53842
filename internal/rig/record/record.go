// Package record holds what happened in a run of the rig, as seen from outside
// the product: what clients sent and got back, what nodes served, what
// malicious relays could read, and what the rig did to them all.
//
// A record states facts and judges nothing; package check does that. Each
// Writer makes one file of gzipped JSON lines, and Read merges any number of
// them, so machines need not talk to each other. Heads and evidence are stored
// once and named by a Ref, which is the same on every machine.
package record

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"time"
)

// Ref names some bytes, usually a head as it was sent or served. Zero names nothing.
type Ref uint64

// RefOf returns the name of data. It has 53 bits, so JSON tools keep it exact.
func RefOf(data []byte) Ref {
	sum := sha256.Sum256(data)
	return Ref(binary.BigEndian.Uint64(sum[:])>>11 | 1)
}

// InSample goes by a head's bytes alone, so all machines agree, and no node can tell from how the head arrives.
func InSample(note []byte, oneIn uint32) bool {
	return oneIn <= 1 || crc32.ChecksumIEEE(note)%oneIn == 0
}

// Record is a run, or a part of one. Each line of a file is a Record.
type Record struct {
	Version int            `json:"version,omitempty"`
	End     time.Time      `json:"end,omitzero"` // the last moment recorded
	Blobs   map[Ref][]byte `json:"blobs,omitempty"`

	Nodes  []Node  `json:"nodes,omitempty"`
	Logs   []Log   `json:"logs,omitempty"`
	Forks  []Fork  `json:"forks,omitempty"`
	Tags   []Tag   `json:"tags,omitempty"`
	Faults []Fault `json:"faults,omitempty"`

	HandIns  int64     `json:"hand_ins,omitempty"`
	Outcomes []Outcome `json:"outcomes,omitempty"`
	Shapes   []Shape   `json:"shapes,omitempty"`
	Visits   []Visits  `json:"visits,omitempty"`
	Links    []Link    `json:"links,omitempty"`
	Told     []Told    `json:"told,omitempty"`
	Fates    []Fate    `json:"fates,omitempty"`

	Sightings []Sighting `json:"sightings,omitempty"`
	Cosigned  []Cosigned `json:"cosigned,omitempty"`
	Statuses  []Status   `json:"statuses,omitempty"`
	Probes    []Probe    `json:"probes,omitempty"`
	Scans     []Scan     `json:"scans,omitempty"`
	Lookups   []Lookup   `json:"lookups,omitempty"`
	Roots     []Root     `json:"roots,omitempty"`
	Asked     []Asked    `json:"asked,omitempty"`
	Steps     []Step     `json:"steps,omitempty"`
}

// The roles of nodes.
const (
	Relay   = "relay"
	Auditor = "auditor"
)

// Node is a relay or an auditor. Nothing is expected of a malicious one.
type Node struct {
	Name      string
	Role      string
	URL       string `json:",omitempty"`
	Key       []byte `json:",omitempty"` // an auditor's Ed25519 key
	NewKey    []byte `json:",omitempty"` // the one that it changes to during the run
	Malicious bool   `json:",omitempty"`
	// MLDSAKeys has an auditor's ML-DSA-44 verifier key for each of the two.
	MLDSAKeys []string `json:",omitempty"`
	// Rank is an auditor's place on the ring, from 1. It is zero if the ring changes during the run.
	Rank int `json:",omitempty"`
}

// Log is a log as the directory lists it, and what the rig knows of it.
type Log struct {
	Origin       string
	Keys         []string // as in a logs file
	HeadsPerHour int      // zero means the default
	Quorum       int      `json:",omitempty"` // the cosignatures that its pollen needs
	// SignsPerHour is how many heads it signs in an hour, besides its tags and forks.
	SignsPerHour int `json:",omitempty"`
	// Unpolled is set if it has no URL, and Withholds if nodes cannot get its proofs for that or another reason.
	Unpolled, Withholds bool `json:",omitempty"`
	// Transient is set if the log was in the directory for only part of the run.
	Transient bool `json:",omitempty"`
	// Left is when it leaves the directory. A second declaration may add that.
	Left time.Time `json:",omitzero"`
	// Dark is when it stops answering for good. A second declaration adds that.
	Dark time.Time `json:",omitzero"`
	// Folds is set if the directory's window ends within the run, and Window is its length.
	Folds  bool          `json:",omitempty"`
	Window time.Duration `json:",omitempty"`
	// FollowOneIn says which of its unresolved heads the record has from every feed. See InSample.
	FollowOneIn uint32 `json:",omitempty"`
}

// Fork declares a head off a log's honest branch. Every such head that a client
// hands in must be declared: all others count as honest.
type Fork struct {
	Name   string
	Shape  string        `json:",omitempty"` // for people
	Age    time.Duration `json:",omitempty"` // likewise
	Victim Ref
	// Public is an honest head that conflicts with Victim. If it is zero, any
	// honest head of more than Common entries is the other half of the fork.
	Public Ref   `json:",omitempty"`
	Common int64 `json:",omitempty"`
	// Unprovable is set if no proof can be had during the run.
	Unprovable bool `json:",omitempty"`
	// AheadUntil is set if Victim is larger than the log's public tree. It is when the log signs a
	// public head of at least that size, or the end of the run if it never does.
	AheadUntil time.Time `json:",omitzero"`
	// Served is set if the log showed the victim's branch to a node. Then the
	// head may be public without any client, and auditors may follow that branch.
	Served bool `json:",omitempty"`
}

// Tag declares an honest head, or a copy of one, that the log gave to one
// client and to no node.
type Tag struct {
	Head Ref
	Kind string // one of simlog's kinds, or TagPrivate
}

// The kinds of tag that the checker treats apart.
const (
	TagPrivate       = "private" // a probe of any age, not meant to flood
	TagSize          = "size"
	TagBackdated     = "backdated"
	TagSignature     = "signature"
	TagSignatureLine = "signature-line"
)

// FaultKind says what a fault means for the promises.
type FaultKind string

// Any other kind is kept for people to read, and excuses nothing.
const (
	Down   FaultKind = "down"   // killed, stopped, or not yet or no longer in the network
	Paused FaultKind = "paused" // frozen, or unable to work, as on a full disk
	Cut    FaultKind = "cut"    // no path to the main part of the network
	// Hindered is a relay that lost some of its links but is still connected.
	Hindered FaultKind = "hindered"
	DiskLost FaultKind = "disk-lost" // wiped, damaged or put back to an old state
	// Stopping is a time in which a node may have ended by itself, or may not.
	Stopping FaultKind = "stopping"
	// ClockWrong excuses nothing, but the node is probed afterwards.
	ClockWrong FaultKind = "clock-step"
)

// Fault is something done to a node. Add it with a zero To when it begins, and
// again with the same From when it ends.
type Fault struct {
	Node string
	Kind FaultKind
	From time.Time
	To   time.Time `json:",omitzero"`
}

// Result is a relay's answer about one head.
type Result struct {
	Status     string          `json:"status"`
	Reason     string          `json:"reason,omitempty"`
	Common     string          `json:"common,omitempty"`
	Proof      []string        `json:"proof,omitempty"`
	State      string          `json:"state,omitempty"` // in place of Status, for a ticket
	Evidence   json.RawMessage `json:"evidence,omitempty"`
	OverBudget bool            `json:"over_budget,omitempty"`
}

// Answer is a relay's answer to a hand-in or a ticket.
type Answer struct {
	Heads  []Result `json:"heads"`
	Pollen []string `json:"pollen"`
	Ticket string   `json:"ticket"`
	Error  string   `json:"error"`
}

// The statuses of a Result. NoAnswer stands for an answer that never came, or
// that had no result for the head.
const (
	Durable  = "durable"
	Refused  = "refused"
	Retry    = "retry"
	NoAnswer = ""
)

// HeadRate is the one reason for which a valid head may be refused.
const HeadRate = "head-rate"

// Outcome is the first time that a relay gave this status and reason for a head.
// A Writer keeps them for the first MaxRelays relays only.
type Outcome struct {
	Relay          string
	Head           Ref
	Sent, Answered time.Time
	Status         string
	Reason         string `json:",omitempty"`
	OverBudget     bool   `json:",omitempty"`
	Common         Ref    `json:",omitempty"`
	Proof          Ref    `json:",omitempty"` // base64 hashes, separated by spaces
}

// Told is evidence that a relay gave to the client of a head.
type Told struct {
	Relay          string
	Head, Evidence Ref
}

// Fate is the last that a client heard of a head that its relay had acknowledged.
type Fate struct {
	Relay string
	Head  Ref
	At    time.Time
	State string `json:",omitempty"` // as in a ticket; empty if the relay gave none
}

// Lookup is an auditor's answer, in the last sweep, to the question whether it finds a head.
type Lookup struct {
	Node  string
	Head  Ref
	Asked time.Time
	Found bool `json:",omitempty"`
	// Unwatched is the longest time in which a head that no look-up saw can have come and gone.
	Unwatched time.Duration `json:",omitempty"`
}

// Root is a root whose hashes an auditor kept after the last sweep. It was asked only for the size.
type Root struct {
	Node, Origin string
	Size         uint64
	Hash         []byte
}

// Asked is what nodes asked of one log in the whole run. A range is old if no mirror has it.
type Asked struct {
	Origin      string
	Requests    map[string]int // by node
	OldRequests int
	FirstOld    time.Time `json:",omitzero"`
	// RangesByAskers counts a sample of the old ranges by how many nodes asked for their tile, or a proof from them.
	RangesByAskers map[int]int
}

// Link is a proof that a relay gave from a client's head to the pollen, or to a ticket's common head.
type Link struct {
	Relay  string
	Head   Ref
	Pollen Ref `json:",omitempty"` // zero if the answer had none for that log
	Proof  Ref `json:",omitempty"` // as in an Outcome
}

// Shape is one form of HTTP answer that a relay gave to a hand-in.
type Shape struct {
	Relay       string
	Code        int
	RetryAfter  bool `json:",omitempty"`
	Error       bool `json:",omitempty"` // the body gave a cause
	Complete    bool `json:",omitempty"` // one known status for each head
	AnyRetry    bool `json:",omitempty"`
	AnyRefused  bool `json:",omitempty"`
	OverLimit   bool `json:",omitempty"` // the request had more than 256 heads or 1 MiB
	EmptyHandIn bool `json:",omitempty"`
}

// Visits lists clients that may have handed a valid head to a relay.
type Visits struct {
	Relay    string
	From, To time.Time
	Clients  []uint64 `json:",omitempty"` // IPv4 addresses and IPv6 /48s
	// Busy means that the relay has had BusyAfter distinct clients, and that the
	// Writer lists no more of them.
	Busy bool `json:",omitempty"`
}

// Via says where a head was seen.
type Via string

// What nodes serve to anyone.
const (
	ViaFeed   Via = "feed"
	ViaHeads  Via = "heads"
	ViaPollen Via = "pollen"
	ViaRate   Via = "rate"
	ViaForks  Via = "forks" // the Refs are evidence objects
)

// What a malicious relay could read, and what a scan found.
const (
	ViaPeer      Via = "peer"      // a peer sent it in the clear
	ViaShares    Via = "shares"    // in a parcel, opened with shares that were handed to it as an heir
	ViaCollusion Via = "collusion" // in a parcel, opened with only the shares that its owner dealt to malicious relays
	ViaDisk      Via = "disk"
)

// Sighting says that Node had these heads no later than At.
type Sighting struct {
	Node    string
	At      time.Time
	Via     Via
	Refs    []Ref  `json:",omitempty"`
	Verdict string `json:",omitempty"`
	From    string `json:",omitempty"` // the sender, for ViaPeer
	// Final marks the sweep that ends a run, which lists all that the node still has.
	Final bool `json:",omitempty"`
}

// Cosigned is a note with cosignatures: a relay's pollen, or an auditor's latest.
// Nearly every such note is unique, so a record has only a sample.
type Cosigned struct {
	Node string
	Note Ref
	At   time.Time `json:",omitzero"` // it was served no later
	// OffBranch is set if the rig knows that the honest log never had this tree.
	OffBranch bool `json:",omitempty"`
}

// Status is a change in what a node's status says about a log.
type Status struct {
	Node        string
	At          time.Time
	Origin      string
	CatchingUp  bool `json:",omitempty"` // the node said that it was not ready
	Forks       int  `json:",omitempty"`
	OverBudget  bool `json:",omitempty"`
	Withholding bool `json:",omitempty"`
}

// Probe says that a node worked when asked: a relay acknowledged a head that nobody had seen, or an
// auditor said that it was ready. One without an answer is a roll call: the rig asks from then on.
type Probe struct {
	Node     string
	Sent     time.Time
	Answered time.Time `json:",omitzero"`
}

// Scan is a search of a node's files for client addresses.
type Scan struct {
	Node  string
	At    time.Time
	Bytes int64
	Found []string `json:",omitempty"` // "address in file"
}

// The steps of a fork's way that the rig can see.
const (
	HadRound  = "had a round"
	Repeated  = "repeated some offer"
	Swallowed = "swallowed it"
	AskedLog  = "asked the log"
)

// Step is what a node did on a fork's way. It explains a time, and no promise rests on it.
type Step struct {
	Fork       string `json:",omitempty"`
	Head       Ref    `json:",omitempty"` // the victim's, if the fork's name is not known
	Node, What string
	At         time.Time
}
