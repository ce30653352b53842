package peer

import (
	"context"
	"sync"
	"sync/atomic"
)

// quickName is a further ALPN name, by which a caller says that a connection is for quick methods.
const quickName = "treepollen/quick"

// MaxQuickRequest bounds the encoded request of a quick method.
const MaxQuickRequest = 256 << 10

var quickMethods sync.Map

// Quick declares a method a sign of life, whose handler answers at once. Its calls have a connection
// and a small share of their own, so they wait neither for other handlers nor behind large frames.
func Quick[Request, Reply any](m Method[Request, Reply]) Method[Request, Reply] {
	quickMethods.Store(string(m), true)
	return m
}

// IsQuick reports whether a method was declared Quick.
func IsQuick(method string) bool {
	_, quick := quickMethods.Load(method)
	return quick
}

// Connection is the one on which a reply came. One that is nil, or of which the Network said nothing, counts as closed.
type Connection struct {
	life atomic.Pointer[context.Context]
}

// Closed reports whether the connection has ended since, as it does when the peer's process ends.
func (c *Connection) Closed() bool {
	if c == nil {
		return true
	}
	life := c.life.Load()
	return life == nil || (*life).Err() != nil
}

type connectionKey struct{}

// CallOver is Call, and also gives the connection that carried the reply.
func (m Method[Request, Reply]) CallOver(ctx context.Context, net Caller, to string, request Request) (Reply, *Connection, error) {
	conn := new(Connection)
	reply, err := m.Call(context.WithValue(ctx, connectionKey{}, conn), net, to, request)
	if err != nil {
		return reply, nil, err
	}
	return reply, conn, nil
}

// Carried is how a Network tells CallOver that a call's connection lasts as long as life.
func Carried(call, life context.Context) {
	if conn, ok := call.Value(connectionKey{}).(*Connection); ok {
		conn.life.Store(&life)
	}
}
