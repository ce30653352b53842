package library

import (
	"context"
	"maps"
	"math/rand/v2"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

// After each scrubPause, pages are read until scrubBytes have been found intact.
const scrubPause, scrubBytes = 10 * time.Second, 4 << 20

// scrub reads every page at once, those of the items first, and vouches for each whose checksums hold. Then it goes round their digests slowly.
// The door cannot report damage: that would show what a client brought.
func (s *shelf) scrub(ctx context.Context, first []item) {
	var digests []almanac.Digest
	for _, it := range first {
		digests = append(digests, it.Digest)
	}
	s.checkAll(ctx, append(digests, s.digests()...))
	s.survey()
	close(s.checked)
	var unread []almanac.Digest
	for clock.AwaitBeat(ctx, scrubPause) {
		s.deleteDropped()
		unread = s.checkSome(unread)
		s.survey()
	}
}

// survey looks whether the system still has the pages in its cache. It notices at once that a hundredth has gone, and less in time.
func (s *shelf) survey() {
	const samples = 256
	places := make(map[string]int64, samples)
	s.mu.RLock()
	for _, f := range s.pages { // in a random order
		places[f.name] = rand.Int64N(f.Bytes())
		if len(places) == samples {
			break
		}
	}
	s.mu.RUnlock()
	s.files.Survey(maps.All(places))
}

func (s *shelf) checkAll(ctx context.Context, digests []almanac.Digest) {
	var pacer clock.Pacer
	var buffer []byte
	for _, digest := range digests {
		if ctx.Err() != nil || s.heartbeat.Vouches(heartbeat.PageKey(digest)) {
			continue
		}
		pacer.Pace()
		if data := s.readBy(s.readWhole, digest, buffer, hasChecksums); data != nil {
			buffer = data
			s.vouch(digest)
		}
	}
}

// checkSome goes on into the next lap, and returns what is left of that. Damage seldom comes alone, so it takes no turn.
func (s *shelf) checkSome(unread []almanac.Digest) []almanac.Digest {
	var pacer clock.Pacer
	var buffer []byte
	for left, lapped := scrubBytes, false; left > 0; unread = unread[1:] {
		if len(unread) == 0 && !lapped {
			unread, lapped = s.digests(), true
		}
		if len(unread) == 0 {
			break
		}
		pacer.Pace()
		if data := s.readBy(s.files.Reread, unread[0], buffer, hasDigest); data != nil {
			buffer, left = data, left-max(len(data), bytesPerRead)
		}
	}
	return unread
}
