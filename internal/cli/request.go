package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"keelstone.example/treepollen/internal/plaintext"
)

const (
	nodeTimeout   = 10 * time.Second
	maxNodeAnswer = 8 << 20
)

// askNode makes one request to a node, and returns the body of a success.
func askNode(ctx context.Context, method, nodeURL, path string, body []byte) ([]byte, error) {
	base, err := url.Parse(nodeURL)
	if err != nil || (base.Scheme != "http" && base.Scheme != "https") || base.Host == "" {
		return nil, fmt.Errorf("%q is not a node's URL, such as http://127.0.0.1:7000", nodeURL)
	}
	request, err := http.NewRequestWithContext(ctx, method, base.JoinPath(path).String(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := (&http.Client{Timeout: nodeTimeout}).Do(request)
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
	case response.StatusCode/100 != 2:
		refusal := struct{ Error string }{http.StatusText(response.StatusCode)}
		_ = json.Unmarshal(answer, &refusal) // a front proxy may answer in HTML
		return nil, fmt.Errorf("%s answered %d: %.500s", nodeURL, response.StatusCode, plaintext.Escape(refusal.Error))
	}
	return answer, nil
}
