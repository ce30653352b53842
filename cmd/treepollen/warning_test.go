package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestThreeRelaysGetAWarning(t *testing.T) {
	u := newUser(t)
	for relays := 3; relays <= 4; relays++ {
		for _, line := range []string{"init --dir net%d --relays %[1]d --logs logs.toml", "directory sign --dir net%d"} {
			_, stderr, err := u.try(fmt.Sprintf(line, relays))
			if err != nil || strings.Contains(stderr, "each can read") != (relays == 3) {
				t.Errorf("%s with %d relays: %v, %q", line, relays, err, stderr)
			}
		}
	}
}
