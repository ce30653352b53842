package strictjson

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
)

func TestOnlyCommasBetweenValuesCount(t *testing.T) {
	var list []string
	if err := Unmarshal([]byte(`["\"`+strings.Repeat(",", 2*maxValues)+`"]`), &list); err != nil {
		t.Error(err)
	}
	if Unmarshal([]byte(`["\\"`+strings.Repeat(`,""`, 2*maxValues)+`]`), &list) == nil {
		t.Errorf("%d values were decoded", len(list))
	}
}

func FuzzMembers(f *testing.F) {
	for _, seed := range []string{`{"a": 1, "A": 2, "b": 3, "b": 4}`, `{"a": 1, "\u0061": 2}`, `{"a": 1} 2`, `{"a": 1`, `{"a": 1]`, `{"a": 1,}`, `[]`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var got json.RawMessage
		if Members(data, map[string]any{"a": &got}) != nil {
			return
		}
		var all map[string]json.RawMessage
		if err := json.Unmarshal(data, &all); err != nil || !bytes.Equal(all["a"], got) {
			t.Errorf("got %s; another reader got %s, %v", got, all["a"], err)
		}
	})
}
