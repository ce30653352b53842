package directory

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
)

// ErrNotNewer is Offer's answer to a well-signed directory whose serial is not
// above the current one.
var ErrNotNewer = errors.New("the directory is not newer than the one in use")

// ErrShort is Offer's answer to a newer edition that lacks its shards.
var ErrShort = errors.New("this is the short form of the directory, and a running node needs the whole: get it from /v1/directory?shards=1")

// Live is the directory that a running node uses. It only moves forward.
type Live struct {
	save    func([]byte) error
	current atomic.Pointer[edition]
	writing sync.Mutex
}

type edition struct {
	directory *Directory
	replaced  chan struct{}
	split     atomic.Bool
	history   []earlier // the newest first
}

// NewLive starts from d. If save is not nil, it must make a newer directory
// durable; the node acts on none that a restart would forget.
func NewLive(d *Directory, save func([]byte) error) *Live {
	l := &Live{save: save}
	l.current.Store(&edition{directory: d, replaced: make(chan struct{})})
	return l
}

// Get returns the current directory without locking.
func (l *Live) Get() *Directory { return l.current.Load().directory }

// Changed returns a channel that is closed at the next change. To miss none,
// call it before Get.
func (l *Live) Changed() <-chan struct{} { return l.current.Load().replaced }

// Offer switches to data if the present edition's keeper, or its successor, signed it and its serial is higher.
// It also takes the whole of an edition in place of the short form.
func (l *Live) Offer(data []byte) error {
	// A keeper who has signed from a backup must hear of it, and not undo the edition in use.
	return l.take(data, func(_, next *Directory) error {
		return fmt.Errorf("%w, %d; the keeper must compare the two, and sign again", ErrRival, next.Serial())
	})
}

// Settle is Offer for the edition that a peer uses. Of two under one serial, the later signed wins.
func (l *Live) Settle(data []byte) error { return l.take(data, checkRival) }

// IsSplit reports whether a peer has shown a later edition under the present serial, which it would be unsafe to take.
func (l *Live) IsSplit() bool { return l.current.Load().split.Load() }

func (l *Live) take(data []byte, onRival func(old, next *Directory) error) error {
	if bytes.Equal(data, l.Get().Bytes()) {
		return ErrNotNewer
	}
	keeper := l.Get().Keeper()
	next, err := Open(data, keeper)
	if err != nil {
		return err
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	old := l.current.Load()
	if !keeper.Equal(old.directory.Keeper()) {
		return fmt.Errorf("%w: the keeper has just changed", ErrNotNewer)
	}
	if old.directory.IsWhole() && !next.IsWhole() && next.Serial() >= old.directory.Serial() && !next.SameEdition(old.directory) {
		return ErrShort
	}
	if err := checkSuccessor(old.directory, next, onRival); err != nil {
		if !errors.Is(err, ErrNotNewer) {
			old.split.Store(true)
		}
		return err
	}
	if l.save != nil {
		if err := l.save(next.Bytes()); err != nil {
			return fmt.Errorf("saving directory %d: %w", next.Serial(), err)
		}
	}
	if quicken := old.directory.quicken; quicken != nil {
		next = next.WithQuickLogs(quicken)
	}
	l.current.Store(&edition{directory: next, replaced: make(chan struct{}), history: old.historyFor(next)})
	close(old.replaced)
	return nil
}

func checkSuccessor(old, next *Directory, onRival func(old, next *Directory) error) error {
	same := next.SameEdition(old)
	switch {
	case next.Serial() > old.Serial(), same && len(next.signed) > len(old.signed):
		return nil
	case next.Serial() == old.Serial() && !same:
		return onRival(old, next)
	}
	return fmt.Errorf("%w: it is number %d, and the node has %d", ErrNotNewer, next.Serial(), old.Serial())
}
