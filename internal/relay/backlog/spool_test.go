package backlog

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
)

func recordOf(n int) []byte { return fmt.Appendf(nil, "a secret head %0300d", n) }

func drain(s *Spool) (records [][]byte) {
	for s.Bytes() > 0 {
		records = append(records, s.Take()...)
	}
	return records
}

func TestASpoolKeepsMoreThanItsMemoryInOrderOverAPowerCut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const memory, room = 64 << 10, 1 << 20
		disk, key, next := kv.NewMemory(), hosttest.Key("relay"), hosttest.Key("its next key")
		s := NewSpool(disk, savedPrefix, memory, room, key, nil)
		go s.Run(t.Context())
		var added [][]byte
		for n := 0; s.Add(recordOf(n)); n++ {
			added = append(added, recordOf(n))
			time.Sleep(time.Millisecond)
		}
		time.Sleep(2 * savePause)
		if size := s.Bytes(); size < room*9/10 || size > room+100 {
			t.Errorf("it is full at %d bytes", size)
		}
		disk.Scan([]byte{0}, []byte{255}, func(_, value []byte) bool {
			if bytes.Contains(value, []byte("secret")) {
				t.Error("a head is on the disk in the clear")
			}
			return true
		})
		if got := drain(NewSpool(disk.CrashImage(), savedPrefix, memory, room, next, nil)); got != nil {
			t.Errorf("another key reads %d records", len(got))
		}
		for name, spool := range map[string]*Spool{"a new key and the old": NewSpool(disk.CrashImage(), savedPrefix, memory, room, next, key), "no restart": s} {
			if got := drain(spool); !slices.EqualFunc(got, added, bytes.Equal) {
				t.Errorf("%s: %d of %d records came back, or in another order", name, len(got), len(added))
			}
		}
		if left := NewSpool(disk, savedPrefix, memory, room, key, nil).Bytes(); left != 0 || !s.Add(recordOf(0)) {
			t.Errorf("a drained spool has %d bytes on the disk, or no room", left)
		}
	})
}

func TestASpoolThatStopsWritesWhatIsLeft(t *testing.T) {
	disk, key := kv.NewMemory(), hosttest.Key("relay")
	s := NewSpool(disk, savedPrefix, 1<<20, 1<<20, key, nil)
	s.Add(recordOf(1))
	stopped, stop := context.WithCancel(t.Context())
	stop()
	s.Run(stopped)
	if got := drain(NewSpool(disk.CrashImage(), savedPrefix, 1<<20, 1<<20, key, nil)); len(got) != 1 {
		t.Errorf("%d records came back", len(got))
	}
}

func TestADiskThatHangsHoldsNoSpooledHeadButItsOwnUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := hungDisk{kv.NewMemory(), make(chan struct{})}
		defer close(disk.hang)
		s := NewSpool(disk, savedPrefix, 4<<10, 1<<20, hosttest.Key("relay"), nil)
		go s.Run(t.Context())
		s.Add(recordOf(1))
		time.Sleep(2 * savePause)
		added := 0
		for s.Add(recordOf(2)) {
			added++
		}
		if got := s.Take(); added == 0 || len(got) != added || s.Bytes() > 4<<10 {
			t.Errorf("%d records fit, and %d came back", added, len(got))
		}
	})
}
