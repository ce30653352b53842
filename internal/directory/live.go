package directory

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
)

// ErrNotNewer is Offer's answer to a well-signed directory whose serial is not
// above the current one.
var ErrNotNewer = errors.New("the directory is not newer than the one in use")

// Live is the directory that a running node uses. It only moves forward.
type Live struct {
	keeper  ed25519.PublicKey
	save    func([]byte) error
	current atomic.Pointer[edition]
	writing sync.Mutex
}

type edition struct {
	directory *Directory
	replaced  chan struct{}
}

// NewLive starts from d. If save is not nil, it must make a newer directory
// durable; the node acts on none that a restart would forget.
func NewLive(d *Directory, keeper ed25519.PublicKey, save func([]byte) error) *Live {
	l := &Live{keeper: keeper, save: save}
	l.current.Store(&edition{d, make(chan struct{})})
	return l
}

// Get returns the current directory without locking.
func (l *Live) Get() *Directory { return l.current.Load().directory }

// Changed returns a channel that is closed at the next change. To miss none,
// call it before Get.
func (l *Live) Changed() <-chan struct{} { return l.current.Load().replaced }

// Offer switches to data if the keeper signed it and its serial is higher.
func (l *Live) Offer(data []byte) error {
	if bytes.Equal(data, l.Get().Bytes()) {
		return ErrNotNewer
	}
	next, err := Open(data, l.keeper)
	if err != nil {
		return err
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	old := l.current.Load()
	if next.Serial() <= old.directory.Serial() {
		return fmt.Errorf("%w: it is number %d, and the node has %d", ErrNotNewer, next.Serial(), old.directory.Serial())
	}
	if l.save != nil {
		if err := l.save(next.Bytes()); err != nil {
			return fmt.Errorf("saving directory %d: %w", next.Serial(), err)
		}
	}
	l.current.Store(&edition{next, make(chan struct{})})
	close(old.replaced)
	return nil
}
