package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headfile"
)

// rawHead is an unverified head, and where it came from.
type rawHead struct {
	name string
	data []byte
}

func (r rawHead) open(logs *head.Logs) (head.Head, error) {
	h, err := logs.OpenAny(r.data)
	if err != nil {
		return head.Head{}, fmt.Errorf("%s: %w", r.name, err)
	}
	return h, nil
}

// readRawHeads reads files with heads in them, as other programs leave them. logs may be nil.
// With headfile.ErrPassedOver it still returns all that it could read.
func readRawHeads(cmd *cobra.Command, logs *head.Logs, paths []string) (heads []rawHead, passedOver error) {
	for _, path := range paths {
		data, err := readInput(cmd, path)
		if err != nil {
			return nil, err
		}
		more, err := rawHeadsIn(logs, path, data)
		if err != nil && !errors.Is(err, headfile.ErrPassedOver) {
			return nil, err
		}
		heads, passedOver = append(heads, more...), errors.Join(passedOver, err)
	}
	return heads, passedOver
}

func rawHeadsIn(logs *head.Logs, path string, data []byte) (heads []rawHead, err error) {
	pieces, err := headfile.Find(logs, data)
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	for i, piece := range pieces {
		name := path
		if len(pieces) > 1 {
			name = fmt.Sprintf("%s, head %d", path, i+1)
		}
		heads = append(heads, rawHead{name, piece})
	}
	return heads, err
}
