package procs

import (
	"strconv"
	"testing"
)

func TestPortsAreReservedOnceAndStayUsable(t *testing.T) {
	first, err := FreePorts(3)
	if err != nil {
		t.Fatal(err)
	}
	if reserve(first+2, 3) {
		t.Error("an overlapping range was given out too")
	}
	if !CanListen("127.0.0.1:" + strconv.Itoa(first)) {
		t.Error("the reservation keeps a node from listening")
	}
}
