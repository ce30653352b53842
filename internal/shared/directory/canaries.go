package directory

import (
	"crypto/ed25519"
	"strings"

	"golang.org/x/mod/sumdb/note"

	"keelstone.example/treepollen/head"
)

const canaryPrefix = "canary.treepollen.invalid/"

// CanaryOrigin names the log of an auditor's canaries, and its key.
func CanaryOrigin(auditor string) string { return canaryPrefix + auditor }

// Carried is [Directory.Logs] with a log for each auditor's canaries. It is for the door, custody
// and the road alone, so that nothing else can open a canary.
func (d *Directory) Carried() *head.Logs { return d.carried() }

// CanarySender names the auditor that signed h, if h is a canary.
func (d *Directory) CanarySender(h head.Head) (auditor string, isCanary bool) {
	auditor, isCanary = strings.CutPrefix(h.Origin(), canaryPrefix)
	return auditor, isCanary && !d.Lists(h.LogID())
}

func (d *Directory) withCanaries() *head.Logs {
	var configs []head.LogConfig
	for _, auditor := range d.authors {
		c := head.LogConfig{Origin: CanaryOrigin(auditor.Name)}
		for _, public := range []ed25519.PublicKey{auditor.Key, auditor.OldKey} {
			if key, err := note.NewEd25519VerifierKey(c.Origin, public); err == nil {
				c.Keys = append(c.Keys, key)
			}
		}
		configs = append(configs, c)
	}
	return d.logs.With(configs)
}
