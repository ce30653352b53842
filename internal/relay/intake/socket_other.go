//go:build !linux

package intake

func cork(uintptr) {}

func stateOf(uintptr) socketState { return socketState{} }
