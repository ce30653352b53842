package directory

import "keelstone.example/treepollen/head"

// Cosigners is the quorum of auditors that must cosign a head before a client
// relies on it. It fails if there are no auditors.
func (d *Directory) Cosigners() (*head.Quorum, error) {
	var keys []string
	for _, auditor := range d.Auditors() {
		keys = append(keys, head.CosignerKey(auditor.Name, auditor.Key))
	}
	return head.NewQuorum(keys, d.Quorum())
}
