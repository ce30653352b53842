//go:build linux && !amd64 && !arm64

package blobs

import "os"

func readClosed(*os.File, string, []byte, int64) (tried, filled bool) { return false, false }
