package safefile

import (
	"os"
	"path/filepath"
	"strings"
)

// RemoveDrafts deletes what killed writers of a file have left. Nobody else may be writing it.
func RemoveDrafts(path string) {
	entries, _ := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		number, isDraft := strings.CutPrefix(entry.Name(), "."+filepath.Base(path)+".")
		// Short numbers are more likely somebody's numbered copies.
		if isDraft && len(number) > 4 && strings.Trim(number, "0123456789") == "" {
			_ = os.Remove(filepath.Join(filepath.Dir(path), entry.Name()))
		}
	}
}
