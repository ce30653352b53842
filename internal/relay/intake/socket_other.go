//go:build !linux

package intake

import (
	"errors"
	"net"
)

func cork(uintptr) {}

func stateOf(uintptr) socketState { return socketState{} }

func (*porch) admit(net.Listener) (net.Conn, error) { return nil, errors.ErrUnsupported }
