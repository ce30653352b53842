package feed

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

const (
	// A relay vouches for its latest maxVouched heads, several hours' worth. Older ones are answered from the almanac.
	maxVouched = 1 << 15
	// A start reads up to loadedPerLog of each log's largest heads.
	loadedPerLog = 4096
	// A relay vouches for nothing while a sync has taken stallTime.
	stallTime = 5 * time.Second
)

// Short is a head's name in the heartbeat.
func (k Key) Short() heartbeat.Key { return heartbeat.Key(k[KeySize-len(heartbeat.Key{}):]) }

// vouched has the heads that a relay has vouched for, by log and oldest first. It needs Store.mu.
type vouched struct {
	byLog map[[logPrefix]byte][]heartbeat.Key
	count int
}

// loadHeads takes the stored heads as news, so that the settler vouches for them.
func (s *Store) loadHeads() {
	var b kv.Batch
	s.disk.Scan(tableKey(tableUnsettled, nil), kv.End(tableKey(tableUnsettled, nil)), func(_, _ []byte) bool {
		b.DeleteRange(tableKey(tableUnsettled, nil), kv.End(tableKey(tableUnsettled, nil)))
		return false
	})
	if b.Len() > 0 {
		s.disk.Write(&b)
	}
	var all []Listing
	for below := []byte{kindHead + 1}; ; {
		var heads []Listing
		s.ScanBack([]byte{kindHead}, below, func(r Record) bool {
			if len(heads) > 0 && [logPrefix]byte(r.Key[:]) != [logPrefix]byte(heads[0].Key[:]) {
				return false
			}
			heads = append(heads, Listing{Position: r.Position, Key: r.Key})
			return len(heads) < loadedPerLog
		})
		if len(heads) == 0 {
			break
		}
		below, all = heads[0].Key[:logPrefix], append(all, heads...)
	}
	slices.SortFunc(all, func(a, b Listing) int { return cmp.Compare(a.Position, b.Position) })
	for _, h := range all {
		s.news = append(s.news, h.Key)
	}
}

// vouchForNews syncs the heads that have come since the last call, and vouches for them. It returns those that are not settled.
func (s *Store) vouchForNews() (unsettled []Key) {
	s.mu.Lock()
	news := s.news
	s.news = nil
	s.mu.Unlock()
	s.syncIfNeeded()
	for _, key := range news {
		if marks, ok := s.vouchFor(key); ok && marks&Settled == 0 {
			unsettled = append(unsettled, key)
		}
	}
	return unsettled
}

// vouchFor passes over a head that has been removed meanwhile.
func (s *Store) vouchFor(key Key) (Marks, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	record, _ := s.Get(key)
	if record.Position == 0 || record.Position > s.durable {
		return 0, false
	}
	if log := [logPrefix]byte(key[:]); !s.heartbeat.Vouches(key.Short()) {
		s.heartbeat.Vouch(key.Short())
		s.vouched.byLog[log] = append(s.vouched.byLog[log], key.Short())
		s.vouched.count++
	}
	if s.vouched.count > maxVouched {
		s.withdrawOldest()
	}
	return record.Marks, true
}

// withdrawOldest takes from the log that has most, so that no log pushes out another's heads. It needs s.mu.
func (s *Store) withdrawOldest() {
	const mostAtOnce = 64
	var longest [logPrefix]byte
	for log, keys := range s.vouched.byLog {
		if len(keys) > len(s.vouched.byLog[longest]) {
			longest = log
		}
	}
	keys := s.vouched.byLog[longest]
	count := min(1+len(keys)/8, mostAtOnce)
	for _, key := range keys[:count] {
		s.heartbeat.Withdraw(key)
	}
	s.vouched.byLog[longest], s.vouched.count = keys[count:], s.vouched.count-count
}

// noteDrop needs s.mu.
func (s *Store) noteDrop(key Key) {
	if s.settles != nil && s.settles(key) {
		s.heartbeat.Withdraw(key.Short())
	}
}

func (s *Store) isStalled() bool {
	began := s.syncBegan.Load()
	return began != nil && time.Since(*began) >= stallTime
}
