//go:build !linux

package daemon

// RelaxTimers does nothing: timer slack is a setting of Linux.
func RelaxTimers() {}
