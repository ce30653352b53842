package relay

import "keelstone.example/treepollen/internal/shared/api"

// PrivateStatus is Status for the operator, who may know that even one head is stuck.
func (r *Relay) PrivateStatus() api.Status {
	status := r.Status()
	if r.mix.Overdue() {
		status.Stuck = api.NoReceipts
	}
	return status
}
