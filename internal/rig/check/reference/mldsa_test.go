package reference_test

import (
	"bytes"
	"errors"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/check/reference"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestMLDSAHeadsOpenOnlyUnchanged(t *testing.T) {
	log, logs := simlog.New(simlog.Config{Origin: "log.example", API: simlog.MLDSA}), reference.Logs{}
	must.Do(logs.Add(log.Origin(), log.Key()))
	for size := range int64(200) {
		note := log.Sign(size + 1).Note
		if h, err := logs.Open(note); err != nil || !h.Dated {
			t.Errorf("size %d: dated %v, %v", size+1, h.Dated, err)
		}
		if _, err := logs.Open(bytes.Replace(note, []byte("\n"), []byte("\n1"), 1)); !errors.Is(err, reference.ErrBadSignature) {
			t.Errorf("size %d, changed: %v", size+1, err)
		}
	}
}
