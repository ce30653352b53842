package run

import (
	"context"
	"fmt"
	"net/http"
	"slices"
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
			if _, err = call(ctx, nodeClient, http.MethodPost, n.URL+"/v1/directory", edition.Directory.Bytes()); err == nil {
				m.Log.Info("new directory", "serial", edition.Directory.Serial(), "given_to", n.Name)
				break
			}
		}
		if err != nil {
			m.part.Troubles = append(m.part.Troubles, fmt.Sprintf("no relay took directory %d: %v", edition.Directory.Serial(), err))
		}
	}
}
