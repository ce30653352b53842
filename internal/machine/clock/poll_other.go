//go:build !linux

package clock

func awaitPoll() bool { return false }
