package nodedir

import (
	"os"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestAKeyIsNewOnlyOnceAndNotAfterALostDisk(t *testing.T) {
	folder := &Folder{Dir: t.TempDir()}
	must.Do(MarkNewKey(folder.Dir))
	if first, second := folder.TakeNewKeyMark(), folder.TakeNewKeyMark(); !first || second {
		t.Errorf("the key is new at the first start: %v, and at the second: %v", first, second)
	}
	must.Do(MarkNewKey(folder.Dir))
	if must.Do(os.RemoveAll(folder.Path(DataDir))); folder.TakeNewKeyMark() {
		t.Error("the key is new after a lost disk")
	}
}
