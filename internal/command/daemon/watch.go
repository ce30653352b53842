package daemon

import (
	"context"
	"os"
	"time"
)

const watchInterval = time.Second

// watchFiles calls changed whenever one of the files has been written or
// replaced. It also calls it once at the first look, for a change since the
// caller read them.
func watchFiles(ctx context.Context, changed func(), paths ...string) {
	ticker := time.NewTicker(watchInterval)
	defer ticker.Stop()
	seen := make([]os.FileInfo, len(paths))
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		differs := false
		for i, path := range paths {
			if info, err := os.Stat(path); err == nil && !unchanged(seen[i], info) {
				seen[i], differs = info, true
			}
		}
		if differs {
			changed()
		}
	}
}

func unchanged(old, now os.FileInfo) bool {
	return old != nil && os.SameFile(old, now) &&
		old.ModTime().Equal(now.ModTime()) && old.Size() == now.Size() && old.Mode() == now.Mode()
}
