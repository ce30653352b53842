package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/machine/plaintext"
)

const (
	nodeTimeout   = 10 * time.Second
	maxNodeAnswer = 8 << 20
)

func isNodeURL(text string) bool {
	u, err := url.Parse(text)
	return err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != "" && !strings.ContainsAny(text, "?#")
}

func checkRelayURLs(urls []string) error {
	for _, text := range urls {
		if !isNodeURL(text) {
			return fmt.Errorf("--relay %q: want a URL such as https://relay.example", text)
		}
	}
	return nil
}

// askNode makes one request to a node, with pairs of header names and values, and returns the body of a success.
func askNode(ctx context.Context, method, nodeURL, path string, body []byte, header ...string) ([]byte, error) {
	if !isNodeURL(nodeURL) {
		return nil, fmt.Errorf("%q is not a node's URL, such as http://127.0.0.1:7000", nodeURL)
	}
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimRight(nodeURL, "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	client := http.Client{Timeout: nodeTimeout}
	if method != http.MethodGet { // A redirect would turn it into a GET, which then succeeds.
		client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxNodeAnswer+1))
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", nodeURL, err)
	case len(answer) > maxNodeAnswer:
		return nil, fmt.Errorf("%s: the answer is longer than %d bytes", nodeURL, maxNodeAnswer)
	case response.StatusCode/100 == 3:
		return nil, fmt.Errorf("%s answered %d: it redirects to %.200s", nodeURL, response.StatusCode, response.Header.Get("Location"))
	case response.StatusCode/100 != 2:
		refusal := struct{ Error string }{http.StatusText(response.StatusCode)}
		_ = json.Unmarshal(answer, &refusal) // a front proxy may answer in HTML
		return nil, fmt.Errorf("%s answered %d: %.500s", nodeURL, response.StatusCode, plaintext.Escape(refusal.Error))
	}
	return answer, nil
}
