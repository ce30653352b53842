package tomlfile

import "testing"

func TestANameInTwoSpellingsIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"[[log]]\nkey = 'a'\n[[Log]]\nkey = 'b'": `f:3: "Log" is spelled "log" above; write both in lower case`,
		"log = [{key = 'a'}]\n[[LOG]]":           `f:2: "LOG" is spelled "log" above; write both in lower case`,
		"[[log]]\nKey = 'a'\n'key' = 'b'":        `f:3: "key" is spelled "Key" above; write both in lower case`,
		"key = 'a'\nKey = 'b'":                   `f:2: "Key" is spelled "key" above; write both in lower case`,
		// Nothing is lost in these, and nodes may be running with such files.
		"Key = 'a'\n[[Log]]\nkey = 'b'\n[[Log]]\nKEY = 'c'": "",
	} {
		var into struct {
			Key string
			Log []struct{ Key string }
		}
		got := ""
		if err := New("f", []byte(text)).Decode(&into); err != nil {
			got = err.Error()
		}
		if got != want {
			t.Errorf("%q: got %q, want %q", text, got, want)
		}
	}
}
