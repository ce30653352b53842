//go:build !linux

package load

var dialTCP = dialAny
