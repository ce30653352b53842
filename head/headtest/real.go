package headtest

import (
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"keelstone.example/treepollen/head"
)

// RealHead is a head that a public log signed, as the real data's index lists it.
type RealHead struct {
	File, Format, Origin, Key, SPKI string
	Size                            int64
	Root                            head.Hash
	OtherKeys                       []string `json:"other_keys"`
}

// RealPair is two real heads, with the verdict that they and the proof support.
type RealPair struct {
	Old, New, Verdict string
	Proof             head.Proof
	ImpliedOldRoot    head.Hash `json:"implied_old_root"`
}

// RealPath locates a file of the real data, which lies beside the repository
// and not in it. It skips the test if the file is absent.
func RealPath(t testing.TB, name string) string {
	t.Helper()
	_, here, _, _ := runtime.Caller(0)
	path := filepath.Join(filepath.Dir(here), "..", "..", "..", "shared", "realdata", name)
	if _, err := os.Stat(path); err != nil {
		t.Skipf("no real data: %v", err)
	}
	return path
}

// RealFile reads a file of the real data.
func RealFile(t testing.TB, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(RealPath(t, name))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// RealList decodes a JSON list of the real data, which must not be empty.
func RealList[T any](t testing.TB, name string) []T {
	t.Helper()
	var list []T
	if err := json.Unmarshal(RealFile(t, name), &list); err != nil || len(list) == 0 {
		t.Fatalf("%s: %d entries, error %v", name, len(list), err)
	}
	return list
}

// RealLogs returns the logs of all real heads.
func RealLogs(t testing.TB) *head.Logs {
	t.Helper()
	var configs []head.LogConfig
	seen := map[string]bool{}
	for _, h := range RealList[RealHead](t, "index.json") {
		if !seen[h.Origin] {
			seen[h.Origin] = true
			configs = append(configs, head.LogConfig{Origin: h.Origin, Key: h.Key})
		}
	}
	logs, err := head.NewLogs(configs)
	if err != nil {
		t.Fatal(err)
	}
	return logs
}

// OpenReal verifies the real head in a file.
func OpenReal(t testing.TB, logs *head.Logs, name string) head.Head {
	t.Helper()
	h, err := logs.OpenAny(RealFile(t, name))
	if err != nil {
		t.Fatalf("%s: %v", name, err)
	}
	return h
}
