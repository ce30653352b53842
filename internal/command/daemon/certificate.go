package daemon

import (
	"bytes"
	"context"
	"crypto/tls"
	"sync/atomic"

	"keelstone.example/treepollen/internal/command/nodedir"
)

// certificate is the public port's certificate. Nil stands for plain HTTP.
type certificate struct {
	folder  *nodedir.Folder
	current atomic.Pointer[tls.Certificate]
}

func loadCertificate(folder *nodedir.Folder) (*certificate, error) {
	if folder.Config.TLSCert == "" {
		return nil, nil
	}
	c := &certificate{folder: folder}
	return c, c.load()
}

func (c *certificate) paths() []string {
	return []string{c.folder.Path(c.folder.Config.TLSCert), c.folder.Path(c.folder.Config.TLSKey)}
}

func (c *certificate) load() error {
	paths := c.paths()
	chain, err := nodedir.ReadFile(paths[0])
	if err != nil {
		return c.folder.Blame("tls_cert", err)
	}
	// Certificate tools commonly share keys through a group.
	key, err := nodedir.ReadSecret(paths[1], 0o640)
	if err != nil {
		return c.folder.Blame("tls_key", err)
	}
	pair, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return c.folder.Blame("tls_cert", err)
	}
	c.current.Store(&pair)
	return nil
}

func (c *certificate) config() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.current.Load(), nil },
	}
}

// watchCertificate picks up a renewal. While only one of the two files has
// been replaced they do not match, and the old pair stays in use.
func (n *node) watchCertificate(ctx context.Context) error {
	c := n.ports.certificate
	if c == nil {
		return nil
	}
	watchFiles(ctx, func() error {
		old := c.current.Load()
		err := c.load()
		if !bytes.Equal(old.Certificate[0], c.current.Load().Certificate[0]) {
			n.log.Info("took a renewed certificate")
		}
		return err
	}, func(err error) { n.log.Warn("keeping the old certificate", "err", err) }, c.paths()...)
	return nil
}
