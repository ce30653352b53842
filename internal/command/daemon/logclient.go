package daemon

import (
	"cmp"
	"net/http"

	"keelstone.example/treepollen/internal/shared/source"
)

// newLogClient makes the one client through which a node reaches all logs.
func (n *node) newLogClient() *http.Client {
	return source.NewClient(source.ClientOptions{UserAgent: n.userAgent, DialFrom: n.folder.Config.DialFrom})
}

// userAgent tells a log's operator whom to ask about the traffic. Some logs
// give all clients without a contact one small quota to share.
func (n *node) userAgent() string {
	self, _ := n.live.Get().Node(n.self.Name)
	return "treepollen (+" + cmp.Or(n.folder.Config.Contact, self.URL, "https://"+n.self.Addr) + ")"
}
