package daemon

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

const watchInterval = time.Second

// watchFiles calls take whenever one of the files has been written or replaced, and at the
// first look, for a change since the caller read them. An error of the system, such as a file
// that is not yet the node's, can end with no trace in the file, so take is then called at each
// look. refused hears of each failure once.
func watchFiles(ctx context.Context, take func() error, refused func(error), paths ...string) {
	seen := make([]os.FileInfo, len(paths))
	var failure syscall.Errno
	for clock.AwaitBeat(ctx, watchInterval) {
		differs := false
		for i, path := range paths {
			if info, err := os.Stat(path); err == nil && !unchanged(seen[i], info) {
				seen[i], differs = info, true
			}
		}
		if !differs && failure == 0 {
			continue
		}
		err, before := take(), failure
		failure, _ = errors.AsType[syscall.Errno](err)
		if err != nil && (differs || failure != before) {
			refused(err)
		}
	}
}

func unchanged(old, now os.FileInfo) bool {
	return old != nil && os.SameFile(old, now) &&
		old.ModTime().Equal(now.ModTime()) && old.Size() == now.Size() && old.Mode() == now.Mode()
}
