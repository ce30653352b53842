// Package scenario reads the files that tell the rig what to run: the network, its load, what the
// logs get up to, which faults strike, and what must come of it.
//
// Times count from the end of the warm-up. Relays are named by popularity, so relay-1 is the busiest.
package scenario

import (
	"time"

	"keelstone.example/treepollen/internal/rig/simlog"
)

// Version is the only format of scenario file.
const Version = 1

// A Scenario is one story. docs/rig.md describes every field.
type Scenario struct {
	Name     string `toml:"-"`
	Version  int    `toml:"version"`
	Seed     uint64 `toml:"seed"`
	Warmup   Span   `toml:"warmup"`
	Duration Span   `toml:"duration"`
	Settle   Span   `toml:"settle"`

	Network      Network      `toml:"network"`
	Stored       Stored       `toml:"stored"`
	Load         Load         `toml:"load"`
	Logs         []Log        `toml:"log"`
	Forks        []Fork       `toml:"fork"`
	Tags         []Tags       `toml:"tags"`
	Floods       []Flood      `toml:"flood"`
	Faults       []Fault      `toml:"fault"`
	RandomFaults RandomFaults `toml:"random_faults"`
	Changes      []Change     `toml:"change"`
	Malicious    []Malicious  `toml:"malicious"`
	Expect       Expect       `toml:"expect"`
}

// A Span is a duration that is written like "1m30s".
type Span struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Span) UnmarshalText(text []byte) (err error) {
	s.Duration, err = time.ParseDuration(string(text))
	return err
}

// MarshalText implements encoding.TextMarshaler.
func (s Span) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// Network sizes the network. Zero timings take the product's defaults.
type Network struct {
	Relays       int  `toml:"relays"`
	Auditors     int  `toml:"auditors"`
	StandardLogs int  `toml:"standard_logs"`
	Lease        Span `toml:"lease"`
	Grace        Span `toml:"grace"`
	Window       Span `toml:"window"`
	Withholding  Span `toml:"withholding"`
	// Zones, if set, deals each role's nodes in turn into "zone-1" and up.
	Zones int `toml:"zones"`
	// Large is how many of the busiest relays may use more than one core. They have the first relay
	// machines to themselves, if there are more.
	Large int `toml:"large"`
	// LogHost, if set, is a name that each machine resolves to some driver. Every driver then serves
	// the standard logs there, as the front ends of a real log would.
	LogHost string `toml:"log_host"`
	// LogAPI is how the standard logs sign and serve.
	LogAPI simlog.API `toml:"log_api"`
	// Afresh names logs that sign a new time for each request, so that each client has a head of its own.
	Afresh []string `toml:"afresh"`
	// History is how far back the almanac reaches when the run begins, if the relays have room.
	History       Span  `toml:"history"`
	DiskBudgetMiB int64 `toml:"disk_budget_mib"`
}

// Stored gives each auditor so many heads of one of the scenario's own logs, which came over a time before the run.
type Stored struct {
	Log   string `toml:"log"`
	Heads int    `toml:"heads"`
	Over  Span   `toml:"over"`
}

// Load describes the honest clients.
type Load struct {
	Rate           float64 `toml:"rate"`
	Steps          []Step  `toml:"step"`
	Clients        int     `toml:"clients"`
	NewConnections float64 `toml:"new_connections"`
	PrivateRate    float64 `toml:"private_rate"`
	BadHeads       float64 `toml:"bad_heads"`
	TLS            bool    `toml:"tls"`
	// RoundTrip is how far the drivers are from the relays, at most.
	RoundTrip Span `toml:"round_trip"`
}

// A Step changes the rate of hand-ins.
type Step struct {
	At   Span    `toml:"at"`
	Rate float64 `toml:"rate"`
}

// RateAt returns the hand-ins a second that the whole network is offered at a time.
func (l Load) RateAt(t time.Duration) float64 {
	rate := l.Rate
	for _, step := range l.Steps {
		if step.At.Duration <= t {
			rate = step.Rate
		}
	}
	return rate
}

