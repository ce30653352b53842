package reference_test

import (
	"encoding/base64"
	"testing"

	"keelstone.example/treepollen/internal/rig/check/reference"
)

func TestATwinHasItsLinesNameAndTimeAndTheLengthOfMLDSA(t *testing.T) {
	line := func(name string, time byte, length int) string {
		raw := make([]byte, 12+length)
		raw[11] = time
		return "— " + name + " " + base64.StdEncoding.EncodeToString(raw)
	}
	first := line("auditor", 1, 64)
	if !reference.IsMLDSATwin(first, line("auditor", 1, 2420)) {
		t.Error("the twin is refused")
	}
	for what, second := range map[string]string{
		"another name": line("other", 1, 2420),
		"another time": line("auditor", 2, 2420),
		"a byte more":  line("auditor", 1, 2421),
		"a repeat":     first,
		"no signature": "mark",
	} {
		if reference.IsMLDSATwin(first, second) {
			t.Errorf("%s passes", what)
		}
	}
}
