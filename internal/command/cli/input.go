package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/loglist"
	"keelstone.example/treepollen/internal/machine/plaintext"
)

const maxInputFile = 16 << 20

// readInput reads a file, or standard input for "-".
func readInput(cmd *cobra.Command, path string) ([]byte, error) {
	in := cmd.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		in = file
	}
	data, err := readUnlessInterrupted(cmd.Context(), io.LimitReader(in, maxInputFile+1))
	switch {
	case err != nil:
		return nil, err
	case len(data) > maxInputFile:
		return nil, fmt.Errorf("%s: larger than %d MiB", path, maxInputFile>>20)
	}
	if err := plaintext.CheckUnpacked(data); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return data, nil
}

// readUnlessInterrupted lets Ctrl-C end a wait for a terminal or a pipe.
func readUnlessInterrupted(ctx context.Context, in io.Reader) ([]byte, error) {
	var data bytes.Buffer
	read := make(chan error, 1)
	go func() {
		_, err := data.ReadFrom(in)
		read <- err
	}()
	select {
	case err := <-read:
		return data.Bytes(), err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func trimMark(data []byte) []byte { return bytes.TrimPrefix(data, []byte("\ufeff")) }

// readLogs reads a logs file, a policy, or a list in JSON such as Sigstore's trusted_root.json. Only a command
// that is about to contact logs anyway may ask them for their API. It names those that stay silent,
// and those that are wanted but cannot be followed. The files of heads may name shards that a list does not.
func readLogs(cmd *cobra.Command, path string, mayAsk bool, headFiles ...string) (logs *head.Logs, silent []string, err error) {
	data, err := readInput(cmd, path)
	if err != nil {
		return nil, nil, err
	}
	if !bytes.HasPrefix(bytes.TrimSpace(trimMark(data)), []byte("{")) && !loglist.IsPolicy(data) {
		logs, err = head.ParseLogs(path, data)
		return logs, nil, err
	}
	list, err := loglist.Parse(path, data)
	if err != nil {
		return nil, nil, err
	}
	whom := loglist.Nobody
	if mayAsk {
		whom = loglist.Unstated
	}
	var merger loglist.Merger
	asked := list.Ask(cmd.Context(), whom)
	merger.Add(asked)
	inUse := map[string]bool{}
	var used []string
	for _, file := range headFiles {
		text := peek(cmd, file)
		merger.Add(list.ShardsNamedIn(text))
		used = append(used, logsUsedIn(text)...)
		for _, c := range merger.Dropped {
			inUse[c.Origin] = inUse[c.Origin] || bytes.Contains(text, []byte(`"`+c.Origin+`"`))
		}
	}
	for _, c := range merger.Dropped {
		if inUse[c.Origin] || mayAsk && !c.Retired {
			asked.Silent = append(asked.Silent, c.Origin)
		}
	}
	printNotes(cmd, merger.Notes)
	if logs, err = head.NewLogs(merger.Logs()); err != nil {
		return nil, nil, err
	}
	// A state does not say whose a log in use is, and the news of its fork needs a key.
	return logs.With(list.UnderSoleRekor(used)), asked.Silent, nil
}

// logsUsedIn gives the origins that a client's state lists as in use.
func logsUsedIn(text []byte) []string {
	var state struct{ Logs []string }
	_ = json.Unmarshal(trimMark(text), &state) // Any other file lists none.
	return state.Logs
}

// peek reads a file only if it can be read again. That reading reports any error.
func peek(cmd *cobra.Command, path string) (data []byte) {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && path != "-" {
		data, _ = readInput(cmd, path)
	}
	return data
}

func printNotes(cmd *cobra.Command, notes []string) {
	for _, note := range notes {
		fmt.Fprintln(cmd.ErrOrStderr(), plaintext.Escape(note))
	}
}

func loadLogConfigs(path string) ([]head.LogConfig, error) {
	logs, err := head.LoadLogs(path)
	if err != nil {
		return nil, err
	}
	return logs.Configs(), nil
}