// PeakRate returns the highest rate of the run.
func (l Load) PeakRate() float64 {
	peak := l.Rate
	for _, step := range l.Steps {
		peak = max(peak, step.Rate)
	}
	return peak
}

// A Log is one simulated log.
type Log struct {
	Name         string         `toml:"name"`
	API          simlog.API     `toml:"api"`
	Size         int64          `toml:"size"`
	Growth       float64        `toml:"growth"`
	SignEvery    Span           `toml:"sign_every"`
	HeadsPerHour int            `toml:"heads_per_hour"`
	Quirks       []simlog.Quirk `toml:"quirks"`
	QuirksAt     Span           `toml:"quirks_at"`
	NoURL        bool           `toml:"no_url"`
	Timestamped  bool           `toml:"timestamped"`
}

// The shapes of a fork.
const (
	SameSize  = "same-size" // another root at a size that the log signed
	Smaller   = "smaller"   // a little behind such a size
	Rival     = "rival"     // same-size, and another client has handed in the honest head, so the log is not needed
	Larger    = "larger"    // ahead of the public tree, so held before it can be proven
	Old       = "old"       // smaller, and at least two weeks old
	Rewritten = "rewritten" // the log serves another history to everybody from now on
	Split     = "split"     // the log serves another history to some nodes from now on
	Dark      = "dark"      // smaller, and the log answers nobody from now on
)

// Spread stands for a different choice each time, over the whole range of popularity.
const Spread = "spread"

// A Fork is a series of conflicting heads, each handed in once at one relay.
type Fork struct {
	Shapes []string `toml:"shapes"`
	At     Span     `toml:"at"`
	Count  int      `toml:"count"`
	Every  Span     `toml:"every"`
	Age    Span     `toml:"age"`
	Log    string   `toml:"log"`
	Relay  string   `toml:"relay"`
	Side   []string `toml:"side"`
	// FromFlooder gives the victim the address of the first flooder.
	FromFlooder bool    `toml:"from_flooder"`
	OnAck       []Fault `toml:"on_ack"`
	// OnceReady has the victim wait, from At on, until every honest node says that it is ready.
	OnceReady bool `toml:"once_ready"`
}

// Tags is a stream of nearly unique heads of one log.
type Tags struct {
	Log   string         `toml:"log"`
	By    simlog.TagKind `toml:"by"`
	At    Span           `toml:"at"`
	For   Span           `toml:"for"`
	Rate  float64        `toml:"rate"`
	Relay string         `toml:"relay"`
}

// The kinds of flood. All but Replay need the log's key.
const (
	Replay  = "replay"  // what the log signed on any day
	Current = "current" // its present size, each with another padding
	Ahead   = "ahead"   // sizes that it will not reach
	Witness = "witness" // the same, sent to auditors as if for a cosignature
)

// A Flood is valid heads that a few addresses send at a steady pace, whatever they are told.
type Flood struct {
	Kind      string   `toml:"kind"`
	Log       string   `toml:"log"`
	Nodes     []string `toml:"nodes"`
	At        Span     `toml:"at"`
	For       Span     `toml:"for"`
	Rate      float64  `toml:"rate"` // heads a second, from all addresses together
	Addresses int      `toml:"addresses"`
	Padding   int      `toml:"padding"` // bytes
}

// The kinds of fault.
const (
	Kill      = "kill"
	PowerLoss = "power-loss"
	OldDisk   = "old-disk"
	EmptyDisk = "empty-disk"
	Damage    = "damage"
	Pause     = "pause"
	FullDisk  = "full-disk"
	ClockStep = "clock-step"
	Partition = "partition"
	OneWay    = "one-way"
	HungDisk  = "hung-disk"
	SlowLink  = "slow-link"
)

