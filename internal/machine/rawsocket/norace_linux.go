//go:build !race

package rawsocket

func (FD) beforeSend()   {}
func (FD) afterReceive() {}
