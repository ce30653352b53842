package client

import (
	"errors"
	"fmt"
	"time"
)

const (
	// lockWaitAtOpen outlasts the save with which another run ends.
	lockWaitAtOpen = 3 * time.Second
	// lockWaitAfterRelease outlasts another run's fetches and hand-ins.
	lockWaitAfterRelease = time.Minute
	lockRetry            = 50 * time.Millisecond
)

func (f *stateFile) acquire(wait time.Duration) error {
	for end := time.Now().Add(wait); ; time.Sleep(lockRetry) {
		switch ok, err := f.lock.TryLock(); {
		case err != nil:
			return fmt.Errorf("locking the state file: %w", err)
		case ok:
			return nil
		case time.Until(end) <= 0:
			return fmt.Errorf("%s: %w", f.path, ErrLocked)
		}
	}
}

// release leaves the state file to other clients until the next update, if all the state is in it.
func (c *Client) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f := c.file; c.config.ShareStateFile && f != nil && f.unusable == nil && f.saved != nil {
		f.released = f.lock.Unlock() == nil
	}
}

// reclaim takes a released file back, with what others have saved in it. If that
// fails, the client goes on as a salvaged one, since a save could lose their heads.
func (c *Client) reclaim() {
	f := c.file
	if f == nil || !f.released {
		return
	}
	f.released = false
	if f.unusable = f.acquire(lockWaitAfterRelease); f.unusable != nil {
		return
	}
	if s, err := f.load(c.config); err == nil {
		s.keepFrom(c.state)
		c.state = s
	} else {
		f.unusable = errors.Join(err, f.lock.Unlock())
	}
}

// keepFrom takes back what s lacks of the state that was released, in case the file has been moved
// or replaced. Only a later round can have let a head go.
func (s *state) keepFrom(released state) {
	s.used, s.public = union(s.used, released.used...), union(s.public, released.public...)
	if s.rounds > released.rounds {
		return
	}
	if s.rounds, s.first = released.rounds, released.first; s.directory == nil {
		s.network = released.network
	}
	s.untold = union(s.untold, released.untold...)
	for _, h := range released.held {
		s.take(h)
	}
	for _, aside := range released.headsAside {
		s.keep(aside)
	}
	for _, fork := range released.forks {
		s.addFork(fork)
	}
}
