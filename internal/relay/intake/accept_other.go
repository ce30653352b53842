//go:build !linux

package intake

import (
	"errors"
	"net"
)

func lean(ln net.Listener) net.Listener { return ln }

func (*porch) admit(net.Listener) (net.Conn, error) { return nil, errors.ErrUnsupported }