var (
	// UsualKinds are drawn unless a scenario names others. A change here changes what every seed does.
	UsualKinds = []string{Kill, PowerLoss, OldDisk, EmptyDisk, Damage, Pause, FullDisk, ClockStep, Partition, OneWay}
	faultKinds = append([]string{HungDisk, SlowLink}, UsualKinds...)
)

// OfLinks reports whether a kind of fault strikes the links between two sets of nodes.
func OfLinks(kind string) bool { return kind == Partition || kind == OneWay || kind == SlowLink }

// FailsTheDisk reports whether a kind of fault leaves a running node with a disk that does not work.
func FailsTheDisk(kind string) bool { return kind == FullDisk || kind == HungDisk }

// A Fault strikes some nodes for a while, or for good if For is zero.
type Fault struct {
	Kind  string   `toml:"kind"`
	At    Span     `toml:"at"`
	For   Span     `toml:"for"`
	Nodes []string `toml:"nodes"`
	From  []string `toml:"from"`
	Of    string   `toml:"of"` // the relay that places such as "custodian-1" refer to
	Step  Span     `toml:"step"`
	Kbits int      `toml:"kbits"` // what a slow link carries in a second, each way
	// InTurn strikes each node only once the one before says that it is ready again.
	InTurn bool `toml:"in_turn"`
}

// RandomFaults draws faults from the seed, if MeanGap is set.
type RandomFaults struct {
	MeanGap Span     `toml:"mean_gap"`
	Longest Span     `toml:"longest"`
	Kinds   []string `toml:"kinds"`
}

// A Change is a new directory. What it adds is absent until then.
type Change struct {
	At     Span     `toml:"at"`
	Add    []string `toml:"add"`
	Remove []string `toml:"remove"`
	// Leave marks nodes as leaving, until a later change removes them.
	Leave []string `toml:"leave"`
	// Rekey gives nodes new keys. Their old ones stay listed until the next change.
	Rekey []string `toml:"rekey"`
}

// Malicious turns relays against the network: those of some popularity ranks, and those named.
type Malicious struct {
	Ranks      []int    `toml:"ranks"`
	Nodes      []string `toml:"nodes"`
	Of         string   `toml:"of"` // the relay that places such as "custodian-1" refer to
	Behave     []string `toml:"behave"`
	Targets    []string `toml:"targets"`
	ForgedRate float64  `toml:"forged_rate"`
	ReplayRate float64  `toml:"replay_rate"`
}

// Expect holds the scenario's goals beyond the promises. Zero values expect nothing, but a log that
// is reported without being listed here is always a miss.
type Expect struct {
	Deadline       Span     `toml:"deadline"`
	Exposure       Span     `toml:"exposure"`
	Held           Span     `toml:"held"`
	AfterHeal      Span     `toml:"after_heal"`
	AckWithin      Span     `toml:"ack_within"`
	AckShare       float64  `toml:"ack_share"`
	LetGo          float64  `toml:"let_go"`
	VictimsTold    bool     `toml:"victims_told"`
	RelayDiskMiB   int64    `toml:"relay_disk_mib"`
	RelayMemoryMiB int64    `toml:"relay_memory_mib"`
	MemoryMiB      int64    `toml:"memory_mib"`
	OverBudget     []string `toml:"over_budget"`
	Withholding    []string `toml:"withholding"`
	MayReport      []string `toml:"may_report"`
	Forgers        bool     `toml:"forgers"`
	// LookUpLater has the checker look for acknowledged heads only after the duration, which keeps that work out of the costs.
	LookUpLater bool `toml:"look_up_later"`
	// Copies is how many running auditors, and as many relays, must have each old head in the end.
	Copies int `toml:"copies"`
	// Signatures is how many running relays must have each followed head's signature in the end, in a page or in the store.
	Signatures int `toml:"signatures"`
	// MovedShares bounds the copies that the last change moves among auditors, in even shares.
	MovedShares float64 `toml:"moved_shares"`
}
