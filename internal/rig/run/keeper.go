package run

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"

	"keelstone.example/treepollen/internal/rig/plan"
)

// issueDirectories plays the keeper. It gives each new directory to one node, and leaves the
// spreading to the network.
func (m *machine) issueDirectories(ctx context.Context) {
	for _, edition := range m.Plan.Editions[1:] {
		if !m.until(ctx, edition.At) {
			return
		}
		var err error
		for _, n := range slices.Backward(m.Plan.HonestRelays()) {
			if err = post(ctx, n, edition.Directory.Bytes()); err == nil {
				m.Log.Info("new directory", "serial", edition.Directory.Serial(), "given_to", n.Name)
				break
			}
		}
		if err != nil {
			m.part.Troubles = append(m.part.Troubles, fmt.Sprintf("no relay took directory %d: %v", edition.Directory.Serial(), err))
		}
	}
}

func post(ctx context.Context, n *plan.Node, signed []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, n.URL+"/v1/directory", bytes.NewReader(signed))
	if err != nil {
		return err
	}
	response, err := nodeClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s answered %s", n.Name, response.Status)
	}
	return nil
}
