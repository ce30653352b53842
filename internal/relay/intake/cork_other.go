//go:build !linux

package intake

func cork(uintptr) {}
