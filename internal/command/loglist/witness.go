package loglist

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"keelstone.example/treepollen/head"
)

const witnessHeader = "logs/v0"

// witnessEntry is a vkey line and the lines that follow it.
type witnessEntry struct {
	line   int
	config head.LogConfig
}

func parseWitness(filename string, data []byte) (List, error) {
	var entries []witnessEntry
	sawHeader := false
	for i, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(data)), "\n") {
		var err error
		switch line = strings.TrimSpace(line); {
		case line == "" || line[0] == '#':
		case sawHeader:
			entries, err = addWitnessLine(entries, i+1, line)
		case line == witnessHeader:
			sawHeader = true
		default:
			err = fmt.Errorf("want the JSON of a CT log list or of Sigstore's trusted root, a tlog-policy, or a witness network list that starts with %q", witnessHeader)
		}
		if err != nil {
			return List{}, fmt.Errorf("%s:%d: %w", filename, i+1, err)
		}
	}
	if !sawHeader {
		return List{}, fmt.Errorf("%s: is empty; even a list of no logs starts with %q", filename, witnessHeader)
	}
	var list List
	for _, e := range entries {
		if e.config.HeadsPerHour == 0 {
			return List{}, fmt.Errorf("%s:%d: this log has no qpd line", filename, e.line)
		}
		list.add(fmt.Sprintf("%s:%d", filename, e.line), e.config)
	}
	return list, nil
}

func addWitnessLine(entries []witnessEntry, number int, line string) ([]witnessEntry, error) {
	field := strings.Fields(line)[0]
	value := strings.TrimSpace(line[len(field):])
	if field == "vkey" {
		name, _, _ := strings.Cut(value, "+")
		return append(entries, witnessEntry{number, head.LogConfig{Origin: name, Key: value}}), nil
	}
	if len(entries) == 0 {
		return nil, errors.New("each log must start with a vkey line")
	}
	config := &entries[len(entries)-1].config
	switch field {
	case "origin":
		config.Origin = value
	case "qpd":
		perDay, err := strconv.ParseUint(value, 10, 31)
		if err != nil {
			return nil, fmt.Errorf("qpd must be a whole number of checkpoints a day, not %.40q", value)
		}
		config.HeadsPerHour = max(head.DefaultHeadsPerHour, int(min(headroom*perDay/24, head.MaxHeadsPerHour)))
	case "contact":
	default:
		return nil, fmt.Errorf("unknown field %.40q; a log has vkey, origin, qpd and contact", field)
	}
	return entries, nil
}
