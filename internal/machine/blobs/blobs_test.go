package blobs

import (
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestBothStoresKeepAndForget(t *testing.T) {
	for _, s := range []Store{In(kv.NewMemory()), NewFolder(filepath.Join(t.TempDir(), "new"))} {
		if all := must.Get(s.List()); len(all) > 0 {
			t.Errorf("%T begins with %v", s, all)
		}
		must.Do(s.Put("a", []byte("hello")))
		must.Do(s.Put("b", []byte("gone")))
		must.Do(s.Delete("b"))
		must.Do(s.Delete("b"))
		got := make([]byte, 3)
		if must.Do(s.ReadAt("a", got, 2)); string(got) != "llo" || !maps.Equal(must.Get(s.List()), map[string]int64{"a": 5}) {
			t.Errorf("%T reads %q, and lists %v", s, got, must.Get(s.List()))
		}
		if s.ReadAt("a", got, 3) == nil || s.ReadAt("a", got, 9) == nil || s.ReadAt("b", got, 0) == nil {
			t.Errorf("%T reads what it does not have", s)
		}
	}
}

func TestAFolderDropsWhatACrashHasLeft(t *testing.T) {
	dir := t.TempDir()
	must.Do(os.WriteFile(filepath.Join(dir, ".a.123456"), []byte("half"), 0o600))
	if all := must.Get(NewFolder(dir).List()); len(all)+len(must.Get(os.ReadDir(dir))) > 0 {
		t.Error("the draft is still there")
	}
}

func TestAVeilNeverLiftsEarly(t *testing.T) {
	for reads := range 4 {
		began := time.Now()
		if NewFolder("").Veil(reads)(); time.Since(began) < time.Duration(reads+1)*leastReadTime {
			t.Errorf("that of %d reads lifts after %v", reads, time.Since(began))
		}
	}
}
