package budget

import (
	"maps"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/directory"
)

const (
	minQuota = 128
	// sharedQuota is split among the relays, so that a small network can carry
	// as large a storm as a big one.
	sharedQuota = 8192
)

// Quota is how many entries a node may publish for a log in an hour, in each lane.
func Quota(d *directory.Directory, role directory.Role, log *head.Log) int {
	if role == directory.Auditor {
		return sharedQuota + 2*log.HeadsPerHour
	}
	return max(minQuota, (sharedQuota+8*log.HeadsPerHour)/len(d.Relays()))
}

// Account is what a quota is counted by.
type Account struct {
	Node string
	Log  head.LogID
	Hour int64
	Lane Lane
}

// Lane keeps one use of a node's quota from crowding out another.
type Lane byte

// The lanes.
const (
	LaneCurrent Lane = iota
	LaneOld
	// LaneExcess counts, against the peer that sent them, entries past their publisher's quota.
	LaneExcess
	// LaneUnstamped does so for entries whose stamp this node cannot verify.
	LaneUnstamped
)

// LaneOf is the lane of old or of current heads.
func LaneOf(old bool) Lane {
	if old {
		return LaneOld
	}
	return LaneCurrent
}

// Accounts counts the use of quotas. The zero value is ready.
type Accounts struct {
	mu   sync.Mutex
	used map[Account]use
}

type use struct {
	count int
	last  time.Time
}

// Has reports whether an account is below limit.
func (a *Accounts) Has(account Account, limit int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.used[account].count < limit
}

// Take counts one more, unless the account is at limit.
func (a *Accounts) Take(account Account, limit int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	count := a.used[account].count
	if count >= limit {
		return false
	}
	if a.used == nil {
		a.used = map[Account]use{}
	}
	a.used[account] = use{count + 1, time.Now()}
	return true
}

// Expire forgets the accounts whose hour is long over.
func (a *Accounts) Expire() {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.used, func(_ Account, u use) bool { return time.Since(u.last) > 2*Memory })
}
