package main

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/procs"
)

const certFile, keyFile = "cert.pem", "key.pem"

// A target is a server process that is measured.
type target struct {
	addr       string
	process    *procs.Process
	profileURL string // of a real node
}

// A bench is the running servers, and what the rows need to load them.
type bench struct {
	options
	cores         layout
	dir           string
	world         *world
	logs          *head.Logs
	roots         *x509.CertPool
	processes     []*procs.Process
	stopLogs      func()
	profilesSaved int
	settled       bool

	relay, relayTLS, bare, bareTLS target
}

func newBench(o options) (*bench, error) {
	cores, err := o.layOut()
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "costbench")
	if err != nil {
		return nil, err
	}
	b := &bench{options: o, cores: cores, dir: dir, world: newWorld(time.Now().Truncate(time.Second)), stopLogs: func() {}}
	b.logs, err = head.NewLogs(b.world.configs("http://127.0.0.1"))
	if err = errors.Join(err, b.writeCertificate()); err != nil {
		b.close()
		return nil, err
	}
	return b, nil
}

func (b *bench) close() {
	procs.StopAll(b.processes...)
	b.stopLogs()
	_ = os.RemoveAll(b.dir)
}

// start runs the servers. A relay and its yardstick take turns on one core.
func (b *bench) start(ctx context.Context) error {
	var errs [4]error
	b.bare, errs[0] = b.startChild(ctx, 0, bareChild, "")
	b.bareTLS, errs[1] = b.startChild(ctx, 1, bareChild, b.dir)
	if b.alone {
		b.relay, errs[2] = b.startChild(ctx, 0, aloneChild, "")
		b.relayTLS, errs[3] = b.startChild(ctx, 1, aloneChild, b.dir)
	} else {
		errs[2] = b.startNetwork(ctx)
	}
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	return b.cores.moveLoad(ctx)
}

// startPinned runs a program on the n-th of the servers' cores, and waits until it listens.
func (b *bench) startPinned(ctx context.Context, n int, addr string, command ...string) (target, error) {
	output := filepath.Join(b.dir, fmt.Sprintf("process-%d.log", len(b.processes)))
	process, err := procs.Start(procs.Command{
		Path:    "taskset",
		Args:    append([]string{"-c", b.cores.coreOf(n)}, command...),
		Env:     []string{"GOMAXPROCS=1"},
		LogFile: output,
	})
	if err != nil {
		return target{}, err
	}
	b.processes = append(b.processes, process)
	err = eventually(ctx, func() error {
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			said, _ := os.ReadFile(output)
			return fmt.Errorf("%v does not listen: %s", command, said)
		}
		return conn.Close()
	})
	return target{addr: addr, process: process}, err
}

func (b *bench) startChild(ctx context.Context, core int, kind, certDir string) (target, error) {
	self, err := os.Executable()
	if err != nil {
		return target{}, err
	}
	port, err := procs.FreePorts(1)
	if err != nil {
		return target{}, err
	}
	addr := fmt.Sprintf("127.0.0.1:%d", port)
	return b.startPinned(ctx, core, addr, self, "child", kind, addr, certDir, b.world.epoch.Format(time.RFC3339))
}

// eventually retries try for up to a minute, and returns its last error.
func eventually(ctx context.Context, try func() error) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		if err := try(); err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (b *bench) writeCertificate() error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{DNSNames: []string{"relay"}, NotAfter: time.Now().Add(24 * time.Hour)}
	certificate, certErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	private, keyErr := x509.MarshalPKCS8PrivateKey(key)
	certPEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	b.roots = x509.NewCertPool()
	b.roots.AppendCertsFromPEM(certPEM)
	return errors.Join(certErr, keyErr,
		os.WriteFile(filepath.Join(b.dir, certFile), certPEM, 0o600),
		os.WriteFile(filepath.Join(b.dir, keyFile), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600))
}

func (b *bench) tlsConfig(resume bool) *tls.Config {
	config := &tls.Config{ServerName: "relay", RootCAs: b.roots}
	if resume {
		config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	}
	return config
}
