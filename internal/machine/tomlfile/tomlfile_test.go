package tomlfile

import (
	"errors"
	"strings"
	"testing"
)

const sample = "\ufeffname = 'a'\r\nnote = '''\r\n[[node]]\r\n'''\r\n\r\n[[node]]\r\nname = 'b'\r\n[[node]]\r\n# name\r\n\"name\" = 'c'\r\n"

func TestLocateFindsTheLine(t *testing.T) {
	cause := errors.New("wrong")
	for want, field := range map[string]FieldError{
		"f:1: name: wrong":       {Key: "name"},
		"f:7: node.name: wrong":  {Table: "node", Key: "name"},
		"f:10: node.name: wrong": {Table: "node", Index: 1, Key: "name"},
		"f:8: node.key: wrong":   {Table: "node", Index: 1, Key: "key"},
		"f:6: node: wrong":       {Table: "node"},
		"f: missing: wrong":      {Key: "missing"},
	} {
		field.Err = cause
		if err := New("f", []byte(sample)).Locate(&field); err.Error() != want || !errors.Is(err, cause) {
			t.Errorf("got %q, want %q", err, want)
		}
	}
}

func TestDecodeNamesTheLine(t *testing.T) {
	for text, want := range map[string]string{
		"name = 'a'\nextra = 'b'": `f:2: unknown field "extra"`,
		"\n\nname = 3":            "f:3: name: want text in quotes",
		"size = '3'":              "f:1: size: want a whole number",
		"keys = 'a'":              "f:1: keys: want a list",
		"keys = [1]":              "f:1: keys: want text in quotes",
		"[[log]]\nname = 1":       "f:2: log.name: want text in quotes",
		"\xff\xfen\x00":           "f: is UTF-16",
		"\ufeffname = 'a'\r\n\ufeff\r\nextra = 1": `f:3: unknown field "extra"`,
		"\nname\u00a0= 'a'":                       "f:2: the line has U+00A0, a no-break",
		"\u00a0\nname = 'a'":                      "f:1: the line has U+00A0",
		"[[log]]\nname =\u202f'a'":                "f:2: the line has U+202F",
		"name = 'a'\u200b":                        "f:1: the line has U+200B",
		"size = '\u00a0' # \u00a0":                "f:1: size: want a whole number",
		"\nname = 'open":                          "f:2: ",
		"name = 'a'\nname = 'b'":                  "f:2: ",
	} {
		var into struct {
			Name string
			Size int
			Keys []string
			Log  []struct{ Name string }
		}
		if err := New("f", []byte(text)).Decode(&into); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q: got %v, want %s...", text, err, want)
		}
	}
}
