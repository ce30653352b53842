// Package tomlfile reads the TOML files that people edit. It is strict about
// content, lenient about line ends and byte-order marks, and every error that
// it makes names the file, the line and the cause.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"keelstone.example/treepollen/internal/machine/plaintext"
)

// File is a TOML document and the name under which errors cite it.
type File struct {
	name string
	data []byte
}

// New wraps the contents of the named file. Any line may begin with a byte-order
// mark, since one file is often appended to another.
func New(name string, data []byte) File {
	return File{name: name, data: bytes.ReplaceAll(bytes.TrimPrefix(data, []byte("\ufeff")), []byte("\n\ufeff"), []byte("\n"))}
}

// Decode fills v, and refuses fields that v does not have.
func (f File) Decode(v any) error {
	if plaintext.IsUTF16(f.data) {
		return fmt.Errorf("%s: is UTF-16; save it as UTF-8", f.name)
	}
	err := toml.NewDecoder(bytes.NewReader(f.data)).DisallowUnknownFields().Decode(v)
	if err == nil {
		return f.checkSpellings()
	}
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok && len(unknown.Errors) > 0 {
		first := &unknown.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("%s:%d: unknown field %q", f.name, line, strings.Join(first.Key(), "."))
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		if space, found := f.oddSpace(line); found {
			return fmt.Errorf("%s:%d: the line has %U, a no-break or invisible space; retype it with ordinary spaces", f.name, line, space)
		}
		return fmt.Errorf("%s:%d: %s", f.name, line, explain(bad))
	}
	return fmt.Errorf("%s: %w", f.name, err)
}

// checkSpellings refuses a name that is written in two ways. The decoder takes both for one field, and drops what the first held.
func (f File) checkSpellings() error {
	var parser unstable.Parser
	parser.Reset(f.data)
	top := map[string]string{}
	for table := top; parser.NextExpression(); {
		expression, seen := parser.Expression(), table
		if expression.Kind != unstable.KeyValue {
			seen, table = top, map[string]string{}
		}
		path := ""
		for keys := expression.Key(); keys.Next(); {
			name := string(keys.Node().Data)
			path += "." + strings.ToLower(name)
			if first, known := seen[path]; known && first != name {
				return fmt.Errorf("%s:%d: %q is spelled %q above; write both in lower case", f.name, parser.Shape(keys.Node().Raw).Start.Line, name, first)
			}
			seen[path] = name
		}
	}
	return nil
}

// oddSpace finds what a copy from a web page leaves in a line, outside quotes and comments.
func (f File) oddSpace(line int) (rune, bool) {
	lines := strings.Split(string(f.data), "\n")
	if line < 1 || line > len(lines) {
		return 0, false
	}
	for _, r := range quotedOrComment.ReplaceAllString(lines[line-1], "") {
		if r > unicode.MaxASCII && unicode.In(r, unicode.Zs, unicode.Cf) {
			return r, true
		}
	}
	return 0, false
}

var quotedOrComment = regexp.MustCompile(`"(\\.|[^"])*"|'[^']*'|#.*`)

// wanted says in TOML's terms what fits a Go type.
var wanted = map[string]string{
	"string":   "text in quotes",
	"int":      "a whole number, without quotes",
	"uint64":   "a whole number, without quotes",
	"[]string": `a list, such as ["a", "b"]`,
}

// explain replaces the decoder's talk of Go's types, where it can.
func explain(bad *toml.DecodeError) string {
	_, goType, _ := strings.Cut(bad.Error(), " of type ")
	if want, ok := wanted[goType]; ok && len(bad.Key()) > 0 {
		return strings.Join(bad.Key(), ".") + ": want " + want
	}
	return strings.TrimPrefix(bad.Error(), "toml: ")
}

// A FieldError is a value that decodes but makes no sense. Validation code
// returns one without knowing about files, and File.Locate finds its line.
type FieldError struct {
	Table string // empty at the top level
	Index int    // which of several [[Table]] entries
	Key   string // empty for the table as a whole
	Err   error
}

func (e *FieldError) Error() string {
	return strings.Trim(e.Table+"."+e.Key, ".") + ": " + e.Err.Error()
}

func (e *FieldError) Unwrap() error { return e.Err }

// Locate puts the file's name in front of err, and the line too if err is a
// FieldError. A missing key is reported at the head of its table.
func (f File) Locate(err error) error {
	if field, ok := errors.AsType[*FieldError](err); ok {
		if line := f.lineOf(field); line > 0 {
			return fmt.Errorf("%s:%d: %w", f.name, line, err)
		}
	}
	return fmt.Errorf("%s: %w", f.name, err)
}

func (f File) lineOf(field *FieldError) int {
	var parser unstable.Parser
	parser.Reset(f.data)
	inside, entries, tableLine := field.Table == "", 0, 0
	for parser.NextExpression() {
		expression := parser.Expression()
		keys := expression.Key()
		keys.Next()
		key := keys.Node()
		if expression.Kind == unstable.KeyValue {
			if inside && string(key.Data) == field.Key {
				return parser.Shape(key.Raw).Start.Line
			}
			continue
		}
		inside = false
		if string(key.Data) == field.Table {
			if inside = entries == field.Index; inside {
				tableLine = parser.Shape(key.Raw).Start.Line
			}
			entries++
		}
	}
	return tableLine
}
