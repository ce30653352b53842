package head

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

const (
	logsFileVersion = 1
	maxLogsFileSize = 16 << 20
)

type logsFile struct {
	Version int         `toml:"version"` // optional
	Logs    []LogConfig `toml:"log"`
}

// LoadLogs reads a logs file.
func LoadLogs(path string) (*Logs, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, maxLogsFileSize+1))
	if err != nil {
		return nil, err
	}
	return ParseLogs(path, data)
}

// ParseLogs reads the TOML of a logs file. Errors name the file, the line and the cause.
func ParseLogs(filename string, data []byte) (*Logs, error) {
	if len(data) > maxLogsFileSize {
		return nil, fmt.Errorf("%s: a logs file may have at most %d MiB", filename, maxLogsFileSize>>20)
	}
	data = bytes.TrimPrefix(data, []byte(byteOrderMark))
	var file logsFile
	err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(&file)
	switch {
	case file.Version != 0 && file.Version != logsFileVersion:
		return nil, fmt.Errorf("%s: has version %d, but this program reads version %d", filename, file.Version, logsFileVersion)
	case err != nil:
		return nil, explainTOML(filename, err)
	case len(file.Logs) == 0:
		return nil, fmt.Errorf("%s: lists no log; each one needs a [[log]] table with an origin and a key", filename)
	}
	ls := emptyLogs()
	for i, c := range file.Logs {
		if err := ls.add(c); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", filename, lineOfField(data, i, err.field), err)
		}
	}
	return ls, nil
}

// FormatLogs returns the text of a logs file.
func FormatLogs(configs []LogConfig) ([]byte, error) {
	return toml.Marshal(logsFile{Version: logsFileVersion, Logs: configs})
}

func explainTOML(filename string, err error) error {
	var unknown *toml.StrictMissingError
	var syntax *toml.DecodeError
	switch {
	case errors.As(err, &unknown):
		first := &unknown.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("%s:%d: unknown field %q; a [[log]] has origin, key, keys, url, api and heads_per_hour",
			filename, line, strings.Join(first.Key(), "."))
	case errors.As(err, &syntax):
		line, _ := syntax.Position()
		return fmt.Errorf("%s:%d: %s", filename, line, strings.TrimPrefix(syntax.Error(), "toml: "))
	}
	return fmt.Errorf("%s: %w", filename, err)
}

// lineOfField finds a field of the log with the given index, or else that log's header.
func lineOfField(data []byte, index int, field string) int {
	var p unstable.Parser
	p.Reset(data)
	var at unstable.Range
	for table := -1; p.NextExpression(); {
		e := p.Expression()
		if e.Kind == unstable.ArrayTable {
			table++
		} else if e.Kind != unstable.KeyValue {
			continue
		}
		if k := e.Key(); k.Next() && table == index && (e.Kind == unstable.ArrayTable || string(k.Node().Data) == field) {
			at = k.Node().Raw
		}
	}
	return 1 + bytes.Count(data[:at.Offset], []byte("\n"))
}
