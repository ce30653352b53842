package budget

import (
	"maps"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/directory"
)

const (
	minCurrentQuota = 128
	minOldQuota     = 64
	minOldTaken     = 512
	// sharedQuota is split among the relays, so that a small network can carry
	// as large a storm as a big one.
	sharedQuota = 8192
	// A relay may publish this many times its even part of a log's budget.
	unevenness = 8
)

// Lane keeps one use of a node's quota from crowding out another.
type Lane byte

// The lanes.
const (
	// LaneCurrent is for a log's heads of the last hour, and for forks. Only the
	// log can make more of those, so each log has its own.
	LaneCurrent Lane = iota
	// LaneOld is for all other heads. Anyone can replay them, so all logs share one.
	LaneOld
	// LaneMissed is for all that a relay published in an hour that this node missed.
	LaneMissed
	// LaneLinks is for an auditor's proofs.
	LaneLinks
)

// Lane is the lane of a head that is not known to be a fork. A log that nobody
// polls cannot be dated, so all its heads use its own lane.
func (s Standing) Lane(log *head.Log) Lane {
	if s.Current || log.URL == "" {
		return LaneCurrent
	}
	return LaneOld
}

// Account is what a quota is counted by.
type Account struct {
	Node string
	Log  head.LogID
	Hour int64
	Lane Lane
}

// Quota returns a node's account for a lane and hour, and how many entries it
// may publish on it.
func Quota(d *directory.Directory, node directory.Node, log *head.Log, lane Lane, hour int64) (Account, int) {
	account, relays := Account{Node: node.Name, Hour: hour, Lane: lane}, len(d.Relays())
	if node.Role == directory.Auditor {
		account.Log = log.ID()
		return account, sharedQuota + 2*log.HeadsPerHour
	}
	if lane == LaneCurrent {
		account.Log = log.ID()
		return account, max(minCurrentQuota, (sharedQuota+unevenness*log.HeadsPerHour)/relays)
	}
	quota := max(minOldQuota, sharedQuota/relays)
	if lane == LaneMissed {
		budgets := 0
		for _, log := range d.Logs().All() {
			budgets += log.HeadsPerHour
		}
		quota += unevenness * budgets / relays
	}
	return account, quota
}

// Trickle is what a relay may publish on top of its old lane's quota, so far in the hour.
// It stays within the readers' margin. Without it a fork would wait for the next hour
// after a partition, in which every relay spends its quota on copies of the same heads.
func Trickle(quota int, now time.Time) int { return quota * 3 * int(now.Unix()%3600) / (8 * 3600) }

// OldPerHour is how many old heads a relay takes from clients, for all logs. It
// is less than the publishers together will take from that relay, unless all relays are flooded.
func OldPerHour(d *directory.Directory) int {
	return max(minOldTaken, 2*sharedQuota/(len(d.Relays())+4))
}

// Accounts counts the use of quotas. The zero value is ready.
type Accounts struct {
	mu   sync.Mutex
	used map[Account]use
}

type use struct {
	count int
	paid  map[head.ID]bool
	last  time.Time
}

// Has reports whether an account is below limit.
func (a *Accounts) Has(account Account, limit int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.used[account].count < limit
}

// Take counts one more, unless the account is at limit.
func (a *Accounts) Take(account Account, limit int) bool { return a.take(account, limit, nil) }

// TakeFor is Take for a head that may come again, and then costs nothing. Otherwise a
// peer could spend another node's quota by repeating one of its heads.
func (a *Accounts) TakeFor(account Account, limit int, id head.ID) bool {
	return a.take(account, limit, &id)
}

func (a *Accounts) take(account Account, limit int, id *head.ID) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	u := a.used[account]
	if id != nil && u.paid[*id] {
		return true
	}
	if u.count >= limit {
		return false
	}
	if id != nil {
		if u.paid == nil {
			u.paid = map[head.ID]bool{}
		}
		u.paid[*id] = true
	}
	if a.used == nil {
		a.used = map[Account]use{}
	}
	a.used[account] = use{u.count + 1, u.paid, time.Now()}
	return true
}

// Expire forgets the accounts whose hour is long over.
func (a *Accounts) Expire() {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.used, func(_ Account, u use) bool { return time.Since(u.last) > 2*Memory })
}
