//go:build unix

package openfiles

import "syscall"

// The runtime has already raised the soft limit as far as it goes.
func limit() int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return plenty
	}
	return int(min(files.Cur, plenty))
}
