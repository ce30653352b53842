package kv

import (
	"errors"
	"slices"
	"time"
)

// A file that is mostly alive stays, since to copy a backlog for each deletion would cost too much. Deleted
// values may be secrets, so they are overwritten where they are, all of one file at a time.

// blanked is the kind of a record of which only the lengths count.
const blanked changeKind = 0xb7

// extent is a part of a file.
type extent struct{ offset, size int64 }

func isBlank(data []byte) bool {
	return !slices.ContainsFunc(data, func(b byte) bool { return b != 0 })
}

// scrub overwrites what is not needed in a file that has ended. It needs r.cleaning.
func (r *Reel) scrub(f *reelFile) {
	r.removing.Lock() // A reader may have found a value just before its deletion.
	r.mu.Lock()
	dead, staleEnd := f.dead, f.staleEnd
	f.dead, f.staleEnd, f.hasBlanks = nil, false, f.hasBlanks || len(dead) > 0
	r.mu.Unlock()
	r.removing.Unlock()
	if len(dead) == 0 && !staleEnd {
		return
	}
	f.scrubbedAt = time.Now()
	r.WriteSync(&Batch{}) // For the values that replace these.

	file := r.openToChange(f)
	overwrite := func(offset int64, data []byte) {
		_, err := file.WriteAt(data, offset)
		r.disk.check(err)
	}
	// A record that a crash left half overwritten would end the file. So one byte, which cannot tear, goes first.
	for _, record := range dead {
		overwrite(record.offset+kindAt, []byte{byte(blanked)})
	}
	r.disk.check(file.SyncData())
	for _, record := range dead {
		overwrite(record.offset+recordHeader, make([]byte, record.size-recordHeader))
	}
	if staleEnd {
		overwrite(f.size, make([]byte, f.length-f.size))
	}
	r.disk.check(errors.Join(file.SyncData(), file.Close()))
}
