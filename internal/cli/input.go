package cli

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/head"
)

const (
	maxInputFile = 16 << 20
	logTimeout   = 30 * time.Second
)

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
	data, err := io.ReadAll(io.LimitReader(in, maxInputFile+1))
	switch {
	case err != nil:
		return nil, err
	case len(data) > maxInputFile:
		return nil, fmt.Errorf("%s: larger than %d MiB", path, maxInputFile>>20)
	case bytes.HasPrefix(data, []byte("\xff\xfe")) || bytes.HasPrefix(data, []byte("\xfe\xff")):
		return nil, fmt.Errorf("%s: is UTF-16; save it as UTF-8", path)
	}
	return data, nil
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

func checkRelayURLs(urls []string) error {
	for _, text := range urls {
		if u, err := url.Parse(text); err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" {
			return fmt.Errorf("--relay %q: want a URL such as https://relay.example", text)
		}
	}
	return nil
}

// newLogHTTPClient follows no redirect: a log must not steer us to other hosts.
func newLogHTTPClient() *http.Client {
	return &http.Client{
		Timeout:       logTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}
