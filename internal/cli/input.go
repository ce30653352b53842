package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/plaintext"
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
	case plaintext.IsUTF16(data):
		return nil, fmt.Errorf("%s: is UTF-16; save it as UTF-8", path)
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

// rawHead is an unverified head, and where it came from.
type rawHead struct {
	name string
	data []byte
}

// readRawHeads reads files that each hold checkpoints, or one CT head in JSON.
func readRawHeads(cmd *cobra.Command, paths []string) ([]rawHead, error) {
	var heads []rawHead
	for _, path := range paths {
		data, err := readInput(cmd, path)
		if err != nil {
			return nil, err
		}
		if head.IsSTH(data) {
			heads = append(heads, rawHead{path, data})
			continue
		}
		first := len(heads)
		for piece := range head.Split(data) {
			heads = append(heads, rawHead{fmt.Sprintf("%s, head %d", path, len(heads)-first+1), piece})
		}
		switch len(heads) - first {
		case 0:
			return nil, fmt.Errorf("%s: holds no head", path)
		case 1:
			heads[first].name = path
		}
	}
	return heads, nil
}

func (r rawHead) open(logs *head.Logs) (head.Head, error) {
	h, err := logs.OpenAny(r.data)
	if err != nil {
		return head.Head{}, fmt.Errorf("%s: %w", r.name, err)
	}
	return h, nil
}

func loadLogConfigs(path string) ([]head.LogConfig, error) {
	logs, err := head.LoadLogs(path)
	if err != nil {
		return nil, err
	}
	return logs.Configs(), nil
}
