package head

import (
	"fmt"
	"io"
	"os"

	"github.com/pelletier/go-toml/v2"

	"keelstone.example/treepollen/internal/machine/tomlfile"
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
	source := tomlfile.New(filename, data)
	var file logsFile
	err := source.Decode(&file)
	switch {
	case file.Version != 0 && file.Version != logsFileVersion:
		return nil, fmt.Errorf("%s: has version %d, but this program reads version %d", filename, file.Version, logsFileVersion)
	case err != nil:
		return nil, err
	case len(file.Logs) == 0:
		return nil, fmt.Errorf("%s: lists no log; each one needs a [[log]] table with an origin and a key", filename)
	}
	ls := emptyLogs()
	for i, c := range file.Logs {
		if err := ls.add(c); err != nil {
			return nil, source.Locate(&tomlfile.FieldError{Table: "log", Index: i, Key: err.field, Err: err.err})
		}
	}
	return ls, nil
}

// FormatLogs returns the text of a logs file.
func FormatLogs(configs []LogConfig) ([]byte, error) {
	return toml.Marshal(logsFile{Version: logsFileVersion, Logs: configs})
}
