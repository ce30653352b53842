package run

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

var (
	nodeClient   = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	probeClient  = &http.Client{Timeout: 5 * time.Second, Transport: nodeClient.Transport}
	driverClient = &http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{}}
)

// call returns the whole body of a successful answer.
func call(ctx context.Context, client *http.Client, method, url string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return nil, fmt.Errorf("%s answered %s", url, response.Status)
	}
	return io.ReadAll(response.Body)
}
