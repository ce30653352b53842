package nodedir

import (
	"os"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestAKeyIsNewUntilItIsUsedAndNotAfterALostDisk(t *testing.T) {
	folder := &Folder{Dir: t.TempDir()}
	must.Do(MarkNewKey(folder.Dir))
	if first, second := folder.HasNewKeyMark(), folder.HasNewKeyMark(); !first || !second {
		t.Errorf("the key is new at the first start: %v, and at the second: %v", first, second)
	}
	for range 2 {
		if must.Do(folder.RemoveNewKeyMark()); folder.HasNewKeyMark() {
			t.Error("the key is new after it was used")
		}
	}
	must.Do(MarkNewKey(folder.Dir))
	if must.Do(os.RemoveAll(folder.Path(DataDir))); folder.HasNewKeyMark() {
		t.Error("the key is new after a lost disk")
	}
}
