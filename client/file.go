package client

import (
	"context"
	"errors"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headfile"
)

// AddFile is [Client.Add] for each head in a file that [headfile.Open] reads, such as a tlog-proof or a
// Sigstore bundle. Nothing else of the file is kept. It looks for a newer directory before it refuses
// a part, and holds and returns the heads that verify even with an error.
func (c *Client) AddFile(ctx context.Context, content []byte) (heads []head.Head, err error) {
	refreshErr := c.RefreshUntil(ctx, func(logs *head.Logs) bool {
		heads, err = headfile.Open(logs, content)
		return err == nil
	})
	if err != nil {
		err = errors.Join(err, refreshErr)
	}
	for _, h := range heads {
		err = errors.Join(err, c.Add(h))
	}
	return heads, err
}
